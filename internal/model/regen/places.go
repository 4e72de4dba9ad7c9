package regen

import (
	"tracefold/internal/model/group"
	"tracefold/internal/model/tree"
)

// dealPlaces says which spans lie outside their parents. Within an octave, any may.
func (d *dealer) dealPlaces(c *group.Cell) {
	holders := d.deck[d.hands[c.Path].from:]
	for _, o := range c.Octaves {
		for ; o.Places != [tree.Places]uint32{}; holders = holders[1:] {
			n := &d.nodes[holders[0]]
			n.place, n.covered = d.place(&o.Places), o.Covered
			o.Places[n.place]--
		}
	}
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
