package sums

import (
	"iter"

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

func pairsOf(ends model.PackedEnds) map[route]pairs {
	type foster struct {
		*span.Row
		timed bool
	}
	all, fosters := map[route]pairs{}, map[stitch.Key]foster{}
	for c := range ends.Callers.All() {
		if c.Role == model.Foster {
			fosters[c.Key] = foster{c.Row, c.Timed}
		}
	}
	for top := range ends.Callees.All() {
		if c, ok := fosters[top.Key]; ok && top.Role == model.Top && new(call.Of(c.Row)).MayName(new(call.Of(top.Row))) {
			p := all[routeOf(c.Row)]
			if p.traces == nil {
				p.traces = map[stitch.Tag]bool{}
			}
			p.traces[top.Key.Tag()], p.recur = true, p.recur || c.timed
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
func (g *graph) weighPairs(cuts model.Boundaries) iter.Seq[model.Boundary] {
	return func(yield func(model.Boundary) bool) {
		for c := range cuts.All() {
			if c.Role == model.Foster && g.byChance(routeOf(c.Row)) {
				c.Role = model.Doubtful
			}
			if (c.Role != model.Doubtful || g.routes[routeOf(c.Row)] == 0) && !yield(c) {
				return
			}
		}
	}
}
