package regen

import (
	"cmp"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/group"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/tree"
	"tracefold/internal/span"
)

// attachment is a fragment in the trace at hand.
type attachment struct {
	top, parent  int32
	base         int32      // the top of its parent's piece
	group, above *groupView // its own, and its parent's
	lag          stitch.Lag
	ended        period // when it did, if that is known
	mistimed     bool   // see joint
	afterTop     int64  // by how much it ended after the span at base, if that was measured
	late         bool   // it is known to have ended after that span
	measured     bool
}

// attachAll gives each fragment an offset under its parent, which the models know only to a stitch.Tick.
func (e *engine) attachAll() {
	slices.SortStableFunc(e.attached, func(a, b attachment) int {
		return cmp.Or(cmp.Compare(a.parent, b.parent), cmp.Compare(e.facts[a.top].from, e.facts[b.top].from))
	})
	for rest := e.attached; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].parent == rest[0].parent {
			n++
		}
		e.insert(rest[:n])
		for _, a := range rest[:n] {
			e.displace(a)
			e.placeByEnds(a)
		}
		rest = rest[n:]
	}
	if len(e.attached) > 0 {
		e.cancelSkews()
	}
}

func (e *engine) moveTo(i int32, offset int64) {
	s := &e.trace.Spans[i]
	s.Start, s.End = offset, offset+s.End-s.Start
}

// insert puts one parent's fragments in its longest idle stretch, one after
// another. If that is too short, its other children close up. If the parent still
// has no time for them, they ran beside the others.
func (e *engine) insert(fragments []attachment) {
	parent, spans := fragments[0].parent, e.trace.Spans
	room, needed := spans[parent].Duration(), 0.0
	for _, a := range fragments {
		needed += float64(spans[a.top].Duration())
	}
	from, longest, idle := e.idleTime(parent)
	if needed > float64(longest) && needed < float64(idle) {
		e.closeUp(parent, from, 0.9*(float64(idle)-needed)/float64(idle-longest), idle)
		from, longest, _ = e.idleTime(parent)
	}
	before, gap := 0.0, (float64(longest)-needed)/float64(len(fragments)+1)
	for _, a := range fragments {
		duration := spans[a.top].Duration()
		offset := from + toInt(before+gap)
		before += float64(duration) + max(gap, 0)
		if gap < 0 {
			offset = toInt((before - float64(duration)/2) / needed * float64(room-duration))
		}
		e.moveTo(a.top, max(offset, 0))
	}
}

// eachGap calls fn with each child in a span's own piece that ends within it, and with
// the idle stretch before that child. Last comes the stretch at the end, with a child of -1.
func (e *engine) eachGap(parent int32, fn func(child int32, from, length int64)) {
	room, frontier := e.trace.Spans[parent].Duration(), int64(0)
	for c := parent + 1; c < parent+e.facts[parent].size; c += e.facts[c].size {
		if s := e.trace.Spans[c].Span; s.End <= room {
			fn(c, frontier, max(s.Start-frontier, 0))
			frontier = max(frontier, s.End)
		}
	}
	fn(-1, frontier, room-frontier)
}

// idleTime returns where a span's longest idle stretch starts, its length, and that of them all.
func (e *engine) idleTime(parent int32) (start, longest, total int64) {
	e.eachGap(parent, func(_ int32, from, length int64) {
		total += length
		if length > longest {
			start, longest = from, length
		}
	})
	return start, longest, total
}

// closeUp scales a span's idle stretches, and gives the time to the one that starts at keep.
func (e *engine) closeUp(parent int32, keep int64, scale float64, idle int64) {
	var shift int64
	e.eachGap(parent, func(c int32, from, length int64) {
		if from == keep && length > 0 {
			shift += toInt(float64(idle-length) * (1 - scale))
		} else {
			shift -= toInt(float64(length) * (1 - scale))
		}
		if c >= 0 && shift != 0 {
			s := &e.trace.Spans[c]
			e.moveTo(c, min(s.Start+shift, e.trace.Spans[parent].Duration()-s.Duration()))
		}
	})
}

// displace starts a consumer its wait after its producer, and a call where its stamps say, if that is outside its parent.
// Any other call within a region is outside its parent as often as like calls in the two groups are,
// but only slightly, since a guess should not cut it off the critical path.
func (e *engine) displace(a attachment) {
	p, s := &e.trace.Spans[a.parent], &e.trace.Spans[a.top]
	guess := e.facts[a.top].from - e.facts[a.parent].from
	if a.lag.Old {
		guess = 0
	}
	lag, known := a.lag.Near(guess)
	if s.Op.Kind == span.KindConsumer && p.Op.Kind == span.KindProducer {
		if !a.lag.Exact {
			lag = 1
		}
		e.moveTo(a.top, p.Duration()+lag)
		return
	}
	if known && remote(s, p) {
		if offset, ok := byStamps(lag, a.lag.Old, s, p); ok {
			e.moveTo(a.top, offset)
			return
		}
	}
	if slack := p.Duration() - s.Duration(); known && !a.lag.Old && s.Op.Kind != span.KindConsumer && slack > stitch.Tick {
		byStamp := min(max(s.Start, slack+lag-stitch.Tick), slack+lag+stitch.Tick) // a long parent has many places for it
		e.moveTo(a.top, min(max(byStamp, 0), slack))
	}
	if p.Region != s.Region || p.Op.ServiceHash == s.Op.ServiceHash {
		return
	}
	octave, r := hist.GridOf(0, a.group.Old).Of(s.Duration()), random(s.ID)
	if like := cmp.Or(a.above.callsNear(octave), a.group.callsNear(octave)); like != nil {
		slight := [tree.Places]tree.Place{tree.Inside, tree.Early, tree.Late, tree.Early, tree.Late, tree.Early, tree.Late}
		if place := slight[r.place(like)]; place != tree.Inside {
			e.moveTo(a.top, r.outside(stray{place: place}, s.Start, s.Duration(), p.Duration(), 0))
		}
	}
}

// remote reports whether a span may have another clock than its parent.
func remote(s, parent *Span) bool {
	return parent.Op.ServiceHash != s.Op.ServiceHash || parent.Region != s.Region
}

// byStamps returns a fragment's offset if its lag, or its duration, rules out that it lies within its parent.
func byStamps(lag int64, old bool, s, parent *Span) (offset int64, ok bool) {
	slack := parent.Duration() - s.Duration()
	switch {
	case old:
		return lag, lag < -stitch.Tick || lag > max(slack, 0)+stitch.Tick
	case s.Op.Kind == span.KindConsumer:
		return parent.Duration() + lag, lag < -parent.Duration()-stitch.Tick || lag > stitch.Tick
	case slack < 0 && parent.Status == span.StatusError && max(slack+lag, -slack-lag) < s.Duration()/2+stitch.Tick:
		return 0, false // the parent gave up on it
	case lag < -max(slack, 0)-stitch.Tick || lag > stitch.Tick:
		return slack + lag, true
	}
	// It ended with its parent. If it is too long, that is because their durations were assigned apart.
	return slack, slack < 0
}

// cancelSkews undoes a large skew at the next call that seems skewed the other way, as few clocks are far off. Within
// the top piece the counts of past.go see to that. Across a cut, one distance is a guess, or the two are rounded apart.
func (e *engine) cancelSkews() {
	spans := e.trace.Spans
	e.drifts = reuse.Zeroed(e.drifts, len(spans))
	for i := int32(1); int(i) < len(spans); i++ {
		s, p := &spans[i], e.facts[i].parent
		drift := e.drifts[p]
		if f := &e.facts[i]; f.measured && f.assigned.group.Blocks[f.assigned.block].Times != nil {
			drift = 0 // it is where it was, and so is all of its piece
		} else if adrift(s, &spans[p]) && remote(s, &spans[p]) {
			own := s.Start - (spans[p].Duration()-s.Duration())/2
			// A span that has kept its start only takes up the error of the stamps above it.
			free := !e.keptStart(i) || max(own+drift, -own-drift) < 3*stitch.Tick
			slight := max(own, -own) < min(stitch.Tick, max(drift, -drift)/256) // no guess is that far off
			if i >= e.facts[0].size && free && !slight && !f.measured && drift != 0 && own < 0 != (drift < 0) && max(own, -own, drift, -drift) > stitch.Tick {
				e.moveTo(i, s.Start-own-drift)
				own = -drift
			}
			drift += own
		}
		e.drifts[i] = drift
	}
}

// keptStart reports whether a span's place in its parent is the real one, as both are in one timed tree.
func (e *engine) keptStart(i int32) bool {
	f := &e.facts[i]
	return f.assigned != nil && f.assigned.spans[f.place].path > 0 && f.assigned.group.Blocks[f.assigned.block].Times != nil
}

// callsNear returns where the group's calls between services lie, in the octave nearest to one. It is nil if there are none.
func (g *groupView) callsNear(octave uint16) *[tree.Places]uint32 {
	if g.calls == nil {
		g.calls = map[uint16]*[tree.Places]uint32{}
		for _, b := range g.Blocks {
			if b.Times != nil {
				g.addTimedCalls(&b)
				continue
			}
			for i := range b.Cells {
				if c := &b.Cells[i]; g.isCall(c.Path) {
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

// isCall reports whether a path's spans are called from another service.
func (g *groupView) isCall(path int32) bool {
	p := g.Paths[path].Parent
	return p >= 0 && g.ops[p].service != g.ops[path].service && g.ops[path].Kind != span.KindConsumer
}

func (g *groupView) addTimedCalls(b *group.Block) {
	var l group.Layout
	l.Set(g.Group, b)
	for i, site := range l.Sites {
		if !g.isCall(site.Path) {
			continue
		}
		octave, room := b.Times[i].Bucket>>g.UsualStarts[site.Path].Scale, l.Durations[i-int(site.Up)]
		if g.calls[octave] == nil {
			g.calls[octave] = new([tree.Places]uint32)
		}
		g.calls[octave][tree.PlaceOf(room-l.Ends[i]-l.Durations[i], l.Durations[i], room)]++
	}
}

func (g *groupView) addCalls(c *group.Cell) {
	scale, at := g.UsualStarts[c.Path].Scale, -1
	for i, bin := range c.Bins {
		octave := bin.Bucket >> scale
		if g.calls[octave] == nil {
			g.calls[octave] = new([tree.Places]uint32)
		}
		if sum := g.calls[octave]; c.Octaves == nil {
			sum[tree.Inside] += bin.Count
		} else if i == 0 || c.Bins[i-1].Bucket>>scale != octave {
			at++
			for place, n := range c.Octaves[at].Places {
				sum[place] += n
			}
		}
	}
}
