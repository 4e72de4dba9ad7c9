package sums

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/names"
)

func TestABlockVouchesOnlyForWhatAllItsFilesDo(t *testing.T) {
	calm, flooded, next := newWriter(start), newWriter(start), start.Add(time.Minute)
	for _, w := range []*writer{calm, flooded} {
		w.add(Totals, "shop", start, Key{}, &Value{Count: 2})
		w.add(Operations, "shop", start, Key{Name: "busy"}, &Value{Count: 1})
	}
	calm.add(Operations, "shop", start, Key{Name: "refund"}, &Value{Count: 1})
	calm.add(Totals, "cron", start, Key{}, &Value{Count: 1})
	flooded.add(Operations, "shop", next, Key{Name: names.OtherOperations}, &Value{Count: 1, Coarsened: true})
	flooded.add(GaveUp, "shop", next, Key{Name: model.GaveUpNames}, &Value{})
	flooded.add(GaveUp, names.OtherServices, next, Key{Name: model.GaveUpServices}, &Value{})
	files := []File{calm.finish(), flooded.finish()}
	for range 2 {
		var sources []Source
		for _, f := range files {
			sources = append(sources, sourceOf(t, f, everyWindow))
		}
		merged := compacted(t, 1, sources...)
		x, _ := merged.index()
		f, err := x.Folds(partsOf(t, merged, Operations, "shop"), next.Equal)
		rows, want := rowsOf(t, merged, Operations, "shop"), []string{`busy "" unknown=false 0/2 0ms`, `refund "" unknown=false 0/1 0ms`}
		if err != nil || !x.Has("shop") || x.Has("cron") || !f.Own["busy"] || f.Own["refund"] || !slices.Equal(rows, want) {
			t.Errorf("it vouches for %v, and for cron: %v; %v", f.Own, x.Has("cron"), err)
		}
		files = []File{merged}
	}
}

// 1672ed94 merged the sums of old windows into one file. It flagged a name that one of them may have folded with an empty row outside every window.
func TestAMergedFileOfVersion7KeepsItsFlagsInABlock(t *testing.T) {
	next, w := start.Add(time.Minute), newWriter(start)
	w.partial["cron"] = true
	for _, service := range []string{"shop", "cron"} {
		w.add(Totals, service, start, Key{}, &Value{Count: 2})
		w.add(Brief, service, start, Key{}, &Value{Count: 2})
	}
	for _, at := range []time.Time{start, next} {
		w.add(Operations, "shop", at, Key{Name: "busy"}, &Value{Count: 1})
	}
	w.add(Operations, "shop", start, Key{Name: "refund"}, &Value{Count: 1})
	w.add(Operations, "shop", next, Key{Name: names.OtherOperations}, &Value{Count: 1, Coarsened: true})
	w.add(Operations, "shop", next.Add(time.Minute-time.Millisecond), Key{Name: "refund"}, &Value{MayBeLow: true})
	w.add(GaveUp, "shop", next, Key{Name: model.GaveUpNames}, &Value{})
	w.add(GaveUp, names.OtherServices, next, Key{Name: model.GaveUpServices}, &Value{})
	block := compacted(t, 1, sourceOf(t, asVersion(t, w, 7), func(window time.Time) bool { return window.Equal(start) || window.Equal(next) }))
	var low []string
	cells := addUpNaively(t, []File{block}, 1, Drops{})
	for at, v := range cells {
		if v.MayBeLow && at.table <= Operations {
			low = append(low, fmt.Sprint(at.service, " ", at.Name, " ", at.step))
		}
	}
	if slices.Sort(low); !slices.Equal(low, []string{"cron  1m0s", "shop refund 1m0s"}) || cells[cell{table: ExactCalls, service: WithoutExactCounts}] == nil {
		t.Errorf("these may be low: %q", low)
	}
}
