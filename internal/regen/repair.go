package regen

import (
	"sort"

	"tracefold/internal/model/tree"
)

// repair trades the cards of a cell's children until each span can hold its
// children, or the tries run out. Cells are repaired from the top down, so a
// child that got too short a card is dealt with next.
func (d *dealer) repair(path int32) {
	if p := &d.g.Paths[path]; p.First == p.End || d.hands[path].to-d.hands[path].from < 2 {
		return
	}
	h := &d.hands[path]
	work := 0
	for _, i := range d.deck[h.from:h.to] {
		work += 4 * Repair * d.width(i)
	}
	for _, i := range d.deck[h.from:h.to] {
		excess := d.excess(i)
		for try := 0; excess > 0 && try < Repair && work > 0; try++ {
			child := d.pickChild(i)
			partner := d.pickPartner(child, excess)
			if partner < 0 {
				continue
			}
			other := partner - d.nodes[partner].up
			if other == i {
				continue
			}
			excess, work = d.try(i, other, child, partner, excess), work-d.width(i)-d.width(other)
		}
	}
}

// width bounds a span's number of children, cheaply.
func (d *dealer) width(i int32) (n int) {
	for c, end := i+1, i+d.nodes[i].size; c < end; c += d.nodes[c].size {
		n++
	}
	return n
}

// excess is the least by which a span's children overrun it.
func (d *dealer) excess(i int32) float32 {
	var frontier, start float32
	for c, end := i+1, i+d.nodes[i].size; c < end; c += d.nodes[c].size {
		n := &d.nodes[c]
		if !n.with {
			start = frontier
		}
		if n.place == tree.Inside {
			frontier = max(frontier, start+n.lo)
		}
	}
	return max(frontier-d.nodes[i].lo*d.hands[d.nodes[i].path].width, 0)
}

// pickChild draws one of the children that must fit, in proportion to duration.
func (d *dealer) pickChild(i int32) (child int32) {
	var total float32
	end := i + d.nodes[i].size
	for c := i + 1; c < end; c += d.nodes[c].size {
		if d.nodes[c].place == tree.Inside {
			total += d.nodes[c].lo
		}
	}
	total *= float32(d.unit())
	for c := i + 1; c < end && total >= 0; c += d.nodes[c].size {
		if d.nodes[c].place == tree.Inside {
			child, total = c, total-d.nodes[c].lo
		}
	}
	return child
}

// pickPartner draws a span of the same cell whose card is shorter by about the excess, or returns -1.
func (d *dealer) pickPartner(child int32, excess float32) int32 {
	n := &d.nodes[child]
	shorter := d.deck[d.hands[n.path].from:n.at]
	if len(shorter) == 0 {
		return -1
	}
	target := n.lo - excess*float32(0.5+2*d.unit())
	at := sort.Search(len(shorter), func(k int) bool { return d.nodes[shorter[k]].lo > target })
	if at < 8 {
		return shorter[d.below(len(shorter))]
	}
	return shorter[at-1-d.below(min(at, 8+len(shorter)/16))]
}

// try trades two children's cards, and keeps the trade if it lessens the overruns. It returns the first parent's excess.
func (d *dealer) try(parent, other, child, partner int32, excess float32) float32 {
	before := excess + d.excess(other)
	twins := d.nodes[child].shape == d.nodes[partner].shape
	if !twins {
		before += below * (d.excess(child) + d.excess(partner))
	}
	d.trade(child, partner)
	now := d.excess(parent)
	after := now + d.excess(other)
	if !twins && after < before {
		after += below * (d.excess(child) + d.excess(partner))
	}
	if after >= before {
		d.trade(child, partner)
		return excess
	}
	if twins { // they trade whole subtrees, which already fit
		for k := int32(1); k < d.nodes[child].size; k++ {
			a, b := &d.nodes[child+k], &d.nodes[partner+k]
			a.with, b.with = b.with, a.with
			d.trade(child+k, partner+k)
		}
	}
	return now
}

// below weighs an overrun that a later repair may still remove.
var below float32 = 0.5

func (d *dealer) trade(i, j int32) {
	a, b := &d.nodes[i], &d.nodes[j]
	a.card, b.card = b.card, a.card
	d.deck[a.at], d.deck[b.at] = i, j
}
