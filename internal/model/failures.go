package model

import (
	"slices"

	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// HTTP carries a remote procedure's error as a success. The request counts in the procedure's place, so it must bring the failure along.

// judgeFailures finds the requests that are call.Fails. It comes after all other findings, which it goes by and which outrank its own.
func (l *layers) judgeFailures() {
	found := map[int32]string{}
	for _, f := range slices.Backward(l.findings) {
		found[f.place] = f.value
	}
	var descend func(m call.Making[int32], parent int32, depth int)
	descend = func(m call.Making[int32], parent int32, depth int) {
		if depth == layerReach {
			return
		}
		for _, i := range l.children(parent) {
			own, erred := l.at(i), failed(&l.spans[i])
			if finding := found[i]; finding != "" && finding != call.Again {
				own = new(own.With(finding))
			}
			if m.Has(own) {
				descend(m.With(i, own, erred), i, depth+1)
			} else if m.PassesFailure(own, erred, l.above(i) == m.Lead && l.wraps(m.Lead, i)) {
				l.find(i, call.Fails)
				descend(m.With(i, own.Failing(), erred), i, depth+1)
			}
		}
	}
	for i := range int32(len(l.spans)) {
		if own := l.at(i); own.Kind == span.KindClient && own.Procedure && failed(&l.spans[i]) {
			descend(call.Making[int32]{}.With(i, own, true), i, 0)
		}
	}
}
