package regen

import (
	"cmp"
	"slices"

	"tracefold/internal/model/tree"
)

// shove takes span i across by moving a child within its parent's idle time, which a model places only on average.
// Siblings that are in the way, or run beside it, go along, so the family keeps its order and its overlaps.
func (d *assigner) shove(i, child int32, spans []assignedSpan) bool {
	parent, by := child-d.nodes[child].up, d.across(i)
	if d.nodes[child].place != tree.Inside {
		return false
	}
	// Times are mirrored so that the move is towards 0.
	room, need := spans[parent].duration, max(by, -by)
	start := func(c int32) int64 {
		if by > 0 {
			return room - spans[c].offset - spans[c].duration
		}
		return spans[c].offset
	}
	if need >= start(child) {
		return false
	}
	family := d.queue[:0]
	for c := parent + 1; c < parent+spans[parent].size; c += spans[c].size {
		if d.nodes[c].place < tree.Before {
			family = append(family, c)
		}
	}
	d.queue, d.work = family, d.work+len(family)
	slices.SortFunc(family, func(a, b int32) int { return cmp.Compare(start(a), start(b)) })
	// Each has the idle time before it, in all. It must move by what the idle time between it and the child cannot take up.
	d.turns = d.turns[:0]
	var frontier, idle, ofChild int64
	for _, c := range family {
		idle += max(start(c)-frontier-1, 0)
		if c == child {
			ofChild = idle
		}
		d.turns, frontier = append(d.turns, turn{c, idle}), max(frontier, start(c)+spans[c].duration)
	}
	moving := slices.DeleteFunc(d.turns, func(t turn) bool { return t.gap > ofChild || t.gap <= ofChild-need })
	if ofChild < need || slices.ContainsFunc(moving, func(t turn) bool { return d.nodes[t.span].place != tree.Inside }) {
		return false
	}
	moveAll := func(sign int64) (cost float32) {
		for _, t := range moving {
			cost += d.move(t.span, sign*(t.gap-ofChild+need), spans)
		}
		return cost
	}
	if moveAll(by/need) < 0 {
		return true
	}
	moveAll(-by / need)
	return false
}
