// Package flat counts spans whose trees were given up: a histogram for each
// window, row and status, and exactly how often each calls each other.
package flat

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// Key is the window, row and status of a cell.
type Key struct {
	Window int64 // as a number of windows since 1970
	Row    uint32
	Status span.Status
}

// Cell is the spans of one key. Since version 5 of the model, those that are roots have a cell of their own, unless their service has given up precision.
type Cell struct {
	Key
	Durations        hist.Histogram // with the buckets of Grid
	Grid             hist.Grid
	Roots, Fragments uint64 // the spans that have no parent, and that lack theirs
	Repeats          bool   // some span has several children in one cell, or a Counted one has lost its parents. It is not in the model's file
	// Counted spans are of traces that were only counted. Nothing is known of their children, and they are under a parent only
	// where that can make them nested. So their Fragments are no fragments, but all other spans that have a parent.
	Counted bool
	// Loose means that its counted spans may have been nested under ancestors that their shard did not have.
	Loose bool
}

// tier is 0 for a cell that is not Counted, 2 for one that is Loose, and 1 for any other.
func (c *Cell) tier() int { return bit(c.Counted) + bit(c.Loose) }

func (c *Cell) setTier(tier int) { c.Counted, c.Loose = tier > 0, tier > 1 }

// name returns the cell's, given whether it goes with the roots of its key. Counted spans
// that are under a parent have a cell of their own, so that nested spans keep their own durations.
func (c *Cell) name(roots bool) cellName {
	return cellName{c.Key, roots, c.Counted, c.Counted && c.Roots+c.Fragments == 0, c.Loose}
}

// Call is the spans of one cell whose parents are in another.
type Call struct{ Parent, Child uint32 }

type cellName struct {
	Key
	roots, counted, linked, loose bool
}

// Table is cells and the calls between them. The zero value is empty.
type Table struct {
	Cells []Cell
	Calls map[Call]uint64
	index map[cellName]uint32
	room  int // the buckets that the cells have room for

	families reuse.Numbers // of the piece at hand: each span's number with the cells of its children
}

// Bytes estimates the memory of a table that Add or Merge has filled.
func (t *Table) Bytes() int64 {
	const perCell, perBucket = 112, 16
	return int64(len(t.Cells)*perCell+t.room*perBucket) + t.CallBytes()
}

// cell returns the number of a cell, which it adds if need be.
func (t *Table) cell(name cellName) uint32 {
	n, ok := t.index[name]
	if !ok {
		if t.index == nil {
			t.index, t.Calls = map[cellName]uint32{}, map[Call]uint64{}
		}
		n = uint32(len(t.Cells))
		t.index[name], t.Cells = n, append(t.Cells, Cell{Key: name.Key, Grid: hist.Round(hist.FineScale), Counted: name.counted, Loose: name.loose})
	}
	return n
}

const (
	root     = -1
	fragment = -2
)

// Top returns what stands for the parent of a piece's top span.
func Top(isFragment bool) int32 {
	if isFragment {
		return fragment
	}
	return root
}

// Begin must come before the spans of each piece. With Sibling, it keeps Cell.Repeats.
func (t *Table) Begin() { t.families.Reset(0) }

// Sibling notes that a span of the piece, which is in one cell and has some number, has a child in another.
func (t *Table) Sibling(number, parent, child int32) {
	before := t.families.Len()
	t.families.Add(uint64(number)<<32|uint64(child), 1)
	t.Cells[parent].Repeats = t.Cells[parent].Repeats || t.families.Len() == before
}

// Irregular returns for each cell whether its spans may differ in their children. Those of the others regenerate with the children that they had.
func (t *Table) Irregular() []bool {
	irregular := make([]bool, len(t.Cells))
	spans := make([]uint64, len(t.Cells))
	for i, c := range t.Cells {
		spans[i] = c.Durations.Count()
	}
	for call, n := range t.Calls {
		irregular[call.Parent] = irregular[call.Parent] || t.Cells[call.Parent].Repeats || n != spans[call.Parent]
	}
	return irregular
}

// Add counts a span with a fine bucket, under its parent's cell or Top. It returns the span's cell.
func (t *Table) Add(key Key, bucket uint16, parent int32) int32 {
	return t.addSpan(t.cell(cellName{Key: key, roots: parent == root}), bucket, parent)
}

// AddCounted is Add for a span that is Counted.
func (t *Table) AddCounted(key Key, bucket uint16, parent int32, loose bool) int32 {
	return t.addSpan(t.cell(cellName{key, parent == root, true, parent >= 0, loose}), bucket, parent)
}

// AddCountedTops is AddCounted for some spans that are under no parent.
func (t *Table) AddCountedTops(key Key, durations hist.Histogram, roots, loose bool) {
	n := durations.Count()
	t.add(Cell{Key: key, Durations: durations, Roots: n * uint64(bit(roots)), Fragments: n * uint64(bit(!roots)), Counted: true, Loose: loose}, roots)
}

func (t *Table) addSpan(n uint32, bucket uint16, parent int32) int32 {
	cell := &t.Cells[n]
	before := cap(cell.Durations)
	cell.Durations = cell.Durations.Add(bucket, 1)
	t.room += cap(cell.Durations) - before
	switch parent {
	case root:
		cell.Roots++
	case fragment:
		cell.Fragments++
	default:
		t.Calls[Call{uint32(parent), n}]++
	}
	return int32(n)
}

// Append appends the table for Merge.
func (t *Table) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(t.Cells)))
	for _, cell := range t.Cells {
		dst = binary.AppendUvarint(binary.AppendVarint(dst, cell.Window), uint64(cell.Row)<<2|uint64(cell.Status))
		dst = append(dst, byte(cell.tier()<<1|bit(cell.Repeats)))
		dst = cell.Durations.Append(binary.AppendUvarint(binary.AppendUvarint(dst, cell.Roots), cell.Fragments))
	}
	dst = binary.AppendUvarint(dst, uint64(len(t.Calls)))
	for call, n := range t.Calls {
		dst = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(call.Parent)), uint64(call.Child)), n)
	}
	return dst
}

// Merge adds what Append wrote. rows maps its row numbers to the table's plus one, or to 0.
func (t *Table) Merge(r *codec.Reader, rows []uint32) {
	cells := make([]uint32, r.Count())
	unplaced := make([]uint64, len(cells)) // spans that no parent accounts for yet
	var h hist.Histogram
	for i := range cells {
		window, label, facts, roots, fragments := r.Varint(), r.Uvarint(), r.Byte(), r.Uvarint(), r.Uvarint()
		if h = hist.Read(r, h); label>>2 >= uint64(len(rows)) || rows[label>>2] == 0 || label&3 == 3 || len(h) == 0 {
			r.Fail("a bad cell")
			return
		}
		cell := Cell{Key: Key{window, rows[label>>2] - 1, span.Status(label & 3)}, Durations: h, Roots: roots, Fragments: fragments, Repeats: facts&1 == 1}
		cell.setTier(int(facts >> 1))
		cells[i] = t.add(cell, roots > 0)
		unplaced[i] = h.Count() - roots - fragments
	}
	for range r.Count() {
		parent, child, n := r.Uvarint(), r.Uvarint(), r.Uvarint()
		if max(parent, child) >= uint64(len(cells)) || n == 0 {
			r.Fail("a bad call")
			return
		}
		t.Calls[Call{cells[parent], cells[child]}] += n
		unplaced[child] -= n
	}
	for _, n := range unplaced {
		if n != 0 {
			r.Fail("calls that do not add up")
		}
	}
}

// Renamed returns a copy of the table with each row replaced.
func (t *Table) Renamed(rename func(row uint32) uint32) *Table {
	return t.regrouped(func(c *Cell) bool {
		c.Row = rename(c.Row)
		return c.Roots > 0
	})
}

// WithRootsMixed returns a copy of the table in which some rows have their roots in one cell with their other spans, which takes fewer bytes.
func (t *Table) WithRootsMixed(mixes func(row uint32) bool) *Table {
	return t.regrouped(func(c *Cell) bool { return c.Roots > 0 && !mixes(c.Row) })
}

// CallBytes is the part of Bytes that the calls take.
func (t *Table) CallBytes() int64 {
	const perCall = 32
	return int64(len(t.Calls) * perCall)
}

// OnlyCounted returns a copy of the table without its calls, as if its traces had only been counted. A cell that had a parent is then Loose, and Repeats.
func (t *Table) OnlyCounted() *Table {
	out := &Table{}
	for _, cell := range t.Cells {
		below := cell.Durations.Count() - cell.Roots
		unlinked := below > 0 && (!cell.Counted || cell.Fragments < below)
		cell.Counted, cell.Fragments, cell.Loose, cell.Repeats = true, below, cell.Loose || unlinked, cell.Repeats || unlinked
		out.add(cell, cell.Roots > 0)
	}
	return out
}

// regrouped returns a copy of the table. change may alter each cell's key, and says whether the cell goes with the roots of that key.
func (t *Table) regrouped(change func(*Cell) (roots bool)) *Table {
	out, cells := &Table{}, make([]uint32, len(t.Cells))
	for i, cell := range t.Cells {
		roots := change(&cell)
		cells[i] = out.add(cell, roots)
	}
	for call, n := range t.Calls {
		call = Call{cells[call.Parent], cells[call.Child]}
		out.Cells[call.Parent].Repeats = out.Cells[call.Parent].Repeats || out.Calls[call] > 0 // two children may have become alike
		out.Calls[call] += n
	}
	return out
}

func (t *Table) add(more Cell, roots bool) uint32 {
	n := t.cell(more.name(roots))
	c := &t.Cells[n]
	t.room -= cap(c.Durations)
	c.Durations, c.Roots, c.Fragments, c.Repeats = c.Durations.Merge(more.Durations), c.Roots+more.Roots, c.Fragments+more.Fragments, c.Repeats || more.Repeats
	t.room += cap(c.Durations)
	return n
}

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}
