package model

import "slices"

// SplitRoots calls fn with a Sum's root spans and with its other spans, each as a Sum and only if there are any.
// Their durations are valid until the next Add.
//
// A root has no parent id. The top span of a fragment has one, so it is no root even if its parent never comes.
// If a row and status has flat roots and other flat spans too, a service that gave up precision shares out their durations.
// Any other service of a model before version 5 then counts those roots among the others.
func (a *Adder) SplitRoots(s *Sum, fn func(part *Sum, roots bool)) {
	slices.SortStableFunc(s.notes, func(x, y found) int { return int(bit(y.root)) - int(bit(x.root)) })
	others := slices.IndexFunc(s.notes, func(n found) bool { return !n.root })
	if others <= 0 {
		fn(s, others < 0)
		return
	}
	for i, notes := range [...][]found{s.notes[:others], s.notes[others:]} {
		part := *s
		part.Count, part.Durations, part.Error = a.total(notes)
		part.notes = notes
		fn(&part, i == 0)
	}
}
