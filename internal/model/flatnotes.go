package model

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"sort"

	"tracefold/internal/model/call"
	"tracefold/internal/model/flat"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// noteFlat returns the notes for the spans whose trees were given up. Their histograms do not say which duration came
// under which caller. So a note that covers only some of a histogram's spans gets a proportional share of its durations.
func (g graph) noteFlat(cells *flat.Table) (l noteLog) {
	add := func(n note, c *flat.Cell, from hist.Histogram) {
		n.from, n.scale, n.loose = uint32(len(l.bins)), uint8(c.Grid.Scale), c.Loose
		if c.Counted {
			n.outcome = noCallee // so that no call gets these durations
		}
		if from != nil {
			n.guessed = n.guessed || n.count < c.Durations.Count() && len(c.Durations) > 1
			assign(from, n.count, func(index uint16, count uint64) { l.bins = appendBin(l.bins, c.Grid.Index(index), uint32(count)) })
		}
		if n.to = uint32(len(l.bins)); n.count > 0 {
			l.notes = append(l.notes, n)
		}
	}
	pairs := slices.SortedFunc(maps.Keys(cells.Calls), func(a, b flat.Call) int {
		return cmp.Or(cmp.Compare(a.Parent, b.Parent), cmp.Compare(a.Child, b.Child))
	})
	undealt := make([]hist.Histogram, len(cells.Cells))
	for i, c := range cells.Cells {
		undealt[i] = slices.Clone(c.Durations)
	}
	settled := make([]uint64, len(cells.Cells)) // the spans that are no open calls, and no consumers without a caller
	g.followFlat(cells, pairs, func(pair flat.Call, m call.Making[uint32], n uint64) {
		child := &cells.Cells[pair.Child]
		own := g.span(child.Row)
		crosses := call.Counts(g.span(cells.Cells[pair.Parent].Row), own)
		if crosses {
			add(note{own: child.Key, caller: cells.Cells[m.Caller(pair.Parent)].Key, failed: m.Failed, count: n, inEdge: true}, child, undealt[pair.Child])
		}
		if m.AnsweredBy(own, child.Status == span.StatusError) {
			settled[m.Lead] += n
		}
		if m.Has(own) || own.Kind.Serves() && crosses {
			settled[pair.Child] += n
		}
	})
	g.labelFlat(cells, pairs, add)
	nested, unsure := g.nestFlat(cells, pairs)
	for i := range cells.Cells {
		c := &cells.Cells[i]
		n, all := c.Durations.Count(), slices.Clone(c.Durations)
		add(note{own: c.Key, count: nested[i], inSum: true, nested: true, root: c.Roots == n, guessed: unsure[i]}, c, all)
		var roots uint64 // in a mixed cell they are assigned their durations, which only a service that is flagged for those may do
		if c.Roots == n || c.Grid.Scale < hist.FineScale {
			roots = min(c.Roots, n-nested[i])
		}
		add(note{own: c.Key, count: roots, inSum: true, root: true, guessed: unsure[i]}, c, all)
		add(note{own: c.Key, count: n - nested[i] - roots, inSum: true, guessed: unsure[i]}, c, all)
		if c.Counted { // nothing is known of its calls
			continue
		}
		if kind, open := g.facts[c.Row].Kind, n-min(n, settled[i]+nested[i]); kind.Calls() {
			add(note{own: noRow, caller: c.Key, count: open, inEdge: true}, c, nil)
		} else if kind.Serves() {
			orphans := min(c.Fragments, open)
			add(note{own: c.Key, caller: noRow, count: orphans, inEdge: true, orphan: true}, c, undealt[i])
			if kind == span.KindConsumer {
				add(note{own: c.Key, caller: noRow, count: open - orphans, inEdge: true, guessed: unsure[i]}, c, undealt[i])
			}
		}
	}
	return l
}

// followFlat calls fn with the children of each pair, by the call that their parents are making. Where a cell's
// spans are in several calls, its children are assigned to those in proportion. pairs is in order of parent.
func (g graph) followFlat(cells *flat.Table, pairs []flat.Call, fn func(pair flat.Call, m call.Making[uint32], n uint64)) {
	type share struct {
		call.Making[uint32]
		upTo uint64 // how many of the cell's spans are in this and the earlier shares
	}
	shares, above, begun := make([][]share, len(cells.Cells)), make([][]uint32, len(cells.Cells)), make([]bool, len(cells.Cells))
	for _, pair := range pairs {
		above[pair.Child] = append(above[pair.Child], pair.Parent)
	}
	split := func(pair flat.Call, each func(call.Making[uint32], uint64)) {
		own, n := shares[pair.Parent], cells.Calls[pair]
		all := own[len(own)-1].upTo
		for assigned := uint64(0); assigned < n; { // counts have 31 bits
			s := own[sort.Search(len(own), func(i int) bool { return own[i].upTo*n/all > assigned })]
			each(s.Making, s.upTo*n/all-assigned)
			assigned = s.upTo * n / all
		}
	}
	var fill func(cell uint32)
	fill = func(cell uint32) {
		if begun[cell] {
			return
		}
		begun[cell] = true
		c, places, own := &cells.Cells[cell], map[call.Making[uint32]]int{}, []share(nil)
		enter := func(m call.Making[uint32], n uint64) {
			m = m.With(cell, g.span(c.Row), c.Status == span.StatusError)
			if _, ok := places[m]; !ok {
				places[m], own = len(own), append(own, share{Making: m})
			}
			own[places[m]].upTo += n
		}
		for _, parent := range above[cell] {
			pair := flat.Call{Parent: parent, Child: cell}
			if !g.span(c.Row).MayBePart() || call.Crosses(g.span(cells.Cells[parent].Row), g.span(c.Row)) {
				enter(call.Making[uint32]{}, cells.Calls[pair])
			} else if fill(parent); shares[parent] != nil { // a cell that is its own ancestor goes by its other parents
				split(pair, enter)
			}
		}
		if tops := c.Roots + c.Fragments; tops > 0 || own == nil {
			enter(call.Making[uint32]{}, max(tops, 1))
		}
		for i := 1; i < len(own); i++ {
			own[i].upTo += own[i-1].upTo
		}
		shares[cell] = own
	}
	for _, pair := range pairs {
		fill(pair.Parent)
		split(pair, func(m call.Making[uint32], n uint64) { fn(pair, m, n) })
	}
}

// assign takes n durations out of a histogram, evenly by rank, and calls fn with each bucket that gave any.
func assign(h hist.Histogram, n uint64, fn func(index uint16, count uint64)) {
	all, seen, assigned := h.Count(), uint64(0), uint64(0)
	for i := 0; i < len(h) && assigned < n; i++ {
		seen += h[i].Count
		hi, lo := bits.Mul64(seen, n)
		upTo, rest := bits.Div64(hi, lo, all)
		if count := upTo + uint64(bit(2*rest >= all)) - assigned; count > 0 {
			fn(h[i].Index, count)
			h[i].Count, assigned = h[i].Count-count, assigned+count
		}
	}
}

// nestFlat returns how many of each cell's spans are nested, and whether that is a guess. It is one where a span
// between them and a server comes both under a server and under none. pairs is the calls, in order of parent.
func (g graph) nestFlat(cells *flat.Table, pairs []flat.Call) (nested []uint64, unsure []bool) {
	nested, unsure = make([]uint64, len(cells.Cells)), make([]bool, len(cells.Cells))
	spanOf := func(cell uint32) *call.Span { return g.span(cells.Cells[cell].Row) }
	enter := func(s call.Serving, pair flat.Call) call.Serving {
		return s.With(spanOf(pair.Parent)).Enter(spanOf(pair.Parent), spanOf(pair.Child))
	}
	// Every Serving that each cell's spans may have entered.
	type entry struct {
		cell    uint32
		serving call.Serving
	}
	entered, todo := make([][]call.Serving, len(cells.Cells)), []entry(nil)
	reach := func(e entry) {
		if !slices.Contains(entered[e.cell], e.serving) {
			entered[e.cell], todo = append(entered[e.cell], e.serving), append(todo, e)
		}
	}
	for i, c := range cells.Cells {
		if c.Roots+c.Fragments > 0 {
			reach(entry{cell: uint32(i)})
			nested[i] = (c.Roots + c.Fragments) * uint64(bit(call.Serving(0).Nests(spanOf(uint32(i)))))
		}
	}
	for ; len(todo) > 0; todo = todo[1:] {
		e := todo[0]
		at, _ := slices.BinarySearchFunc(pairs, e.cell, func(p flat.Call, cell uint32) int { return cmp.Compare(p.Parent, cell) })
		for ; at < len(pairs) && pairs[at].Parent == e.cell; at++ {
			reach(entry{pairs[at].Child, enter(e.serving, pairs[at])})
		}
	}
	for _, pair := range pairs {
		ways, nesting := uint64(len(entered[pair.Parent])), uint64(0)
		for _, s := range entered[pair.Parent] {
			nesting += uint64(bit(enter(s, pair).Nests(spanOf(pair.Child))))
		}
		nested[pair.Child] += cells.Calls[pair] * nesting / max(ways, 1)
		unsure[pair.Child] = unsure[pair.Child] || 0 < nesting && nesting < ways
	}
	return nested, unsure
}
