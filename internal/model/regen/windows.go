package regen

import (
	"time"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// shifts are the moves [lo, hi) that would put a span, and others that go along, in their windows.
type shifts struct {
	lo, hi int64
	pull   int   // how many more of those that cannot go along would need a later move than an earlier one
	adrift bool  // it or an ancestor is
	by     int64 // the move of its children
}

// join narrows the shifts to those of another span, if any are left then.
func (s *shifts) join(other *shifts) {
	switch {
	case other.lo >= s.hi:
		s.pull++
	case other.hi <= s.lo:
		s.pull--
	default:
		s.lo, s.hi, s.pull = max(s.lo, other.lo), min(s.hi, other.hi), s.pull+other.pull
	}
}

// adrift reports whether a span, timed from its parent's start, is wholly outside it at a distance that is a guess.
func adrift(s, parent *Span) bool {
	return s.Op.Kind != span.KindConsumer && (s.End < 0 || s.Start > parent.Duration())
}

// leeway is how far a target span may be moved out of its period, to get the other spans into their windows.
const leeway = int64(time.Second)

// placeInWindows moves the trace to a time at which each span ends in its own window, and a target span as near as that allows
// to a period. If there is no such time, the later spans
// in the tree give way, and before them those that are adrift. They move with their subtrees, as little
// as they can. A consumer takes its producer along, and so keeps its wait.
func (e *engine) placeInWindows(target target) {
	spans := e.trace.Spans
	e.shifts = reuse.Resize(e.shifts, len(spans))
	all := e.shifts
	for i := range int32(len(spans)) {
		s, f, p := &spans[i], &e.facts[i], e.facts[i].parent
		loose := p >= 0 && (all[p].adrift || adrift(s, &spans[p]))
		if p >= 0 {
			e.moveTo(i, spans[p].Start+s.Start)
		}
		if all[i] = (shifts{lo: f.from - s.End, hi: f.to - s.End, adrift: loose}); p >= 0 && s.Op.Kind == span.KindConsumer {
			all[p].join(&all[i])
		}
	}
	from, to := target.from-spans[target.span].End, target.to-spans[target.span].End
	all[0].join(&shifts{lo: from - leeway, hi: max(to, to+leeway)}) // first, so that no guessed distance drags the trace away from it
	for _, loose := range [...]bool{false, true} {
		for i := 1; i < len(all); i++ {
			if pull := all[0].pull; all[i].adrift == loose {
				if all[0].join(&all[i]); loose { // its distance is a guess, so it need not be near
					all[0].pull = pull
				}
			}
		}
	}
	lo := max(min(from, all[0].hi-1), all[0].lo)
	hi := max(min(to, all[0].hi), lo+1)
	by := lo + int64(stitch.Mix(e.seed)%max(uint64(hi-lo), 1))
	if all[0].pull > 0 {
		by = all[0].hi - 1
	} else if all[0].pull < 0 {
		by = all[0].lo
	}
	for i := range spans {
		s, f, own := &spans[i], &e.facts[i], &all[i]
		if f.parent >= 0 {
			by = all[f.parent].by
		}
		if own.by = max(min(by, own.hi-1), own.lo); own.by > by && f.parent >= 0 && e.facts[f.parent].from < f.from {
			all[f.parent].by = own.by // so that its later siblings do not pile up at the window's start
		}
		s.Start, s.End = s.Start+own.by, s.End+own.by
		if s.Start < 0 && s.End >= 0 { // OTLP has no earlier time
			s.Start = 0
		}
	}
}
