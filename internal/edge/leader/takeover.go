package leader

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/edge/cut"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
)

// When etcd loses data, the region reads the segments on its disks again. Some of their spans are in models already,
// and only those models' fingerprints can tell which. The files are still on the disks, but they have lost their names.
// So before a commit counts such a segment, the leader takes over the models and the fingerprints that it finds.
//
// A fingerprint file alone does not show that its model was ever made. So each commit stores a receipt once the model
// is safe on the disks, and only the files that a receipt lists are taken over.

var receiptFormat = codec.Format{Name: "fingerprint receipt", Magic: "TFFR", Version: 1}

// receipt is the label of an empty stored file.
type receipt struct {
	Record cut.Fingerprints // without its profiles
	Length time.Duration    // of the window
	Staged time.Time
	// Sealer sealed the window. Sealers is what the spool's next entry has as Earlier.
	Sealer  string
	Sealers map[string]int64
	// Previous has the receipt of the region's last commit, and those that it has taken over since.
	Previous []string
	// Earlier describes all models before this one, and Other those of them that had no receipt left.
	Earlier, Other unlisted
}

// A receipt is compressed, as it would otherwise take a good part of a small region's room for fingerprints.
var receiptEncoder, receiptDecoder = codec.Zstd(zstd.SpeedDefault, 1<<16, 16<<20)

func (r *receipt) encode() []byte {
	text, _ := json.Marshal(r) // it is plain data
	return receiptFormat.Wrap(nil, receiptEncoder.EncodeAll(text, nil))
}

func (r *receipt) decode(label []byte) error {
	text, err := receiptFormat.Unwrap(label)
	if err == nil {
		text, err = receiptDecoder.DecodeAll(text, nil)
	}
	return cmp.Or(err, json.Unmarshal(text, r))
}

// unlisted describes models whose fingerprints are not taken over.
type unlisted struct {
	Reach  int64 // the end of the last window that they have data for
	Sealed int64 // by when their data had arrived
}

// stageReceipt appends the operation that names the receipt of a commit whose model is staged. It sets c.added.Receipt.
func (l *leader) stageReceipt(ctx context.Context, c *commit, ops []coord.Op) ([]coord.Op, error) {
	if len(c.fingerprints().Files) == 0 {
		return ops, nil
	}
	c.added.Receipt = fmt.Sprintf("%s%d-receipt-%s", cut.FingerprintsDir, c.window/1e9, rand.Text()[:8])
	r := receipt{Record: withoutProfiles(c.fingerprints()), Length: c.schedule.Window, Staged: time.Now()}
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
		} else if c.schedule.Of(f.Window) == f.Window { // see inherit for the others
			r.Previous = []string{f.Receipt}
		} else {
			r.Previous = append(r.Previous, f.Receipt)
		}
	}
	ref, err := l.Store.StageLabelled(ctx, c.added.Receipt, nil, r.encode())
	if err != nil {
		return nil, fmt.Errorf("store the receipt of a window's fingerprints: %w", err)
	}
	c.added.ReceiptBytes = ref.Size
	return append(ops, ref.Op()), nil
}

func unlistedOf(schedule cut.Schedule, f *cut.Fingerprints) unlisted {
	return unlisted{schedule.End(f.Newest), schedule.End(f.Window) + int64(schedule.Grace)}
}

func (u *unlisted) join(v unlisted) {
	u.Reach, u.Sealed = max(u.Reach, v.Reach), max(u.Sealed, v.Sealed)
}

// recovered returns the cuts of snap that have a segment whose record was lost, and when the oldest such segment was begun.
// The region's first cut counts as one, since a region that has lost all of etcd's data may have no segments.
func recovered(snap *cut.Snapshot) (cuts []*cut.Cut, since int64) {
	since = snap.Last().Time
	for _, c := range snap.Cuts {
		has := c.Seq == 1
		for _, r := range c.Ranges {
			if r.Recovered {
				has, since = true, min(since, r.Since)
			}
		}
		if has {
			cuts = append(cuts, c)
		}
	}
	return cuts, since
}

// takeOver does what must precede the commit of a recovered segment. It returns errOutdated if the shards must then start again.
func (l *leader) takeOver(ctx context.Context, snap *cut.Snapshot) error {
	cuts, since := recovered(snap)
	if len(cuts) == 0 || cuts[len(cuts)-1].Seq <= l.tookOver {
		return nil
	}
	// A file of any later window is of this region's own attempt at a commit.
	seq, before := cuts[len(cuts)-1].Seq, l.Schedule.Of(cuts[0].Time-int64(l.Schedule.Grace))
	l.beginCommit(snap)
	conds := []coord.Cond{l.fence, snap.Unchanged()}
	if err := l.Spool.TakeOver(ctx, time.Unix(0, before), conds); err != nil {
		return err
	}
	orphans, err := l.Store.Orphans(ctx, cut.FingerprintsDir)
	if err != nil {
		return err
	}
	remembers, err := l.Spool.Remembers(ctx)
	if err != nil {
		return err
	}
	h := inherit(l.Schedule, snap, orphans, func(r *receipt) bool {
		return r.Record.Window < before && !remembers(r.Sealer, time.Unix(0, l.Schedule.End(r.Record.Window)))
	})
	if len(h.receipts) == 0 {
		l.committing.end()
		l.tookOver = seq
		return nil
	}
	if ok, err := coord.Split(ctx, l.Cluster, conds, h.records); !ok {
		return cmp.Or(err, errOutdated)
	}
	st := *snap.State
	if h.other.Reach > st.Forgotten {
		st.ForgottenFrom = cmp.Or(st.ForgottenGood().From, h.other.Reach-int64(cut.LongestMemory+span.MaxLate))
		st.Forgotten = h.other.Reach
	}
	reissue(&st, func(cut.Tenure) bool { return true })
	if err := l.write(ctx, snap, nil, []coord.Op{st.Put()}); err != nil {
		return err
	}
	if _, err := l.View.Await(ctx, func(s *cut.Snapshot) bool { return s.StateRev != snap.StateRev }); err != nil {
		return err
	}
	// A segment that is older than the fingerprints may have spans that would count twice. The center then has to know.
	if since >= h.other.Sealed {
		if err := l.Spool.Inherit(ctx, l.fence, h.sealers); err != nil {
			return err
		}
	}
	if ok, err := coord.Split(ctx, l.Cluster, []coord.Cond{l.fence}, h.receipts); !ok {
		return cmp.Or(err, errOutdated)
	}
	slog.Warn("Took over fingerprints that had lost their records", "windows", len(h.receipts))
	l.tookOver = seq
	return errOutdated
}

// heritage is what a region can take over of the models that it has forgotten.
type heritage struct {
	records  [][]coord.Op // each names a window's files
	receipts [][]coord.Op // these are named last, so that another leader can do it all again
	other    unlisted
	sealers  map[string]int64
}

// inherit works out the heritage of the latest receipt among orphans that the region has forgotten,
// back to the duplicate horizon. It does no I/O.
func inherit(schedule cut.Schedule, snap *cut.Snapshot, orphans []store.Orphan, forgotten func(*receipt) bool) (h heritage) {
	files, receipts := map[string]store.Orphan{}, map[string]*receipt{}
	var latest *receipt
	for _, o := range orphans {
		r := new(receipt)
		if files[o.Name] = o; r.decode(o.Label) != nil || r.Length != schedule.Window {
			continue
		}
		receipts[o.Name] = r
		if forgotten(r) && (latest == nil || compareReceipts(r, latest) > 0) {
			latest = r
		}
	}
	if latest == nil {
		return h
	}
	named := func(name string) bool {
		return slices.ContainsFunc(snap.Fingerprints, func(f *cut.Fingerprints) bool { return f.Receipt == name })
	}
	absent := func(f cut.FingerprintFile) bool { return files[f.Name].Name == "" }
	h.sealers = latest.Sealers
	var whole []*receipt
	for queue, seen := []*receipt{latest}, map[string]bool{}; len(queue) > 0; queue = queue[1:] {
		r := queue[0]
		h.other.join(r.Other)
		old := time.Duration(latest.Record.Window-r.Record.Window) > cut.KeepFingerprints
		if old || !named(r.Record.Receipt) && slices.ContainsFunc(r.Record.Files, absent) {
			h.other.join(r.Earlier)
			h.other.join(unlistedOf(schedule, &r.Record))
			continue
		}
		whole = append(whole, r)
		for _, name := range r.Previous {
			if receipts[name] == nil && !named(name) {
				h.other.join(r.Earlier)
			} else if receipts[name] != nil && !seen[name] {
				seen[name], queue = true, append(queue, receipts[name])
			}
		}
	}
	slices.SortFunc(whole, compareReceipts)

	// The records are filed just before the next window's, where no other can be, and begin their horizon anew.
	window, accepting := snap.State.Next-int64(schedule.Window), snap.Cuts[0].Accepting
	if n := len(snap.Fingerprints); n > 0 {
		window, accepting = max(window, snap.Fingerprints[n-1].Window), max(accepting, snap.Fingerprints[n-1].Accepting)
	}
	for _, r := range whole {
		f := r.Record
		if h.receipts = append(h.receipts, []coord.Op{files[f.Receipt].Op()}); named(f.Receipt) {
			continue
		}
		window++
		f.ReceiptBytes = files[f.Receipt].Size
		f.Window, f.Accepting, f.Reach = window, accepting, f.Reach+time.Duration(max(window-f.Window, 0))
		ops := []coord.Op{f.Put()}
		for _, file := range f.Files {
			ops = append(ops, files[file.Name].Op())
		}
		h.records = append(h.records, ops)
	}
	return h
}

// compareReceipts orders by window. Of two attempts at a commit, only the later can have succeeded.
func compareReceipts(a, b *receipt) int {
	return cmp.Or(cmp.Compare(a.Record.Window, b.Record.Window), a.Staged.Compare(b.Staged))
}

// tendOrphans deletes this node's nameless fingerprints, once the region has had the time to take them over.
func (r Region) tendOrphans(ctx context.Context) {
	if orphans, _ := r.Store.OwnOrphans(ctx, cut.FingerprintsDir); len(orphans) == 0 || !clock.Sleep(ctx, spool.TakeOverTime) {
		return
	}
	heard, err := r.View.Await(ctx, func(s *cut.Snapshot) bool { return !s.Heard.IsZero() })
	if err == nil {
		_, err = r.View.Await(ctx, func(s *cut.Snapshot) bool { return s.State != nil && s.State.Next > heard.Last().Time })
	}
	if orphans, _ := r.Store.OwnOrphans(ctx, cut.FingerprintsDir); err == nil {
		for _, o := range orphans {
			r.Store.Abandon(o)
		}
	}
}
