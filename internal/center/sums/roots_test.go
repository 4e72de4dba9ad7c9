package sums

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// One operation is a root for 10 ms, the top of a fragment for 100 ms, and called by another service for a second.
func TestRootsHaveRowsOfTheirOwn(t *testing.T) {
	call := func(service string, id, parent uint64, ms int64) span.Span {
		return span.Span{ID: id, Parent: parent, Start: start.UnixNano(), End: start.UnixNano() + ms*1e6,
			Op: span.NewOp(service, "GET", span.KindServer), Resource: span.NewResource(nil)}
	}
	for name, budget := range map[string]model.Budget{"trees": {}, "flat": {Paths: 1}, "coarsest": {Room: 1}} {
		f := model.NewFitter(model.Config{})
		for i := range byte(10) {
			f.AddTrace(span.TraceID{1, i}, []span.Span{call("shop", 2, 0, 10)})
			f.AddTrace(span.TraceID{2, i}, []span.Span{call("shop", 2, 9, 100)})
			f.AddTrace(span.TraceID{3, i}, []span.Span{call("front", 1, 0, 2000), call("shop", 2, 1, 1000)})
		}
		fitted, err := model.Finish(model.Config{}, budget, f.Seal())
		if err != nil {
			t.Fatal(err)
		}
		m, err := model.Open(fitted)
		if err != nil || m.Summary().Bytes["flat"] > 0 != (name != "trees") {
			t.Fatalf("%s: %v in a model of %v", name, err, m.Summary().Bytes)
		}
		file, _, err := FromModel(m, start)
		if err != nil {
			t.Fatal(err)
		}
		x, _ := file.index()
		shop, _ := x.Find("shop")
		for _, table := range []Table{Totals, Operations, Rows} {
			var got []string
			rows, _ := x.Unpack(table, file.Data[x.Offset(table, shop):x.Offset(table, shop+1)])
			err := x.Scan(rows, new(Row), func(time.Time) bool { return true }, func(r *Row) {
				v := r.Value(true)
				ms := func(q float64) int64 { return (v.Durations.Quantile(q) + 5e6) / 1e7 * 10 }
				got = append(got, fmt.Sprint(r.Marks&Root != 0, ": ", v.Count, " from ", ms(0.01), " ms"))
			})
			want := []string{"false: 20 from 100 ms", "true: 10 from 10 ms"}
			if name == "coarsest" { // the counts are exact, and the durations are shared out
				want[0] = "false: 20 from 10 ms"
			}
			if slices.Sort(got); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s, table %d: %q, %v", name, table, got, err)
			}
		}
	}
}
