package sums

import (
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// route is a service and a peer that it calls.
type route struct{ service, peer string }

func routeOf(row *span.Row) route { return route{row.Op.Service, row.Value(span.DimPeer)} }

// pairs has the traces in which shards found a route's client beside a server that lacks its parent; see model.Foster. One lost span can make several in a trace.
type pairs struct {
	traces map[stitch.Tag]bool
	recur  bool // as a shard has seen over several windows
}

func pairsOf(ends model.Ends) map[route]pairs {
	all, fosters := map[route]pairs{}, map[stitch.Key]*model.Boundary{}
	for i := range ends.Callers {
		if c := &ends.Callers[i]; c.Role == model.Foster {
			fosters[c.Key] = c
		}
	}
	for i := range ends.Callees {
		top := &ends.Callees[i]
		if c := fosters[top.Key]; c != nil && top.Role == model.Top && new(call.Of(c.Row)).MayName(new(call.Of(top.Row))) {
			p := all[routeOf(c.Row)]
			if p.traces == nil {
				p.traces = map[stitch.Tag]bool{}
			}
			p.traces[c.Key.Tag()], p.recur = true, p.recur || c.Timed
			all[routeOf(c.Row)] = p
		}
	}
	return all
}

// byChance reports whether a route has pairs, and no more than lost spans would explain.
func (g *graph) byChance(r route) bool {
	p, direct := g.pairs[r], g.routes[r]
	return len(p.traces) > 0 && (!p.recur || direct > 0) && ByChance(uint64(len(p.traces)), direct)
}

// ByChance reports whether lost spans would explain so many calls that look proxied, beside so many direct ones.
func ByChance(pairs, direct uint64) bool {
	const oneIn = 50
	return pairs <= model.PairsByChance+(direct+oneIn-1)/oneIn
}

// weighPairs drops the pairs that came by chance. Where no direct call shows that, it keeps them as doubts.
func (g *graph) weighPairs(callers []model.Boundary) []model.Boundary {
	for i := range callers {
		if c := &callers[i]; c.Role == model.Foster && g.byChance(routeOf(c.Row)) {
			c.Role = model.Doubtful
		}
	}
	return slices.DeleteFunc(callers, func(c model.Boundary) bool { return c.Role == model.Doubtful && g.routes[routeOf(c.Row)] > 0 })
}
