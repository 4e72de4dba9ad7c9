package model

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"

	"tracefold/internal/model/tree"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// A counts-only service keeps only its counts, its percentiles and its profiles' totals, and is flagged.
// That takes little of the model's code, so it is the way round a fault in the rest. The edge asks
// for it with Fitter.CountsOnly and Merger.CountsOnly, once that code has failed on the service's data.

// Guard returns fn's error, or its panic as one. A Fitter or Merger that fn used is then of no more use.
func Guard(fn func() error) (err error) {
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("panic: %v\n%s", r, debug.Stack())
			// Two collections empty every sync.Pool, to which deferred calls may have returned half-used coders.
			runtime.GC()
			runtime.GC()
		}
	}()
	return fn()
}

// countsOnlyLosses is what a counts-only service is flagged for.
var countsOnlyLosses = []string{GaveUpShapes, GaveUpJoins, GaveUpStacks, values.GaveUpValues}

func isCountsOnly(countsOnly func(uint64) bool, service uint64) bool {
	return countsOnly != nil && countsOnly(service)
}

// addCountsOnly counts the trace at hand flat if all its services are counts-only, and reports whether it did.
func (f *Fitter) addCountsOnly(spans []span.Skeleton) bool {
	if f.CountsOnly == nil || slices.ContainsFunc(spans, func(s span.Skeleton) bool { return !f.CountsOnly(s.Service) }) {
		return false
	}
	f.flat.Begin()
	for at, i := range f.linker.Order {
		f.mark(i, markCallerKeys*uint16(bit(f.cfg.CrossRegion && spans[i].Kind.Calls() && !f.queries(&spans[i]) && len(f.linker.Children(i)) == 0)))
		f.flatten(&tree.Head{Fragment: spans[i].Parent != 0}, f.linker.Order[at:at+1])
		f.mark(i, markCountsOnly)
	}
	return true
}
