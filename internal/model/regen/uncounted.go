package regen

import "slices"

// After a region is restored, two of its models may hold copies of the same spans, and the center counts only one of
// the models in each window. A span that does not count is in no trace, and is neither the parent nor the child of a join.

func (f *fact) counts() bool { return !slices.Contains(f.op.source.uncounted, f.from) }

// countsAt reports whether the span at a place in a piece counts.
func (e *engine) countsAt(p piece, node uint32) bool {
	if len(p.source.uncounted) == 0 {
		return true
	}
	g := e.groupOf(p)
	return !slices.Contains(p.source.uncounted, g.windows[g.pathAt(p, node)]*p.source.length)
}

// finish makes the last changes to the trace at hand. Its spans no longer line up with their facts afterwards.
func (e *engine) finish() {
	dropped := map[uint64]bool{}
	for i := 0; e.hasUncounted && i < len(e.facts); i++ {
		if !e.facts[i].counts() {
			dropped[e.trace.Spans[i].ID] = true
		}
	}
	e.adoptTwins()
	if len(dropped) == 0 {
		return
	}
	e.trace.Spans = slices.DeleteFunc(e.trace.Spans, func(s Span) bool { return dropped[s.ID] })
	for i := range e.trace.Spans {
		if s := &e.trace.Spans[i]; dropped[s.Parent] {
			s.Fragment, e.trace.Fragment = true, e.trace.Fragment || i == 0
		}
	}
}
