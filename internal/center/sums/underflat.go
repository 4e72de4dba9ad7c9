package sums

import (
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
)

// doubt returns a value that adds only a flag to a side's row.
func (s *side) doubt() *Value {
	return &Value{Coarsened: true, Error: max(float64(s.error)/errorUnit, model.MinError)}
}

// flatParent reports whether the parent of a fragment's top was counted flat: in the top's own service, or in another.
func (s *settling) flatParent(top *end) (own, foreign bool) {
	own, foreign = top.underFlat, top.underFlat && top.foreign
	for _, a := range s.kindsOfCallers(top) {
		if a.Role == model.Flat && a.check.Agrees(top.check) {
			same := uint16(a.Place) == shortHash(top.name)
			own, foreign = own || same, foreign || !same
		}
	}
	return own, foreign
}

// flagUnderFlat flags a fragment that has no parent, if that is because it was counted flat.
// Its requests may be nested in it, its first calls part of its, and if it was in another service, that may have been any.
func (s *settling) flagUnderFlat(f *fragment) {
	own, foreign := s.flatParent(f.top)
	if foreign {
		s.correct(correction{what: calledByFlat, span: f.top})
	}
	if !own && !foreign {
		return
	}
	for _, e := range append(f.exposed, f.top) {
		s.correct(correction{what: labelUnsure, span: e, label: e.pieceLabel()})
	}
	for _, e := range slices.Concat([]*end{f.top}, f.inner, f.below) {
		if e.Open && e.target.name != "" {
			s.correct(correction{what: mayClose, span: e})
		} else if e.Span.Kind.Serves() && e.Role != model.Below {
			s.correct(correction{what: unsure, span: e})
		}
	}
}

// doubtNesting marks a request of a fragment that is under the top of one with no parent, or is in that one. The span that is missing may make it nested.
func (s *settling) doubtNesting(f *fragment, request, highest *end) {
	if highest.key != noKey {
		s.correct(correction{what: exposed, span: request})
		if request != highest || request.pieceLabel()&call.FromUnseen == 0 { // or else its model has counted it so
			s.correct(correction{what: loose, span: request})
		}
	}
	if own, _ := s.flatParent(highest); highest != f.top && (own || highest.key == noKey) { // flagUnderFlat has those of its own fragment
		s.correct(correction{what: unsure, span: request})
	}
}
