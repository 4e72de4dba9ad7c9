package sums

import (
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// route is a service and a peer that it calls.
type route struct{ service, peer string }

func routeOf(row *span.Row) route { return route{row.Op.Service, row.Value(span.DimPeer)} }

// withoutChancePairs drops each model.Foster that its shard doubted, or whose route is also answered directly, unless more traces
// have such a pair than lost spans would explain. One loss can make several in a trace. direct is each route's answered calls.
func withoutChancePairs(callers []model.Cut, direct map[route]uint64) []model.Cut {
	const least, oneIn = 4, 50
	traces := map[route]map[stitch.Tag]bool{}
	for i := range callers {
		if c := &callers[i]; c.Role == model.Foster {
			if traces[routeOf(c.Row)] == nil {
				traces[routeOf(c.Row)] = map[stitch.Tag]bool{}
			}
			traces[routeOf(c.Row)][c.Key.Tag()] = true
		}
	}
	return slices.DeleteFunc(callers, func(c model.Cut) bool {
		if c.Role != model.Foster {
			return false
		}
		r := routeOf(c.Row)
		return (!c.Timed || direct[r] > 0) && uint64(len(traces[r])) < least+direct[r]/oneIn
	})
}
