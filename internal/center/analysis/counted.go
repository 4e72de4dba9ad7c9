package analysis

import (
	"context"
	"slices"

	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
)

// An overloaded region only counts some of its traces. Its calls and attribute values then fall though its traffic has not,
// so the answers about those list the windows, and claim no change of rate.

// countedOnly is the part of an answer that lists them.
type countedOnly struct {
	CountedOnly []mark.Mark `json:"counted_only,omitempty"`
}

// lackingTraces returns those of some marks that are about such windows.
func lackingTraces(marks ...[]mark.Mark) []mark.Mark {
	return slices.DeleteFunc(slices.Concat(marks...), func(m mark.Mark) bool { return !m.Reason.Code.LacksTraces() })
}

// countedIn returns the windows of a range, if there is one, in which a split's rows lack what was only counted.
func (s *Server) countedIn(ctx context.Context, by split, f *query.Filter) ([]mark.Mark, error) {
	switch {
	case f == nil:
	case by.Table == sums.Calls || by.Table == sums.Callers:
		q := by.SumsQuery
		q.Filter, q.CountsOnly = rangeOf(*f).in(q.Filter), true
		q.Regions = f.Regions
		answer, err := s.engine.Sums(ctx, q)
		if err != nil {
			return nil, err
		}
		return lackingTraces(answer.Incomplete), nil
	case s.needsModels || s.needsDetails:
		return s.engine.CountedOnly(ctx, *f)
	}
	return nil, nil
}

// markCounted says of a table's figures that they are too low, in either range that lacks what was only counted.
func (s *Server) markCounted(ctx context.Context, t *table, by split, p pairing) error {
	now, err := s.countedIn(ctx, by, &p.now)
	if err != nil {
		return err
	}
	before, err := s.countedIn(ctx, by, p.base)
	if t.CountedOnly = slices.Concat(now, before); len(t.CountedOnly) == 0 {
		return err
	}
	t.Total.Short = t.Total.Short || len(now) > 0
	for i := range t.Rows {
		r := &t.Rows[i]
		r.Shifts = slices.DeleteFunc(r.Shifts, func(s shift) bool { return s.Measure == traffic })
		if r.Short = r.Short || len(now) > 0; r.Before != nil {
			r.Before.Short = r.Before.Short || len(before) > 0
		}
	}
	return err
}
