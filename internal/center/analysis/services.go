package analysis

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/api"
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

	system string // see sums.PeerSystem
}

// services lists every service's requests over the range, or all its spans if it serves none.
func (s *Server) services(r *http.Request, f query.Filter) (any, error) {
	all, err := s.deliveries(r.Context(), f)
	if err != nil {
		return nil, err
	}
	// Rates depend on what each region delivered. Percentiles do not, and one histogram for all regions is far less work.
	var periods []period
	var durations *query.Sums
	g, ctx := errgroup.WithContext(r.Context())
	g.Go(func() (err error) {
		periods, err = inEach(ctx, all, func(ctx context.Context, d delivery) (period, error) { return s.period(ctx, d, f) })
		return err
	})
	g.Go(func() (err error) {
		durations, err = s.engine.Sums(ctx, query.SumsQuery{Filter: f, By: byRequests, Weighted: true, Quantiles: api.Quantiles, Unshared: true})
		return err
	})
	if err := g.Wait(); err != nil {
		return nil, err
	}
	totals, lacking := map[subject]*tally{}, lacks{[]string{}, []string{}}
	for region, p := range periods {
		lacking.add(all[region], rangeOf(f), len(p) > 0)
		for labels, t := range p {
			who := subject{service: labels.Service, served: labels.Kind.Serves()}
			if totals[who] == nil {
				totals[who] = new(tally)
			}
			totals[who].add(t)
		}
	}
	for _, series := range durations.Series {
		if t := totals[subject{service: series.Service, served: series.Kind.Serves()}]; t != nil {
			t.Durations = series.Points[0].Durations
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
	return map[string]any{"rows": rows, "without": lacking.Without, "short": lacking.Short}, nil
}
