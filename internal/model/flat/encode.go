package flat

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"

	"tracefold/internal/model/entropy"
	"tracefold/internal/model/group"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

var (
	colCell    = entropy.NewColumn("flat/cells", 7)
	colTops    = entropy.NewColumn("flat/calls", 4)
	colCallers = entropy.NewColumn("flat/calls", 3)
	colCaller  = entropy.NewColumn("flat/calls", 4)
	colCalls   = entropy.NewColumn("flat/calls", 2)
)

// statuses is how many there are. A cell's tier is written with its status, so earlier files have the first.
const statuses = 3

// Encode writes the table, with each row's buckets at the scale given.
func (t *Table) Encode(w *entropy.Writer, scale func(row uint32) int) {
	order := slices.SortedFunc(maps.Values(t.index), func(i, j uint32) int {
		a, b := t.Cells[i], t.Cells[j]
		return cmp.Or(cmp.Compare(a.Window, b.Window), cmp.Compare(a.Row, b.Row), cmp.Compare(a.Status, b.Status),
			a.tier()-b.tier(), cmp.Compare(a.Roots, b.Roots), cmp.Compare(a.Fragments, b.Fragments))
	})
	place, callers := make([]int64, len(order)), make([][]uint32, len(order))
	for at, cell := range order {
		place[cell] = int64(at)
	}
	for call := range t.Calls {
		callers[call.Child] = append(callers[call.Child], call.Parent)
	}
	w.Count(colCell, len(order))
	coder, last := group.NewEncoder(w), Cell{}
	var bins []group.Bin
	for at, n := range order {
		cell := t.Cells[n]
		w.Int(colCell.In(1), cell.Window-last.Window)
		w.Int(colCell.In(2), int64(cell.Row)-int64(last.Row))
		w.Uint(colCell.In(3+same(cell.Row, last.Row)), uint64(cell.Status)+uint64(statuses*cell.tier()))
		w.Uint(colTops.In(min(bits.Len64(last.Roots), 1)), cell.Roots)
		w.Uint(colTops.In(2), cell.Fragments)
		slices.SortFunc(callers[n], func(i, j uint32) int { return cmp.Compare(place[i], place[j]) })
		w.Count(colCallers.In(min(bits.Len64(cell.Roots), 1)), len(callers[n]))
		from := int64(at)
		for i, parent := range callers[n] {
			w.Int(colCaller.In(i), place[parent]-from)
			w.Uint(colCalls.In(int(cell.Status)/2), t.Calls[Call{parent, n}]-1)
			from = place[parent]
		}
		bins = lower(bins[:0], cell.Durations, hist.FineScale-scale(cell.Row))
		coder.Bins(bins, uint32(cell.Durations.Count()), scale(cell.Row))
		last = cell
	}
}

func same(a, b uint32) int { return bit(a == b) }

func lower(bins []group.Bin, h hist.Histogram, shift int) []group.Bin {
	for _, b := range h {
		if n := len(bins); n == 0 || bins[n-1].Bucket != b.Index>>shift {
			bins = append(bins, group.Bin{Bucket: b.Index >> shift})
		}
		bins[len(bins)-1].Count += uint32(b.Count)
	}
	return bins
}

// Decode reads what Encode wrote, given the number of rows and group.Group.Old. The result takes no more spans.
func Decode(r *entropy.Reader, rows int, old bool) (*Table, error) {
	t, coder, last := &Table{Calls: map[Call]uint64{}}, group.NewDecoder(r, old), Cell{}
	for cells := r.Count(colCell); len(t.Cells) < cells && r.Err() == nil; {
		cell := Cell{Key: Key{Window: last.Window + r.Int(colCell.In(1)), Row: last.Row + uint32(r.Int(colCell.In(2)))}}
		status := r.Below(colCell.In(3+same(cell.Row, last.Row)), 3*statuses)
		cell.Status = span.Status(status % statuses)
		cell.setTier(status / statuses)
		cell.Roots = uint64(r.Below(colTops.In(min(bits.Len64(last.Roots), 1)), math.MaxInt32))
		cell.Fragments = uint64(r.Below(colTops.In(2), math.MaxInt32))
		count, from := cell.Roots+cell.Fragments, int64(len(t.Cells))
		for i := range r.Count(colCallers.In(min(bits.Len64(cell.Roots), 1))) {
			if from += r.Int(colCaller.In(i)); from < 0 || from >= int64(cells) {
				r.Fail("an unknown caller")
				break
			}
			n := 1 + uint64(r.Below(colCalls.In(int(cell.Status)/2), math.MaxInt32))
			t.Calls[Call{uint32(from), uint32(len(t.Cells))}] += n
			count += n
		}
		if count == 0 || count > math.MaxInt32 || int(cell.Row) >= rows {
			r.Fail("a bad cell")
			break
		}
		bins, scale := coder.Bins(nil, uint32(count), 0)
		cell.Grid = hist.GridOf(scale, old)
		for _, b := range bins {
			cell.Durations = append(cell.Durations, hist.Bucket{Index: b.Bucket, Count: uint64(b.Count)})
		}
		t.Cells, last = append(t.Cells, cell), cell
	}
	return t, r.Err()
}
