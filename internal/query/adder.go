package query

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"tracefold/internal/ledger"
	"tracefold/internal/model/hist"
	"tracefold/internal/sums"
)

// About what these take in memory.
const seriesBytes, targetBytes, pointBytes, bucketBytes = 250, 80, 120, 16

// targets is the series that each row of a service goes to, or nil for none.
type targets map[sums.Key]*tally

// tally is a series in the making.
type tally struct {
	steps []step
	last  int // the step that was added to last
}

type step struct {
	start int64 // in Unix nanoseconds
	sums.Sum
}

// adder adds rows into series.
type adder struct {
	SumsQuery
	engine  *Engine
	usage   *usage
	region  string
	series  map[Labels]*tally
	targets map[string]targets // by service
	scratch *hist.Dense        // nil for counts only
	grown   int64              // bytes not yet counted in usage
}

func newAdder(e *Engine, q SumsQuery, u *usage) *adder {
	a := &adder{SumsQuery: q, engine: e, usage: u, series: map[Labels]*tally{}, targets: map[string]targets{}}
	if !q.CountsOnly {
		a.scratch = new(hist.Dense)
	}
	return a
}

func (a *adder) addRegion(ctx context.Context, region string, pieces []ledger.Piece) error {
	if a.By&ByRegion != 0 {
		a.region = region
	}
	s := &scanner{Engine: a.engine, region: region, table: a.Table, service: a.Service, match: a.MatchService}
	for i := range pieces {
		if err := s.scan(ctx, &pieces[i], a.open); err != nil {
			return err
		}
		if err := a.usage.take(a.grown); err != nil {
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

func (a *adder) target(service string, k sums.Key) *tally {
	if a.MatchName != nil && !a.MatchName(k.Name) || a.MatchSpan != nil && !a.MatchSpan(k.Kind, k.Status) {
		return nil
	}
	if a.calls() && k.Kind != 0 && !a.Peers {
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
		a.series[l] = new(tally)
		a.grown += seriesBytes
	}
	return a.series[l]
}

func (a *adder) add(t *tally, r *sums.Row) {
	var start int64
	if a.Step > 0 {
		start = r.Window.UnixNano()
		start -= (start%int64(a.Step) + int64(a.Step)) % int64(a.Step)
	}
	at := func(i int) bool { return i < len(t.steps) && t.steps[i].start == start }
	if at(t.last + 1) {
		t.last++
	} else if !at(t.last) {
		var found bool
		if t.last, found = slices.BinarySearchFunc(t.steps, start, func(s step, start int64) int { return cmp.Compare(s.start, start) }); !found {
			t.steps, a.grown = slices.Insert(t.steps, t.last, step{start: start}), a.grown+pointBytes
		}
	}
	sum := &t.steps[t.last].Sum
	before := sum.Bytes()
	sum.Add(r, a.scratch)
	a.grown += sum.Bytes() - before
}

func (a *adder) finish() ([]*Series, error) {
	all := make([]*Series, 0, len(a.series))
	for labels, t := range a.series {
		s, grown := &Series{labels, make([]Point, len(t.steps))}, int64(0)
		for i := range t.steps {
			step := &t.steps[i]
			grown -= step.Bytes()
			v, err := step.Finish(a.scratch)
			if err != nil {
				return nil, err
			}
			if s.Points[i].Value, grown = *v, grown+bucketBytes*int64(cap(v.Durations)); a.Step > 0 {
				s.Points[i].Start = time.Unix(0, step.start).UTC()
			}
		}
		if all, t.steps = append(all, s), nil; grown > 0 {
			if err := a.usage.take(grown); err != nil {
				return nil, err
			}
		}
	}
	slices.SortFunc(all, func(a, b *Series) int {
		if a.Service != b.Service {
			return cmp.Compare(a.Service, b.Service)
		}
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Status, b.Status))
	})
	return all, nil
}
