package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/ledger"
	"tracefold/internal/span"
	"tracefold/internal/sums"
)

// By is the labels that tell the series of an answer apart. The rest are added up.
type By uint8

// The labels.
const (
	ByRegion By = 1 << iota
	ByService
	ByName
	ByKind
	ByStatus
)

// PerWindow is the Step that gives a point for each window.
const PerWindow time.Duration = 1

// Labels name a series. Those not in the query's By are zero.
type Labels struct {
	Region, Service string
	Name            string // the operation, or for edges the other service
	Kind            span.Kind
	Status          span.Status
}

// SumsQuery asks for counts and duration histograms.
type SumsQuery struct {
	Filter
	// Table is what to add up: spans (the default), or sums.Calls or sums.Callers
	// for the calls that a service makes or gets, or sums.GaveUp.
	Table sums.Table
	By    By
	// Step is the length of a point, counted from the Unix epoch. The range is
	// widened to whole steps. Zero gives one point for the range. Multiples of
	// 10 minutes are much the cheapest over long ranges.
	Step time.Duration

	// These filter further, if set. They are called from several goroutines.
	// MatchName costs as much as ByName does.
	MatchService func(service string) bool
	MatchName    func(name string) bool
	MatchSpan    func(span.Kind, span.Status) bool

	// CountsOnly leaves the histograms out, which is quicker and smaller.
	CountsOnly bool
}

// Point is the spans that ended in the windows that start in one step.
type Point struct {
	Start time.Time // zero if the query has no Step
	sums.Value
}

// Series has a point for each step with spans, in order. A step without one had
// none, unless it is in a gap.
type Series struct {
	Labels
	Points []Point
}

// Sums is the answer to a SumsQuery. Series are sorted by their labels.
type Sums struct {
	Series []*Series
	Coverage
}

// Sums adds up spans, or calls between services. It reads no model.
func (e *Engine) Sums(ctx context.Context, q SumsQuery) (*Sums, error) {
	if q.Step < 0 {
		return nil, fmt.Errorf("%w: the step is negative", ErrInvalid)
	}
	if q.Step > PerWindow {
		q.From = ledger.Floor(clamp(q.From), q.Step)
		if !q.To.IsZero() {
			q.To = ledger.Ceil(clamp(q.To), q.Step)
		}
	}
	return run(ctx, e, q.Filter, func(ctx context.Context, s *selection) (*Sums, error) {
		series, err := e.series(ctx, s, q)
		return &Sums{series, s.coverage(false)}, err
	})
}

// Services returns the services that have spans, sorted.
func (e *Engine) Services(ctx context.Context, f Filter) ([]string, error) {
	result, err := e.Sums(ctx, SumsQuery{Filter: f, By: ByService, CountsOnly: true})
	if err != nil {
		return nil, err
	}
	names := make([]string, len(result.Series))
	for i, s := range result.Series {
		names[i] = s.Service
	}
	return names, nil
}

func (e *Engine) series(ctx context.Context, s *selection, q SumsQuery) ([]*Series, error) {
	if q.Table == sums.Totals && (q.By&ByName != 0 || q.MatchName != nil) {
		q.Table = sums.Operations
	}
	if q.Service == "" {
		if err := s.admit(ctx); err != nil {
			return nil, err
		}
	}
	// Regions that are added up share one adder, so memory follows the answer's size.
	groups := [][]scope{s.scopes}
	if q.By&ByRegion != 0 {
		groups = slices.Collect(slices.Chunk(s.scopes, 1))
	}
	found := make([][]*Series, len(groups))
	g, ctx := errgroup.WithContext(ctx)
	for i, scopes := range groups {
		g.Go(func() error {
			a := &adder{SumsQuery: q, memory: &s.usage, series: map[Labels]*Series{}, targets: map[string]targets{}}
			for _, sc := range scopes {
				if err := a.addRegion(ctx, e, sc); err != nil {
					return err
				}
			}
			found[i] = slices.SortedFunc(maps.Values(a.series), compareSeries)
			return nil
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(found...), nil
}

func compareSeries(a, b *Series) int {
	if a.Service != b.Service {
		return cmp.Compare(a.Service, b.Service)
	}
	return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Status, b.Status))
}

// About what these take in memory.
const seriesBytes, targetBytes, pointBytes, bucketBytes = 250, 80, 120, 16

// targets is the series that each row of a service goes to, or nil for none.
type targets map[sums.Key]*Series

// adder adds rows into series.
type adder struct {
	SumsQuery
	memory  *usage
	region  string
	series  map[Labels]*Series
	targets map[string]targets // by service
	grown   int64              // bytes not yet taken from memory
}

func (a *adder) addRegion(ctx context.Context, e *Engine, sc scope) error {
	if a.By&ByRegion != 0 {
		a.region = sc.Name
	}
	s := &scanner{Engine: e, region: sc.Name, table: a.Table, service: a.Service, match: a.MatchService}
	for _, p := range sc.Pieces(sc.from, sc.to, a.Step) {
		if err := s.scan(ctx, &p, a.open); err != nil {
			return err
		}
		if err := a.memory.take(a.grown); err != nil {
			return err
		}
		a.grown = 0
	}
	return nil
}

func (a *adder) open(service string) func(*sums.Row) {
	if a.By&ByService == 0 {
		service = ""
	}
	known := a.targets[service]
	if known == nil {
		known = targets{}
		a.targets[service] = known
	}
	return func(r *sums.Row) {
		s, ok := known[sums.Key{Name: string(r.Name), Kind: r.Kind, Status: r.Status}]
		if !ok {
			k := sums.Key{Name: string(r.Name), Kind: r.Kind, Status: r.Status}
			s = a.target(service, k)
			known[k] = s
			a.grown += targetBytes + int64(len(k.Name))
		}
		if s != nil {
			a.add(s, r)
		}
	}
}

func (a *adder) target(service string, k sums.Key) *Series {
	if a.MatchName != nil && !a.MatchName(k.Name) || a.MatchSpan != nil && !a.MatchSpan(k.Kind, k.Status) {
		return nil
	}
	l := Labels{Region: a.region, Service: service}
	if a.By&ByName != 0 {
		l.Name = k.Name
	}
	if a.By&ByKind != 0 {
		l.Kind = k.Kind
	}
	if a.By&ByStatus != 0 {
		l.Status = k.Status
	}
	if a.series[l] == nil {
		l.Service = strings.Clone(l.Service) // or it would keep a whole index
		a.series[l] = &Series{Labels: l}
		a.grown += seriesBytes
	}
	return a.series[l]
}

func (a *adder) add(s *Series, r *sums.Row) {
	var start time.Time
	if a.Step > 0 {
		start = ledger.Floor(r.Window, a.Step)
	}
	i, found := len(s.Points)-1, true
	if i < 0 || !s.Points[i].Start.Equal(start) {
		i, found = slices.BinarySearchFunc(s.Points, start, func(p Point, t time.Time) int { return p.Start.Compare(t) })
	}
	if !found {
		s.Points = slices.Insert(s.Points, i, Point{Start: start})
		a.grown += pointBytes
	}
	p := &s.Points[i]
	before := cap(p.Durations)
	p.Add(r.Value(!a.CountsOnly))
	a.grown += bucketBytes * int64(cap(p.Durations)-before)
}
