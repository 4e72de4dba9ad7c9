package leader

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"time"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/store"
)

// A receipt lists the files that go with a model, so that the commit can be found again without etcd. It is in the model's
// label, so the two are stored by one write. The model goes once the center has it. So the receipt is then stored
// by itself as well, where it shows that the model was made, and stays for as long as the fingerprints do.

var receiptFormat = codec.Format{Name: "fingerprint receipt", Magic: "TFFR", Version: 2, Oldest: 1}

type receipt struct {
	Record position.Fingerprints // without its profiles
	Length time.Duration         // of the window
	Cut    uint64                `json:",omitempty"` // the last when the attempt began
	Staged time.Time
	// Sealer sealed the window. Sealers is what the spool's next entry has as Earlier.
	Sealer  string
	Sealers map[string]int64
	// Previous has the receipt of the region's last commit, and those that it has taken over since.
	Previous []string
	// Earlier describes all models before this one, and Other those of them that had no receipt left.
	Earlier, Other unlisted
	Aside          []position.Deferred `json:",omitempty"` // all that are still to be counted
	Progress       *position.Progress  `json:",omitempty"` // only release 1672ed94 wrote it
}

// A receipt is compressed, as it would otherwise take a good part of a small region's room for fingerprints.
var receiptEncoder, receiptDecoder = codec.ZstdWith(zstd.SpeedDefault, 1<<16, 16<<20, receiptWords)

// receiptWords is part of the format, and must not follow the fields.
const receiptWords = `{"Record":{"window":000000000,"accepting":,"newest":000000000,"files":[{"name":"fingerprints/","directory":,"size":,` +
	`"groups":"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA","ends":[[]],"partitions":[18446744073709551615,0,0]},{"name":"fingerprints/]}],` +
	`"receipt":"fingerprints/-receipt-","seal":{"term":,"time":}},"Length":60000000000,"Cut":,"Staged":"20Z","Sealer":"","Sealers":{"},` +
	`"Previous":["fingerprints/"],"Earlier":{"Reach":000000000,"Sealed":000000000},"Other":{"Reach":0,"Sealed":0},` +
	`"Progress":{"segments":{"latest":{"},"offsets":{":0}},"consumed":[{"window":000000000,"partly":[{"segment":"","from":0,"to":},{"segment":"}],` +
	`"tenures":[{"partitions":[],"choice":{"left":[null,null],"taken":null}},{"partitions":[`

func (r *receipt) encode() []byte {
	text, _ := json.Marshal(r) // it is counts-only data
	return receiptFormat.Wrap(nil, receiptEncoder.EncodeAll(text, nil))
}

// readReceipt returns nil for a label that is no receipt.
func readReceipt(schedule position.Schedule, label []byte) *receipt {
	text, err := receiptFormat.Unwrap(label)
	if err == nil {
		text, err = receiptDecoder.DecodeAll(text, nil)
	}
	r := new(receipt)
	if err != nil || json.Unmarshal(text, r) != nil {
		return nil
	}
	r.Record.Seal.Time = cmp.Or(r.Record.Seal.Time, r.end().Add(schedule.Grace).UnixNano()) // version 1 has none
	r.Record.Newest = schedule.Of(r.Record.Newest + int64(r.Length) - 1)                    // a region that starts anew may take another length
	return r
}

func (r *receipt) end() time.Time { return time.Unix(0, r.Record.Window).Add(r.Length) }

// compareReceipts orders by window. Of two attempts at a commit, only the later can have succeeded.
func compareReceipts(a, b *receipt) int {
	return cmp.Or(cmp.Compare(a.Record.Window, b.Record.Window), cmp.Compare(a.Cut, b.Cut), a.Staged.Compare(b.Staged))
}

// unlisted describes models whose fingerprints are not taken over.
type unlisted struct {
	Reach  int64 // the end of the last window that they have data for
	Sealed int64 // by when their data had arrived
}

func unlistedOf(schedule position.Schedule, f *position.Fingerprints) unlisted {
	return unlisted{schedule.End(f.Newest), schedule.End(f.Of()) + int64(schedule.Grace)}
}

func (u *unlisted) join(v unlisted) {
	u.Reach, u.Sealed = max(u.Reach, v.Reach), max(u.Sealed, v.Sealed)
}

// makeReceipt returns a commit's receipt, or nil if it has no fingerprints. It sets c.added.Receipt.
func (l *leader) makeReceipt(ctx context.Context, c *commit) ([]byte, error) {
	if !c.hasFiles() {
		return nil, nil
	}
	c.added.Receipt = fmt.Sprintf("%s%d-receipt-%s", position.FingerprintsDir, c.window/1e9, rand.Text()[:8])
	r := receipt{Record: withoutProfiles(c.fingerprints()), Length: c.schedule.Window, Cut: c.snap.Seq(), Staged: time.Now(), Aside: c.state.Deferred}
	var err error
	if r.Sealer, r.Sealers, err = l.Spool.Sealers(ctx, time.Unix(0, c.state.Next)); err != nil {
		return nil, err
	}
	if forgotten := c.state.Forgotten; forgotten > 0 {
		r.Other = unlisted{forgotten, forgotten + int64(c.schedule.Grace)}
	}
	for _, f := range c.snap.Fingerprints {
		if r.Earlier.join(unlistedOf(c.schedule, f)); f.Receipt == "" {
			r.Other.join(unlistedOf(c.schedule, f))
		} else if c.schedule.Of(f.Window) == f.Window { // see heritage.file for the others
			r.Previous = []string{f.Receipt}
		} else {
			r.Previous = append(r.Previous, f.Receipt)
		}
	}
	return r.encode(), nil
}

// stageReceipt stores a receipt by itself. Its model must be stored already.
func (l *leader) stageReceipt(ctx context.Context, name string, label []byte, beside *store.Ref) (store.Ref, error) {
	ref, err := l.Store.StageBeside(ctx, name, label, beside)
	if err != nil {
		return ref, fmt.Errorf("store the receipt of a window's fingerprints: %w", err)
	}
	return ref, nil
}
