package model

import (
	"cmp"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/call"
	"tracefold/internal/model/group"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// A cell does not say which of its durations had which children. But if all its calls
// came to the same, its durations are known to be those of the calls to that callee.

// outcome is what became of some calls.
type outcome uint32

const (
	several  outcome = iota // or it is not known
	noCallee                // no other service answered them directly
	leftOpen
	answeredBy // plus rowFacts.place's row
)

// and returns the outcome of two sets of calls, of which the first may be none yet.
func (o outcome) and(other outcome, first bool) outcome {
	if first || o == other {
		return other
	}
	return several
}

// judgeOutcomes sets w.outcomes for each shape whose top calls.
func (w *noter) judgeOutcomes(u *unpacked, v Verdicts) {
	w.outcomes = reuse.Resize(w.outcomes, len(u.Shapes))
	for i, s := range u.Shapes {
		m, o := v.paths[s.Path].making, noCallee
		for j := 0; m.Span != nil && j < len(s.Children); j++ {
			shape := s.Children[j].Shape
			path := &u.Paths[u.Shapes[shape].Path]
			child, of := &w.facts[path.Row], noCallee
			if m.Has(&child.Span) && !child.Kind.Calls() {
				of = w.outcomes[shape]
			} else if failed := path.Status == span.StatusError; call.Counts(m.Span, &child.Span) && m.AnsweredBy(&child.Span, failed) || m.AnswersNearest(&child.Span, failed) {
				of = child.place
			}
			if of != noCallee {
				o = o.and(of, o == noCallee)
			}
		}
		if w.outcomes[i] = o; v.open[i] {
			w.outcomes[i] = leftOpen
		}
	}
}

// blockOutcomes sets w.ofCells to the outcome of each path's calls in a block.
func (w *noter) blockOutcomes(u *unpacked, v Verdicts, b *group.Block) {
	w.used, w.ofCells, w.seen = reuse.Zeroed(w.used, len(u.Shapes)), reuse.Zeroed(w.ofCells, len(u.Paths)), reuse.Zeroed(w.seen, len(u.Paths))
	todo := w.todo[:0]
	todo = append(todo, b.Roots...)
	for len(todo) > 0 {
		shape := todo[len(todo)-1].Shape
		if todo = todo[:len(todo)-1]; w.used[shape] {
			continue
		}
		s, o := &u.Shapes[shape], w.outcomes[shape]
		if w.used[shape], todo = true, append(todo, s.Children...); v.spanOf(s.Path).Kind.Calls() {
			w.ofCells[s.Path], w.seen[s.Path] = w.ofCells[s.Path].and(o, !w.seen[s.Path]), true
		}
	}
	w.todo = todo
}

// Part is some of a Sum's client or producer spans whose calls all came to the same.
type Part struct {
	Open      bool
	Callee    *span.Row // a row of the one service, namespace and environment that answered them, if any did
	Durations hist.Histogram
}

// Parts returns what is known of which of a Sum's durations belong to which callee. It is valid until the next Add.
func (a *Adder) Parts(s *Sum) (parts []Part) {
	slices.SortFunc(s.notes, func(x, y found) int { return cmp.Compare(x.outcome, y.outcome) })
	for from, to := 0, 1; to <= len(s.notes); to++ {
		o := s.notes[from].outcome
		if to < len(s.notes) && s.notes[to].outcome == o {
			continue
		}
		if p := (Part{Open: o == leftOpen}); o != several {
			if _, p.Durations, _ = a.total(s.notes[from:to]); o >= answeredBy {
				p.Callee = a.rows[o-answeredBy]
			}
			parts = append(parts, p)
		}
		from = to
	}
	return parts
}
