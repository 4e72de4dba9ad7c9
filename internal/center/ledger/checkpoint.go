package ledger

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"iter"
	"strings"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/center/mark"
	"tracefold/internal/node/store"
)

// If the center loses its etcd data, it applies each window again from the label on its files (salvage.go). A window that
// has been folded has no files of its own. So each block is labelled with its entry in the block index, and each step of
// folding stores a checkpoint of all else that the ledger knows of those windows. salvageblocks.go reads them.

// The kinds of file of a region's history.
const (
	blockKind      = "block"
	checkpointKind = "checkpoint"
)

func isHistory(o store.Orphan) bool {
	return strings.HasPrefix(o.Name, blockKind+"/") || strings.HasPrefix(o.Name, checkpointKind+"/")
}

// historyLabel is stored with such a file. Of a block's parts, only the first has the File in its entry.
type historyLabel struct {
	Region string
	Block  *Block `json:",omitempty"`
	// Of a checkpoint: its Head.First and Horizon.Folded, and when it was made.
	First, Folded, At time.Time `json:",omitzero"`
}

// checkpoint is what a region's ledger knew when it last folded windows.
type checkpoint struct {
	Head    Head // without Writers
	Horizon Horizon
	Past    map[string]*past
	// Records is those of the folded windows that are kept for their ends, without their joins.
	Records []*Record
	// Blocks lists the blocks with their Through. An earlier version of one may lack records that are gone.
	Blocks  []byte
	Joined  time.Time `json:",omitzero"` // see View.Joined
	Answers uint32    // see asked
	Keys    []string  `json:",omitempty"` // that the region drops
}

// stageCheckpoint stores that of a region, whose calls are joined up to a time.
func (l *Ledger) stageCheckpoint(ctx context.Context, r *Region, joined time.Time) (File, store.Ref, error) {
	saved := checkpoint{Head: r.Head, Horizon: r.Horizon, Joined: joined, Answers: r.asked.Answers, Keys: r.dropped.Keys()}
	saved.Head.Writers, saved.Head.Lacking = nil, new(r.lacking())
	// A rebuilt ledger lacks the joins that no block has.
	marks := pastMarks{pastUnjoined: r.unrecoveredJoins(r.Horizon.Sums, r.Next)}
	for _, window := range r.joinsOutsideBlocks(r.Next.Add(1)) {
		marks.add(pastUnjoined, r.marked(window, window.Add(r.Length), mark.JoinsLost.Reason()))
	}
	saved.Past = r.with(marks, nil).past
	for _, rec := range within(r.Records, time.Time{}, r.Horizon.Folded) {
		bare := *rec
		if bare.Progress, bare.Orphans = nil, nil; rec.Merged == nil {
			bare.Joins, bare.Ahead = nil, nil
		}
		saved.Records = append(saved.Records, &bare)
	}
	for n := len(saved.Records); n > 1 && saved.Records[n-1].gap(); n-- { // the next window must have a hash to follow
		saved.Records = saved.Records[:n-1]
	}
	for b := range r.blocks.all {
		saved.Blocks = appendBlockID(saved.Blocks, b)
	}
	data, name := format.WrapJSON(saved), fmt.Sprintf("%s%d-%s", filePrefix(checkpointKind, r.Name), r.Horizon.Folded.Unix(), rand.Text()[:12])
	ref, err := l.files.StageLabelled(ctx, name, data, format.WrapJSON(historyLabel{Region: r.Name, First: r.First, Folded: r.Horizon.Folded, At: l.Now()}))
	if err != nil {
		return File{}, ref, fmt.Errorf("store %s: %w", name, err)
	}
	return File{Name: name, Bytes: int64(len(data)), LabelBytes: ref.LabelSize}, ref, nil
}

func appendBlockID(list []byte, b *Block) []byte {
	kind := uint64(2 * b.Level)
	if b.Details {
		kind++
	}
	list = binary.AppendVarint(binary.AppendUvarint(list, kind), b.Start.Unix()/int64(periods[b.Level].Seconds()))
	return binary.AppendVarint(list, b.Through.Sub(b.end()).Milliseconds())
}

// blocks returns the Through of each block that the checkpoint lists.
func (c *checkpoint) blocks() map[blockID]time.Time {
	all := map[blockID]time.Time{}
	for in := codec.NewReader(c.Blocks); in.Len() > 0 && in.Err() == nil; {
		kind := in.Uvarint()
		level := min(int(kind/2), levels-1)
		id := blockID{kind%2 == 1, level, in.Varint() * int64(periods[level].Seconds())}
		all[id] = id.block().end().Add(time.Duration(in.Varint()) * time.Millisecond)
	}
	return all
}

// joinsOutsideBlocks yields the blocks that a recovery would take, and that lack joins of the records which end before a time. With each comes a window of those.
func (r *Region) joinsOutsideBlocks(before time.Time) iter.Seq2[blockID, time.Time] {
	return func(yield func(blockID, time.Time) bool) {
		for _, rec := range r.touching(r.Horizon.Sums, r.Horizon.Folded) {
			for a := range rec.addends {
				for share := range r.shares(a.Record, r.Horizon.Sums, r.Horizon.Folded) {
					taken := func(id blockID) bool { return id.block().end().After(r.Horizon.Folded) || yield(id, share.Window) }
					if a.joins && a.came.Before(before) && !r.lackingAt(a, false, share.Window, taken) {
						return
					}
				}
			}
		}
	}
}
