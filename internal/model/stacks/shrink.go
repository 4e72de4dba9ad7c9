package stacks

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// lightNodes is what is left of a light service's tree when memory is short.
// That is still more than level 0 keeps.
const lightNodes = 1500

// shrink frees a fifth of the table, by the least harmful means that is enough.
func (t *Table) shrink() {
	goal := t.limit * 4 / 5
	for _, s := range t.services {
		t.reopen(s)
	}
	t.mergeAccumulators(goal, false)
	if t.bytes > goal {
		t.mergeAccumulators(goal, true)
	}
	if t.bytes > goal {
		t.pruneLargest(goal)
	}
	if t.bytes > goal {
		// Bare totals cannot shrink. Do not try again at each profile.
		t.limit = max(t.limit, t.bytes*9/8)
	}
}

// mergeAccumulators merges those with the most to merge first, since a merge costs about
// the same however little it frees. That loses nothing.
//
// If merged accumulators crowd the table, each profile would cause a merge. Then, or if
// asked, it also folds thin branches of the services that have little of this table's
// time in a window, and so less of the region's. It forgets no function.
func (t *Table) mergeAccumulators(goal int64, prune bool) {
	type candidate struct {
		*accumulator
		isLight bool
	}
	var accumulators []candidate
	merged := t.bytes
	for _, s := range t.services {
		for key, p := range s.accumulators {
			accumulators, merged = append(accumulators, candidate{p, !s.weight.isHeavy(key, t.all)}), merged-p.unmerged()
		}
	}
	prune = prune || merged > t.limit*5/8
	slices.SortFunc(accumulators, func(a, b candidate) int { return cmp.Compare(b.unmerged(), a.unmerged()) })
	for _, p := range accumulators {
		switch {
		case t.bytes <= goal:
			return
		case prune && p.isLight && (len(p.parts) > 1 || p.nodes > lightNodes):
			t.replace(p.accumulator, p.unsorted().fit(lightNodes, maxNames))
		case len(p.parts) > 1:
			t.merge(p.accumulator)
		}
	}
}

func (p *accumulator) unmerged() int64 { return p.bytes - int64(len(p.parts[0])) }

// pruneLargest shares the table fairly: only services above a common level are touched.
func (t *Table) pruneLargest(goal int64) {
	sizes := map[*service]int64{}
	for _, s := range t.services {
		for _, p := range s.accumulators {
			sizes[s] += p.bytes + accumulatorOverhead
		}
	}
	level := fairLevel(slices.Collect(maps.Values(sizes)), goal)
	for s, size := range sizes {
		share := level/int64(len(s.accumulators)) - accumulatorOverhead
		for _, p := range s.accumulators {
			if size <= level || p.bytes <= max(share, accumulatorOverhead) {
				continue
			}
			for series := p.unsorted(); p.bytes > share && len(series.names) > 0; t.replace(p, series) {
				series = series.fit(len(series.nodes)*2/3+1, len(series.names)*9/10)
			}
		}
	}
}

// fairLevel returns the highest level to which sizes can be cut so that they add up to budget.
func fairLevel(sizes []int64, budget int64) int64 {
	slices.Sort(sizes)
	for i, size := range sizes {
		if level := budget / int64(len(sizes)-i); size > level {
			return level
		}
		budget -= size
	}
	return math.MaxInt64
}
