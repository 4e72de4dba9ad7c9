package regen

import (
	"math"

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

// drifts say how far a span's clock seems to be ahead of its caller's, by its place.
var drifts = [tree.Places]int8{tree.Before: -3, tree.Ahead: -2, tree.Early: -1, tree.Late: 1, tree.Async: 2, tree.Beyond: 3}

var byDrift = [tree.Places]tree.Place{tree.Beyond, tree.Async, tree.Late, tree.Inside, tree.Early, tree.Ahead, tree.Before}

func (d *dealer) strays(path int32) bool { return d.g.Habits[path].Strays() }

// noteDrift gives each span of a cell the drift of its place, or its parent's if its path is always inside.
func (d *dealer) noteDrift(c *group.Cell) {
	for _, i := range d.deck[d.hands[c.Path].from:d.hands[c.Path].to] {
		if n := &d.nodes[i]; c.Octaves != nil {
			n.drift = drifts[n.place]
		} else {
			n.drift = d.nodes[i-n.up].drift
		}
	}
}

// undoDrift deals a cell's places again, now that its parents' are known. A
// host whose clock is ahead looks late to its callers, and its callees look
// early. Without this, a chain of calls would drift apart, and cut more of the
// deepest ones off the critical path than clocks do.
func (d *dealer) undoDrift(c *group.Cell) {
	holders := d.deck[d.hands[c.Path].from:]
	for _, o := range c.Octaves {
		var total uint32
		for _, n := range o.Places {
			total += n
		}
		if d.keys = d.keys[:0]; o.Places[d.nodes[holders[0]].place] < total {
			for _, i := range holders[:total] {
				key := 4 + float32(d.nodes[i-d.nodes[i].up].drift) + float32(d.unit())
				d.keys = append(d.keys, uint64(math.Float32bits(key))<<32|uint64(i))
			}
			keys := d.sortKeys()
			for _, place := range byDrift {
				for _, key := range keys[:o.Places[place]] {
					d.nodes[int32(key)].place = place
				}
				keys = keys[o.Places[place]:]
			}
		}
		holders = holders[total:]
	}
}
