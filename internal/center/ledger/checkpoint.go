package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// If the center loses its etcd data, it applies each window again from the label on its files (salvage.go). A window that
// has been compacted away has no files of its own. So each block is labelled with its entry in the block index, and
// whenever records are deleted, a checkpoint stores what else they said.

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
	Block  *Block    `json:",omitempty"`
	Next   time.Time `json:",omitzero"` // of a checkpoint
}

// checkpoint is the region as it would be if the last window whose record is gone were its newest.
type checkpoint struct {
	Head    Head
	Horizon Horizon
	Past    map[string]pastMarks
}

// stageCheckpoint stores the checkpoint after a record, and adds its name to c.
func (l *Ledger) stageCheckpoint(ctx context.Context, c *change, r *Region, last *Record, past map[string]pastMarks) (File, error) {
	head := Head{
		First: r.First, Next: last.End, Length: last.Length, Hash: last.Hash, Epoch: last.Epoch, Chain: r.Chain, Writers: writers{}, WritersFrom: r.WritersFrom,
		Restarts: slices.DeleteFunc(slices.Clone(r.Restarts), func(t time.Time) bool { return !t.Before(last.End) }),
	}
	if r.Restored.Before(last.Start) {
		head.Restored = r.Restored
	}
	rebuilt := *r
	rebuilt.past = past
	data := format.WrapJSON(checkpoint{head, r.Horizon, rebuilt.remember(new(change), r.joinsOutsideBlocks())})
	name := fmt.Sprintf("%s%d-%s", filePrefix(checkpointKind, r.Name), last.End.Unix(), rand.Text()[:12])
	ref, err := l.files.StageLabelled(ctx, name, data, format.WrapJSON(historyLabel{Region: r.Name, Next: last.End}))
	if err != nil {
		return File{}, fmt.Errorf("store %s: %w", name, err)
	}
	c.ops = append(c.ops, ref.Op())
	return File{Name: name, Bytes: int64(len(data)), LabelBytes: ref.LabelSize}, nil
}

// joinsOutsideBlocks returns marks for the folded windows with calls that some block lacks. A rebuilt ledger would lack them too; see rejoined.
func (r *Region) joinsOutsideBlocks() pastMarks {
	marks := pastMarks{}
	for _, rec := range r.touching(r.Horizon.Sums, r.Horizon.Folded) {
		for a := range rec.addends {
			for share := range a.Shares(r.Horizon.Sums, r.Horizon.Folded) {
				if a.joins && !r.lackingAt(a, false, share.Window, func(blockID) bool { return false }) {
					marks[pastUnjoined] = append(marks[pastUnjoined], r.lostCallsIn(share.Window, share.Window.Add(a.Length)))
				}
			}
		}
	}
	return marks
}

func (r *Region) lostCallsIn(from, to time.Time) Range {
	return Range{Region: r.Name, Start: from, End: to, State: Applied, Reason: mark.Noted.With(lostCalls)}
}

// namelessHistory is the files of a region's history that have no name.
type namelessHistory struct {
	checkpoint *store.Orphan // the newest
	next       time.Time     // of that
	blocks     map[blockID]*Block
	files      map[string]store.Orphan
}

// findHistory sorts out some orphans. Of each block it takes the newest that has all its parts.
func findHistory(region string, orphans []store.Orphan) namelessHistory {
	h := namelessHistory{blocks: map[blockID]*Block{}, files: map[string]store.Orphan{}}
	for _, o := range orphans {
		h.files[o.Name] = o
	}
	for i, o := range orphans {
		var lab historyLabel
		if format.UnwrapJSON(o.Label, &lab) != nil || lab.Region != region || !isHistory(o) {
			continue
		}
		if lab.Next.After(h.next) {
			h.checkpoint, h.next = &orphans[i], lab.Next
		}
		if b := lab.Block; b != nil && b.File.Name != "" && !slices.ContainsFunc(b.File.parts(), func(name string) bool { return h.files[name].Name == "" }) {
			if old := h.blocks[b.id()]; old == nil || b.Through.After(old.Through) {
				h.blocks[b.id()] = b
			}
		}
	}
	return h
}

// blockIndex returns the blocks, of those that were found and those that a ledger still has, that nothing else can replace.
// A label does not say which of a block's steps have lost their own blocks since, so that goes by which are there.
func (h namelessHistory) blockIndex(known *blockIndex, folded time.Time) (m blockIndex) {
	all := maps.Clone(h.blocks)
	for b := range known.all {
		if found := all[b.id()]; found == nil || b.Through.After(found.Through) {
			all[b.id()] = new(*b)
		}
	}
	for _, b := range slices.SortedFunc(maps.Values(all), func(a, b *Block) int { return cmp.Or(b.Level-a.Level, a.Start.Compare(b.Start)) }) {
		for s := range b.steps {
			if b.Level > 0 && all[idAt(b.Details, b.Level-1, s.start)] == nil {
				b.Coarse |= b.bit(s.start)
			}
		}
		if (b.Details || !b.end().After(folded)) && !m.shadowed(b) {
			m.of(b.Details)[b.Level] = append(m.of(b.Details)[b.Level], b)
		}
	}
	return m
}

// uncovered returns the runs of a range that no block has.
func (r *Region) uncovered(details bool, from, to time.Time) (runs []Range) {
	from = clock.Later(from, r.First)
	for _, c := range append(planner{Region: r, details: details}.plan(Floor(from, day), Ceil(to, day)), cover{from: to, to: to}) {
		if end := clock.Earlier(c.from, to); from.Before(end) {
			runs = append(runs, Range{Start: from, End: end, Reason: mark.WindowLost.With(lostBlock)})
		}
		from = clock.Later(from, c.to)
	}
	return runs
}

// salvageHistory gives a region its blocks back, if a checkpoint without a name is ahead of its ledger.
func (l *Ledger) salvageHistory(ctx context.Context, region string, orphans []store.Orphan) error {
	found := findHistory(region, orphans)
	if found.checkpoint == nil && len(found.blocks) == 0 {
		return nil
	}
	r, err := l.region(ctx, region)
	if err != nil {
		return err
	}
	if !found.next.After(r.Next) {
		return l.adoptLate(ctx, r, found)
	}
	var saved checkpoint
	data, err := l.files.ReadOrphan(ctx, *found.checkpoint)
	if err = cmp.Or(err, format.UnwrapJSON(data, &saved)); err != nil {
		return err
	}
	if r.Epoch > 0 && !r.First.Equal(saved.Head.First) { // it is another installation's
		return nil
	}
	slog.Warn("taking history back from stored blocks that had lost their records", "region", region, "through", found.next)
	if _, err := coord.Split(ctx, l.cluster, []coord.Cond{r.sameHead()}, found.restore(r, saved)); err != nil {
		return err
	}
	if r, err = l.region(ctx, region); err == nil && r.Next.Before(found.next) { // other nodes may be at it too
		err = fmt.Errorf("%w: the stored blocks of %s were found too long ago to be named", ErrUnavailable, region)
	}
	return err
}

// restore returns the changes that bring r up to a checkpoint. The head goes last, so that any node can start over if this one dies.
func (h namelessHistory) restore(r *Region, saved checkpoint) (changes [][]coord.Op) {
	add := func(fill func(c *change)) {
		c := &change{region: r.Name}
		fill(c)
		changes = append(changes, c.ops)
	}
	next := &Region{Name: r.Name, Head: saved.Head, Horizon: saved.Horizon, past: saved.Past, blocks: h.blockIndex(&r.blocks, saved.Horizon.Folded)}
	next.Next = clock.Later(next.Next, next.Horizon.Models).Add(day) // so that all its blocks show
	for b := range next.blocks.all {
		add(func(c *change) {
			for _, name := range b.File.parts() {
				if o, nameless := h.files[name]; nameless {
					c.ops = append(c.ops, o.Op())
				}
			}
			c.putBlock(b)
		})
	}
	for old := range r.blocks.all {
		if b := next.blocks.find(old.id()); b == nil {
			add(func(c *change) { c.deleteBlock(old) })
		} else if b.File.Name != old.File.Name {
			add(func(c *change) { c.deleteFile(old.File) })
		}
	}
	for _, rec := range r.Records {
		add(func(c *change) { c.replace(kindWindow, rec, nil) })
	}
	past := next.remember(new(change), pastMarks{
		pastLost:      next.uncovered(false, next.Horizon.Sums, next.Horizon.Folded),
		pastNoDetails: next.uncovered(true, next.DetailsFrom(), next.Horizon.Models),
		pastUnjoined:  {r.lostCallsIn(saved.Head.Next.Add(-next.reach()), next.Horizon.Folded.Add(next.reach()))},
	})
	for name, marks := range past {
		add(func(c *change) { c.put(kindPast, name, marks) })
	}
	add(func(c *change) {
		saved.Horizon.Checkpoint, saved.Horizon.Recovered = fileOf(h.checkpoint), saved.Horizon.Folded
		c.ops = append(c.ops, h.checkpoint.Op(), coord.Put(tickKey, []byte{1}))
		c.deleteFile(r.Horizon.Checkpoint)
		c.put(kindHorizon, "", saved.Horizon)
		c.put(kindHead, "", saved.Head)
	})
	return changes
}

// outlivesHistory reports whether the region has what a nameless file of its history does, or would have expired it.
func (r *Region) outlivesHistory(o store.Orphan) bool {
	var lab historyLabel
	if format.UnwrapJSON(o.Label, &lab) != nil {
		return false
	}
	b := lab.Block
	if b == nil {
		return !lab.Next.After(r.recordsFrom())
	}
	if b.Through.After(r.Next) {
		return false
	}
	var replaced bool
	for level := b.Level; level < levels; level++ {
		replaced = replaced || r.blocks.find(idAt(b.Details, level, b.Start)) != nil
	}
	mayHave := func(lost *Record) bool {
		return lost.Start.Before(b.end()) && lost.End.After(b.Start) && !replaced
	}
	_, missed := withoutLoss(r.past, b)
	return !missed && !slices.ContainsFunc(r.lost, mayHave) || !b.end().After(r.Horizon.Sums)
}

// rejoined reports whether an addend may repeat, for a window, what a block has. A ledger that was rebuilt joins its records' calls again.
func (r *Region) rejoined(a addend, window time.Time) bool {
	return a.joins && window.Before(r.Horizon.Recovered)
}
