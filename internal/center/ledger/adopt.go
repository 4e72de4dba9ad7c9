package ledger

import (
	"context"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// A block whose nodes were all away while the ledger was rebuilt is missing from it, and its time shows as lost. It is taken back when one returns.

// await notes which version of a block was lost. An earlier one may turn up too, and lacks records that are gone.
func (m pastMarks) await(id blockID, through time.Time) {
	m.add(pastAwaited, Range{Start: id.block().Start, End: through, Reason: mark.Reason{Detail: id.String()}})
}

// learnLate takes in a checkpoint that has turned up after the ledger folded the same windows, some of them as lost. Those are then only waiting for their blocks.
func (l *Ledger) learnLate(ctx context.Context, r *Region, found namelessHistory, saved *checkpoint) error {
	then, next, marks := saved.region(r.Name, r.Horizon), r, pastMarks{}
	forgotten := without(r.forgotten(then), r.withLostBlocks())
	for name, p := range r.past {
		rest := *p
		rest.Records = slices.DeleteFunc(slices.Clone(p.Records), func(run *Record) bool { return !run.second() })
		rest.Records = append(without(slices.DeleteFunc(slices.Clone(p.Records), (*Record).second), forgotten), rest.Records...)
		if len(overlapping(forgotten, p.From, p.To)) > 0 {
			next = next.withKey(name, &rest)
		}
	}
	c, h := &change{region: r.Name}, r.Horizon
	if len(forgotten) > 0 {
		for _, p := range then.past {
			for _, list := range p.Lists {
				marks.add(list.Kind, slices.Collect(list.runs)...)
			}
		}
		for _, run := range forgotten {
			lost := Range{Start: run.Start, End: clock.Earlier(run.End, then.Horizon.Folded), Reason: mark.ReadLoss(lostBlock)}
			marks.add(pastLost, lost)
			marks.add(pastNoDetails, lost)
		}
		for id, through := range saved.blocks() {
			if b := id.block(); len(overlapping(forgotten, b.Start, b.end())) > 0 {
				marks.await(id, through)
			}
		}
		c.putPast(r, next.with(marks, slices.Concat(forgotten, then.foldedSeconds)))
		head := r.Head
		head.takeIn(saved.Head, saved.Horizon.Folded)
		c.put(kindHead, "", head)
		h.Recovered.Windows = clock.Later(h.Recovered.Windows, saved.Horizon.Folded)
	}
	spent := fileOf(found.checkpoint)
	found.name(c, spent)
	c.put(kindUnused, spent.Name, unusedFile{spent})
	_, err := l.edit(ctx, r, c, h, r.sameHead())
	return err
}

// withLostBlocks returns the runs of windows whose block is lost.
func (r *Region) withLostBlocks() []*Record {
	return slices.DeleteFunc(slices.Clone(r.lost), func(run *Record) bool { return run.Lost != lostBlock })
}

// adoptLate adds to r a batch of the nameless blocks whose time it has as lost.
func (l *Ledger) adoptLate(ctx context.Context, r *Region, found namelessHistory) error {
	maps.DeleteFunc(found.blocks, func(id blockID, b *Block) bool {
		return slices.ContainsFunc(r.pastRuns(pastAwaited, b.Through, r.Next), func(run Range) bool { return run.Reason.Detail == id.String() })
	})
	all := maps.Clone(found.blocks)
	for b := range r.blocks.all {
		if !r.standsIn(b) && (b.Level == 0 || b.Coarse != 0 || all[b.id()] == nil) {
			all[b.id()] = b
		}
	}
	c, next, turnedUp := &change{region: r.Name}, r, indexOf(all, r.Horizon)
	adopted, ops := map[blockID]*Block{}, 0
	for b := range turnedUp.all {
		if b.Level > 0 && b.Coarse == 0 || !r.awaits(b) || !r.hasRoomFor(b) { // the first can be made again
			continue
		}
		if ops < coord.BatchOps && found.name(c, b.File) {
			adopted[b.id()], next = b, next.withoutLoss(b)
			ops += 1 + len(b.File.parts())
			for other := range r.inTheWayOf(b) {
				ops += 1 + len(other.File.parts())
			}
		}
	}
	if len(adopted) == 0 {
		return nil
	}
	slog.Warn("taking back stored blocks that turned up late", "region", r.Name, "blocks", len(adopted))
	replaced := r.thinning(c)
	for _, b := range adopted {
		for other := range r.inTheWayOf(b) {
			if adopted[other.id()] == nil {
				replaced.remove(other)
			} else if other.Level == b.Level {
				c.deleteFile(other.File)
			}
		}
		c.putBlock(b)
	}
	c.putPast(r, next)
	h := r.Horizon
	h.Repairs++
	_, err := l.edit(ctx, r, c, h)
	return err
}

// standsIn reports whether all of a block's period is marked as lost with another. It was then made from late spans alone.
func (r *Region) standsIn(b *Block) bool {
	var lost []*Record
	for _, run := range r.pastRuns(b.lossKind(), b.Start, b.end()) {
		if run.Reason == mark.ReadLoss(lostBlock) {
			lost = append(lost, &Record{Start: run.Start, End: run.End})
		}
	}
	return len(lost) > 0 && len(without([]*Record{{Start: clock.Later(b.Start, r.First), End: b.end()}}, lost)) == 0
}

// inTheWayOf yields r's blocks that cannot stay beside one that has turned up. Those above it were made without it.
func (r *Region) inTheWayOf(b *Block) iter.Seq[*Block] {
	return func(yield func(*Block) bool) {
		for level := range r.blocks.of(b.Details) {
			for _, other := range r.blocks.overlapping(b.Details, level, b.Start, b.end()) {
				if (level >= b.Level || b.coarseAt(other.Start)) && !yield(other) {
					return
				}
			}
		}
	}
}

// hasRoomFor reports whether a block that has turned up, together with the records, has all that the blocks in its way do.
func (r *Region) hasRoomFor(b *Block) bool {
	kept := r.Horizon.Deleted
	if b.Details {
		kept = r.Horizon.Models
	}
	for other := range r.inTheWayOf(b) {
		hasMore := clock.Later(other.Came.From, b.Through).Before(kept) && !other.Came.To.Before(b.Through)
		if only := other.Level == 0 || other.Coarse != 0; only && (hasMore || other.Level > b.Level || !r.standsIn(other)) {
			return false
		}
	}
	return true
}

// lossKind returns the kind of the marks that say that a block is lost.
func (b *Block) lossKind() pastKind {
	if b.Details {
		return pastNoDetails
	}
	return pastLost
}

// awaits reports whether any of a block's period is marked as lost with a block.
func (r *Region) awaits(b *Block) bool {
	return slices.ContainsFunc(r.pastRuns(b.lossKind(), b.Start, b.end()), func(run Range) bool { return run.Reason == mark.ReadLoss(lostBlock) })
}

// withoutLoss returns r without those marks, for the time that a block alone answers for.
func (r *Region) withoutLoss(b *Block) *Region {
	back := []*Record{{Start: b.Start, End: b.end()}}
	if b.Level > 0 {
		var finer []*Record
		for s := range b.steps {
			if !b.coarseAt(s.start) {
				finer = append(finer, &Record{Start: s.start, End: s.start.Add(b.step())})
			}
		}
		back = without(back, finer)
	}
	for name, p := range r.past {
		at := slices.IndexFunc(p.Lists, func(l pastList) bool { return l.Kind == b.lossKind() && l.Reason == mark.ReadLoss(lostBlock) })
		if at < 0 || !p.From.Before(b.end()) || !p.To.After(b.Start) {
			continue
		}
		var left []Range
		for run := range p.Lists[at].runs {
			for _, part := range without([]*Record{{Start: run.Start, End: run.End}}, back) {
				left = append(left, Range{Start: part.Start, End: part.End})
			}
		}
		rest := *p
		rest.Lists = slices.Clone(p.Lists)
		rest.Lists[at].setRuns(left)
		r = r.withKey(name, &rest)
	}
	return r
}

// outlivesHistory reports whether the region has what a nameless file of its history does, or would have expired it.
func (r *Region) outlivesHistory(o store.Orphan) bool {
	var lab historyLabel
	if format.UnwrapJSON(o.Label, &lab) != nil {
		return false
	}
	lost, b := r.lostAtCenter(), lab.Block
	if b == nil {
		return !lab.Folded.After(r.Horizon.Sums) ||
			!lab.Folded.After(r.Horizon.Saved) && lab.First.Equal(r.First) && len(overlapping(without(lost, r.withLostBlocks()), r.Horizon.Sums, lab.Folded)) == 0
	}
	if !b.end().After(r.Horizon.Sums) || b.Details && !b.end().After(r.DetailsFrom()) && !r.Horizon.Details.IsZero() {
		return true
	}
	if r.recovering() || r.awaits(b) || !b.end().After(r.First) || len(overlapping(lost, b.Start.Add(-r.endsMargin()), b.end().Add(r.endsMargin()))) > 0 {
		return false
	}
	own := r.blocks.find(b.id())
	return own != nil && !own.Through.Before(b.Through) || r.blocks.shadowed(b) || b.Details && !b.Start.After(r.DetailsFrom()) ||
		!b.Through.After(r.Next) && !b.end().After(r.Horizon.Saved) && b.Level > 0
}
