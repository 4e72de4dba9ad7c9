package regen

import (
	"math"

	"tracefold/internal/model/group"
	"tracefold/internal/model/tree"
)

// shifted is a span whose start is being chosen. Times are from its parent's start.
type shifted struct {
	*node
	*assignedSpan
	view   tree.View // of its parent
	room   int64     // its parent's duration
	inside int64     // its start if the clocks agreed
}

// shift moves the spans of a cell that lie outside their parents, until as much of the cell
// is hidden by its ancestors as really was. The cells above it must have been shifted.
//
// Places alone do not say that. A host whose clock is ahead looks late to its callers, and
// its callees look early, so it matters which span takes which place.
func (d *assigner) shift(c *group.Cell, spans []assignedSpan) {
	skewed, holders := d.g.UsualStarts[c.Path].Skewed, d.pool[d.poolRanges[c.Path].from:]
	if skewed {
		d.assignPlaces(c)
	}
	for k := range c.Octaves {
		o := &c.Octaves[k]
		n := o.Count()
		if o.Movable() || skewed && o.Places[tree.Inside] < n {
			strays, excess := d.gather(holders[:n], spans, skewed)
			if o.Movable() && strays > 0 {
				d.hide(strays, excess-o.Hidden.Share()*float32(n), skewed)
			}
		}
		holders = holders[n:]
	}
}

// wideFamily bounds the spans under a parent whose children are compared in pairs.
const wideFamily = 256

// rejoin keeps a span that ends after its parent beside the siblings that it started with, by moving those later.
func (d *assigner) rejoin(i int32, spans []assignedSpan) {
	n := &d.nodes[i]
	if n.link != joins || n.place != tree.Late && n.place != tree.Async || n.up > wideFamily {
		return
	}
	parent := i - n.up
	stage, latest := parent+1, int64(0)
	for s := parent + 1; s < i; s += spans[s].size {
		if d.nodes[s].link == opens {
			stage = s
		}
		latest = max(latest, spans[s].offset+spans[s].duration)
	}
	by := min(spans[i].offset+1, spans[parent].duration) - latest
	for s := stage; s < i && by > 0; s += spans[s].size {
		if d.nodes[s].place == tree.Inside {
			spans[s].offset += by
		}
	}
}

// gather puts an octave's spans in d.shifted, first those that are outside. It returns how many those are, and the sum of the hidden shares.
func (d *assigner) gather(holders []int32, spans []assignedSpan, skewed bool) (strays int, hidden float32) {
	d.shifted = d.shifted[:0]
	for _, i := range holders {
		parent := i - d.nodes[i].up
		s := shifted{
			node:         &d.nodes[i],
			assignedSpan: &spans[i],
			view:         d.view(parent, spans),
			room:         spans[parent].duration,
			inside:       spans[i].offset,
		}
		if skewed {
			d.displace(&s)
		}
		hidden, d.shifted = hidden+s.hidden(), append(d.shifted, s)
		if s.place != tree.Inside {
			d.shifted[strays], d.shifted[len(d.shifted)-1] = s, d.shifted[strays]
			strays++
		}
	}
	return strays, hidden
}

// maxDepth bounds the ancestors that a view takes in, so that a long chain costs little.
const maxDepth = 64

// view returns the view of a span, from its own start.
func (d *assigner) view(i int32, spans []assignedSpan) tree.View {
	v, start := tree.View{To: spans[i].duration}, int64(0)
	for depth := 0; d.nodes[i].up > 0 && depth < maxDepth && v.From < v.To; depth++ {
		start -= spans[i].offset
		i -= d.nodes[i].up
		v = v.Within(tree.View{From: start, To: start + spans[i].duration})
	}
	return v
}

func (s *shifted) hidden() float32 {
	return s.view.Within(tree.View{From: s.offset, To: s.offset + s.duration}).Hidden(s.duration, s.room)
}

// displace starts a span of a skewed path according to its place.
func (d *assigner) displace(s *shifted) {
	s.offset = s.inside
	if s.place != tree.Inside {
		s.offset = d.outside(d.stray(s.node), s.inside, s.duration, s.room, float64(max(s.room-s.duration, 0)))
	}
}

// hide makes random changes to d.shifted, and keeps those that bring the excess of hidden shares nearer
// to 0. Spans of a skewed path first swap places. What is left is made up by moving spans within their places.
func (d *assigner) hide(strays int, excess float32, skewed bool) {
	tries, enough := 12+6*strays, float64(len(d.shifted))/500
	better := func(change float32) bool {
		if math.Abs(float64(excess+change)) >= math.Abs(float64(excess)) {
			return false
		}
		excess += change
		return true
	}
	for try := 0; skewed && len(d.shifted) > 1 && try < tries && math.Abs(float64(excess)) > enough; try++ {
		d.swapPlaces(&d.shifted[d.below(strays)], &d.shifted[d.below(len(d.shifted))], better)
	}
	for try := 0; try < tries && math.Abs(float64(excess)) > enough; try++ {
		d.nudge(&d.shifted[d.below(strays)], better)
	}
}

// swapPlaces keeps the spans that are outside ahead of the others in d.shifted.
func (d *assigner) swapPlaces(a, b *shifted, better func(float32) bool) {
	if a.place == b.place {
		return
	}
	before, offsetA, offsetB := a.hidden()+b.hidden(), a.offset, b.offset
	a.place, b.place = b.place, a.place
	d.displace(a)
	d.displace(b)
	if !better(a.hidden() + b.hidden() - before) {
		a.place, b.place, a.offset, b.offset = b.place, a.place, offsetA, offsetB
	} else if a.place == tree.Inside {
		*a, *b = *b, *a
	}
}

// nudge moves a span that is partly outside towards the most or the least that its place allows.
func (d *assigner) nudge(s *shifted, better func(float32) bool) {
	if s.place >= tree.Before {
		return
	}
	least, most := int64(1), s.duration/tree.Slight
	if !s.place.Awaited() {
		least, most = max(most, s.duration-s.room)+1, s.duration-1
	}
	if least > most {
		return
	}
	goal := [2]int64{least, most}[d.below(2)] // how much is outside
	if s.place == tree.Early || s.place == tree.Ahead {
		goal = -goal
	} else {
		goal += s.room - s.duration
	}
	before, offset, step := s.hidden(), s.offset, d.unit()
	s.offset += toInt(step * step * float64(goal-offset))
	if !better(s.hidden() - before) {
		s.offset = offset
	}
}
