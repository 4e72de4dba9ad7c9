package sums

import (
	"tracefold/internal/model"
	"tracefold/internal/model/call"
)

// A piece labels its spans as if its missing parent will never come. When that is found, the top of the piece may get another label,
// and so may the spans that have only internal ones above them. Nothing else that a join does changes the exact counts.

// relabel corrects the labels in a fragment that has a parent.
func (s *settling) relabel(f *fragment) {
	if f.parent.Role == model.Foster { // it is only a guess at who called, and no parent
		return
	}
	above, sure := s.above(f, f.parent)
	if above.Missing {
		s.countLooseCalls(f)
	}
	for _, e := range append(f.exposed, f.top) {
		label := f.labelOf(e, f.parent, above)
		if label == call.FromOwn && !f.parent.exact.counted { // which does not say what it names
			label = 0
		}
		if label != e.pieceLabel() {
			c := correction{what: relabelled, span: e, label: label}
			if label&(call.FromParent|call.FromOwn) != 0 {
				c.other = f.parent
			}
			s.correct(c)
		}
		agreed := sure
		for _, rival := range f.parent.rivals {
			under, _ := s.above(f, rival)
			agreed = agreed && f.labelOf(e, rival, under) == label
		}
		if !agreed && label&^call.FromOwn != 0 {
			s.correct(correction{what: labelUnsure, span: e, other: f.parent, label: label})
		}
	}
}

// countLooseCalls counts the first calls of a fragment whose ancestors end in a missing parent.
func (s *settling) countLooseCalls(f *fragment) {
	for _, e := range append(f.exposed, f.top) {
		if e.Span.Own.Sends() {
			s.correct(correction{what: loose, span: e})
		}
	}
}

// labelOf returns the label of a fragment's top or of one of its exposed spans, given the top's parent and what the top has above it.
func (f *fragment) labelOf(e, parent *end, above call.Above) call.Label {
	if e == f.top {
		return call.LabelUnder(&parent.Span, &e.Span, above).WithRates(e.Span.Own, parent.sampling.Weight(), e.sampling.Weight())
	}
	return e.Span.Own.Label(above)
}

// pieceLabel returns the label that a top or an exposed span has in its model's sums.
func (e *end) pieceLabel() call.Label {
	return e.Span.Own.Label(call.Above{Missing: e.Role != model.Root})
}

// above returns what a fragment's top has above it under a parent, through any fragments of internal spans.
// That is not sure if an earlier release stored one of those parents.
func (s *settling) above(f *fragment, parent *end) (_ call.Above, sure bool) {
	for range maxChain {
		switch {
		case call.Crosses(&parent.Span, &f.top.Span):
			return call.Above{}, true
		case !parent.Above.Missing:
			return parent.Above, parent.exact.counted
		}
		if f = s.fragments[parent.id()]; f == nil || f.top == nil || f.parent == nil || f.parent.Role == model.Foster {
			break
		}
		parent = f.parent
	}
	return call.Above{Missing: true}, true
}

// addExact files what a correction changes in the exact tables, or if undo is Withdrawn, takes it back.
func (j *Joins) addExact(c correction, undo Marks) {
	e := c.span
	at := spanAt{window: e.window, own: e.node, named: e.exact.named, sampling: e.sampling}
	if c.other != nil {
		at.parent, at.region = c.other.node, c.other.party.Region
	}
	counted := func(marks Marks) {
		if e.exact.counted && e.Span.Own.Sends() {
			j.exact.add(Counted, edge{e.window, e.node, e.exact.named, e.sampling, marks}, new(valueOf(e.sampling, 1, e.Failed)))
		}
	}
	switch {
	case c.what == loose && !e.exact.counted: // it came before any region only counted
	case c.what == loose && e.Span.Kind.Calls():
		j.exact.add(LooseSent, edge{e.window, e.node, e.exact.named, "", undo}, &Value{Count: 1})
	case c.what == loose:
		j.exact.add(LooseServed, edge{e.window, unseen, e.node, "", undo}, &Value{Count: 1})
	case c.what == timed, c.what == closed && c.other != nil && e.target.name == "":
		counted(undo)
	case c.what == closed && c.other == nil && e.target.name != "":
		counted(undo ^ Withdrawn)
	case c.what != relabelled && c.what != labelUnsure:
	case !e.exact.counted: // if its sums are lost and made again, they must not seem to have all their labels
		j.lacking[e.window] = true
	case c.what == labelUnsure:
		j.exact.addLabelled(at, c.label, 0, e.doubt())
	default:
		v, before, after := e.value(e.bucket), e.pieceLabel(), c.label
		if after&call.FromParent != 0 { // a client stays sent as it was
			before, after = before&^call.Sent, after&^call.Sent
		}
		j.exact.addLabelled(at, before, undo^Withdrawn, &v)
		if after == call.FromOwn {
			at.named = c.other.exact.named
		}
		j.exact.addLabelled(at, after, undo, &v)
	}
}
