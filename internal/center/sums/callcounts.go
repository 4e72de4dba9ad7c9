package sums

import (
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/span"
)

// addCallCounts fills the table CallCounts from Calls. It leaves out durations, the callers' own view of calls between services,
// and all dimensions but the sampling threshold. Rows that a query must still judge by their dimensions keep those.
func (w *writer) addCallCounts() {
	type cell struct {
		window time.Duration
		Key
	}
	all, x := slices.Collect(maps.Values(w.services)), &Index{base: w.base}
	_ = background.Each(len(all), func(_, i int) error {
		rows := all[i][Calls]
		if w.packed[Calls] {
			rows, _ = Unpack(rows) // this writer made them, so neither this nor Scan fails
		}
		var order []cell
		counts := map[cell]*Value{}
		_ = x.Scan(rows, new(Row), func(time.Time) bool { return true }, func(r *Row) {
			if r.Kind == ToService && r.Marks&CallerSide != 0 {
				return
			}
			c := cell{r.Window.Sub(w.base), r.Key()}
			if c.Marks&Polled == 0 {
				c.Dimensions = Dimensions("").With(span.DimSampling, c.Dimensions.Value(span.DimSampling))
			}
			if counts[c] == nil {
				counts[c], order = new(Value), append(order, c)
			}
			counts[c].Add(r.Value(false))
		})
		all[i][CallCounts] = nil
		for _, c := range order {
			all[i][CallCounts] = appendRow(all[i][CallCounts], c.window, c.Key, counts[c])
		}
		return nil
	})
}
