package sums

import (
	"bytes"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/names"
)

func TestAMergedFileOfEarlierVersionsAddsUpAsTheyDo(t *testing.T) {
	old, w := oldFiles(t), newWriter(start)
	w.dimensions["tenant"] = true
	w.add(Rows, "back", start, Key{Name: "get"}, &Value{Count: 7})
	files := []File{old[0], old[1], w.finish()}
	merged, err := Merge(files, start, start.Add(time.Minute))
	if err != nil {
		t.Fatal(err)
	}
	want, _ := RollUp([]Source{{File: files[0], Keep: start.Equal}, {File: files[1], Keep: start.Equal}, {File: files[2], Keep: start.Equal}}, start)
	if got, err := RollUp([]Source{{File: merged, Keep: start.Equal}}, start); err != nil || !bytes.Equal(got.Data, want.Data) {
		t.Errorf("the roll-ups differ: %v", err)
	}
}

func TestAMergedFileVouchesOnlyForWhatAllItsFilesDo(t *testing.T) {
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
		merged, err := Merge(files, start, next.Add(time.Minute))
		if err != nil {
			t.Fatal(err)
		}
		x, _ := merged.index()
		f, err := x.Folds(merged.parts(x, Operations, "shop"), next.Equal)
		if err != nil || !x.Has("shop") || x.Has("cron") || !f.Own["busy"] || f.Own["refund"] || len(rowsOf(t, merged, Operations, "shop")) != 3 {
			t.Errorf("it vouches for %v, and for cron: %v; %v", f.Own, x.Has("cron"), err)
		}
		files = []File{merged}
	}
}
