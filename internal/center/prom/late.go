package prom

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

// What a rule's models bring for windows before its range stands in for what its own windows still lack.
// That holds while lateness is steady. A backlog that came once stands in for nothing.

// A backlog has at least so many spans, and half a window's. Fewer stay in a rate for its whole range, so that a rule with a `for` sees them.
const leastBacklog = 20

// lateIn reads what the models of some windows brought for earlier ones, or for those before q.To if that is set.
func (src *source) lateIn(ctx context.Context, g group, q query.SumsQuery, from, to time.Time) (map[query.Labels]query.Point, error) {
	q.From, q.To, q.Step, q.ModelsFrom, q.ModelsTo, q.Unmarked = time.Time{}, cmp.Or(q.To, from), 0, from, to, true
	series, err := src.Sums(ctx, g.regions, q)
	late := make(map[query.Labels]query.Point, len(series))
	for _, s := range series {
		late[s.Labels] = s.Points[0]
	}
	return late, err
}

// caughtUp returns the services whose spans come on time again, after a backlog that an earlier run of a rule's rate has seen.
// Each is judged whole, whatever the selector takes of it, so that both sides of a ratio are read from the same models.
func (src *source) caughtUp(ctx context.Context, s *selector, m *metric, g group) (map[string]bool, error) {
	st, length := g.list[0], g.regions[0].Length
	if !st.fresh.After(st.from) {
		return nil, nil
	}
	q := s.services(m).SumsQuery
	q.By, q.CountsOnly, q.WithoutLost, q.Brought, q.Shifts = query.ByService, true, !st.withLost, s.brought(stretch{}), g.shifts
	q.Unmarked = true
	backlog, err := src.lateIn(ctx, g, q, st.from, st.fresh)
	if err != nil || len(backlog) == 0 {
		return nil, err
	}
	// Spans that come in batches were late before the range too. Of two windows in a row, at most one ended with none waiting.
	usual, earlier := map[query.Labels]uint64{}, st.from.Add(-min(st.to.Sub(st.from), query.LateReach.Truncate(length)))
	usualErrors := map[query.Labels]uint64{}
	for _, models := range [][2]time.Time{{st.fresh, st.to}, {earlier, st.from}, {earlier.Add(-length), st.from}} {
		late, err := src.lateIn(ctx, g, q, models[0], models[1])
		if err != nil {
			return nil, err
		}
		for labels, p := range late {
			usual[labels], usualErrors[labels] = max(usual[labels], p.Count), max(usualErrors[labels], p.Errors)
		}
	}
	q.From, q.To, q.ModelsFrom, q.ModelsTo = st.to.Add(-length), st.to, st.fresh, st.to
	own, err := src.Sums(ctx, g.regions, q)
	services := map[string]bool{}
	// A late callee adds its failure but no call, so its service seems to be on time. About the usual number of those is no backlog.
	failedCalls := s.readsEdges() && m.measure == failures
	for _, s := range own {
		if n := usualErrors[s.Labels]; failedCalls && n > 0 && backlog[s.Labels].Errors <= 2*n {
			continue
		}
		if n := s.Points[0].Count; float64(usual[s.Labels]) <= query.TailShare*float64(n) && backlog[s.Labels].Count >= max(n/2, leastBacklog) {
			services[s.Service] = true
		}
	}
	return services, err
}

// among narrows a query to the services that are in a set, or to those that are not.
func among(q query.SumsQuery, services map[string]bool, in bool) query.SumsQuery {
	if match := q.MatchService; len(services) > 0 {
		q.MatchKey = fmt.Sprintf("%s %#v %t", q.MatchKey, services, in)
		q.MatchService = func(service string) bool { return services[service] == in && (match == nil || match(service)) }
	}
	return q
}

// keepSteady takes what joins withdrew from the windows before a rule's range, and leaves what its own windows will lose as well.
// That is no more than about what the models before the range withdrew, or than each of the last three did. The last alone will do if its callers are still behind.
func (src *source) keepSteady(ctx context.Context, q query.SumsQuery, g group, withdrawn map[query.Labels]query.Point) error {
	if len(withdrawn) == 0 {
		return nil
	}
	st, length := g.list[0], g.regions[0].Length
	q.Withdrawals, q.To = true, time.Time{}
	before, err := src.lateIn(ctx, g, q, st.from.Add(-min(st.to.Sub(st.from), max(query.LateReach.Truncate(length), length))), st.from)
	var last [3]map[query.Labels]query.Point
	for i, end := 0, st.to; i < len(last) && err == nil; i, end = i+1, end.Add(-length) {
		last[i], err = src.lateIn(ctx, g, q, end.Add(-length), end)
	}
	if err != nil {
		return err
	}
	q.To = st.to.Add(-2 * length)
	behind, err := src.lateIn(ctx, g, q, st.to.Add(-length), st.to)
	for labels, p := range withdrawn {
		each := last[0][labels].Count
		if behind[labels].Count < each {
			each = min(each, last[1][labels].Count, last[2][labels].Count)
		}
		if p.Count > 2*max(before[labels].Count, each*uint64(st.to.Sub(st.from)/length)) {
			withdrawn[labels] = before[labels]
		}
	}
	return err
}

// keepToRange lessens what is withdrawn while a backlog drains, when each model withdraws several windows' worth, and afterwards. No window of
// the range will lose more than an earlier one did, and together they keep about as many calls each as those kept.
func (src *source) keepToRange(ctx context.Context, s *selector, q query.SumsQuery, g group, withdrawn map[query.Labels]query.Point) error {
	st := g.list[0]
	if len(withdrawn) == 0 || st.onlyJoins() || st.to.Sub(st.from) > query.LateReach {
		return nil
	}
	windows := uint64(st.to.Sub(st.from) / g.regions[0].Length)
	q.From, q.To, q.Step, q.ModelsFrom, q.ModelsTo = time.Time{}, st.from, query.PerWindow, st.from.Add(-query.LateReach), st.to
	q.Unmarked = true
	joins := q
	joins.Withdrawals, joins.Brought = true, func(r *ledger.Region, first, end, from, to time.Time) []ledger.Piece {
		return s.calls[r].Joins(first, end, from, to)
	}
	lost, err := src.Sums(ctx, g.regions, joins)
	if err != nil {
		return err
	}
	joins.To = time.Time{}
	lately, err := src.lateIn(ctx, g, joins, st.to.Add(-2*g.regions[0].Length), st.to)
	most, oldest := map[query.Labels]query.Point{}, st.from
	for _, series := range lost {
		worst := slices.MaxFunc(series.Points, func(a, b query.Point) int { return cmp.Compare(a.Count, b.Count) })
		usual, n := windows*worst.Count, withdrawn[series.Labels].Count
		if usual > 0 && (n > usual+usual/4 || n > 0 && lately[series.Labels].Count == 0) {
			most[series.Labels], oldest = worst, clock.Earlier(oldest, worst.Start)
		}
	}
	if err != nil || len(most) == 0 {
		return err
	}
	// The oldest window differs from run to run. The range stays open at its start, since each length would get a running sum of its own.
	q.To, q.ModelsFrom, q.CountsOnly = st.to, oldest, true
	kept, err := src.Sums(ctx, g.regions, q)
	for _, series := range kept {
		worst, draining := most[series.Labels]
		if !draining {
			continue
		}
		var excess float64
		for _, p := range series.Points {
			if p.Start.Equal(worst.Start) {
				excess -= float64(windows * p.Count)
			} else if !p.Start.Before(st.from) {
				excess += float64(p.Count)
			}
		}
		var less query.Point
		for range min(int(math.Round(excess/float64(worst.Count))), int(min(windows, withdrawn[series.Labels].Count/worst.Count))) {
			less.Add(&worst.Value)
		}
		withdrawn[series.Labels] = less
	}
	return err
}
