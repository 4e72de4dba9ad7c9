package query

import (
	"cmp"
	"context"
	"maps"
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
type targets map[sums.Key]*Series

// adder adds rows into series.
type adder struct {
	SumsQuery
	engine  *Engine
	usage   *usage
	region  string
	series  map[Labels]*Series
	targets map[string]targets // by service
	grown   int64              // bytes not yet counted in usage
}

func newAdder(e *Engine, q SumsQuery, u *usage) *adder {
	return &adder{SumsQuery: q, engine: e, usage: u, series: map[Labels]*Series{}, targets: map[string]targets{}}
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

func (a *adder) target(service string, k sums.Key) *Series {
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
	p, v := &s.Points[i], r.Value(!a.CountsOnly)
	before := p.bytes()
	if p.dense == nil && len(p.Durations) >= denseFrom {
		p.dense = new(dense)
		p.dense.add(p.Durations)
		p.Durations = nil
	}
	if durations := v.Durations; p.dense != nil {
		p.dense.add(durations)
		v.Durations = durations[:0]
	}
	p.Add(v)
	a.grown += p.bytes() - before
}

func (a *adder) finish() []*Series {
	for _, s := range a.series {
		for i := range s.Points {
			if p := &s.Points[i]; p.dense != nil {
				p.Durations, p.dense = p.dense.histogram(), nil
			}
		}
	}
	return slices.SortedFunc(maps.Values(a.series), func(a, b *Series) int {
		if a.Service != b.Service {
			return cmp.Compare(a.Service, b.Service)
		}
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Status, b.Status))
	})
}

func (p *Point) bytes() int64 {
	if p.dense != nil {
		return 8 * int64(len(p.dense.counts))
	}
	return bucketBytes * int64(cap(p.Durations))
}

// A histogram of denseFrom buckets is quicker to add to as an array.
const denseFrom = 48

// dense counts every bucket from first on, even the empty ones.
type dense struct {
	first  int
	counts []uint64
}

func (d *dense) add(h hist.Histogram) {
	if len(h) == 0 {
		return
	}
	const room = 32 // an octave
	lo, hi := int(h[0].Index), int(h[len(h)-1].Index)+1
	if d.counts == nil {
		d.first = lo
	}
	if end := d.first + len(d.counts); lo < d.first || hi > end {
		first := min(lo-room, d.first)
		counts := make([]uint64, max(hi+room, end)-first)
		copy(counts[d.first-first:], d.counts)
		d.first, d.counts = first, counts
	}
	for _, b := range h {
		d.counts[int(b.Index)-d.first] += b.Count
	}
}

func (d *dense) histogram() hist.Histogram {
	n := 0
	for _, count := range d.counts {
		n += int(min(count, 1))
	}
	h := make(hist.Histogram, 0, n)
	for i, count := range d.counts {
		if count > 0 {
			h = append(h, hist.Bucket{Index: uint16(d.first + i), Count: count})
		}
	}
	return h
}
