package query

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
)

// About what these take in memory.
const seriesBytes, targetBytes, pointBytes, bucketBytes = 250, 80, 120, 16

// targets is the series that each row of a service goes to, or nil for none.
type targets map[sums.Key]*tally

// tally is a series in the making.
type tally struct {
	steps   []step
	last    int   // the step that was added to last
	buckets int64 // as last counted in the usage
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
	rows    sums.Adder
	waiting int64 // bytes of the blocks that rows keeps
	grown   int64 // bytes not yet counted in usage
}

func newAdder(e *Engine, q SumsQuery, u *usage) *adder {
	return &adder{SumsQuery: q, engine: e, usage: u, series: map[Labels]*tally{}, targets: map[string]targets{}}
}

func (a *adder) addAll(ctx context.Context, scopes []scope, pieces [][]ledger.Piece) ([]*Series, error) {
	if a.By&ByRegion != 0 { // then it has one scope
		a.region = scopes[0].Name
	}
	var all []heldBy
	for i, sc := range scopes {
		for j := range pieces[i] {
			all = append(all, heldBy{sc.Name, &pieces[i][j]})
		}
	}
	// Each reader takes a run of one service's blocks. Many services' blocks are too large to read ahead.
	const run = 8
	if runs := slices.Collect(slices.Chunk(all, run)); a.Service != "" && len(scopes) > 1 {
		if err := inOrder(ctx, len(runs), func(i int) ([]block, error) { return a.read(ctx, runs[i]) }, a.addBlocks); err != nil {
			return nil, err
		}
		return a.finish()
	}
	for i := range all {
		blocks, err := a.read(ctx, all[i:i+1])
		if err = cmp.Or(err, a.addBlocks(blocks)); err != nil {
			return nil, err
		}
	}
	return a.finish()
}

// block is one service's rows in a piece.
type block struct {
	*sums.Index
	piece   *ledger.Piece
	service string
	rows    []byte
}

func (a *adder) read(ctx context.Context, pieces []heldBy) (blocks []block, err error) {
	for i := 0; i < len(pieces) && err == nil; i++ {
		s := &scanner{Engine: a.engine, region: pieces[i].region, table: a.Table, service: a.Service, match: a.MatchService}
		err = s.blocks(ctx, pieces[i].piece, func(x *sums.Index, service string, rows []byte) error {
			blocks = append(blocks, block{x, pieces[i].piece, service, rows})
			return nil
		})
	}
	return blocks, err
}

func (a *adder) addBlocks(blocks []block) error {
	var row sums.Row
	for _, b := range blocks {
		if err := b.Scan(b.rows, &row, b.piece.Keep, a.open(b.service)); err != nil {
			return err
		}
		a.waiting += int64(len(b.rows))
	}
	err := a.usage.take(a.grown)
	a.grown = 0
	if err == nil && a.waiting > a.engine.limits.MemoryBytes/64 {
		err = a.settle()
	}
	return err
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
	if a.By&ByServed != 0 {
		l.Kind = sums.BriefKind(k.Kind)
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
	a.rows.Add(&t.steps[t.last].Sum, r, !a.CountsOnly)
}

// settle decodes the histograms that wait.
func (a *adder) settle() error {
	for _, t := range a.series {
		before := t.buckets
		t.buckets = 0
		for i := range t.steps {
			v, err := a.rows.Finish(&t.steps[i].Sum)
			if err != nil {
				return err
			}
			t.buckets += int64(cap(v.Durations))
		}
		if err := a.usage.take(bucketBytes * (t.buckets - before)); err != nil {
			return err
		}
	}
	a.rows.Reset()
	a.waiting = 0
	return nil
}

func (a *adder) finish() ([]*Series, error) {
	if err := a.settle(); err != nil {
		return nil, err
	}
	all := make([]*Series, 0, len(a.series))
	for labels, t := range a.series {
		s := &Series{labels, make([]Point, len(t.steps))}
		for i := range t.steps {
			v, _ := a.rows.Finish(&t.steps[i].Sum) // it is settled
			s.Points[i].Value = *v
			if a.Step > 0 {
				s.Points[i].Start = time.Unix(0, t.steps[i].start).UTC()
			}
		}
		all = append(all, s)
	}
	slices.SortFunc(all, func(a, b *Series) int {
		if a.Service != b.Service {
			return cmp.Compare(a.Service, b.Service)
		}
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Status, b.Status))
	})
	return all, nil
}
