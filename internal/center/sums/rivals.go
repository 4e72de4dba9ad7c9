package sums

import (
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// A claim describes its parent by a hash of rows. Once those were folded or lost a dropped key, it may fit several spans.
// If they count alike, any of them will do. Otherwise they are rivals, and whatever depends on the choice is flagged.

// counting returns as much of an end's side as decides counts, or the zero side for no end.
func counting(e *end) (s side) {
	if e != nil {
		s = *e.side
		s.Place, s.varied, s.mixed, s.error = 0, false, false, 0
		if s.Open {
			s.operation = ""
		}
	}
	return s
}

// withFit adds a span to those that a claim fits, unless one of them counts alike. That one's duration and operation may then not be known.
func withFit(fits []*end, e *end) []*end {
	for _, other := range fits {
		if counting(other) != counting(e) || counting(other.lead) != counting(e.lead) {
			continue
		}
		for ; other != nil; other, e = other.lead, e.lead {
			other.side = new(*other.side)
			if other.mixed = other.mixed || e.mixed || other.bucket != e.bucket; other.operation != e.operation {
				other.operation = ""
			}
		}
		return fits
	}
	return append(fits, e)
}

// commonTo returns what is sure of a parent that is one of some rivals. That is at least its service, kind and status.
func commonTo(c model.Boundary, rivals []*end) model.Boundary {
	first := rivals[0]
	if slices.ContainsFunc(rivals, func(e *end) bool { return e.node != first.node || e.Span != first.Span }) {
		c.Row = &span.Row{Op: c.Row.Op, Unknown: true}
	}
	c.Open, c.Led, c.Lead = false, false, nil
	return c
}

// doubtRivals flags the calls and requests that would count otherwise if a fragment were under one of its parent's rivals.
func (s *settling) doubtRivals(all []*fragment) {
	for _, f := range all {
		if f.parent == nil || f.top == nil {
			continue
		}
		for _, rival := range f.parent.rivals {
			trial := &settling{callers: s.callers, strays: s.strays, fragments: s.fragments, crowds: s.crowds, corrections: map[correction]bool{}, closed: map[openCall]correction{}}
			moved := *f
			moved.parent, moved.makings = rival, nil
			trial.place(&moved)
			if m := s.making(rival); m.Has(&f.top.Span) && !f.top.Span.Stores() { // a further fragment may answer it
				trial.close(m.Lead, nil)
			}
			for id, c := range trial.closed {
				if s.closed[id].span == nil && c.span.target.name != "" {
					s.correct(correction{what: mayClose, span: c.span})
				}
			}
			for _, e := range append(f.inner, f.top) {
				if c := (correction{what: nested, span: e}); trial.corrections[c] != s.corrections[c] {
					s.correct(correction{what: unsure, span: e})
				}
			}
		}
	}
}
