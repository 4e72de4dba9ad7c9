package regen

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"sort"

	"tracefold/internal/model/flat"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// flatForest assigns trees from flat cells by arithmetic alone. A cell's spans are
// ranked by duration. Each call is shared evenly among the parent cell's spans,
// and each caller's spans are spread evenly through the child cell's ranks, so
// slow parents get slow children. A call that closes a cycle is left out, and
// its children become fragments.
type flatForest struct {
	cells []flatCell
	order []uint32 // children before their parents
	tops  []flatTop
	alike map[flat.Key][]*flatCell // by row and status, in any window
}

type flatCell struct {
	*flat.Cell
	below      []uint64 // by bucket: the spans in it and in those before
	inputs     []uint64 // for roots, fragments and each caller: the spans before its own; then all
	outputs    []flatCall
	callers    []uint32           // the row of each input past the first two
	recipients [][]flatRecipients // by input, once they are needed
}

type flatCall struct {
	child, input uint32
}

// flatTop is the roots or the fragments of one cell.
type flatTop struct {
	flatCall
	end uint64 // the number of the tree after its last
}

func (s *source) flatForest() *flatForest {
	if s.flat == nil {
		s.flat = newFlatForest(must(s.Model.Flat()))
	}
	return s.flat
}

func newFlatForest(t *flat.Table) *flatForest {
	f := &flatForest{cells: make([]flatCell, len(t.Cells)), alike: map[flat.Key][]*flatCell{}}
	calls := slices.SortedFunc(maps.Keys(t.Calls), func(a, b flat.Call) int {
		return cmp.Or(cmp.Compare(a.Parent, b.Parent), cmp.Compare(a.Child, b.Child))
	})
	finished := f.sort(t, calls)
	fragments := make([]uint64, len(t.Cells))
	for _, c := range calls {
		if finished[c.Child] >= finished[c.Parent] {
			fragments[c.Child] += t.Calls[c]
		}
	}
	for i := range f.cells {
		cell, total := &f.cells[i], uint64(0)
		cell.Cell = &t.Cells[i]
		if !cell.Counted { // which has no values
			f.alike[cell.class()] = append(f.alike[cell.class()], cell)
		}
		for _, b := range cell.Durations {
			total += b.Count
			cell.below = append(cell.below, total)
		}
		cell.inputs = []uint64{0, cell.Roots, cell.Roots + cell.Fragments + fragments[i]}
		for input := range uint32(2) {
			if n := cell.count(input); n > 0 {
				f.tops = append(f.tops, flatTop{flatCall{uint32(i), input}, f.trees() + n})
			}
		}
	}
	for _, c := range calls {
		if parent, child := &f.cells[c.Parent], &f.cells[c.Child]; finished[c.Child] < finished[c.Parent] {
			parent.outputs = append(parent.outputs, flatCall{c.Child, uint32(len(child.inputs) - 1)})
			child.callers = append(child.callers, parent.Row)
			child.inputs = append(child.inputs, child.inputs[len(child.inputs)-1]+t.Calls[c])
		}
	}
	return f
}

// sort walks depth first from the cells with roots, then from the rest. It returns each cell's place in f.order.
func (f *flatForest) sort(t *flat.Table, calls []flat.Call) []int {
	finished, seen := make([]int, len(t.Cells)), make([]bool, len(t.Cells))
	var visit func(cell uint32)
	visit = func(cell uint32) {
		if seen[cell] {
			return
		}
		seen[cell] = true
		for i := sort.Search(len(calls), func(i int) bool { return calls[i].Parent >= cell }); i < len(calls) && calls[i].Parent == cell; i++ {
			visit(calls[i].Child)
		}
		finished[cell] = len(f.order)
		f.order = append(f.order, cell)
	}
	for _, rootsOnly := range []bool{true, false} {
		for i, cell := range t.Cells {
			if cell.Roots > 0 || !rootsOnly {
				visit(uint32(i))
			}
		}
	}
	return finished
}

func (r *flatCell) count(input uint32) uint64 { return r.inputs[input+1] - r.inputs[input] }

// rank returns the rank in the cell of one input's j-th span. It interleaves the
// two halves of the inputs evenly, and each half in the same way.
func (r *flatCell) rank(input uint32, j uint64) uint64 {
	n := uint32(len(r.inputs) - 1)
	for size := uint32(1); size < n; size *= 2 {
		from := input &^ (2*size - 1)
		middle, to := min(from+size, n), min(from+2*size, n)
		left, right := r.inputs[middle]-r.inputs[from], r.inputs[to]-r.inputs[middle]
		// The k-th of a half lies at (2k+1) / its count, and the left wins ties.
		if input < middle {
			j += (((2*j+1)*right + left - 1) / left) / 2
		} else {
			j += ((2*j+1)*left/right + 1) / 2
		}
	}
	return j
}

func (r *flatCell) duration(rank uint64) int64 {
	bucket, _ := slices.BinarySearch(r.below, rank+1)
	return r.Grid.Value(r.Durations[bucket].Index)
}

func (r *flatCell) class() flat.Key { return flat.Key{Row: r.Row, Status: r.Status} }

func (f *flatForest) trees() uint64 {
	if len(f.tops) == 0 {
		return 0
	}
	return f.tops[len(f.tops)-1].end
}

// assign adds a tree's spans to the engine's trace, and reports whether it is a fragment.
func (f *flatForest) assign(e *engine, p piece) bool {
	number := uint64(p.number - flatPiece)
	top := f.tops[sort.Search(len(f.tops), func(i int) bool { return f.tops[i].end > number })]
	cell := &f.cells[top.child]
	f.add(e, p, cell, top.input, number+cell.count(top.input)-top.end, -1)
	// Children run one after another, and overlap as far as they must to fit.
	spans := e.trace.Spans
	for i := range int32(len(spans)) {
		var total, before float64
		for c := i + 1; c < i+e.facts[i].size; c += e.facts[c].size {
			total += float64(spans[c].Duration())
		}
		for c := i + 1; c < i+e.facts[i].size; c += e.facts[c].size {
			duration := spans[c].Duration()
			share := (before + 1) / (total - float64(duration) + 2)
			spans[c].Start = toInt(share * float64(max(spans[i].Duration()-duration, 0)))
			spans[c].End = spans[c].Start + duration
			before += float64(duration)
		}
	}
	return top.input == 1
}

func (f *flatForest) add(e *engine, p piece, cell *flatCell, input uint32, j uint64, parent int32) {
	rank := cell.rank(input, j)
	at, count := int32(len(e.facts)), cell.below[len(cell.below)-1]
	e.addSpan(p.source, fact{op: p.source.op(cell.Row), from: cell.Window, parent: parent, flat: cell, input: input, place: j},
		span.Span{ID: e.seed + uint64(at), End: cell.duration(rank), Status: cell.Status})
	for _, out := range cell.outputs {
		child := &f.cells[out.child]
		calls := child.count(out.input)
		phase, _ := bits.Mul64(stitch.Mix(uint64(out.child)), count)
		for j := (rank*calls + phase) / count; j < ((rank+1)*calls+phase)/count && len(e.facts) < maxTraceSpans; j++ {
			f.add(e, p, child, out.input, j, at)
		}
	}
	e.facts[at].size = int32(len(e.facts)) - at
}
