package model

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/reuse"
	"tracefold/internal/base/scratch"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// Sum is the spans of one row and status in one window.
type Sum struct {
	Window         time.Time
	Op             *span.Op // that of Row
	Row            *span.Row
	Status         span.Status
	Nested         bool // they serve a request that another span of their service already serves
	Count          uint64
	Durations      hist.Histogram
	Error          float64 // the bound on percentiles
	Coarsened      bool    // the model gave up something of the operation's counts or percentiles
	CallsCoarsened bool    // or of the row's edges
	MayBeLow       bool    // some of the operation's spans may be counted under a folded name

	notes []found // for Adder.Parts
}

// Tally is what one pass over a model's groups gives.
type Tally struct {
	Ends     PackedEnds
	Services []*Service // those that have rows
	// QueryIndex finishes the query index, which makes trees quick to read once it is appended to the file. Only that reads the file's end.
	QueryIndex func() (scratch.Content, error)

	graph
	sums, edges, labelled noteIndex
}

// TallyBytes estimates the memory that it takes to make the model's Tally and guide, and to add them up. It reads only the index.
// The file's size says little: a row that is alike in many windows takes bits for each there, and hundreds of bytes here.
// Likewise a span of a common shape takes under a bit there.
func (m *Model) TallyBytes() int64 {
	const perByte, perCell, perSpan = 16, 512, 28
	var cells, spans int64
	for _, w := range m.summary.Windows {
		cells, spans = cells+int64(min(w.Spans, uint64(m.rows))), spans+int64(w.Spans)
	}
	if m.groups == 0 { // flat spans have no shared values to arrange. The index does not say how many are flat, unless all are
		spans = 0
	}
	return perByte*m.bare + perCell*max(cells, int64(m.groups)) + perSpan*spans
}

// Tally decodes every group once. The large parts of the query index go into a file.
func (m *Model) Tally(into *scratch.File) (*Tally, error) {
	g, err := m.graph()
	if err != nil {
		return nil, err
	}
	cells, err := m.Flat()
	if err != nil {
		return nil, err
	}
	logs, ends := make([]noteLog, len(m.chunks)+1), make([]PackedEnds, len(m.chunks))
	t := &Tally{graph: g, Services: slices.Compact(slices.Clone(g.owners))}
	var noters reuse.Pool[noter]
	var links *stitch.Links
	t.QueryIndex, links, err = g.unpack(cells, true, into, func(chunk int, groups iter.Seq[*unpacked]) {
		w := noters.Get()
		defer noters.Put(w)
		w.graph, w.notes, w.bins = g, w.notes[:0], w.bins[:0]
		found := Ends{packed: &ends[chunk]}
		for u := range groups {
			v := g.judge(&w.verdicts, u.Group.Group)
			w.add(u, v)
			found.add(g, u, v)
		}
		ends[chunk].take(&found)
		logs[chunk] = noteLog{slices.Clone(w.notes), slices.Clone(w.bins)}
	})
	if err != nil {
		return nil, err
	}
	logs[len(m.chunks)] = g.noteFlat(cells)
	g.doubtLoose(logs)
	return t, background.All(func() error {
		t.sums = indexNotes(logs, len(g.rows), func(n *note) (uint32, bool) { return n.own.Row, n.inSum })
		return nil
	}, func() error {
		t.edges = indexNotes(logs, len(g.rows), func(n *note) (uint32, bool) { return n.edgeRow(), n.inEdge })
		return nil
	}, func() error {
		t.labelled = indexNotes(logs, len(g.rows), func(n *note) (uint32, bool) { return n.own.Row, n.label != 0 })
		return nil
	}, func() error {
		for _, e := range ends {
			t.Ends = PackedEnds{append(t.Ends.Callers, e.Callers...), append(t.Ends.Callees, e.Callees...)}
		}
		rest := Ends{packed: &t.Ends}
		defer t.Ends.take(&rest)
		rest.addFlat(links.Anchors)
		return rest.addUnplaced(g, links.Unplaced)
	})
}

// Adder adds up the services of a Tally, one at a time. Several may work side by side.
type Adder struct {
	*Tally
	notes   []found
	kept    reuse.Slab[found] // the notes of calling spans, for Parts
	sparse  hist.Sparse
	spans   Labelled // see AddLabelled
	buckets reuse.Slab[hist.Bucket]
	scratch hist.Histogram
}

// Add calls sum with each of a service's sums, in order of row's number, window, status and nesting. Then it calls edge with
// each edge from the service's rows, and each to them that is from no row. Either may be nil. Durations are valid until the next Add.
func (a *Adder) Add(s *Service, sum func(Sum), edge func(Edge)) {
	a.buckets.Reset()
	a.kept.Reset()
	if sum != nil {
		a.addSums(s, sum)
	}
	if edge != nil {
		a.addEdges(s, edge)
	}
}

func (a *Adder) addSums(s *Service, fn func(Sum)) {
	compare := func(x, y found) int {
		if order := compareKeys(x.own, y.own); order != 0 {
			return order
		}
		return int(bit(x.nested)) - int(bit(y.nested))
	}
	a.sums.runs(s, &a.notes, compare, func(run []found) {
		key := run[0].own
		row := a.rows[key.Row]
		if row.Op.Kind.Calls() {
			run = a.kept.Clone(run)
		}
		sum := Sum{
			Window: a.Start(key.Window), Op: row.Op, Row: row, Status: key.Status, Nested: run[0].nested, notes: run,
			Coarsened: s.SumsCoarsened(key.Row) || guessed(run), CallsCoarsened: a.coarsened(key), MayBeLow: s.MayBeLow(key.Row),
		}
		sum.Count, sum.Durations, sum.Error = a.total(run)
		fn(sum)
	})
}

func (a *Adder) addEdges(s *Service, fn func(Edge)) {
	compare := func(x, y found) int {
		if x.caller != y.caller {
			return compareKeys(x.caller, y.caller)
		}
		return cmp.Or(compareKeys(x.own, y.own), int(bit(x.failed))-int(bit(y.failed)), int(bit(x.orphan))-int(bit(y.orphan)))
	}
	a.edges.runs(s, &a.notes, compare, func(run []found) {
		from, to := run[0].caller, run[0].own
		e := Edge{From: a.end(from), To: a.end(to), Failed: run[0].failed, Orphan: run[0].orphan, Coarsened: a.coarsened(from) || a.coarsened(to) || guessed(run)}
		e.Count, e.Durations, e.Error = a.total(run)
		fn(e)
	})
}

func guessed(notes []found) bool {
	return slices.ContainsFunc(notes, func(n found) bool { return n.guessed })
}

// total adds up some notes.
func (a *Adder) total(notes []found) (count uint64, durations hist.Histogram, bound float64) {
	scale := hist.FineScale
	for i := range notes {
		n := &notes[i]
		count, scale = count+n.count, min(scale, int(n.scale))
		for at := 0; at < len(n.bins); at++ {
			index, spans := uint16(n.bins[at]>>countBits), n.bins[at]%(1<<countBits)
			if spans == 0 {
				at++
				spans = n.bins[at]
			}
			a.sparse.Count(index, uint64(spans))
		}
	}
	if bound = MinError; scale < hist.FineScale {
		bound = max(bound, errorAt(scale))
	}
	a.scratch = a.sparse.Take(a.scratch)
	return count, a.buckets.Clone(a.scratch), bound
}

// eachService adds up every service in turn.
func (m *Model) eachService(sum func(Sum), edge func(Edge)) error {
	t, err := m.Tally(new(scratch.File))
	if err != nil {
		return err
	}
	a := &Adder{Tally: t}
	for _, s := range t.Services {
		a.Add(s, sum, edge)
	}
	return nil
}

// Sums calls fn once for each sum, service by service. fn may keep it.
func (m *Model) Sums(fn func(Sum)) error {
	return m.eachService(func(s Sum) { s.Durations, s.notes = slices.Clone(s.Durations), nil; fn(s) }, nil)
}
