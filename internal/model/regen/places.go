package regen

import (
	"cmp"
	"slices"
	"sort"

	"tracefold/internal/model/group"
	"tracefold/internal/model/tree"
)

// assignPlaces says which spans lie outside their parents. Any of an octave may.
// But under the top, those that end after it do so by their places, so each tier gets as many of those as it had.
func (d *assigner) assignPlaces(c *group.Cell) {
	holders, tiers := d.pool[d.poolRanges[c.Path].from:d.poolRanges[c.Path].to], c.Past
	if d.g.Paths[c.Path].Parent > 0 {
		tiers = nil
	}
	var size, past int // what is left of the tier at hand
	for _, o := range slices.Backward(c.Octaves) {
		for ; o.Places != [tree.Places]uint32{}; holders = holders[:len(holders)-1] {
			for ; size == 0 && len(tiers) > 0; tiers = tiers[1:] {
				past, size = int(tiers[0].Count), len(holders)-sort.Search(len(holders), func(k int) bool { return d.nodes[holders[k]].bucket >= tiers[0].Bucket })
			}
			choices := o.Places
			if size > 0 {
				choices = cmp.Or(trailing(choices, d.below(size) < past), choices)
			}
			n := &d.nodes[holders[len(holders)-1]]
			n.place, n.detail = d.place(&choices), o.Covered
			o.Places[n.place]--
			size, past = max(size-1, 0), past-bit(trails(n.place))
		}
	}
}

func trails(p tree.Place) bool { return p == tree.Late || p.Outlasts() }

// trailing keeps the counts of the places that end after the parent, or those of the others.
func trailing(counts [tree.Places]uint32, after bool) [tree.Places]uint32 {
	for p := range tree.Place(tree.Places) {
		counts[p] *= uint32(bit(trails(p) == after))
	}
	return counts
}

// place draws a place in proportion to its count.
func (r *random) place(counts *[tree.Places]uint32) (place tree.Place) {
	var total uint32
	for _, n := range counts {
		total += n
	}
	for draw := uint32(r.below(int(total))); draw >= counts[place]; place++ {
		draw -= counts[place]
	}
	return place
}
