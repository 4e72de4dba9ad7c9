package values

import (
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// tuple is where a value is counted. In the columns of events and rare keys its value is a pair plus one.
type tuple struct{ column, value uint32 }

// classMemory is what a service's classes are made of.
type classMemory struct {
	fixed   reuse.Slab[fixed]
	factors reuse.Slab[factor]
	columns reuse.Slab[int]
	counts  reuse.Slab[uint32]
	subsets reuse.Slab[subset]
	bands   reuse.Slab[band]
	classes []Class
}

func (m *classMemory) resetClasses() {
	m.fixed.Reset()
	m.factors.Reset()
	m.columns.Reset()
	m.counts.Reset()
	m.subsets.Reset()
	m.bands.Reset()
}

// count makes the service's classes. It gives up, and reports so, if its sets of pairs take more than some bytes.
func (b *builder) count(bytes int64) bool {
	t := b.t
	f := &filler{builder: b, trees: newBundler(t, bytes), mayDerive: b.derivable()}
	b.numberResources(f.trees)
	b.ties = [maxColumns][maxColumns]tie{}
	t.markCauses()
	b.findPeriods()
	clear(b.durations[:len(t.causes)])
	// Large rows come first, since they show which keys decide others.
	order := make([]uint64, len(b.rows))
	for i, r := range b.rows {
		order[i] = uint64(^uint32(r.spans))<<32 | uint64(i)
	}
	slices.Sort(order)
	b.classes = b.classes[:0]
	made := make([][2]int, len(b.rows))
	for _, key := range order {
		r, from := &b.rows[uint32(key)], len(b.classes)
		b.server = r.Op.Kind == span.KindServer
		for part := range r.byWindow {
			b.room.Reset()
			filled := f.fill(&part)
			if f.trees.full() {
				return false
			}
			b.divide(Class{row: r.Row, status: r.status, window: part.segments[0].window}, filled)
		}
		made[uint32(key)] = [2]int{from, len(b.classes)}
	}
	all := len(b.classes)
	for _, at := range made {
		b.classes = append(b.classes, b.classes[at[0]:at[1]]...)
	}
	t.classes = b.classes[all:]
	for i := range t.columns {
		t.columns[i].given = i
		for j, most := 0, uint32(0); j < i; j++ {
			if votes := b.ties[i][j].votes; votes > most {
				t.columns[i].given, most = j, votes
			}
		}
	}
	b.widenBands()
	return true
}

// numberResources gives each resource its tuple. Those that differ only in trimmed values share one.
func (b *builder) numberResources(trees *bundler) {
	type resource struct {
		id    uint32
		pairs []uint32
	}
	all := make([]resource, len(b.resources))
	for i, at := range b.resources {
		all[i] = resource{b.used[at].id, b.counts.Take(len(b.used[at].members))}
		for j, m := range b.used[at].members {
			all[i].pairs[j] = b.used[b.values[m].used].number - 1
		}
		slices.Sort(all[i].pairs)
	}
	slices.SortFunc(all, func(x, y resource) int { return slices.Compare(x.pairs, y.pairs) })
	for _, r := range all {
		var node uint32
		for _, pair := range r.pairs {
			node = trees.add(node, pair)
		}
		b.tuples[r.id] = tuple{resourceColumn, trees.value(resourceColumn, node)}
	}
}

// spans is some spans of one row, status and window, in columns.
type spans struct {
	fixed   []fixed // in order
	varying []cells // likewise; some may be constant after all
	buckets []uint16
	moments []Moment
	callers []uint32
	derived uint64 // see Class
	traces  int    // of the whole row in the window
}

// cells is one column's value for each span.
type cells struct {
	column int
	values []uint32
}

// filler turns a row's segments into columns.
type filler struct {
	*builder
	trees *bundler
	spans
	mayDerive uint64
	n         int
	// By column. One has no cells as long as its spans so far have one value.
	cells   [maxColumns][]uint32
	same    [maxColumns]struct{ value, spans uint32 }
	bundled []uint64 // of the segment at hand: a pair, and a span that has it
}

func (f *filler) fill(r *row) *spans {
	f.n, f.spans = r.spans, spans{fixed: f.fixed[:0], varying: f.varying[:0], buckets: reuse.Resize(f.buckets, r.spans), moments: reuse.Resize(f.moments, r.spans), callers: f.room.Take(r.spans), traces: r.traces, derived: f.mayDerive}
	from := 0
	for _, s := range r.segments {
		for part := *s; len(part.cells) > 0 && !f.trees.full(); part.cells = part.cells[part.spans*s.width:] {
			part.spans = min(len(part.cells)/s.width, stretch)
			f.add(&part, from)
			from += part.spans
		}
	}
	for column := range f.t.columns {
		if same := f.same[column]; int(same.spans) == f.n && same.value != absent {
			f.fixed = append(f.fixed, fixed{column, same.value})
		} else if f.cells[column] != nil || same.value != absent {
			f.varying = append(f.varying, cells{column, f.open(uint32(column))})
			if column == resourceColumn && slices.Contains(f.cells[column], absent) {
				f.derived &^= 1 << column
			}
		}
		if (column == eventColumn || column == rareColumn) && f.cells[column] != nil {
			apply(f.cells[column], func(node uint32) uint32 { return f.trees.value(column, node) })
			f.t.markCauses()
		}
		f.cells[column], f.same[column].value, f.same[column].spans = nil, absent, 0
	}
	return &f.spans
}

// open returns a column's cells, and makes them if need be.
func (f *filler) open(column uint32) []uint32 {
	if f.cells[column] == nil {
		same := &f.same[column]
		f.cells[column] = f.room.Zeroed(f.n)
		for i := range f.cells[column][:same.spans] {
			f.cells[column][i] = same.value
		}
		same.spans = 0
	}
	return f.cells[column]
}

func (f *filler) add(s *segment, from int) {
	splitHeads(f.buckets[from:][:s.spans], f.moments[from:], f.callers[from:], s.cells, s.width)
	f.addCells(s, resourceColumn, resourceCell, from)
	var inTrees, seen uint64 = 1 << resourceColumn, 0
	for _, a := range s.attrs {
		own := uint64(1) << (f.keys[a.key].column % maxColumns)
		if inTrees &^= own; a.shared && seen&own == 0 { // a tree keeps only one value of a key that comes twice
			inTrees |= own
		}
		seen |= own
		switch column := uint32(f.keys[a.key].column); {
		case column < bundles:
			for i := range s.spans {
				id := a.id
				if a.cell > 0 {
					id = s.cells[i*s.width+int(a.cell)]
				}
				if c := f.tuples[id]; c.column == column && column != resourceColumn {
					f.bundled = append(f.bundled, uint64(c.value-1)<<32|uint64(from+i))
				}
			}
		case len(f.t.columns[column].values) == 2:
			f.addSame(tuple{column, 1}, from, s.spans)
		case a.cell == 0:
			f.addSame(f.tuples[a.id], from, s.spans)
		default:
			f.addCells(s, column, a.cell, from)
		}
	}
	f.derived &= inTrees
	slices.Sort(f.bundled)
	var pair, column, node, next uint32
	for i, has := range f.bundled {
		if i == 0 || uint32(has>>32) != pair {
			pair, next = uint32(has>>32), 0
			column = uint32(f.t.keyOf(pair).column)
		}
		cell := &f.open(column)[uint32(has)]
		if next == 0 || *cell != node {
			node, next = *cell, f.trees.add(*cell, pair)
		}
		*cell = next
	}
	f.bundled = f.bundled[:0]
}

func splitHeads(buckets []uint16, moments []Moment, callers, cells []uint32, width int) {
	moments, callers = moments[:len(buckets)], callers[:len(buckets)]
	for i := range buckets {
		caller, head := cells[i*width+callerCell], cells[i*width+headCell]
		buckets[i], moments[i], callers[i] = uint16(head%newTraceOfRow), momentIn(head), caller
	}
}

// addSame gives n spans one value.
func (f *filler) addSame(c tuple, from, n int) {
	if same := &f.same[c.column]; f.cells[c.column] == nil && int(same.spans) == from && (from == 0 || same.value == c.value) {
		same.value, same.spans = c.value, same.spans+uint32(n)
		return
	}
	cells := f.open(c.column)[from:][:n]
	for i := range cells {
		cells[i] = c.value
	}
}

// addCells gives a segment's spans their values of a column.
func (f *filler) addCells(s *segment, column uint32, cell uint16, from int) {
	translate(f.open(column)[from:][:s.spans], s.cells[cell:], s.width, f.tuples, column)
}

// translate sets each cell to the value in a column of every stride-th id. Inlined, its loop would not have the registers that it needs.
//
//go:noinline
func translate(cells, ids []uint32, stride int, tuples []tuple, column uint32) {
	at := 0
	for i := range cells {
		c := &tuples[ids[at]]
		if cells[i], at = c.value, at+stride; c.column != column { // only in a damaged chunk
			cells[i] = absent
		}
	}
}

// bundler numbers the sets of pairs that are the values of the bundles' columns. A set is a node of a tree.
type bundler struct {
	t        *Table
	nodes    [][2]uint32 // each one's parent and last pair; node 0 is empty
	children map[[2]uint32]uint32
	values   map[uint32]uint32 // by node
	bytes    int64             // that it may take
}

func newBundler(t *Table, bytes int64) *bundler {
	return &bundler{t, make([][2]uint32, 1), map[[2]uint32]uint32{}, map[uint32]uint32{0: absent}, bytes}
}

func (x *bundler) full() bool { return int64(len(x.nodes)-1)*nodeCost > x.bytes }

// add returns the set that has one more pair. Pairs must come in order.
func (x *bundler) add(node, pair uint32) uint32 {
	if node != 0 && x.nodes[node][1] == pair {
		return node
	}
	child, ok := x.children[[2]uint32{node, pair}]
	if !ok {
		child, x.nodes = uint32(len(x.nodes)), append(x.nodes, [2]uint32{node, pair})
		x.children[[2]uint32{node, pair}] = child
	}
	return child
}

// value returns a set's value in its column.
func (x *bundler) value(column int, node uint32) uint32 {
	v, ok := x.values[node]
	if !ok {
		var pairs []uint32
		for at := node; at != 0; at = x.nodes[at][0] {
			pairs = append(pairs, x.nodes[at][1])
		}
		slices.Reverse(pairs)
		col := &x.t.columns[column]
		v, col.values = uint32(len(col.values)), append(col.values, pairs)
		x.values[node] = v
	}
	return v
}

// apply replaces each number by what fn makes of it, and asks once for equal neighbours.
func apply(numbers []uint32, fn func(uint32) uint32) {
	var in, out uint32
	for i, n := range numbers {
		if i == 0 || n != in {
			in, out = n, fn(n)
		}
		numbers[i] = out
	}
}
