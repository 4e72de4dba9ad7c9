package sums_test

import (
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/tools/workload"
)

// On a center of several nodes each read may be a round trip, and a region's joins wait for all of them (D1610).
func TestCallersReadsManyGroupsAtOnce(t *testing.T) {
	start, cfg := time.Unix(1_700_000_400, 0), model.Config{CrossRegion: true}
	f := model.NewFitter(cfg)
	for trace := range workload.New(workload.Config{Seed: 1, SpansPerSecond: 3000, Services: 60}).Traces(0, start, start.Add(time.Minute)) {
		f.AddTrace(trace.ID, trace.Spans)
	}
	file, err := model.Finish(cfg, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	bare, err := model.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	queryIndex, err := bare.QueryIndex()
	if err != nil {
		t.Fatal(err)
	}
	var reads atomic.Int64
	stored := slices.Concat(file, queryIndex)
	m, err := model.OpenAt(int64(len(stored)), func(offset, n int64) ([]byte, error) { reads.Add(1); return stored[offset : offset+n], nil })
	if err != nil {
		t.Fatal(err)
	}
	catalog, err := m.Catalog()
	if err != nil {
		t.Fatal(err)
	}
	var anchors []stitch.End
	var want []model.Boundary
	for number := 0; number < len(catalog.Groups); number += 1 + number%3 {
		a := stitch.End{Key: stitch.KeyOf(1, uint64(number)), Piece: catalog.Groups[number].First}
		alone, err := m.Callers([]stitch.End{a})
		if anchors, want = append(anchors, a), append(want, alone...); err != nil {
			t.Fatal(err)
		}
	}
	reads.Store(0)
	got, err := m.Callers(anchors)
	if err != nil || len(want) < 200 || !reflect.DeepEqual(got, want) {
		t.Fatalf("together the anchors give %d callers and %v, and one by one %d", len(got), err, len(want))
	}
	if most := 2 + int64(len(queryIndex))>>19; reads.Load() > most {
		t.Errorf("the callers in %d groups took %d reads, of a query index of %d bytes", len(anchors), reads.Load(), len(queryIndex))
	}
}
