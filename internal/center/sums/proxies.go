package sums

import (
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// route is a service and a peer that it calls.
type route struct{ service, peer string }

func routeOf(row *span.Row) route { return route{row.Op.Service, row.Value(span.DimPeer)} }

// withoutChancePairs drops each model.Foster that its shard doubted, unless its route has more such than lost spans would make.
// calls is how many each route has in all.
func withoutChancePairs(callers []model.Cut, calls map[route]uint64) []model.Cut {
	const least, oneIn = 2, 50
	pairs := map[route]uint64{}
	for i := range callers {
		if callers[i].Role == model.Foster {
			pairs[routeOf(callers[i].Row)]++
		}
	}
	return slices.DeleteFunc(callers, func(c model.Cut) bool {
		return c.Role == model.Foster && !c.Timed && pairs[routeOf(c.Row)] < least+calls[routeOf(c.Row)]/oneIn
	})
}
