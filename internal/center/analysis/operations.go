package analysis

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/query"
)

// judgeOperations looks at each operation that has a part in the service's requests. The others can hide its trouble.
func (s *Server) judgeOperations(ctx context.Context, all []delivery, page selection) ([]*change, error) {
	const leastPart = 0.01
	var window time.Duration
	for _, d := range all {
		window = max(window, d.Window)
	}
	// An operation that has stopped has its part only in the time before the range.
	parts, several := map[string]float64{}, false
	for _, i := range []interval{rangeOf(page.Filter), {page.From.Add(-leastDense * window), page.From}} {
		counts, total, err := s.requestsByOperation(ctx, page, i)
		if err != nil {
			return nil, err
		}
		for name, n := range counts {
			if part := share(n, total); part >= leastPart {
				parts[name] = max(parts[name], part)
			}
		}
		several = several || len(counts) > 1
	}
	if !several || len(parts) == 0 {
		return nil, nil
	}
	each := page
	each.among = func(name string) bool { return parts[name] > 0 }
	found, _, err := s.judge(ctx, all, each, page.To)
	for i := 0; i < len(found) && err == nil; i++ {
		c := found[i]
		c.harm *= parts[c.Operation]
		var stopped bool
		if stopped, err = s.hasStopped(ctx, page, c); !stopped {
			c.Shifts = slices.DeleteFunc(c.Shifts, func(s shift) bool { return s.Measure == traffic })
		}
	}
	return slices.DeleteFunc(found, func(c *change) bool { return len(c.Shifts) == 0 }), err
}

// requestsByOperation returns how many requests each of a service's operations served, and their sum.
func (s *Server) requestsByOperation(ctx context.Context, page selection, i interval) (counts map[string]float64, total float64, _ error) {
	if !i.From.Before(i.To) {
		return nil, 0, nil
	}
	q := page.sums()
	q.Filter, q.By, q.CountsOnly = i.in(q.Filter), query.ByName|query.ByServed, true
	points, err := s.points(ctx, q)
	counts = map[string]float64{}
	for _, p := range points {
		if p.Kind.Serves() {
			counts[p.Name], total = counts[p.Name]+p.Spans, total+p.Spans
		}
	}
	return counts, total, err
}

// hasStopped reports whether a change is one in which an operation all but stopped, and its service lost those
// requests. Requests that only move from one name to another, as when a route is renamed, are no trouble.
func (s *Server) hasStopped(ctx context.Context, page selection, c *change) (bool, error) {
	if !slices.ContainsFunc(c.Shifts, func(s shift) bool { return s.Measure == traffic && s.After < s.Before/4 }) {
		return false, nil
	}
	if len(c.Regions) > 0 {
		page.Regions = c.Regions
	}
	// Two times of one length, close together, differ least by the hour of the day.
	after := interval{c.Start.Add(c.window), c.seen}
	length := min(after.To.Sub(after.From), c.Base.To.Sub(c.Base.From), leastAfter*c.window)
	was, before, err := s.requestsByOperation(ctx, page, interval{c.Base.To.Add(-length), c.Base.To})
	if err != nil {
		return false, err
	}
	is, now, err := s.requestsByOperation(ctx, page, interval{after.From, clock.Earlier(after.From.Add(length), after.To)})
	lost, gained := was[c.Operation]-is[c.Operation], 0.0
	for name, n := range is {
		if n >= trafficRatio*was[name] {
			gained += n - was[name]
		}
	}
	return lost > 0 && gained < lost/2 && before-now >= lost/2, err
}
