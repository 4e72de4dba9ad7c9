package query

import (
	"context"
	"maps"
	"slices"
	"time"

	"tracefold/internal/center/ledger"
)

// ValueKeys returns the keys of a service's attributes, in order. It reads at most so many of the models that have the service, and reports if those were a sample.
func (e *Engine) ValueKeys(ctx context.Context, f Filter, most int) (keys []string, sampled bool, err error) {
	keys, err = run(ctx, e, f, func(ctx context.Context, s *selection) ([]string, error) {
		all, _, err := s.sample(ctx, 0)
		if err != nil {
			return nil, err
		}
		having, err := s.having(ctx, all)
		if err != nil {
			return nil, err
		}
		found, chosen := map[string]bool{}, spread(having, most)
		sampled = len(chosen) < len(having)
		err = inOrder(ctx, len(chosen), func(i int) (own []string, err error) {
			err = e.eachService(ctx, s, chosen[i:i+1], func(m Model) error {
				v, err := e.valuesOf(ctx, m, f.Service)
				if err == nil && v.Reader != nil {
					own = append(own, v.Keys()...)
				}
				return err
			})
			return own, err
		}, func(own []string) error {
			for _, key := range own {
				found[key] = true
			}
			return nil
		})
		return slices.Sorted(maps.Keys(found)), err
	})
	return keys, sampled, err
}

// having keeps the models with windows in those steps of the range in which its service has spans.
func (s *selection) having(ctx context.Context, models []heldBy) ([]heldBy, error) {
	q := SumsQuery{Filter: Filter{Service: s.Service}, By: ByRegion, Step: PerWindow, CountsOnly: true}
	if s.To.Sub(s.From) > 4*time.Hour { // blocks are far cheaper
		q.Step = 10 * time.Minute
	}
	series, err := s.engine.series(ctx, s, q)
	steps := map[string][]Point{}
	for _, one := range series {
		if !one.Unjudged {
			steps[one.Region] = one.Points
		}
	}
	return slices.DeleteFunc(models, func(m heldBy) bool {
		return !slices.ContainsFunc(m.piece.Windows(), func(w time.Time) bool {
			_, has := slices.BinarySearchFunc(steps[m.region], ledger.Floor(w, q.Step), func(p Point, t time.Time) int { return p.Start.Compare(t) })
			return has
		})
	}), err
}
