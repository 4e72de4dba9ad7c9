package regen

import (
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/group"
	"tracefold/internal/model/hist"
)

// findCulprits marks the cells that explain why a block's trees are slow: the
// deepest that have, for each tree, a card of half its duration. Only a block whose
// trees are within one octave can have any; see group.Options.Bands.
func (d *dealer) findCulprits(b *group.Block) {
	top := b.Cells[0].Bins
	least, most := d.fine(0, top[0]), d.fine(0, top[len(top)-1])
	if b.Pieces < 2 || least>>hist.FineScale != most>>hist.FineScale {
		return
	}
	for _, c := range b.Cells[1:] {
		var long uint32
		for _, bin := range c.Bins {
			if d.fine(c.Path, bin) > least-1<<hist.FineScale {
				long += bin.Count
			}
		}
		if long >= b.Pieces {
			d.hands[d.g.Paths[c.Path].Parent].long, d.hands[c.Path].long = 0, long
		}
	}
}

func (d *dealer) fine(path int32, bin group.Bin) int {
	return int(bin.Bucket) << (hist.FineScale - d.g.Habits[path].Scale)
}

// spread reorders a culprit's holders so that each tree gets one of its long cards, which
// go to the last of them. Two in one tree could hide behind each other as parallel
// calls, where repair sees no fault, and another tree would be slow for no reason.
func (d *dealer) spread(holders []int32, long uint32) {
	d.served = reuse.Zeroed(d.served, len(d.tops))
	passed, at, spare := d.queue[:0], len(holders), int(long)-len(d.tops)
	for _, i := range slices.Backward(holders) {
		tree, _ := slices.BinarySearch(d.tops, i) // the one after its own, since it is no top
		if d.served[tree-1] {
			if spare--; spare < 0 {
				passed = append(passed, i)
				continue
			}
		}
		at--
		holders[at], d.served[tree-1] = i, true
	}
	slices.Reverse(passed)
	copy(holders, passed)
	d.queue = passed
}
