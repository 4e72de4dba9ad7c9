package webui

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/hist"
)

// tally adds up spans from regions that may have reported for different times.
type tally struct {
	sums.Value
	rate    float64 // per second
	seconds float64 // that the rate was measured over, where two are compared
}

func (t *tally) add(v *sums.Value, rate float64) {
	t.Add(v)
	t.rate += rate
}

// stats sums up a tally.
type stats struct {
	api.Spans
	Rate float64 `json:"rate"`
	Mean float64 `json:"mean_ns"`
}

func (t *tally) stats() stats {
	return stats{api.SpansOf(&t.Value), t.rate, t.Durations.Sum() / float64(max(t.Count, 1))}
}

// row is a line of a table.
type row struct {
	Name string `json:"name"`
	Peer bool   `json:"peer,omitempty"` // a database or the like, which sends no spans
	stats
}

// table is tallies by name.
type table map[string]*tally

func (t table) at(name string) *tally {
	if t[name] == nil {
		t[name] = &tally{}
	}
	return t[name]
}

func (t table) rows() []row {
	rows := make([]row, 0, len(t))
	for _, name := range slices.Sorted(maps.Keys(t)) {
		rows = append(rows, row{Name: name, stats: t[name].stats()})
	}
	return rows
}

// byService adds up the spans that keep accepts.
func byService(periods []*period, keep func(*packed) bool) table {
	t, durations := table{}, map[string][][]byte{}
	for _, p := range periods {
		for i := range p.services {
			if s := &p.services[i]; keep(s) {
				t.at(s.service).add(&s.sum, perSecond(s.sum.Count, p.reported, p.length))
				durations[s.service] = append(durations[s.service], s.durations)
			}
		}
	}
	scratch := new(hist.Dense)
	for service, all := range durations {
		for _, encoded := range all {
			scratch.AddEncoded(encoded) // loadPeriod wrote it
		}
		t[service].Durations = scratch.Take(nil)
	}
	return t
}

// services lists every service's spans over the range.
func (s *server) services(r *http.Request, f query.Filter) (any, error) {
	regions, err := s.regions(r.Context(), f)
	if err != nil {
		return nil, err
	}
	periods, err := inEach(r.Context(), regions, func(ctx context.Context, region query.Region) (*period, error) {
		return s.period(ctx, region, f.From, f.To)
	})
	if err != nil {
		return nil, err
	}
	return map[string]any{"rows": byService(periods, func(*packed) bool { return true }).rows()}, nil
}
