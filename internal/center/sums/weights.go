package sums

import (
	"cmp"

	"tracefold/internal/span"
)

// If a server keeps fewer spans than its client, each call whose server span was sampled out is an open call. Where those count on the
// same edge as the answered calls, an answered call must not stand for them too. So it is counted with its client's weight.
// Its server span still stands for all that only such spans show: the durations, and the failures that the client did not see.

// The dimensions of such an answered call.
const (
	callerSampling = AtCaller + span.DimSampling
	callerFailed   = AtCaller + "failed"
)

// Weights is how many spans or calls each of a row's stands for, in each of its figures.
type Weights struct{ Count, Errors, Durations float64 }

// Unweighted is the Weights of spans that were not sampled.
var Unweighted = Weights{1, 1, 1}

// Compare orders Weights.
func (w Weights) Compare(other Weights) int {
	return cmp.Or(cmp.Compare(w.Count, other.Count), cmp.Compare(w.Errors, other.Errors), cmp.Compare(w.Durations, other.Durations))
}

// Weights returns those of a row, by the sampling thresholds that its spans state.
func (d Dimensions) Weights() Weights {
	own := d.Weight()
	w := Weights{own, own, own}
	if own == 1 {
		return w
	}
	if threshold := d.Value(callerSampling); threshold != "" {
		if w.Count = span.Weight(threshold); d.Value(callerFailed) != "" {
			w.Errors = w.Count
		}
	}
	return w
}

// keepsFewer reports whether a server samples more than the client that called it, given their kinds and thresholds.
func keepsFewer(calleeKind, callerKind span.Kind, callee, caller Dimensions) bool {
	return callee != caller && calleeKind == span.KindServer && callerKind == span.KindClient && callee.Weight() > caller.Weight()
}

// besideOpenCalls returns the dimensions to add to a call to a callee that keepsFewer. target is whom its caller's open calls count for.
func besideOpenCalls(callee, target node, caller Dimensions, failed bool) (more Dimensions) {
	if target.kind != ToService || target.name != callee.name {
		return ""
	}
	if more = more.With(callerSampling, cmp.Or(caller.Value(span.DimSampling), "0")); failed {
		more = more.With(callerFailed, "true")
	}
	return more
}
