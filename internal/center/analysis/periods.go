package analysis

import (
	"context"
	"maps"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/query"
)

// period is every service's counts and rates in one region and range: of its requests served, and of its other spans.
// A delivery changes only one region's, so it is cached.
type period = map[query.Labels]*tally

func (s *Server) period(ctx context.Context, d delivery, f query.Filter) (period, error) {
	key, err := s.version(ctx, d.only(f))
	if err != nil {
		return nil, err
	}
	return s.periods.get(ctx, key, func() (period, error) {
		return s.fleet(ctx, d, query.SumsQuery{Filter: f, By: byRequests, CountsOnly: true, Unshared: true})
	})
}

const byRequests = query.ByService | query.ByServed

// fleet is tallies for every service. One whose spans come late has fewer whole windows than its region.
func (s *Server) fleet(ctx context.Context, d delivery, q query.SumsQuery) (map[query.Labels]*tally, error) {
	all, err := d.tallies(ctx, s.points, q)
	if err != nil {
		return nil, err
	}
	late, err := s.lateness(ctx, d.Region, q.Filter)
	for q.Service = range late {
		own, err := s.deliveries(ctx, d.only(q.Filter))
		if err != nil {
			return nil, err
		}
		tallies, err := own[0].tallies(ctx, s.points, q)
		if err != nil {
			return nil, err
		}
		maps.Copy(all, tallies)
	}
	return all, err
}

// inEach calls fn for all regions at once.
func inEach[R, T any](ctx context.Context, all []R, fn func(context.Context, R) (T, error)) ([]T, error) {
	results := make([]T, len(all))
	g, ctx := errgroup.WithContext(ctx)
	for i, d := range all {
		g.Go(func() (err error) {
			results[i], err = fn(ctx, d)
			return err
		})
	}
	return results, g.Wait()
}
