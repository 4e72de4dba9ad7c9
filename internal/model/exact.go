package model

import (
	"cmp"
	"slices"

	"tracefold/internal/model/call"
	"tracefold/internal/model/flat"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// This file finds the exact counts of the service graph in a model; see call/exact.go. Each piece is labelled as if its missing parent
// will never come. The ends of its fragments let the center label their spans again when it does.

// Labelled is the spans of one row, status and window that have the same call.Label.
type Labelled struct {
	End
	Label call.Label
	// Parent is their parents' row if they are call.FromOwn. If they are call.FromParent, it is one with the same service, namespace and environment.
	Parent    *span.Row
	Count     uint64
	Durations hist.Histogram
	Error     float64 // the bound on percentiles
	Coarsened bool    // as Edge.Coarsened
}

// HasExactCounts reports whether the model's rows say all that labels depend on. Those of early releases do not.
func (m *Model) HasExactCounts() bool { return m.version >= 6 }

// AddLabelled calls fn with each set of a service's spans that has a label. Durations are valid until the next Add.
func (a *Adder) AddLabelled(s *Service, fn func(*Labelled)) {
	compare := func(x, y found) int {
		return cmp.Or(compareKeys(x.own, y.own), cmp.Compare(x.label, y.label), cmp.Compare(x.parent, y.parent))
	}
	a.labelled.runs(s, &a.notes, compare, func(run []found) {
		n := &run[0]
		l := &a.spans
		*l = Labelled{End: a.end(n.own), Label: n.label, Coarsened: a.coarsened(n.own) || guessed(run)}
		if n.label&(call.FromParent|call.FromOwn) != 0 {
			l.Parent = a.rows[n.parent]
		}
		l.Count, l.Durations, l.Error = a.total(run)
		fn(l)
	})
}

// label returns the label of a child's row under its parent's. It also returns the number of Labelled.Parent, if there is one.
func (g graph) label(parent, child uint32, above call.Above) (_ call.Label, from uint32) {
	label := call.LabelUnder(g.span(parent), g.span(child), above).WithRates(g.span(child).Own, g.facts[parent].weight, g.facts[child].weight)
	if label&call.FromParent != 0 {
		from = uint32(g.facts[parent].place - answeredBy)
	} else if label == call.FromOwn {
		from = parent
	}
	return label, from
}

// labelPath returns label for the spans of a path.
func (g graph) labelPath(v Verdicts, path int) (_ call.Label, from uint32) {
	p, above := &v.trees.Paths[path], v.paths[path].above
	if p.Parent < 0 {
		return g.span(p.Row).Own.Label(above), 0
	}
	return g.label(v.trees.Paths[p.Parent].Row, p.Row, above)
}

// addExposed adds the spans under a fragment's top that have only internal spans above them, and so may get another label from its parent.
func (f *endFinder) addExposed(c Boundary, root uint32) {
	for todo := []uint32{root}; len(todo) > 0; {
		shape := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		for _, run := range f.unpacked.Shapes[shape].Children {
			path := f.path(run.Shape)
			above, own := f.paths[path].above, f.spanOf(path).Own
			for i := uint32(0); above.Missing && i < run.Count; i++ {
				if above.With(own).Missing {
					todo = append(todo, run.Shape)
				} else if own.Label(above)&^call.Polled != 0 {
					if f.exposed == nil {
						f.exposed = innerCells(f.block)
					}
					// The model does not say which piece has which of the path's durations, so if they vary, a span that becomes nested is flagged.
					// A server can only leave the count, as all of them do once their callers are found.
					e, durations := f.at(c, Exposed, path), f.exposed[path]
					e.Bucket, e.Coarsened = f.unpacked.Grid(path).Index(durations.next()), e.Coarsened || durations.varied && own.Kind != span.KindServer
					f.Callees = append(f.Callees, e)
				}
			}
		}
	}
}

// labelFlat calls fn with the notes of the labelled spans whose trees were given up, and with the durations that those are still to be dealt from.
// A flat table has each cell's parents, but not theirs. So where an internal cell comes under several kinds of span, its children are shared out evenly, as a guess.
func (g graph) labelFlat(cells *flat.Table, pairs []flat.Call, fn func(note, *flat.Cell, hist.Histogram)) {
	type share struct {
		label call.Label
		from  uint32
	}
	aboves := g.abovesOfFlat(cells, pairs)
	notes, places := make([][]note, len(cells.Cells)), map[[2]uint32]map[call.Label]int{}
	add := func(cell uint32, s share, n uint64, guess bool) {
		at := [2]uint32{cell, s.from}
		if places[at] == nil {
			places[at] = map[call.Label]int{}
		}
		i, ok := places[at][s.label]
		if !ok {
			i, places[at][s.label] = len(notes[cell]), len(notes[cell])
			notes[cell] = append(notes[cell], note{own: cells.Cells[cell].Key, label: s.label, parent: s.from})
		}
		notes[cell][i].count, notes[cell][i].guessed = notes[cell][i].count+n, notes[cell][i].guessed || guess
	}
	var shares []share
	for _, pair := range pairs {
		parent, child := cells.Cells[pair.Parent].Row, cells.Cells[pair.Child].Row
		shares = shares[:0]
		for _, above := range aboves[pair.Parent] {
			if label, from := g.label(parent, child, above.Enter(g.span(parent), g.span(child))); !slices.Contains(shares, share{label, from}) {
				shares = append(shares, share{label, from})
			}
		}
		for i, s := range shares {
			add(pair.Child, s, (cells.Calls[pair]+uint64(i))/uint64(len(shares)), len(shares) > 1)
		}
	}
	for i := range cells.Cells {
		c := &cells.Cells[i]
		own, left := g.span(c.Row).Own, slices.Clone(c.Durations)
		add(uint32(i), share{label: own.Label(call.Above{})}, c.Roots, false)
		label := own.Label(call.Above{Missing: true})
		if c.Counted { // it may have been received from anyone
			label &= call.Sent | call.Polled
		}
		add(uint32(i), share{label: label}, c.Fragments, false)
		for _, n := range notes[i] {
			if n.label != 0 {
				fn(n, c, left)
			}
		}
	}
}

// abovesOfFlat returns all that the spans of each cell may have above them. For a cell that is not internal, that does not matter, and it has only the first.
func (g graph) abovesOfFlat(cells *flat.Table, pairs []flat.Call) [][]call.Above {
	const most = 16 // which is enough to show that a cell's children are a guess
	type entry struct {
		cell  uint32
		above call.Above
	}
	spanOf := func(cell uint32) *call.Span { return g.span(cells.Cells[cell].Row) }
	aboves, todo := make([][]call.Above, len(cells.Cells)), []entry(nil)
	reach := func(e entry) {
		own, internal := aboves[e.cell], call.Above{Missing: true}.With(spanOf(e.cell).Own).Missing
		if len(own) == 0 || internal && len(own) < most && !slices.Contains(own, e.above) {
			aboves[e.cell], todo = append(own, e.above), append(todo, e)
		}
	}
	for i, c := range cells.Cells {
		if c.Roots > 0 {
			reach(entry{uint32(i), call.Above{}})
		}
		if c.Fragments > 0 {
			reach(entry{uint32(i), call.Above{Missing: !c.Counted}})
		}
	}
	for next := 0; len(todo) > 0 || next < len(aboves); {
		if len(todo) == 0 { // spans whose parents form a cycle are under no top
			if next++; aboves[next-1] == nil {
				reach(entry{cell: uint32(next - 1)})
			}
			continue
		}
		e := todo[0]
		todo = todo[1:]
		at, _ := slices.BinarySearchFunc(pairs, e.cell, func(p flat.Call, cell uint32) int { return cmp.Compare(p.Parent, cell) })
		for ; at < len(pairs) && pairs[at].Parent == e.cell; at++ {
			reach(entry{pairs[at].Child, e.above.Enter(spanOf(e.cell), spanOf(pairs[at].Child))})
		}
	}
	return aboves
}
