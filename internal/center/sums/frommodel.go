package sums

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/reuse"
	disk "tracefold/internal/base/scratch"
	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// FromModel makes the sums of the model of the window at start, and in the same pass its guide.
func FromModel(m *model.Model, start time.Time) (_ File, guide []byte, _ error) {
	finish, pieces, err := Begin(m, "", start, Memory{}, new(disk.File))
	if err != nil {
		return File{}, nil, err
	}
	guide, err = pieces.Bytes()
	return finish(), guide, err
}

// largeTally is the memory past which a model is summed one step at a time, so that the steps' needs do not add up.
const largeTally = 384 << 20

// Begin is FromModel but for a quick last step, which alone reads the flags in the model's Summary.
// It reads the file from the start, so it can work while that comes. The large parts of the guide go into a file.
func Begin(m *model.Model, region string, start time.Time, known Memory, into *disk.File) (finish func() File, guide disk.Content, _ error) {
	return begin(m, region, start, known, Joined{}, into)
}

func begin(m *model.Model, region string, start time.Time, known Memory, joined Joined, into *disk.File) (finish func() File, guide disk.Content, _ error) {
	oldPeers, err := m.OldPeers()
	if err != nil {
		return nil, nil, err
	}
	tally, err := m.Tally(into)
	if err != nil {
		return nil, nil, err
	}
	w := newWriter(start)
	if joined.withoutExact = joined.withoutExact || !m.HasExactCounts(); joined.withoutExact {
		for _, held := range m.Summary().Windows {
			w.addLacking(held.Start)
		}
	}
	places := map[string][]Dimensions{}
	for _, s := range tally.Services {
		rows, err := s.Rows()
		if err != nil {
			return nil, nil, err
		}
		places[s.Name] = placesOf(rows)
	}
	var open, callees, callers []byte
	services, finishGuide := tally.Services, tally.QueryIndex // the rest of the tally is let go once it is added up
	steps := []func() error{func() error {
		open, callees, callers = w.addTally(tally, places, oldPeers, region, known, joined)
		tally = nil
		err := w.addTimelines(m, services)
		w.addCounts() // now, as the suspects must wait for the end of the file
		w.pack(Deployments)
		return errors.Join(err, w.addSuspects(services))
	}, func() (err error) { guide, err = finishGuide(); return err }}
	if m.TallyBytes() < largeTally {
		err = background.All(steps...)
	} else if err = background.All(steps[0]); err == nil {
		err = background.All(steps[1])
	}
	var marks Marks
	if !m.NamesLostKeys() {
		marks = Unknown
	}
	return func() File {
		for _, held := range m.Summary().Windows {
			for _, c := range held.Coarsened {
				for _, what := range c.GaveUp {
					w.add(GaveUp, c.Service, held.Start, Key{Name: what, Marks: marks}, &Value{Count: c.SpansWithout(what), Error: c.Error, Coarsened: true})
				}
			}
		}
		f := w.finish(open, callees, callers)
		f.Pools, f.Callees, f.Callers = int64(len(open)), int64(len(callees)), int64(len(callers))
		f.Spans, f.Errors = w.spans, w.failed
		return f
	}, guide, err
}

// addTally adds a model's spans and calls, and returns the parts that follow the blocks.
// Each service is added up by itself, so its tables stay in a cache and all cores can work.
func (w *writer) addTally(tally *model.Tally, places map[string][]Dimensions, oldPeers map[*span.Row]*span.Pair, region string, known Memory, joined Joined) (encodedDecks, callees, callers []byte) {
	blocks, rows := make([]*[tables][]byte, len(tally.Services)), make([][]callRow, len(tally.Services))
	for i, s := range tally.Services {
		blocks[i] = w.rowsOf(s.Name)
	}
	pairs := pairsOf(tally.Ends)
	workers := make([]*serviceAdder, background.Cores())
	_ = background.Each(len(tally.Services), func(worker, i int) error {
		if workers[worker] == nil {
			workers[worker] = newServiceAdder(tally, w.base)
			g := workers[worker].graph
			g.services, g.oldPeers, g.region, g.start, g.known, g.joined, g.pairs = places, oldPeers, region, w.base, known, joined, pairs
		}
		rows[i] = workers[worker].add(tally.Services[i], blocks[i])
		return nil
	})
	for _, t := range spanTables {
		w.packed[t] = true
	}
	g, open := newGraph(), pools{}
	g.oldPeers, g.joined, g.pairs = oldPeers, joined, pairs
	for _, a := range workers {
		if a != nil {
			maps.Copy(w.dimensions, a.dimensions)
			maps.Copy(g.coarsened, a.coarsened)
			maps.Copy(open, a.open)
			maps.Copy(w.polls, a.polls)
			maps.Copy(g.routes, a.routes)
			w.spans, w.failed = w.spans+a.spans, w.failed+a.failed
		}
	}
	_ = background.All(func() error {
		byWindow := map[int64][]*callRow{}
		for _, own := range rows {
			for i := range own {
				byWindow[own[i].window.UnixMilli()] = append(byWindow[own[i].window.UnixMilli()], &own[i])
			}
		}
		for _, window := range slices.Sorted(maps.Keys(byWindow)) {
			for _, r := range byWindow[window] {
				w.addCall(*r)
			}
		}
		w.pack(Calls, Callers, ExactCalls, ExactCallers)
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
	open          pools
	polls         map[serviceWindow]Value // see writer
	spans, failed uint64

	// Of the service at hand.
	op           *span.Op       // whose rows are being added
	row          *span.Row      // likewise
	rowKey       Key            // of that
	sampling     Dimensions     // likewise
	rows, blocks [tables][]byte // see spill
	groups       [tables]group
	callRows     []callRow
	sum          model.Sum
	scratch
}

func newServiceAdder(tally *model.Tally, base time.Time) *serviceAdder {
	return &serviceAdder{graph: newGraph(), adder: model.Adder{Tally: tally}, base: base, dimensions: map[string]bool{}, open: pools{}, polls: map[serviceWindow]Value{}}
}

// add sets a service's blocks of the spanTables, and returns its calls.
func (a *serviceAdder) add(s *model.Service, blocks *[tables][]byte) []callRow {
	rows, _ := s.Rows() // Begin has read them
	a.next(s, rows)
	addSpans := a.addSpans
	a.adder.Add(s, func(s model.Sum) { a.sum = s; a.adder.SplitRoots(&a.sum, addSpans); a.addSum(&a.sum) }, a.addEdge)
	for _, t := range spanTables {
		a.flush(t)
		blocks[t], a.blocks[t], a.rows[t] = endBlock(t, a.blocks[t], a.rows[t]), nil, a.rows[t][:0]
	}
	a.count(&a.adder, a.open)
	blocks[Deployments] = a.appendDeployments(nil, s.Name, &a.scratch)
	if a.callRows = a.calls.appendRows(a.callRows[:0], &a.scratch); !a.joined.withoutExact {
		a.adder.AddLabelled(s, a.addLabelled)
		a.callRows = a.exact.appendRows(a.callRows, &a.scratch)
	}
	return slices.Clone(a.callRows)
}

// addSpans gets all windows of a row together, so a name takes room once in a compressed block, however many windows it has.
func (a *serviceAdder) addSpans(s *model.Sum, roots bool) {
	if s.Op != a.op {
		a.flush(Operations)
		a.op = s.Op
	}
	if s.Row != a.row {
		a.row, a.rowKey, a.sampling = s.Row, rowKey(s.Row, 0), dimensionsOf(s.Row, span.DimSampling)
		for _, p := range s.Row.Dimensions {
			if !slices.Contains(DefaultDimensions, p.Key) && p.Key != span.DimBroker {
				a.dimensions[p.Key] = true
			}
		}
	}
	sampling := a.sampling
	a.rowKey.Status = s.Status
	v := valueOf(sampling, s.Count, s.Status == span.StatusError)
	v.Durations, v.Error, v.Coarsened, v.MayBeLow = s.Durations, s.Error, s.Coarsened, s.MayBeLow
	a.spans, a.failed = a.spans+v.Count, a.failed+v.Errors
	polls := roots && a.onlyPolls(endOf(s))
	if polls { // a join must know that; see side.idle
		a.open[poolOf(endOf(s))] = &pool{durations: slices.Clone(s.Durations)}
	}
	if polls && !s.Nested {
		at := serviceWindow{s.Op.Service, s.Window.Sub(a.base)}
		a.polls[at] = Value{Count: a.polls[at].Count + v.Count, Errors: a.polls[at].Errors + v.Errors}
	}
	keys := spanKeys(a.rowKey, sampling, s.Nested || polls)
	if roots {
		for i := range keys[:len(keys)-1] { // all but Brief
			keys[i].Marks |= Root
		}
	}
	window := s.Window.Sub(a.base)
	a.write(Rows, windowKey{window, keys[0]}, &v)
	a.groups[Operations].add(windowKey{window, keys[1]}, &v, &a.scratch)
	v.MayBeLow = false // folding keeps a service's totals exact
	a.groups[Totals].add(windowKey{window, keys[2]}, &v, &a.scratch)
	a.groups[Brief].add(windowKey{window, keys[3]}, &v, &a.scratch)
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

// flush writes a table's group, and empties it.
func (a *serviceAdder) flush(t Table) {
	g := &a.groups[t]
	slices.SortFunc(g.accumulators, func(x, y keyedAccumulator) int {
		return cmp.Or(cmp.Compare(x.window, y.window), compareKeys(x.Key, y.Key))
	})
	for i := range g.accumulators {
		a.write(t, g.accumulators[i].windowKey, g.accumulators[i].sum(&a.scratch))
		delete(g.places, g.accumulators[i].windowKey) // clear would cost by the most that it ever had
	}
	g.accumulators = g.accumulators[:0]
}

func (a *serviceAdder) write(t Table, k windowKey, v *Value) {
	a.blocks[t], a.rows[t] = spill(t, a.blocks[t], appendRow(a.rows[t], k.window, k.Key, v))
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

// group adds up the values of one table and service.
type group struct {
	accumulators []keyedAccumulator
	places       map[windowKey]int
}

type windowKey struct {
	window time.Duration // from the base
	Key
}

type keyedAccumulator struct {
	windowKey
	accumulator
}

func (g *group) add(k windowKey, v *Value, s *scratch) {
	at, ok := g.places[k]
	if !ok {
		if at = len(g.accumulators); g.places == nil {
			g.places = map[windowKey]int{}
		}
		g.places[k], g.accumulators = at, reuse.Resize(g.accumulators, at+1)
		g.accumulators[at] = keyedAccumulator{k, accumulator{parts: g.accumulators[at].parts[:0]}}
	}
	const mostParts = 1024
	p := &g.accumulators[at]
	if p.add(v); len(p.parts) == mostParts {
		p.parts = append(p.parts[:0], slices.Clone(p.sum(s).Durations))
	}
}

// accumulator is some values. Their histograms wait, to be added up all at once.
type accumulator struct {
	value Value
	parts []hist.Histogram
}

// add keeps v's histogram.
func (p *accumulator) add(v *Value) {
	rest := *v
	if rest.Durations = nil; len(v.Durations) > 0 {
		p.parts = append(p.parts, v.Durations)
	}
	p.value.Add(&rest)
}

func (p *accumulator) take(other *accumulator) {
	p.value.Add(&other.value)
	p.parts = append(p.parts, other.parts...)
}

// scratch is memory for writing rows.
type scratch struct {
	dense     hist.Dense
	durations hist.Histogram
	value     []byte
	lastEnds  [3]Dimensions // of which callDimensions made lastCall
	lastCall  Dimensions
	byEnds    map[[3]Dimensions]Dimensions // the same of earlier ones
	values    reuse.Slab[byte]             // of callRows. It is never reset
}

// sum returns the accumulator's sum, which is valid until s is used again.
func (p *accumulator) sum(s *scratch) *Value {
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
