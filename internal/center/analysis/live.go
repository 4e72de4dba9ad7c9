package analysis

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
	"tracefold/internal/center/recent"
	"tracefold/internal/link/live"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// The pages show the live counts for the time that no window has yet, and never add them to an exact figure.

const (
	// liveReach is the most of them that a chart draws, or that a failure is looked for in.
	liveReach = 5 * time.Minute
	// justBegun is for how long a failure is listed. By then its windows have come, and it is among the changes.
	justBegun = 3 * time.Minute
	// A failure must follow liveSpell of usual traffic, and still show in the last liveSpell.
	liveSpell = 30 * time.Second
	// leastFailures and liveSigmas are strict, since thousands of services are judged every 5 s.
	leastFailures        = 5
	liveSigmas    sigmas = 3
	// mostFailing is how many services are listed.
	mostFailing = 100
)

var beginsToFail = threshold{2, 0.02}

var anyStatus = [live.Statuses]bool{true, true, true}

// livePages answers the routes that read the live counts.
type livePages struct {
	*Server
	store *recent.Store

	mu     sync.Mutex
	judged map[string]judgedTick // by region; every open overview asks the same
}

// LiveRoutes returns, by name, the pages' routes for the live counts.
func (s *Server) LiveRoutes(store *recent.Store) map[string]api.Handler {
	p := &livePages{Server: s, store: store, judged: map[string]judgedTick{}}
	return map[string]api.Handler{"live": s.PageRoute(p.curves), "failing": s.PageRoute(p.failing)}
}

// regions returns the filter's regions that have live counts, and the names of the others.
// A filter on anything but regions and a service leaves none, as the live counts cannot obey it.
func (p *livePages) regions(r *http.Request, f query.Filter) (with []query.Region, without []string, _ error) {
	if r.Form.Get("where")+r.Form.Get("operation")+r.Form.Get("kind") != "" || cmp.Or(r.Form.Get("role"), servedSpans) != servedSpans {
		return nil, nil, nil
	}
	all, err := p.engine.Regions(r.Context())
	reporting := p.store.Regions()
	for _, region := range all {
		switch {
		case len(f.Regions) > 0 && !slices.Contains(f.Regions, region.Name):
		case slices.Contains(reporting, region.Name):
			with = append(with, region)
		default:
			without = append(without, region.Name)
		}
	}
	return with, without, err
}

// liveCurve is a service in each tick. A figure is null where it is not known.
type liveCurve struct {
	Name   string     `json:"name"`
	Rate   []*float64 `json:"rate"`
	Errors []*float64 `json:"errors"`
	P50    []*int64   `json:"p50"`
	P99    []*int64   `json:"p99"`
}

type liveCharts struct {
	From    int64       `json:"from"` // in Unix seconds
	Step    float64     `json:"step"`
	Total   liveCurve   `json:"total"`
	Regions []liveCurve `json:"regions"`
	// Lacking names the regions whose counts are missing, or may be too low, in some tick.
	Lacking []string `json:"lacking"`
}

// liveStep is a service's requests in one tick.
type liveStep struct {
	tally
	reported, lacks bool
	awaited         bool // one of its regions' reports is on its way, so a total would dip
}

// curves has a service's ticks, from the end of the last window that all regions have delivered.
func (p *livePages) curves(r *http.Request, f query.Filter) (any, error) {
	regions, without, err := p.regions(r, f)
	if err != nil || len(regions) == 0 || f.Service == "" {
		return nil, err
	}
	now := p.engine.Now()
	to := live.TickOf(now.Add(-time.Second).UnixNano()) - 2 // the next one has been reported too, and so most of its spans
	from := to + 1 - live.Ticks(liveSpell)
	for _, region := range regions {
		from = min(from, live.TickOf(now.Add(-min(now.Sub(region.Next), liveReach)).UnixNano()))
	}
	charts := liveCharts{From: live.StartOf(from).Unix(), Step: live.Tick.Seconds(), Lacking: list(without)}
	total := make([]liveStep, to+1-from)
	for _, region := range regions {
		steps, err := p.steps(r.Context(), region.Name, f.Service, from, to)
		if err != nil {
			return nil, err
		}
		for i, s := range steps {
			t := &total[i]
			t.awaited = t.awaited || !s.reported && !s.lacks
			t.Count, t.Errors, t.Durations = t.Count+s.Count, t.Errors+s.Errors, t.Durations.Merge(s.Durations)
			t.reported, t.lacks = t.reported || s.reported, t.lacks || s.lacks || len(without) > 0
		}
		if charts.Regions = append(charts.Regions, liveCurveOf(region.Name, steps)); slices.ContainsFunc(steps, func(s liveStep) bool { return s.lacks }) {
			charts.Lacking = append(charts.Lacking, region.Name)
		}
	}
	charts.Total = liveCurveOf("", total)
	return charts, nil
}

func (p *livePages) steps(ctx context.Context, region, service string, from, to int64) ([]liveStep, error) {
	steps, v := make([]liveStep, to+1-from), p.store.View(region)
	series, err := v.Series(ctx, recent.Query{
		From: from, To: to, Service: func(name string) bool { return name == service }, Status: anyStatus, ByStatus: true, Durations: true,
	})
	for i := range steps {
		s, tick := &steps[i], from+int64(i)
		own, next := v.Heading(tick), v.Heading(tick+1)
		if s.reported = own != nil && next != nil; !s.reported {
			s.lacks = tick < v.Due || v.Heading(v.Due) == nil // or else it is on its way
			continue
		}
		s.lacks = !own.Complete() || !next.Complete()
		for key, points := range series {
			for bucket, n := range points[i].All {
				if s.Count, s.Durations = s.Count+n, s.Durations.Add(hist.Index(live.Value(bucket)), n); key.Status == span.StatusError {
					s.Errors += n
				}
			}
		}
	}
	return steps, err
}

func liveCurveOf(name string, steps []liveStep) liveCurve {
	n := len(steps)
	c := liveCurve{name, make([]*float64, n), make([]*float64, n), make([]*int64, n), make([]*int64, n)}
	for i, s := range steps {
		if s.awaited {
			continue
		}
		if s.Count > 0 || s.reported && !s.lacks {
			c.Rate[i] = new(float64(s.Count) / live.Tick.Seconds())
		}
		if s.Count > 0 {
			c.Errors[i], c.P50[i], c.P99[i] = new(float64(s.Errors)/float64(s.Count)), new(s.Durations.Quantile(0.5)), new(s.Durations.Quantile(0.99))
		}
	}
	return c
}

// failure is a service that has just begun to fail.
type failure struct {
	Service string    `json:"service"`
	Regions []string  `json:"regions"`
	Start   time.Time `json:"start"` // of the tick in which the first failures were acknowledged
	Since   outcomes  `json:"since"`
	Before  outcomes  `json:"before"`
}

type outcomes struct {
	Count  uint64 `json:"count"`
	Errors uint64 `json:"errors"`
}

func (o outcomes) plus(more outcomes) outcomes {
	return outcomes{o.Count + more.Count, o.Errors + more.Errors}
}
func (o outcomes) less(part outcomes) outcomes {
	return outcomes{o.Count - part.Count, o.Errors - part.Errors}
}
func (o outcomes) share() float64 { return float64(o.Errors) / float64(max(o.Count, 1)) }

// likelihood is the logarithm of that of the outcomes, at their own share.
func (o outcomes) likelihood() (sum float64) {
	for _, n := range [...]uint64{o.Errors, o.Count - o.Errors} {
		if n > 0 {
			sum += float64(n) * math.Log(float64(n)/float64(o.Count))
		}
	}
	return sum
}

// judgedTick is what a region's counts showed when a tick was due.
type judgedTick struct {
	due      int64
	reported bool
	failures []failure
}

// failing lists the services that have just begun to fail, those with the most failures first.
func (p *livePages) failing(r *http.Request, f query.Filter) (any, error) {
	regions, unknown, err := p.regions(r, f)
	if err != nil {
		return nil, err
	}
	byService := map[string]failure{}
	for _, region := range regions {
		v := p.store.View(region.Name)
		if h := v.Heading(v.Due); h == nil || !h.Complete() {
			unknown = append(unknown, region.Name)
		}
		failures, err := p.failuresIn(r.Context(), region.Name, v)
		if err != nil {
			return nil, err
		}
		for _, own := range failures {
			all := byService[own.Service]
			if all.Regions == nil || own.Start.Before(all.Start) {
				all.Start = own.Start
			}
			byService[own.Service] = failure{own.Service, append(all.Regions, region.Name), all.Start, all.Since.plus(own.Since), all.Before.plus(own.Before)}
		}
	}
	failures := slices.SortedFunc(maps.Values(byService), func(a, b failure) int {
		return cmp.Or(cmp.Compare(b.Since.Errors, a.Since.Errors), cmp.Compare(a.Service, b.Service))
	})
	return map[string]any{"failing": first(failures, mostFailing), "omitted": max(len(failures)-mostFailing, 0), "unknown": list(unknown), "judged": len(regions) > 0}, nil
}

func (p *livePages) failuresIn(ctx context.Context, region string, v recent.View) ([]failure, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := judgedTick{due: v.Due, reported: v.Heading(v.Due) != nil}
	if last := p.judged[region]; last.due == now.due && last.reported == now.reported {
		return last.failures, nil
	}
	from := max(v.Due+1-live.Ticks(liveReach), v.First())
	series, err := v.Series(ctx, recent.Query{From: from, To: max(v.Due, from), ByDelivery: true, Status: anyStatus, ByService: true, ByStatus: true})
	if err != nil {
		return nil, err
	}
	for key, failed := range series {
		if key.Status != span.StatusError {
			continue
		}
		ticks := make([]outcomes, len(failed))
		for status := range span.Status(live.Statuses) {
			for i, point := range series[recent.Key{Service: key.Service, Status: status}] {
				ticks[i] = outcomes{ticks[i].Count + point.Count, failed[i].Count}
			}
		}
		if at, before, since := beginningOfFailure(ticks); at > 0 {
			now.failures = append(now.failures, failure{Service: key.Service, Start: live.StartOf(from + int64(at)), Since: since, Before: before})
		}
	}
	p.judged[region] = now
	return now.failures, nil
}

// beginningOfFailure returns the tick from which a service clearly fails more, if it still does, or else 0.
// One that had no requests before is held to a share of a half, as it has no usual one.
func beginningOfFailure(ticks []outcomes) (at int, before, since outcomes) {
	spell := int(live.Ticks(liveSpell))
	var all, lately, sofar outcomes
	for i, t := range ticks {
		if all = all.plus(t); i >= len(ticks)-spell {
			lately = lately.plus(t)
		}
	}
	best := math.Inf(-1)
	for i, t := range ticks {
		rest := all.less(sofar)
		if t.Errors > 0 && (rest.share() > sofar.share() || sofar.Count == 0) {
			if fit := sofar.likelihood() + rest.likelihood(); fit > best && (sofar.Count > 0 || at == 0) {
				at, before, since, best = i, sofar, rest, fit
			}
		}
		sofar = sofar.plus(t)
	}
	if at < spell || len(ticks)-at > int(live.Ticks(justBegun)) || since.Errors < leastFailures {
		return 0, before, since
	}
	least, _ := liveSigmas.shareBounds(since.share(), float64(since.Count))
	usual := 0.5 / beginsToFail.ratio
	if before.Count > 0 {
		_, usual = liveSigmas.shareBounds(before.share(), float64(before.Count))
	}
	if !beginsToFail.passed(usual, least) || len(ticks)-at > spell && !beginsToFail.passed(before.share(), lately.share()) {
		return 0, before, since
	}
	return at, before, since
}
