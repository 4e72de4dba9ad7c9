package values

import (
	"slices"

	"tracefold/internal/span"
)

// A server span that states no route is given one from its path. No attribute has that value, as the paths are too many to keep,
// so the rankings take routes from the rows.

// routeOf returns the pair of a server row's route, or nil.
func routeOf(row *span.Row) *span.Pair {
	if i := slices.IndexFunc(row.Dimensions, func(p *span.Pair) bool { return p.Key == span.DimRoute }); i >= 0 && row.Op.Kind == span.KindServer {
		return row.Dimensions[i]
	}
	return nil
}

// tallyWithRoutes is Reader.Tally, as if every server span had stated its row's route.
func tallyWithRoutes(r Reader, rows []*span.Row, fn func(row int, status span.Status, p *span.Pair, resource bool, spans float64)) {
	routes := make([]*span.Pair, len(rows))
	for i, row := range rows {
		routes[i] = routeOf(row)
	}
	r.Tally(func(row int, status span.Status, p *span.Pair, resource bool, spans float64) {
		switch {
		case row >= len(routes) || routes[row] == nil:
		case p == nil:
			fn(row, status, routes[row], false, spans)
		case p.Hash == routes[row].Hash && !resource:
			return
		}
		fn(row, status, p, resource, spans)
	})
}

// MixesRoutes reports whether an operation has several routes and not all were stated. Comparison.Add then asks for the rows' durations.
func MixesRoutes(r Reader, rows []*span.Row) bool {
	first, mixed := map[uint64]uint64{}, map[uint64]bool{}
	for _, row := range rows {
		if route := routeOf(row); route != nil {
			if other, ok := first[row.Op.Hash]; ok && other != route.Hash {
				mixed[row.Op.Hash] = true
			}
			first[row.Op.Hash] = route.Hash
		}
	}
	for i, row := range rows {
		if mixed[row.Op.Hash] && derivedRoute(r, i, row) != nil {
			return true
		}
	}
	return false
}

// derivedRoute is routeOf for a row of which no span stated a route.
func derivedRoute(r Reader, number int, row *span.Row) *span.Pair {
	if counts, _ := r.Counts(number, span.DimRoute); len(counts) > 0 {
		return nil
	}
	return routeOf(row)
}

// slowRoutes adds to some causes the derived routes whose spans were slower than the others of their operations.
func slowRoutes(causes []Cause, r Reader, rows []*span.Row, only *Selection) []Cause {
	if only == nil || !MixesRoutes(r, rows) {
		return causes
	}
	type route struct {
		Cause
		derived bool
		strata  []outcome
		own     map[outcome]*moments
	}
	var routes []*route
	byHash, all := map[uint64]*route{}, map[outcome]*moments{}
	for i, row := range rows {
		for status := span.StatusUnset; status <= span.StatusError && only.Wanted(row); status++ {
			h, k, p := only.Durations(row, status), outcome{row.Op.Hash, status}, routeOf(row)
			if len(h) == 0 {
				continue
			}
			mean, meanSquare := octavesOf(h)
			if all[k] == nil {
				all[k] = new(moments)
			}
			if all[k].add(float64(h.Count()), mean, meanSquare); p == nil {
				continue
			}
			rt := byHash[p.Hash]
			if rt == nil {
				rt = &route{Cause: Cause{Pair: p}, own: map[outcome]*moments{}}
				byHash[p.Hash], routes = rt, append(routes, rt)
			}
			if rt.own[k] == nil {
				rt.own[k], rt.strata = new(moments), append(rt.strata, k)
			}
			rt.own[k].add(float64(h.Count()), mean, meanSquare)
			rt.Durations, rt.derived = rt.Durations.Merge(h), rt.derived || derivedRoute(r, i, row) != nil
		}
	}
	for _, rt := range routes {
		var slower score
		for _, k := range rt.strata {
			slower.add(rt.own[k].slowerThan(*all[k]))
		}
		rt.Evidence, rt.Octaves = surprise(slower.excess, slower.variance, 0.5), slower.excess/max(slower.weight, 0.5)
		known := slices.ContainsFunc(causes, func(c Cause) bool { return c.Hash == rt.Hash })
		if rt.derived && !known && rt.Evidence >= leastEvidence && rt.Octaves >= usualSlowdown {
			causes = append(causes, rt.Cause)
		}
	}
	return causes
}
