package analysis

import (
	"context"
	"maps"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/query"
)

// period is every service's counts and rates in one region and range. Adding that up reads
// whole files, and every open overview asks for the same, so it is cached.
type period []counted

// counted is a service's requests served, or its other spans, without their durations.
type counted struct {
	subject
	tally
}

func (s *Server) period(ctx context.Context, d delivery, f query.Filter) (period, error) {
	key, err := s.engine.Version(ctx, d.only(f))
	if err != nil {
		return nil, err
	}
	return query.Remember(ctx, s.engine, "period "+key, func() (p period, bytes int64, _ error) {
		all, err := s.fleet(ctx, d, query.SumsQuery{Filter: f, By: query.ByService | query.ByServed, CountsOnly: true, Unshared: true})
		for labels, t := range all {
			p, bytes = append(p, counted{subject{service: labels.Service, served: labels.Kind.Serves()}, *t}), bytes+int64(len(labels.Service))
		}
		return p, bytes + sizeOf(p), err
	})
}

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
	return atOnce(ctx, len(all), all, fn)
}

// inFew is inEach for work that takes many reads.
func inFew[R, T any](ctx context.Context, all []R, fn func(context.Context, R) (T, error)) ([]T, error) {
	return atOnce(ctx, 4, all, fn)
}

func atOnce[R, T any](ctx context.Context, n int, all []R, fn func(context.Context, R) (T, error)) ([]T, error) {
	results := make([]T, len(all))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(n)
	for i, d := range all {
		g.Go(func() (err error) {
			results[i], err = fn(ctx, d)
			return err
		})
	}
	return results, g.Wait()
}
