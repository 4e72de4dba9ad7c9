package analysis

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/span/hist"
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
	version, err := s.engine.Version(r.Context(), f)
	if err != nil {
		return nil, err
	}
	return shared(r.Context(), s.engine, s.turnsFor(f), "services "+version, func() (any, error) { return s.listServices(r.Context(), f) })
}

func (s *Server) listServices(ctx context.Context, f query.Filter) (any, error) {
	all, err := s.deliveries(ctx, f)
	if err != nil {
		return nil, err
	}
	periods, err := inEach(ctx, all, func(ctx context.Context, d delivery) (period, error) { return s.period(ctx, d, f) })
	if err != nil {
		return nil, err
	}
	parts, lacking := map[string][]*packed{}, lacks{[]string{}, []string{}}
	for region, p := range periods {
		lacking.add(all[region], rangeOf(f), len(p) > 0)
		for i := range p {
			parts[p[i].service] = append(parts[p[i].service], &p[i])
		}
	}
	rows, scratch := []row{}, new(hist.Dense)
	for _, service := range slices.Sorted(maps.Keys(parts)) {
		key, sum, sampled := rowKey{Name: service, Role: allSpans}, &tally{}, &tally{}
		if slices.ContainsFunc(parts[service], func(p *packed) bool { return p.served }) {
			key.Role = servedSpans
		}
		for _, p := range parts[service] {
			if p.served != (key.Role == servedSpans) {
				continue
			}
			if t := p.tally; t.Sampled {
				t.Durations = hist.Read(codec.NewReader(p.durations), nil)
				sampled.add(&t)
			} else {
				sum.add(&t)
				scratch.AddEncoded(p.durations) // period wrote it
			}
		}
		sum.Durations = scratch.Take(nil)
		sum.add(sampled)
		rows = append(rows, row{rowKey: key, stats: sum.stats()})
	}
	earlier, err := s.earlierServices(ctx, f)
	earlier = slices.DeleteFunc(earlier, func(service string) bool { return parts[service] != nil })
	return map[string]any{"rows": rows, "earlier": list(earlier), "without": lacking.Without, "short": lacking.Short}, err
}

// earlierServices returns those with spans in the day before a range. One that has stopped, or whose region is cut off, is still worth opening.
func (s *Server) earlierServices(ctx context.Context, f query.Filter) (names []string, _ error) {
	hour := ledger.Floor(f.From, time.Hour) // the engine keeps the answer for whole hours while the range moves on
	for _, i := range (intervals{}).and(hour.Add(-leastReach), hour).and(hour, f.From) {
		answer, err := s.engine.Sums(ctx, query.SumsQuery{Filter: i.in(query.Filter{Regions: f.Regions, Service: f.Service}), By: query.ByService, CountsOnly: true})
		if err != nil {
			return nil, err
		}
		for _, series := range answer.Series {
			names = append(names, series.Service)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names))), nil
}
