package regen

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model"
	"tracefold/internal/model/group"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// period is a stretch of time, from one Unix nanosecond up to another.
type period struct{ from, to int64 }

// target is a span of the trace at hand, and the period in which it should end.
type target struct {
	span int
	period
}

// target returns that of the top span, if its tree has kept its time. Any other tree goes by its
// services' timelines. In a model without those, the period is the top span's whole window.
func (e *engine) target(top piece) target {
	if step, known := e.ended(top); known {
		if at, exact := e.exactEnd(top); exact {
			at = min(max(at, step.from), step.to-1)
			step = period{at, at + 1}
		}
		return target{period: step}
	}
	if !top.source.Model.HasTimelines() {
		return e.anyTime()
	}
	return e.drawFromTimelines()
}

func (e *engine) anyTime() target { return target{period: period{e.facts[0].from, e.facts[0].to}} }

// ended returns the step in which a piece's top span ended, if the piece has kept that.
func (e *engine) ended(p piece) (_ period, known bool) {
	if p.number >= flatPiece {
		return period{}, false
	}
	g := e.groupOf(p)
	b := g.blockOf(p)
	if ends := g.Blocks[b].Ends; ends != nil {
		return p.source.step(g.Window*p.source.length, ends[p.number-g.first[b]]), true
	}
	return period{}, false
}

// exactEnd returns when a piece's top span ended, to a small fraction of a step, if the piece has kept that.
func (e *engine) exactEnd(p piece) (at int64, known bool) {
	g := e.groupOf(p)
	b := g.blockOf(p)
	step, _ := e.ended(p)
	fractions := g.Blocks[b].Fractions
	if fractions == nil {
		return 0, false
	}
	fraction := fractions[p.number-g.first[b]]
	if fraction == 0 && g.Fragment { // see group.Block.Fractions
		ends := g.links.Within(p.number, p.number+1).Fragments
		if len(ends) == 0 {
			return 0, false
		}
		if g.ops[0].Kind == span.KindServer {
			return ends[0].Stamp.Near(step.from), true
		}
	}
	return step.from + (step.to-step.from)>>group.FractionBits*int64(fraction), true
}

// between returns the time from the end of one piece's top span to that of another's, if both have kept theirs.
func (e *engine) between(first, second piece) (ns int64, known bool) {
	from, one := e.exactEnd(first)
	to, other := e.exactEnd(second)
	return to - from, one && other
}

// placeByEnds moves a fragment to where it really ended against the top of its parent's piece. The parent's own place there is not
// exact, and less so the further it is from that top's end. So the fragment stays as near to where it was guessed as that doubt allows.
func (e *engine) placeByEnds(a attachment) {
	const deepest, leastDoubt = 256, int64(100 * time.Microsecond)
	spans := e.trace.Spans
	s, parent := &spans[a.top], &spans[a.parent]
	if !a.measured && !a.late && !a.early || a.lag.Exact && s.Op.Kind == span.KindConsumer { // which keeps its wait instead
		return
	}
	var early int64 // by how much the parent ends before the top
	for i, depth := a.parent, 0; i != a.base; i, depth = e.facts[i].parent, depth+1 {
		if early += spans[e.facts[i].parent].Duration() - spans[i].End; depth == deepest {
			return
		}
	}
	switch withTop := parent.Duration() + early - s.Duration(); {
	case a.late:
		e.moveTo(a.top, max(s.Start, withTop+leastDoubt))
		return
	case a.early:
		if s.Start > withTop {
			e.moveTo(a.top, withTop-leastDoubt)
		}
		return
	}
	doubt := max(early, -early)
	if a.parent == a.base || e.keptStart(a.parent) {
		doubt /= 8
	}
	offset, doubt := parent.Duration()+early+a.afterTop-s.Duration(), max(doubt, leastDoubt)
	doubt = min(doubt, max(a.afterTop, -a.afterTop)/2) // it stays on its side of the top's end
	latest := offset + doubt
	if latest < 0 && offset+early >= 0 && s.Duration() <= parent.Duration() { // rounding can move a timed span half way to its parent's end
		latest = 0
	}
	e.moveTo(a.top, min(max(s.Start, offset-doubt), latest))
	e.facts[a.top].measured = true
}

// retimeFragments moves each fragment whose place under its parent was guessed so wrongly that its own step rules it out.
// That happens under a very long parent, and to the late spans of a host whose clock is off.
func (e *engine) retimeFragments(top piece) {
	first, known := e.ended(top)
	if !known || len(e.attached) == 0 {
		return
	}
	slices.SortFunc(e.attached, func(a, b attachment) int { return cmp.Compare(a.top, b.top) })
	spans, fragments := e.trace.Spans, e.attached
	e.ends = reuse.Resize(e.ends, len(spans)) // if the top span ends in the middle of its step
	e.ends[0] = first.middle()
	for i := int32(1); int(i) < len(spans); i++ {
		p := e.facts[i].parent
		if e.ends[i] = e.ends[p] - spans[p].Duration() + spans[i].End; len(fragments) == 0 || fragments[0].top != i {
			continue
		}
		// The real ends may lie anywhere in the two steps.
		own, doubt := fragments[0].ended, first.to-first.from
		// A parent that only stands in for the real one says nothing against the guess, unless it is in another window than the fragment.
		trusted := !fragments[0].mistimed || e.ends[i] < e.facts[i].from-doubt || e.ends[i] > e.facts[i].to+doubt
		if off := own.middle() - e.ends[i]; trusted && own != (period{}) && max(off, -off) > max(doubt, own.to-own.from)+2*stitch.Tick {
			e.moveTo(i, spans[i].Start+off)
			e.ends[i] += off
		}
		fragments = fragments[1:]
	}
}

// noteOnTime sets Span.OnTime. A span is on time if its parent is, unless its distance from that is a guess.
func (e *engine) noteOnTime(top piece) {
	spans := e.trace.Spans
	if _, known := e.ended(top); !known {
		return
	}
	for i := range spans {
		spans[i].OnTime = true
	}
	for _, a := range e.attached {
		spans[a.top].OnTime = !a.mistimed
	}
	for i := int32(1); int(i) < len(spans); i++ {
		s, parent := &spans[i], &spans[e.facts[i].parent]
		s.OnTime = s.OnTime && parent.OnTime && (!adrift(s, parent) || e.keptStart(i))
	}
}

func (p period) middle() int64 { return p.from + (p.to-p.from)/2 }

// step returns the bounds of a step, given the start of its window.
func (s *source) step(window int64, step uint32) period {
	length := time.Duration(s.length)
	last := s.end(window/s.length) - window // which is less than the length only where time ends
	return period{window + min(group.StepStart(step, length), last-1), window + min(group.StepStart(step+1, length), last)}
}

// drawFromTimelines finds the span of the top piece that says most about its time. That is a failed one if there is any, and
// of those the one whose service has the fewest like it in its window. It draws one of those spans, and returns that one's tick.
func (e *engine) drawFromTimelines() target {
	rarest, failure := 0, false
	var least *windowTimeline
	for i := range int(e.facts[0].size) {
		f, failed := &e.facts[i], e.trace.Spans[i].Status == span.StatusError
		t := f.op.source.timeline(f.op.service, f.from, failed)
		if t.spans > 0 && (least == nil || failed && !failure || failed == failure && t.spans < least.spans) {
			rarest, least, failure = i, t, failed
		}
	}
	if least == nil {
		return e.anyTime()
	}
	draw, at := stitch.Mix(e.seed+1)%least.spans, 0
	for ; draw >= least.counts[at]; at++ {
		draw -= least.counts[at]
	}
	return target{span: rarest, period: least.ticks[at]}
}

// windowTimeline is a service's failed spans in one window, or its other spans.
type windowTimeline struct {
	ticks  []period
	counts []uint64
	spans  uint64
}

type timelineKey struct {
	window int64 // its start
	failed bool
}

func (s *source) timeline(service *model.Service, window int64, failed bool) *windowTimeline {
	all := s.timelines[service]
	if all == nil {
		all = map[timelineKey]*windowTimeline{}
		for _, in := range must(service.Timeline()) {
			for failed, n := range map[bool]uint64{true: in.Errors, false: in.Spans - in.Errors} {
				key := timelineKey{in.Window.UnixNano(), failed}
				if all[key] == nil {
					all[key] = new(windowTimeline)
				}
				t := all[key]
				t.ticks, t.counts, t.spans = append(t.ticks, period{in.Start.UnixNano(), in.End.UnixNano()}), append(t.counts, n), t.spans+n
			}
		}
		if s.timelines == nil {
			s.timelines = map[*model.Service]map[timelineKey]*windowTimeline{}
		}
		s.timelines[service] = all
	}
	if t := all[timelineKey{window, failed}]; t != nil {
		return t
	}
	return new(windowTimeline)
}
