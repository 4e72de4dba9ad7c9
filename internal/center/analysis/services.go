package analysis

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

// row is a line of a table.
type row struct {
	rowKey
	stats
	// With a baseline: its spans there, the figures that changed, and how many more spans failed or were slow than it would give.
	Before *stats  `json:"before,omitempty"`
	Shifts []shift `json:"shifts,omitempty"`
	Harmed float64 `json:"harmed,omitempty"`
}

type rowKey struct {
	Name string `json:"name"`
	Role string `json:"role,omitempty"` // of spans: see roleOf; of calls: the kind of the other end, if it sends no spans
	// From and To are the regions of a call that crosses a border.
	From string `json:"from,omitempty"`
	To   string `json:"to,omitempty"`
}

// services lists every service's requests over the range, or all its spans if it serves none.
func (s *Server) services(r *http.Request, f query.Filter) (any, error) {
	if err := api.CheckRange(f); err != nil {
		return nil, err
	}
	return inRounds(r.Context(), s, "services", f, func(ctx context.Context) (any, error) {
		version, err := s.engine.Version(ctx, f)
		if err != nil {
			return nil, err
		}
		return shared(ctx, s.engine, s.turnsFor(f), "services "+version, func() (any, error) { return s.listServices(ctx, f) })
	})
}

func (s *Server) listServices(ctx context.Context, f query.Filter) (any, error) {
	all, err := s.deliveries(ctx, f)
	if err != nil {
		return nil, err
	}
	// Rates depend on what each region delivered. Percentiles do not, and one histogram for all regions is far less work.
	var durations []point
	var reading errgroup.Group
	reading.Go(func() (err error) {
		durations, err = s.points(ctx, query.SumsQuery{Filter: f, By: query.ByService | query.ByServed, Quantiles: api.Quantiles, Unshared: true})
		return err
	})
	periods, err := inEach(ctx, all, func(ctx context.Context, d delivery) (period, error) { return s.period(ctx, d, f) })
	if err = cmp.Or(err, reading.Wait()); err != nil {
		return nil, err
	}
	totals, lacking := map[subject]*tally{}, lacks{[]string{}, []string{}}
	for region, p := range periods {
		lacking.add(all[region], rangeOf(f), len(p) > 0)
		for i := range p {
			if totals[p[i].subject] == nil {
				totals[p[i].subject] = new(tally)
			}
			totals[p[i].subject].add(&p[i].tally)
		}
	}
	for _, p := range durations {
		if t := totals[subject{service: p.Service, served: p.Kind.Serves()}]; t != nil {
			p.Error, p.Coarsened, p.MayBeLow = max(p.Error, t.Error), p.Coarsened || t.Coarsened, p.MayBeLow || t.MayBeLow
			t.Estimate = p.Estimate
		}
	}
	rows := []row{}
	for who, t := range totals {
		if who.served {
			rows = append(rows, row{rowKey: rowKey{Name: who.service, Role: servedSpans}, stats: t.stats()})
		} else if totals[subject{service: who.service, served: true}] == nil {
			rows = append(rows, row{rowKey: rowKey{Name: who.service, Role: allSpans}, stats: t.stats()})
		}
	}
	slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.Name, b.Name) })
	earlier, err := s.earlierServices(ctx, f, func(service string) bool {
		return totals[subject{service: service}] != nil || totals[subject{service: service, served: true}] != nil
	})
	return map[string]any{"rows": rows, "earlier": list(earlier), "without": lacking.Without, "short": lacking.Short}, err
}

// earlierServices returns those with spans in the day before a range, but for some that are known. One that has stopped, or whose region is cut off, is still worth opening.
func (s *Server) earlierServices(ctx context.Context, f query.Filter, known func(service string) bool) (names []string, _ error) {
	before := query.Filter{Regions: f.Regions, Service: f.Service, From: ledger.Floor(f.From, time.Hour).Add(-leastReach), To: f.From}
	listed, err := s.engine.Services(ctx, before) // which reads no rows, and so may have a few too many
	if listed = slices.DeleteFunc(listed, known); err != nil || len(listed) == 0 {
		return nil, err
	}
	answer, err := s.engine.Sums(ctx, query.SumsQuery{Filter: before, By: query.ByService, CountsOnly: true, MatchService: func(service string) bool {
		_, ok := slices.BinarySearch(listed, service)
		return ok
	}})
	if err != nil {
		return nil, err
	}
	for _, series := range answer.Series {
		names = append(names, series.Service)
	}
	return names, nil
}
