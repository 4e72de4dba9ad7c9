package ledger

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/node/coord"
)

// Why a block's period is lost.
const (
	lostBlock       = "the center lost every copy of a block of history"
	replacedDetails = "the center had added up its profiles and values with those of a model that no longer counts"
)

// thinning deletes blocks in one transaction, and keeps their parents true.
type thinning struct {
	*change
	r       *Region
	deleted map[blockID]bool
	parents map[blockID]*Block // as they will be
}

func (r *Region) thinning(c *change) *thinning {
	return &thinning{c, r, map[blockID]bool{}, map[blockID]*Block{}}
}

func (t *thinning) remove(b *Block) {
	if !t.deleted[b.id()] {
		t.deleted[b.id()] = true
		t.deleteBlock(b)
	}
}

// leaveToParent deletes a block and all below it, if its parent can answer for its period. A block of details has only totals, so its siblings go too.
func (t *thinning) leaveToParent(b *Block) bool {
	parent := t.r.heir(b)
	if parent == nil {
		return false
	}
	from, to := b.Start, b.end()
	if b.Details {
		from, to = parent.Start, parent.end()
	}
	for level := range parent.Level {
		for _, below := range t.r.blocks.overlapping(b.Details, level, from, to) {
			t.remove(below)
		}
	}
	changed := cmp.Or(t.parents[parent.id()], new(*parent))
	changed.Coarse |= parent.bit(b.Start)
	t.parents[parent.id()] = changed
	return true
}

// finish writes the parents that have changed.
func (t *thinning) finish() {
	for id, b := range t.parents {
		if !t.deleted[id] {
			t.putBlock(b)
		}
	}
}

// heir returns b's parent, if that may become the only copy of b's data. It may once no records, or for details no models, are kept of its period.
func (r *Region) heir(b *Block) *Block {
	parent, kept := r.blocks.parent(b), r.Horizon.Folded
	if b.Details {
		kept = r.horizon(true)
	}
	if parent == nil || parent.end().After(kept) || r.outdated(parent) {
		return nil
	}
	return parent
}

func (h Horizon) equal(other Horizon) bool {
	times := func(h Horizon) []time.Time { return []time.Time{h.Sums, h.Models, h.Details, h.ModelsSoon, h.Folded} }
	return slices.EqualFunc(times(h), times(other), time.Time.Equal)
}

// expireBlocks adds to a step of expiry the blocks that are past a target, and moves its horizon to match.
func (r *Region) expireBlocks(c *change, h *Horizon, goal target) {
	t := r.thinning(c)
	defer t.finish()
	if to := clock.Earlier(goal.sums, h.Folded); to.After(clock.Later(h.Sums, r.First)) {
		h.Sums = clock.Later(h.Sums, Floor(to, max(r.stepAt(to), periods[0])))
	}
	for level, blocks := range r.blocks.sums {
		for _, b := range blocks {
			expired := clock.Later(h.Sums, clock.Earlier(goal.sums, r.keptFrom()))
			if !coord.Fits(c.ops) || b.end().After(clock.Later(expired, goal.blocks[level])) {
				break
			}
			if !b.end().After(expired) {
				t.remove(b)
			} else if !t.leaveToParent(b) || !b.Start.Before(h.Sums) { // a step cannot be expired in part
				continue
			}
			h.Sums = clock.Later(h.Sums, r.End(b.end()))
		}
	}
	for level, blocks := range slices.Backward(r.blocks.details[:]) {
		for _, b := range blocks {
			if !coord.Fits(c.ops) || !b.Start.Before(h.detailsFrom()) && b.end().After(clock.Later(goal.details, goal.detailBlocks[level])) {
				break
			}
			switch only := !r.replaceable(b); {
			case t.deleted[b.id()]:
			case b.Start.Before(h.detailsFrom()), only && !b.end().After(goal.details):
				if t.remove(b); only && !h.Details.IsZero() {
					h.Details = clock.Later(h.Details, clock.Earlier(b.end(), h.Models))
				}
			case !b.end().After(goal.detailBlocks[level]):
				t.leaveToParent(b)
			}
		}
	}
	for name, p := range r.past {
		if !p.To.After(h.Sums) && name != r.newestPast() && coord.Fits(c.ops) {
			c.delete(kindPast, name)
		}
	}
	if !h.Sums.Before(h.Folded) {
		c.deleteFile(h.Checkpoint)
		h.Checkpoint = File{}
	}
}

// loseBlock deletes a block of which no copy is left. It is made again if it can be. If not, its parent answers, and without one its windows are lost.
func (r *Region) loseBlock(c *change, b *Block, why mark.Reason) {
	t := r.thinning(c)
	defer t.finish()
	if t.remove(b); r.replaceable(b) || t.leaveToParent(b) {
		return
	}
	kind, gone := b.lossKind(), []CoarseRun{{Start: b.Start, End: b.end()}}
	if !b.Details && b.Level > 0 {
		gone = slices.DeleteFunc(r.CoarseRuns(b.Start, b.end()), func(run CoarseRun) bool { return run.Step != b.step() })
	}
	marks := pastMarks{}
	for _, run := range gone {
		marks[kind] = append(marks[kind], Range{Start: run.Start, End: run.End, Reason: why})
	}
	marks.await(b.id(), b.Through)
	r.remember(c, marks, nil)
	t.removeReplaceable(b.Details, b.Start, b.end()) // or those above would count what a gap says is missing
}

// removeReplaceable deletes the blocks over a range that can be made again.
func (t *thinning) removeReplaceable(details bool, from, to time.Time) {
	for level := range t.r.blocks.of(details) {
		for _, b := range t.r.blocks.overlapping(details, level, from, to) {
			if t.r.replaceable(b) {
				t.remove(b)
			}
		}
	}
}

// dropBlocks deletes the blocks of sums, or of details, that may hold a record's data and can be made again.
func (r *Region) dropBlocks(c *change, rec *Record, details bool) {
	r.thinning(c).removeReplaceable(details, clock.Earlier(rec.Start, cmp.Or(rec.Oldest, rec.Start)), rec.lastUse())
}
