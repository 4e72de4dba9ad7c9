package sums

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model"
	"tracefold/internal/model/hist"
	"tracefold/internal/span"
)

// FromModel makes the sums of the model of the window at start, and in the same pass its guide.
func FromModel(m *model.Model, start time.Time) (_ File, guide []byte, _ error) {
	finish, guide, err := Begin(m, "", start, nil)
	if err != nil {
		return File{}, nil, err
	}
	return finish(), guide, nil
}

// Begin is FromModel but for a quick last step, which alone reads the flags in the model's Summary.
// It reads the file from the start, so it can work while that comes.
func Begin(m *model.Model, region string, start time.Time, known *Known) (finish func() File, guide []byte, _ error) {
	return begin(m, region, start, known, Joined{})
}

func begin(m *model.Model, region string, start time.Time, known *Known, joined Joined) (finish func() File, guide []byte, _ error) {
	oldPeers, err := m.OldPeers()
	if err != nil {
		return nil, nil, err
	}
	tally, err := m.Tally()
	if err != nil {
		return nil, nil, err
	}
	w := newWriter(start)
	places := map[string][]Dimensions{}
	for _, s := range tally.Services {
		rows, err := s.Rows()
		if err != nil {
			return nil, nil, err
		}
		places[s.Name] = placesOf(rows)
	}
	var open, callees, callers []byte
	err = background.All(func() (err error) { guide, err = tally.Guide(); return err }, func() error {
		open, callees, callers = w.addTally(tally, places, oldPeers, region, known, joined)
		return errors.Join(w.addTimelines(m, tally.Services), w.addSuspects(tally.Services))
	})
	var marks Marks
	if !m.NamesLostKeys() {
		marks = Unknown
	}
	return func() File {
		for _, held := range m.Summary().Windows {
			for _, c := range held.Coarsened {
				for _, what := range c.GaveUp {
					w.add(GaveUp, c.Service, held.Start, Key{Name: what, Marks: marks}, &Value{Error: c.Error, Coarsened: true})
				}
			}
		}
		f := w.finish(open, callees, callers)
		f.Decks, f.Callees, f.Callers = int64(len(open)), int64(len(callees)), int64(len(callers))
		f.Spans, f.Errors = w.spans, w.failed
		return f
	}, guide, err
}

// addTally adds a model's spans and calls, and returns the parts that follow the blocks.
// Each service is added up by itself, so its tables stay in a cache and all cores can work.
func (w *writer) addTally(tally *model.Tally, places map[string][]Dimensions, oldPeers map[*span.Row]*span.Pair, region string, known *Known, joined Joined) (encodedDecks, callees, callers []byte) {
	blocks, rows := make([]*[tables][]byte, len(tally.Services)), make([][]callRow, len(tally.Services))
	for i, s := range tally.Services {
		blocks[i] = w.rowsOf(s.Name)
	}
	workers := make([]*serviceAdder, background.Cores())
	_ = background.Each(len(tally.Services), func(worker, i int) error {
		if workers[worker] == nil {
			workers[worker] = newServiceAdder(tally, w.base)
			g := workers[worker].graph
			g.services, g.oldPeers, g.region, g.known, g.joined = places, oldPeers, region, known, joined
		}
		rows[i] = workers[worker].add(tally.Services[i], blocks[i])
		return nil
	})
	for _, t := range spanTables {
		w.packed[t] = true
	}
	g, open := newGraph(), decks{}
	g.oldPeers, g.joined = oldPeers, joined
	for _, a := range workers {
		if a != nil {
			maps.Copy(w.dimensions, a.dimensions)
			maps.Copy(g.coarsened, a.coarsened)
			maps.Copy(open, a.open)
			w.spans, w.failed = w.spans+a.spans, w.failed+a.failed
		}
	}
	_ = background.All(func() error {
		all := slices.Concat(rows...)
		slices.SortStableFunc(all, func(a, b callRow) int { return a.window.Compare(b.window) })
		for _, r := range all {
			w.addCall(r)
		}
		w.pack(Calls, Callers)
		return nil
	}, func() error {
		callees, callers = g.encodeEnds(tally.Ends.Callees, open), g.encodeEnds(tally.Ends.Callers, open)
		encodedDecks = open.encode()
		return nil
	})
	return encodedDecks, callees, callers
}

// spanTables is the tables that a service's own spans fill.
var spanTables = [...]Table{Rows, Operations, Totals, Brief}

// serviceAdder adds up one service after another.
type serviceAdder struct {
	*graph
	adder         model.Adder
	base          time.Time
	dimensions    map[string]bool // see Index
	open          decks
	spans, failed uint64

	// Of the service and window at hand.
	window time.Time
	rows   [tables][]byte
	groups [tables]group
	scratch
}

func newServiceAdder(tally *model.Tally, base time.Time) *serviceAdder {
	return &serviceAdder{graph: newGraph(), adder: model.Adder{Tally: tally}, base: base, dimensions: map[string]bool{}, open: decks{}}
}

// add sets a service's blocks of the spanTables, and returns its calls.
func (a *serviceAdder) add(s *model.Service, blocks *[tables][]byte) []callRow {
	rows, _ := s.Rows() // Begin has read them
	a.next(rows)
	a.adder.Add(s, func(s model.Sum) { a.adder.SplitRoots(&s, a.addSpans); a.addSum(&s) }, a.addEdge)
	a.flush()
	for _, t := range spanTables {
		blocks[t], a.rows[t] = blockOf(t, a.rows[t]), a.rows[t][:0]
	}
	a.count(&a.adder, a.open)
	blocks[Deployments] = a.appendDeployments(nil, s.Name, &a.scratch)
	return a.calls.rows(&a.scratch)
}

func (a *serviceAdder) addSpans(s *model.Sum, roots bool) {
	if !s.Window.Equal(a.window) {
		a.flush()
		a.window = s.Window
	}
	sampling := dimensionsOf(s.Row, span.DimSampling)
	v := valueOf(sampling, s.Count, s.Status == span.StatusError)
	v.Durations, v.Error, v.Coarsened, v.MayBeLow = s.Durations, s.Error, s.Coarsened, s.MayBeLow
	a.spans, a.failed = a.spans+v.Count, a.failed+v.Errors
	for _, p := range s.Row.Dimensions {
		if !slices.Contains(DefaultDimensions, p.Key) {
			a.dimensions[p.Key] = true
		}
	}
	keys := spanKeys(rowKey(s.Row, s.Status), sampling, s.Nested || roots && a.onlyPolls(s.Row))
	if roots {
		keys[0].Marks, keys[1].Marks = keys[0].Marks|Root, keys[1].Marks|Root
	}
	a.rows[Rows] = appendRow(a.rows[Rows], a.window.Sub(a.base), keys[0], &v)
	a.groups[Operations].add(keys[1], &v)
	v.MayBeLow = false // folding keeps a service's totals exact
	a.groups[Totals].add(keys[2], &v)
	a.groups[Brief].add(keys[3], &v)
}

// rowKey returns the key in the table Rows of a row's spans that are not nested.
func rowKey(row *span.Row, status span.Status) Key {
	k := Key{row.Op.Name, dimensionsOf(row), row.Op.Kind, status, unknown(row)}
	if k.Served() && refused(row) {
		k.Marks |= Refused
	}
	return k
}

// spanKeys returns the keys of some spans in each of the spanTables, given their rowKey.
func spanKeys(row Key, sampling Dimensions, nested bool) [len(spanTables)]Key {
	if nested {
		row.Marks = row.Marks&^Refused | Nested
	}
	operation := Key{row.Name, sampling, row.Kind, row.Status, row.Marks & Nested}
	total := operation
	total.Name = ""
	brief := sampling.With(span.DimVersion, row.Dimensions.Value(span.DimVersion))
	return [...]Key{row, operation, total, {Dimensions: brief, Kind: row.Brief(), Marks: row.Marks & Refused}}
}

// flush writes the window's groups, and empties them.
func (a *serviceAdder) flush() {
	for _, t := range spanTables {
		g := &a.groups[t]
		slices.SortFunc(g.piles, func(x, y keyedPile) int { return compareKeys(x.Key, y.Key) })
		for i := range g.piles {
			a.rows[t] = appendRow(a.rows[t], a.window.Sub(a.base), g.piles[i].Key, g.piles[i].sum(&a.scratch))
		}
		g.piles = g.piles[:0]
		clear(g.places)
	}
}

func unknown(row *span.Row) Marks {
	if row.Unknown {
		return Unknown
	}
	return 0
}

// valueOf returns so many spans of a sampling threshold, without their durations.
func valueOf(sampling Dimensions, count uint64, failed bool) Value {
	v := Value{Count: count, Sampled: sampling != "" && sampling.Weight() > 1}
	if failed {
		v.Errors = count
	}
	return v
}

// group adds up the values of one table, service and window.
type group struct {
	piles  []keyedPile
	places map[Key]int
}

type keyedPile struct {
	Key
	pile
}

func (g *group) add(k Key, v *Value) {
	at, ok := g.places[k]
	if !ok {
		if at = len(g.piles); g.places == nil {
			g.places = map[Key]int{}
		}
		g.places[k], g.piles = at, reuse.Resize(g.piles, at+1)
		g.piles[at] = keyedPile{k, pile{parts: g.piles[at].parts[:0]}}
	}
	g.piles[at].add(v)
}

// pile is some values. Their histograms wait, to be added up all at once.
type pile struct {
	value Value
	parts []hist.Histogram
}

// add keeps v's histogram.
func (p *pile) add(v *Value) {
	rest := *v
	if rest.Durations = nil; len(v.Durations) > 0 {
		p.parts = append(p.parts, v.Durations)
	}
	p.value.Add(&rest)
}

// scratch is memory for writing rows.
type scratch struct {
	dense     hist.Dense
	durations hist.Histogram
	value     []byte
	lastEnds  [3]Dimensions // of which callDimensions made lastCall
	lastCall  Dimensions
}

// sum returns the pile's sum, which is valid until s is used again.
func (p *pile) sum(s *scratch) *Value {
	if len(p.parts) == 1 {
		p.value.Durations = p.parts[0]
		return &p.value
	}
	for _, h := range p.parts {
		s.dense.Add(h)
	}
	s.durations = s.dense.Take(s.durations)
	p.value.Durations = s.durations
	return &p.value
}
