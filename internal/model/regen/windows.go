package regen

import (
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// shifts are the moves [lo, hi) that would put a span, and those below it that can go along, in their windows.
type shifts struct {
	lo, hi int64
	pull   int   // how many more of those that cannot go along would need a later move than an earlier one
	head   int32 // itself or the nearest ancestor that is the top, or adrift
	by     int64 // the move of its children
}

// join narrows the shifts to those of a span below, if any are left then.
func (s *shifts) join(below *shifts) {
	switch {
	case below.lo >= s.hi:
		s.pull++
	case below.hi <= s.lo:
		s.pull--
	default:
		s.lo, s.hi, s.pull = max(s.lo, below.lo), min(s.hi, below.hi), s.pull+below.pull
	}
}

// adrift reports whether a span, timed from its parent's start, is wholly outside it at a distance that is a guess.
func adrift(s, parent *Span) bool {
	return s.Op.Kind != span.KindConsumer && (s.End < 0 || s.Start > parent.Duration())
}

// placeInWindows moves the trace to a time at which each span ends in its own window. If there is none, subtrees
// move further, each as a whole and as little as it can: first those that are adrift, and then the ones just under
// the spans at which two demands meet. So a consumer takes its producer along, and keeps its wait.
func (e *engine) placeInWindows() {
	spans := e.trace.Spans
	e.shifts = reuse.Resize(e.shifts, len(spans))
	all := e.shifts
	for i := range int32(len(spans)) {
		s, f, head := &spans[i], &e.facts[i], i
		if p := f.parent; p >= 0 {
			if !adrift(s, &spans[p]) {
				head = all[p].head
			}
			e.moveTo(i, spans[p].Start+s.Start)
		}
		all[i] = shifts{lo: f.from - s.End, hi: f.to - s.End, head: head}
	}
	for i := int32(len(spans)) - 1; i > 0; i-- {
		if all[i].head != i {
			all[e.facts[i].parent].join(&all[i])
		}
	}
	for i := int32(len(spans)) - 1; i > 0; i-- {
		if all[i].head == i {
			all[all[e.facts[i].parent].head].join(&all[i])
		}
	}
	by := all[0].lo + int64(stitch.Mix(e.seed)%max(uint64(all[0].hi-all[0].lo), 1))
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
		if own.by = max(min(by, own.hi-1), own.lo); own.by > by && e.facts[f.parent].from < f.from {
			all[f.parent].by = own.by // so that its later siblings do not pile up at the window's start
		}
		s.Start, s.End = s.Start+own.by, s.End+own.by
		if s.Start < 0 && s.End >= 0 { // OTLP has no earlier time
			s.Start = 0
		}
	}
}
