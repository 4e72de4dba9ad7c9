package ledger

import (
	"context"
	"log/slog"
	"maps"
	"slices"

	"tracefold/internal/node/coord"
)

// A block whose nodes were all away while the ledger was rebuilt is missing from it, and its time shows as lost. It is taken back when one returns.

// adoptLate adds to r a batch of the nameless blocks whose time it has as lost.
func (l *Ledger) adoptLate(ctx context.Context, r *Region, found namelessHistory) error {
	c, past := &change{region: r.Name}, r.past
	rest := r.withoutStandIns(found)
	above, turnedUp := r.thinning(c), found.blockIndex(&rest.blocks, r.Horizon.Folded)
	adopted := 0
	for b := range turnedUp.all {
		if !rest.hasRoomFor(b) || b.Level > 0 && b.Coarse == 0 { // that can be made again
			continue
		}
		if marks, changed := withoutLoss(past, b); changed && coord.Fits(c.ops) {
			for _, name := range b.File.parts() {
				c.ops = append(c.ops, found.files[name].Op())
			}
			for level := b.Level + 1; level < levels; level++ {
				if parent := r.blocks.find(idAt(b.Details, level, b.Start)); parent != nil { // it was made without b
					above.remove(parent)
				}
			}
			if standIn := r.blocks.find(b.id()); standIn != nil {
				c.deleteFile(standIn.File)
			}
			past, adopted = marks, adopted+1
			c.putBlock(b)
		}
	}
	if adopted == 0 {
		return nil
	}
	slog.Warn("taking back stored blocks that turned up late", "region", r.Name, "blocks", adopted)
	for name, marks := range past {
		c.put(kindPast, name, marks)
	}
	h := r.Horizon
	h.Repairs++
	_, err := l.edit(ctx, r, c, h)
	return err
}

// withoutStandIns is for a block that was taken for lost and has turned up again. Meanwhile a stand-in may have been made
// for its period, from late spans alone. It returns r without such stand-ins, wherever the block that was found covers
// every record that has been deleted.
func (r *Region) withoutStandIns(found namelessHistory) *Region {
	rest := *r
	for _, lists := range [][][]*Block{rest.blocks.sums[:], rest.blocks.details[:]} {
		for level, blocks := range lists {
			lists[level] = slices.DeleteFunc(slices.Clone(blocks), func(b *Block) bool {
				whole := found.blocks[b.id()]
				if whole == nil || b.Coarse != 0 || whole.Through.Before(r.Horizon.Folded) || b.Details && whole.Through.Before(r.Horizon.Models) {
					return false
				}
				_, lost := withoutLoss(r.past, b)
				return lost
			})
		}
	}
	return &rest
}

// hasRoomFor reports whether the manifest has nothing of a block's period that only it could give.
func (r *Region) hasRoomFor(b *Block) bool {
	for level := range r.blocks.of(b.Details) {
		for _, other := range r.blocks.overlapping(b.Details, level, b.Start, b.end()) {
			if level < b.Level && b.coarseAt(other.Start) || level == b.Level || level > b.Level && !r.replaceable(other) {
				return false
			}
		}
	}
	return true
}

// withoutLoss returns some marks without those that say that a block's period is lost, and whether there were any.
func withoutLoss(past map[string]pastMarks, b *Block) (rest map[string]pastMarks, changed bool) {
	kind := pastLost
	if rest = maps.Clone(past); b.Details {
		kind = pastNoDetails
	}
	for name, marks := range past {
		var runs []Range
		for _, run := range marks[kind] {
			if run.Reason.Detail != lostBlock || !run.Start.Before(b.end()) || !run.End.After(b.Start) {
				runs = append(runs, run)
				continue
			}
			before, after := run, run
			before.End, after.Start, changed = b.Start, b.end(), true
			runs = append(runs, before, after)
		}
		rest[name] = maps.Clone(marks)
		rest[name][kind] = slices.DeleteFunc(runs, func(run Range) bool { return !run.Start.Before(run.End) })
	}
	return rest, changed
}
