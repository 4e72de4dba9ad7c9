package regen

import (
	"cmp"
	"math/bits"

	"tracefold/internal/model/group"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/tree"
	"tracefold/internal/span"
)

var Slight = true

// attach returns the offset of a fragment under its parent, whose group is above.
// No model knows it. Within a region, it is drawn from the like calls in the two groups.
func (e *engine) attach(parent int32, above, g *groupView, duration int64, r random) int64 {
	p, op := &e.trace.Spans[parent], g.ops[0]
	if op.Kind == span.KindConsumer && p.Op.Kind == span.KindProducer {
		return p.Duration() + 1
	}
	offset := e.room(parent, duration)
	if above.source.Region != g.source.Region || p.Op.ServiceHash == op.ServiceHash {
		return offset
	}
	octave := hist.Fine(duration) >> hist.FineScale
	like := above.callsNear(octave)
	if like == nil {
		like = g.callsNear(octave)
	}
	if like == nil {
		return offset
	}
	place := r.place(&like.Places)
	if place == tree.Inside {
		return offset
	}
	if Slight {
		if drifts[place] < 0 {
			place = tree.Early
		} else {
			place = tree.Late
		}
	}
	return r.outside(stray{place, like.Covered, uint8(bits.Len64(uint64(duration)))}, offset, duration, p.Duration(), 0)
}

// callsNear returns where the group's calls between services lie, in the octave nearest to one. It is nil if there are none.
func (g *groupView) callsNear(octave uint16) *group.Octave {
	if g.calls == nil {
		g.calls = map[uint16]*group.Octave{}
		for _, b := range g.Blocks {
			for i := range b.Cells {
				c := &b.Cells[i]
				if p := g.Paths[c.Path].Parent; p >= 0 && g.ops[p].service != g.ops[c.Path].service && g.ops[c.Path].Kind != span.KindConsumer {
					g.addCalls(c)
				}
			}
		}
	}
	for away := range uint16(4) {
		if o := cmp.Or(g.calls[octave+away], g.calls[octave-away]); o != nil {
			return o
		}
	}
	return nil
}

func (g *groupView) addCalls(c *group.Cell) {
	scale, at := g.Habits[c.Path].Scale, -1
	for i, bin := range c.Bins {
		octave := bin.Bucket >> scale
		if g.calls[octave] == nil {
			g.calls[octave] = &group.Octave{}
		}
		if sum := g.calls[octave]; c.Octaves == nil {
			sum.Places[tree.Inside] += bin.Count
		} else if i == 0 || c.Bins[i-1].Bucket>>scale != octave {
			at++
			for place, n := range c.Octaves[at].Places {
				sum.Places[place] += n
			}
			sum.Covered = cmp.Or(c.Octaves[at].Covered, sum.Covered)
		}
	}
}

// room returns the offset that puts a span in the middle of its parent's longest idle stretch.
func (e *engine) room(parent int32, duration int64) int64 {
	p := &e.trace.Spans[parent]
	const mostChildren = 64
	frontier, from, longest := p.Start, p.Start, int64(-1)
	for c, n := parent+1, 0; c < parent+e.facts[parent].size && n < mostChildren; c, n = c+e.facts[c].size, n+1 {
		if s := &e.trace.Spans[c]; s.End <= p.End {
			if s.Start-frontier > longest {
				from, longest = frontier, s.Start-frontier
			}
			frontier = max(frontier, s.End)
		}
	}
	if p.End-frontier > longest {
		from, longest = frontier, p.End-frontier
	}
	return max(min(from-p.Start+(longest-duration)/2, p.Duration()-duration), 0)
}
