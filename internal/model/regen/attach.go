package regen

import (
	"cmp"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// attachment is a fragment in the trace at hand.
type attachment struct {
	top, parent int32
	base        int32 // the top of its parent's piece
	lag         stitch.Lag
	ended       period // when it did, if that is known
	mistimed    bool   // see joint
	afterTop    int64  // by how much it ended after the span at base, if that was measured
	late, early bool   // it is known to have ended after that span, or before it
	measured    bool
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
	if a.lag.Exact && s.Op.Kind == span.KindServer {
		offset := p.Duration() + lag - s.Duration()
		// It may stick out only because its parent's duration was assigned too short, or rounded down.
		if lag <= 0 && offset+e.roundedBy(a.parent) >= 0 || !e.timed(a.parent) && -lag < p.Duration() {
			offset = max(offset, min(p.Duration()-s.Duration(), 0))
		}
		e.moveTo(a.top, offset)
		e.facts[a.top].measured = true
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
}

// roundedBy returns how much longer than it is a span may be, within its bucket.
func (e *engine) roundedBy(i int32) int64 {
	grid, duration := e.facts[i].grid(), e.trace.Spans[i].Duration()
	_, hi := grid.Bounds(grid.Of(duration))
	return hi - duration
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
		// An assigned tree knows its own skews only to an octave, so a distance from one of its skewed spans is no surer.
		sure := e.facts[i].measured && (drift == 0 || e.timed(p))
		if sure && e.timed(i) {
			drift = 0 // it is where it was, and so is all of its piece
		} else if adrift(s, &spans[p]) && remote(s, &spans[p]) {
			own := s.Start - (spans[p].Duration()-s.Duration())/2
			// A span that has kept its start only takes up the error of the stamps above it.
			free := !e.keptStart(i) || max(own+drift, -own-drift) < 3*stitch.Tick
			free = free && !e.onlySlightlyOff(i, own)
			if i >= e.facts[0].size && free && !sure && drift != 0 && own < 0 != (drift < 0) && max(own, -own, drift, -drift) > stitch.Tick {
				e.moveTo(i, s.Start-own-drift)
				own = -drift
			}
			drift += own
		}
		e.drifts[i] = drift
	}
}

// onlySlightlyOff reports whether a span that lies so far from its parent's middle cannot have had a far skew.
// Since version 5, a tree that has one is timed, so a short distance within an assigned piece is no average of near and far ones.
func (e *engine) onlySlightlyOff(i int32, distance int64) bool {
	f := &e.facts[i]
	return f.assigned != nil && f.assigned.spans[f.place].path > 0 && !e.timed(i) && f.op.source.Model.HasTimelines() && max(distance, -distance) < stitch.Tick
}

// keptStart reports whether a span's place in its parent is the real one, as both are in one timed tree.
func (e *engine) keptStart(i int32) bool {
	f := &e.facts[i]
	return e.timed(i) && f.assigned.spans[f.place].path > 0
}

// timed reports whether a span is in a timed tree.
func (e *engine) timed(i int32) bool {
	f := &e.facts[i]
	return f.assigned != nil && f.assigned.group.Blocks[f.assigned.block].Times != nil
}
