package webui

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/center/query"
)

const maxChanges = 100

// changeSigmas is wide, since thousands of services are compared, and requests fail and slow down in bursts.
const changeSigmas sigmas = 3

// change is a service whose latest spans differ from its earliest.
type change struct {
	Service string `json:"service"`
	// Regions are those in which it shows by itself.
	Regions []string `json:"regions"`
	Region  string   `json:"region,omitempty"` // that Shifts is about; else it is all of them
	Shifts  []shift  `json:"shifts"`
	Served  bool     `json:"served"` // Shifts is about the requests served, not all spans
}

// ends is a region's first and last few windows with spans.
type ends struct {
	region      string
	ranges      [2]query.Filter
	first, last *period
}

type interval struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// changes ranks services by how much the end of the range differs from its start.
func (s *server) changes(r *http.Request, f query.Filter) (any, error) {
	regions, err := s.regions(r.Context(), f)
	if err != nil {
		return nil, err
	}
	all, err := inEach(r.Context(), regions, func(ctx context.Context, region query.Region) (*ends, error) { return s.ends(ctx, region, f) })
	if err != nil {
		return nil, err
	}
	if all = slices.DeleteFunc(all, func(e *ends) bool { return e == nil }); len(all) == 0 {
		return map[string]any{"changes": []change{}}, nil
	}
	newest := slices.MaxFunc(all, func(a, b *ends) int { return a.ranges[1].To.Compare(b.ranges[1].To) })
	var ranked []*change
	background.Do(func() { ranked = rank(all) })
	return map[string]any{
		"changes": first(ranked, maxChanges),
		"before":  interval{newest.ranges[0].From, newest.ranges[0].To}, "after": interval{newest.ranges[1].From, newest.ranges[1].To},
	}, nil
}

// ends returns nil if the region has too few whole windows to compare.
func (s *server) ends(ctx context.Context, r query.Region, f query.Filter) (*ends, error) {
	f.Regions = []string{r.Name}
	windows, err := s.engine.States(ctx, f)
	windows = slices.DeleteFunc(windows, func(w query.Window) bool { return w.Spans == 0 })
	n := min(len(windows)/3, max(5, int(5*time.Minute/r.Window)))
	if err != nil || n == 0 {
		return nil, err
	}
	e := &ends{region: r.Name, ranges: [2]query.Filter{
		{From: windows[0].Start, To: windows[n-1].End}, {From: windows[len(windows)-n].Start, To: windows[len(windows)-1].End},
	}}
	if e.first, err = s.period(ctx, r, e.ranges[0].From, e.ranges[0].To); err != nil {
		return nil, err
	}
	e.last, err = s.period(ctx, r, e.ranges[1].From, e.ranges[1].To)
	return e, err
}

// rank compares each region by itself, since eleven healthy ones can hide the
// twelfth, and all together, since each alone may have too few spans.
func rank(all []*ends) []*change {
	changes, serves := map[string]*change{}, map[string]bool{}
	for _, e := range all {
		for _, p := range slices.Concat(e.first.services, e.last.services) {
			serves[p.service] = serves[p.service] || p.served
		}
	}
	judged := func(p *packed) bool { return p.served == serves[p.service] }
	compare := func(region string, regions ...*ends) {
		var firsts, lasts []*period
		for _, e := range regions {
			firsts = append(firsts, e.first)
			lasts = append(lasts, e.last)
		}
		before, after := byService(firsts, judged), byService(lasts, judged)
		for service := range after {
			before.at(service)
		}
		for service, was := range before {
			is := after.at(service)
			was.seconds, is.seconds = regions[0].first.reported.Seconds(), regions[0].last.reported.Seconds()
			found := changeSigmas.shifts(was, is)
			if len(found) == 0 {
				continue
			}
			c := cmp.Or(changes[service], &change{Service: service, Regions: []string{}, Served: serves[service]})
			changes[service] = c
			if region != "" {
				c.Regions = append(c.Regions, region)
			}
			if len(c.Shifts) == 0 || found[0].Score > c.Shifts[0].Score {
				c.Region, c.Shifts = region, found
			}
		}
	}
	for _, e := range all {
		compare(e.region, e)
	}
	if len(all) > 1 {
		compare("", all...)
	}
	return slices.SortedFunc(maps.Values(changes), func(a, b *change) int {
		return cmp.Or(compareShifts(a.Shifts[0], b.Shifts[0]), cmp.Compare(a.Service, b.Service))
	})
}
