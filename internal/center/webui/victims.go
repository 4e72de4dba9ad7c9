package webui

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
)

// One service's trouble shows in its callers too, and often on a larger share of their requests.
// The overview lists such a caller after the service that it calls, so that the operator opens that one first.

const (
	// maxHops is through how many calls one service's trouble is taken to reach another.
	maxHops = 4
	// maxLead is by how many windows a victim may seem to begin before its culprit, and maxLag how many after.
	maxLead, maxLag = 6, leastDense
)

// callGraph has the services that each one calls.
type callGraph struct {
	callees map[string][]string
	reached map[string]map[string]bool // as far as asked for
}

// reaches reports whether one service calls another, directly or through others.
func (g *callGraph) reaches(from, to string) bool {
	if g == nil || g.reached[from] != nil {
		return g != nil && g.reached[from][to]
	}
	seen, level := map[string]bool{from: true}, []string{from}
	for range maxHops {
		var next []string
		for _, caller := range level {
			for _, callee := range g.callees[caller] {
				if !seen[callee] {
					seen[callee], next = true, append(next, callee)
				}
			}
		}
		level = next
	}
	g.reached[from] = seen
	return seen[to]
}

// usualCalls returns the calls of the last minute of a change's baseline, in one of its regions.
func (s *server) usualCalls(ctx context.Context, c *change) (*callGraph, error) {
	f := interval{clock.Later(c.Base.From, c.Base.To.Add(-time.Minute)), c.Base.To}.in(query.Filter{Regions: c.Regions[:min(1, len(c.Regions))]})
	answer, err := s.engine.Sums(ctx, query.SumsQuery{Filter: f, Table: sums.Calls, By: query.ByService | query.ByName, CountsOnly: true})
	if err != nil {
		return nil, err
	}
	g := &callGraph{map[string][]string{}, map[string]map[string]bool{}}
	for _, series := range answer.Series {
		g.callees[series.Service] = append(g.callees[series.Service], series.Name)
	}
	return g, nil
}

// mayFollow reports whether another service's change could explain one of this one's shifts, if their calls connect them.
func (c *change) mayFollow(o *change, s shift) bool {
	lag := c.Start.Sub(o.Start)
	return c.Service != o.Service && -maxLead*c.window <= lag && lag <= maxLag*c.window && c.End.IsZero() == o.End.IsZero() && c.sharesRegion(o) &&
		slices.ContainsFunc(o.Shifts, s.isLike) && (s.Measure != errorShare || c.Cause == cause{} || c.Cause == o.Cause) &&
		o.harmed() >= c.harmed()/4 // a few failures do not explain many
}

// harmed is about how many requests a second a change hurts.
func (c *change) harmed() float64 { return c.harm * c.rate }

// rankCulpritsFirst names the culprit of each change that has one, and moves it behind those that have none. changes are in order.
func (s *server) rankCulpritsFirst(ctx context.Context, changes []*change) error {
	const maxGraphs = 8
	var err error
	graphs := map[time.Time]*callGraph{}
	explains := func(o, c *change, which shift) bool {
		if !c.mayFollow(o, which) {
			return false
		}
		if graphs[o.Base.To] == nil && len(graphs) < maxGraphs && err == nil {
			graphs[o.Base.To], err = s.usualCalls(ctx, o)
		}
		if which.Measure == traffic { // which flows from callers to callees
			return graphs[o.Base.To].reaches(o.Service, c.Service)
		}
		return graphs[o.Base.To].reaches(c.Service, o.Service)
	}
	sources := func(c *change, which shift) []*change {
		return slices.DeleteFunc(slices.Clone(changes), func(o *change) bool {
			// Calls can go round in a circle. The change that hurts more requests is then the culprit.
			return !explains(o, c, which) || o.harmed() <= c.harmed() && explains(c, o, which)
		})
	}
	rank := map[*change]int{}
	for _, c := range changes {
		if slices.ContainsFunc(c.Shifts, func(own shift) bool { return len(sources(c, own)) == 0 }) {
			continue // some of its trouble is its own
		}
		// One that is further from a culprit than maxHops follows another victim.
		all := sources(c, c.Shifts[0])
		o := all[max(slices.IndexFunc(all, func(o *change) bool { return len(sources(o, c.Shifts[0])) == 0 }), 0)]
		c.Follows, rank[c] = o.Service, 1+slices.Index(changes, o)
	}
	// A victim's few failures date it less well than its culprit's, and it cannot have begun first. By then it had.
	for c, culprit := range rank {
		if start := changes[culprit-1].Start; c.Start.Before(start) && rank[changes[culprit-1]] == 0 {
			c.Start, c.Roughly = start, true
		}
	}
	slices.SortStableFunc(changes, func(a, b *change) int {
		if a.End.IsZero() != b.End.IsZero() || rank[a] == 0 && rank[b] == 0 {
			return compareChanges(a, b)
		}
		// Victims' shares are small and noisy, so they keep their places by name.
		return cmp.Or(rank[a]-rank[b], cmp.Compare(a.Service, b.Service))
	})
	return err
}
