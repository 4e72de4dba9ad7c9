package sums

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// The whole graph is mostly asked for its counts alone, and Calls and ExactCalls are mostly histograms and dimensions.
// So each has a small copy without those, which a query of counts reads in its place. Blocks of history and older files have none.

// countsOf has the table that is the copy of each.
var countsOf = map[Table]Table{Calls: CallCounts, ExactCalls: ExactCounts}

func (t Table) isCopy() bool { return t == CallCounts || t == ExactCounts }

// Counts returns the smallest table of the file that has a table's counts, for a reader that asks for none of its dimensions.
func (x *Index) Counts(t Table) Table {
	if small, ok := countsOf[t]; ok && x.Offset(small, 0) < x.Offset(small, x.Len()) {
		return small
	}
	return t
}

// addCounts makes those copies. Nothing more may be added to the tables.
func (w *writer) addCounts() {
	if w.packed[CallCounts] {
		return
	}
	w.pack(Calls, ExactCalls)
	all, x := slices.Collect(maps.Values(w.services)), &Index{base: w.base}
	_ = background.Each(len(all), func(_, i int) error {
		for whole, small := range countsOf {
			all[i][small] = x.countsIn(whole, all[i][whole])
		}
		return nil
	})
	w.packed[CallCounts], w.packed[ExactCounts] = true, true
}

// countsIn returns the copy of a block that a writer has made.
func (x *Index) countsIn(t Table, block []byte) (small []byte) {
	type cell struct {
		window time.Duration
		Key
	}
	var rows []byte
	_ = x.Parts(t, block)(func(part []byte) error {
		type counted struct {
			cell
			Value
		}
		var counts []counted
		places := map[cell]int{}
		err := x.Scan(part, new(Row), everyWindow, func(r *Row) {
			c := cell{r.Window.Sub(x.base), r.Key().counted()}
			at, ok := places[c]
			if !ok {
				at, counts = len(counts), append(reuse.Reserve(counts, 1), counted{cell: c})
				places[c] = at
			}
			counts[at].Add(r.Value(false))
		})
		for i := range counts {
			c := &counts[i]
			rows = appendRow(rows, c.window, c.Key, &c.Value)
		}
		small, rows = spill(countsOf[t], small, rows)
		return err
	})
	return endBlock(countsOf[t], small, rows)
}

// counted returns a key with only the dimensions that decide how its calls count: by what weight, with what doubt, and for which node.
func (k Key) counted() Key {
	if k.Kind == ToHost && k.Status == 0 || k.Kind == FromTopic { // see Namer.Named and Key.Receiver
		return k
	}
	var kept []byte
	for key, value := range k.Dimensions.All() {
		if own := strings.TrimPrefix(key, AtCallee); key == span.DimSampling || own == byDoubt || own == bySystem {
			kept = appendDimension(kept, key, value)
		}
	}
	k.Dimensions = Dimensions(kept)
	return k
}
