package regen

import (
	"slices"
	"sort"
	"sync"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/group"
	"tracefold/internal/model/legacy/attrs"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/values"
)

// recipient is where a span has its values: a recipient of a value set.
type recipient struct {
	valueSet    *values.ValueSet
	recipient   int32
	class, band int
}

// seating is the value sets of an assigned block. Each path has one, which is made when it is first needed.
type seating struct {
	recipients []seated       // by span
	valueSets  []pathValueSet // by cell
	scopes     []shared.Scope // by span
	sets       shared.Sets
}

type seated struct{ valueSet, recipient int32 }

type pathValueSet struct {
	spans       []int32
	recipients  []values.Recipient
	class       int
	path, above int32 // the value set of its parent, or -1
	*values.ValueSet
}

// table returns the values of a row's service, or nil if its model is of version 2.
func (v *opView) table() *values.Table {
	t := v.values.Load()
	if t == nil {
		t = must(v.service.Tuples())
		v.values.Store(t)
	}
	return t
}

func (v *opView) caller() values.Caller { return values.CallerOf(v.ServiceHash, v.row.Hash) }

// class returns the class of a path's spans.
func (g *groupView) class(path int32) int { return g.classIn(&g.ops[path].table().Layout, path) }

func (g *groupView) classIn(layout *values.Layout, path int32) int {
	var caller values.Caller
	if parent := g.Paths[path].Parent; parent >= 0 {
		caller = g.ops[parent].caller()
	}
	return layout.Class(int(g.ops[path].number), g.Paths[path].Status, g.windows[path], caller)
}

// scopes returns the shared values of each of a block's sites, in the memory of buf.
func (g *groupView) scopes(buf []shared.Scope, block int, sites []group.Site, sets *shared.Sets) []shared.Scope {
	return g.Scopes(buf, block, sites, g.services, sets)
}

// cursor is a path's next ordinal in each band, at the start of a block.
type cursor struct {
	block int
	next  []uint32
}

// ordinals returns the first ordinal in each band of a path's spans in a block, in the memory of buf.
func (g *groupView) ordinals(buf []uint32, layout *values.Layout, path int32, class, block int) []uint32 {
	g.cursors = reuse.Extend(g.cursors, len(g.Paths))
	c := &g.cursors[path]
	if c.next == nil || c.block > block {
		*c = cursor{next: reuse.Zeroed(c.next, max(layout.Bands(class), 1))}
		for _, p := range g.places[path] {
			c.next[min(int(p.Band), len(c.next)-1)] = p.First
		}
	}
	for ; c.block < block; c.block++ {
		cells := g.Blocks[c.block].Cells
		if at := cellOf(cells, path); at < len(cells) && cells[at].Path == path {
			model.CountBands(c.next, g.Group, &cells[at], layout, class)
		}
	}
	return append(buf[:0], c.next...)
}

// cellOf returns where a path's cell is, or would be.
func cellOf(cells []group.Cell, path int32) int {
	return sort.Search(min(len(cells), int(path)), func(i int) bool { return cells[i].Path >= path })
}

// recipient returns the recipient of one of the block's spans.
func (d *assigned) recipient(i int32) recipient {
	if d.recipients == nil {
		d.findRecipients()
	}
	at := d.recipients[i]
	h := &d.valueSets[at.valueSet]
	if h.ValueSet == nil {
		d.assignValueSet(at.valueSet)
	}
	if t, s := d.group.ops[h.path].table(), h.recipients[at.recipient]; t.Partial() && h.class >= 0 && s.Ordinal >= t.Spans(h.class, s.Band) {
		return recipient{valueSet: t.Assign(-1, nil, nil, nil), class: -1}
	}
	return recipient{h.ValueSet, at.recipient, h.class, h.recipients[at.recipient].Band}
}

func (d *assigned) findRecipients() {
	g, cells := d.group, d.group.Blocks[d.block].Cells
	d.recipients, d.valueSets, g.valueSets = make([]seated, len(d.spans)), make([]pathValueSet, len(cells)), reuse.Extend(g.valueSets, len(g.Paths))
	d.scopes = make([]shared.Scope, len(d.spans))
	bySite := g.scopes(nil, d.block, g.Sites(make([]group.Site, 0, len(d.spans)), &g.Blocks[d.block]), &d.sets)
	spans, recipients := make([]int32, len(d.spans)), make([]values.Recipient, len(d.spans))
	for i := range cells {
		c, h := &cells[i], &d.valueSets[i]
		*h = pathValueSet{spans: spans[:0:c.Count], recipients: recipients[:0:c.Count], path: c.Path, above: -1}
		if g.valueSets[c.Path], spans, recipients = int32(i), spans[c.Count:], recipients[c.Count:]; c.Path > 0 {
			h.above = g.valueSets[g.Paths[c.Path].Parent]
		}
	}
	tops := d.tops // what a block keeps of each tree goes by its number
	if g.Blocks[d.block].CoarseDurations != nil {
		tops = slices.Sorted(slices.Values(tops))
	}
	for _, top := range tops {
		bySite = bySite[copy(d.scopes[top:top+d.spans[top].size], bySite):]
		for i := top; i < top+d.spans[top].size; i++ { // in preorder, so a span's parent has the last recipient of its value set
			at := g.valueSets[d.spans[i].path]
			h, s := &d.valueSets[at], values.Recipient{}
			if h.above >= 0 {
				s.Parent = int32(len(d.valueSets[h.above].spans) - 1)
			}
			d.recipients[i] = seated{at, int32(len(h.spans))}
			h.spans, h.recipients = append(h.spans, i), append(h.recipients, s)
		}
	}
}

// assignValueSet assigns a value set, after those of its ancestors.
func (d *assigned) assignValueSet(valueSet int32) {
	g, todo, next := d.group, make([]int32, 0, 32), make([]uint32, 0, 32)
	for ; valueSet >= 0 && d.valueSets[valueSet].ValueSet == nil; valueSet = d.valueSets[valueSet].above { // not by recursion, since a trace may be very deep
		todo = append(todo, valueSet)
	}
	room := spareHomes.Get().(*[]values.Home)
	defer spareHomes.Put(room)
	for _, valueSet := range slices.Backward(todo) {
		h := &d.valueSets[valueSet]
		p, t := h.path, g.ops[h.path].table()
		var homes []values.Home
		if h.class = g.class(p); t.Bands(h.class) > 0 {
			next, grid := g.ordinals(next, &t.Layout, p, h.class, d.block), g.Grid(p)
			homes = d.homes(reuse.Zeroed(*room, len(h.spans)), valueSet, next)
			*room = homes
			for j, i := range h.spans {
				s := &h.recipients[j]
				if len(next) > 1 {
					lo, _ := grid.Bounds(grid.Of(d.spans[i].duration))
					s.Band = t.Band(h.class, lo)
				}
				s.Ordinal = next[s.Band]
				next[s.Band]++
			}
		}
		if g.source.agreement != nil && !t.Partial() { // or tuples would be swapped to recipients that show none
			h.ValueSet = t.ValueSet(h.class, g.source.agreement[[2]uint32{g.first[d.block], uint32(p)}])
			continue
		}
		var above *values.ValueSet
		if h.above >= 0 && !g.source.agrees() && !t.Partial() {
			above = d.valueSets[h.above].ValueSet
		}
		h.ValueSet = t.Assign(h.class, h.recipients, homes, above)
	}
}

var spareHomes = sync.Pool{New: func() any { return new([]values.Home) }}

// homes fills in and returns those of a value set's spans, given its first ordinal in each band.
func (d *assigned) homes(homes []values.Home, valueSet int32, first []uint32) []values.Home {
	h, b := &d.valueSets[valueSet], &d.group.Blocks[d.block]
	t, next := d.group.ops[h.path].table(), append(make([]uint32, 0, 32), first...)
	left := append(make([]uint32, 0, 32), make([]uint32, len(next))...)
	model.CountBands(left, d.group.Group, &b.Cells[valueSet], &t.Layout, h.class)
	for j, i := range h.spans {
		if len(next) > 1 {
			homes[j].Band = model.TakeBand(left, t.Band(h.class, d.group.Least(b, &b.Cells[valueSet], int(i))))
		}
		homes[j].Ordinal, homes[j].Resource, homes[j].Shared = next[homes[j].Band], d.scopes[i].Resource, d.sets.Pairs(d.scopes[i].Set)
		next[homes[j].Band]++
	}
	return homes
}

// flatRecipients is some of an input's spans in a flat cell, which have consecutive ordinals.
type flatRecipients struct {
	from, to uint64 // their places in the input
	class    int
	values.Recipient
}

// findFlatRecipients gives the spans of a row and status in all flat cells the ordinals that the trees have left. A flat cell knows neither
// which durations came under which caller, nor the callers that close a cycle. So a span takes an ordinal of its own class and band
// while there are any, then of its class, and then any that its row has in its window. Each is then taken once. A span that is left has no values.
func (f *flatForest) findFlatRecipients(op *opView, key flat.Key) {
	t := op.table()
	from, to := t.Classes(int(op.number), key.Status)
	taken, granted := must(op.source.Model.Taken(op.service)), map[int]uint32{}
	type wish struct {
		flatRecipients
		recipients *[]flatRecipients
		window     int64
	}
	var wishes []wish
	for _, cell := range f.alike[key] {
		cell.recipients = make([][]flatRecipients, len(cell.inputs)-1)
		for input := range uint32(len(cell.recipients)) {
			var caller values.Caller
			if input >= 2 {
				caller = op.source.op(cell.callers[input-2]).caller()
			}
			s := flatRecipients{class: t.Class(int(op.number), cell.Status, cell.Window, caller)}
			for ; s.to < cell.count(input) && s.class >= 0; s.Band++ {
				s.from, s.to = s.to, uint64(sort.Search(int(cell.count(input)), func(j int) bool {
					return t.Band(s.class, cell.duration(cell.rank(input, uint64(j)))) > s.Band
				}))
				wishes = append(wishes, wish{s, &cell.recipients[input], cell.Window})
			}
		}
	}
	grant := func(w *wish, class, band int) {
		at := t.FirstBand(class) + band
		first := granted[at]
		if at < len(taken) {
			first += taken[at]
		}
		if n := min(w.to-w.from, uint64(t.Spans(class, band)-min(first, t.Spans(class, band)))); n > 0 {
			*w.recipients = append(*w.recipients, flatRecipients{w.from, w.from + n, class, values.Recipient{Band: band, Ordinal: first}})
			w.from, granted[at] = w.from+n, granted[at]+uint32(n)
		}
	}
	grantAny := func(w *wish, from, to int) {
		for class := from; class < to && w.from < w.to; class++ {
			for band := range max(t.Bands(class), 1) {
				grant(w, class, band)
			}
		}
	}
	for i := range wishes {
		grant(&wishes[i], wishes[i].class, wishes[i].Band)
	}
	for i := range wishes {
		grantAny(&wishes[i], wishes[i].class, wishes[i].class+1)
	}
	for i := range wishes {
		from, to := t.InWindow(from, to, wishes[i].window)
		grantAny(&wishes[i], from, to)
	}
}

// recipientOf returns the recipient of a span of the trace at hand.
func (e *engine) recipientOf(i int) recipient {
	f := &e.facts[i]
	if f.assigned != nil {
		return e.recipient(f.assigned, int32(f.place))
	}
	if f.flat.Counted {
		return recipient{valueSet: f.op.table().Assign(-1, nil, nil, nil), class: -1}
	}
	if f.flat.recipients == nil {
		f.op.source.flat.findFlatRecipients(f.op, f.flat.class())
	}
	at := flatRecipients{class: -1}
	for _, s := range f.flat.recipients[f.input] {
		if s.from <= f.place && f.place < s.to {
			at = s
			at.Ordinal += uint32(f.place - s.from)
		}
	}
	return recipient{f.op.table().Assign(at.class, []values.Recipient{at.Recipient}, nil, nil), 0, at.class, at.Band}
}

// assignValues gives the trace at hand its attributes and resources.
func (e *engine) assignValues() {
	spans := e.trace.Spans
	if slices.ContainsFunc(e.facts, func(f fact) bool { return f.op.table() == nil }) {
		e.targets = reuse.Resize(e.targets, len(e.facts))
		for i, f := range e.facts {
			old, _ := must(f.op.service.Values()).(*attrs.Table)
			e.targets[i] = attrs.Target{Span: &spans[i].Span, Table: old, Parent: f.parent, Op: f.op.number}
		}
		e.old.Assign(e.targets, e.seed)
	}
	e.attrs = e.attrs[:0]
	e.pairing.reset()
	for i := range spans {
		if e.facts[i].op.table() != nil {
			s := e.recipientOf(i)
			e.attrs = s.valueSet.Fill(s.recipient, &spans[i].Span, e.attrs)
			spans[i].Unpaired = s.valueSet.Unpaired()
			e.pairing.add(s)
			e.facts[i].op.showRow(&spans[i].Span)
		}
	}
	e.markDisagreements()
	if e.trace.Unpaired = e.pairing.mixed; e.trace.Unpaired {
		e.markCrossings()
	}
}
