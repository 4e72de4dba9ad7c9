package model_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// Each of many shards is within its caps, and all have other names or rows.
func TestAFloodOverManyShardsIsFoldedAsItIsMerged(t *testing.T) {
	const shards, each = 100, 400
	cfg := model.Config{MaxOperations: 200, Coarser: 3} // whose owner takes 6,000 names
	for kind, flood := range map[string]func(n int) (name, zone string){
		"words": func(n int) (string, string) { return "GET /" + letters(n), letters(n % 3) },
		"ids":   func(n int) (string, string) { return fmt.Sprint("GET /", n), letters(n % 3) },
		"late ids": func(n int) (string, string) {
			return []string{"GET /" + letters(n), fmt.Sprint("GET /", n/(1+n%2))}[2*n/(shards*each)], letters(n % 7)
		},
		"rows": func(n int) (string, string) { return "GET /", letters(n) },
	} {
		t.Run(kind, func(t *testing.T) {
			var parts [][model.Ranges][]byte
			for shard := range shards {
				f := model.NewFitter(cfg)
				for n := shard * each; n < (shard+1)*each; n++ {
					name, zone := flood(n)
					if n%10 == 0 {
						name = "busy"
					}
					spans := call("cart", name)
					spans[1].Row, spans[1].Attrs = span.NewRow(spans[1].Op, []*span.Pair{text("zone", zone).Pair}), []span.Attr{text("tier", "gold")}
					f.AddTrace(traceID(n), spans)
				}
				parts = append(parts, f.Seal())
			}
			before, merger := heapBytes(), model.NewMerger(cfg)
			for _, p := range parts {
				if err := merger.Add(p[xxh3.HashString("cart")%model.Ranges]); err != nil {
					t.Fatal(err)
				}
			}
			if held := heapBytes() - before; held > 14<<20 { // all of them take 19 MB
				t.Errorf("the owner holds %d bytes", held)
			}
			runtime.KeepAlive(merger)
			for _, budget := range []model.Budget{{}, {Hard: 20_000}, {Hard: 5000}, {Hard: 1}} {
				m, file := finish(t, cfg, budget, parts...)
				var busy uint64
				err := m.Sums(func(s model.Sum) {
					if s.Op.Name == "busy" {
						busy += s.Count
					}
				})
				if err == nil {
					err = model.Check(file, model.Totals{Spans: 2 * shards * each, Errors: shards * each}, model.Whole)
				}
				if err != nil || busy != shards*each/10 || flagged(m)["cart"] == nil {
					t.Errorf("in %d bytes: %d busy spans, and flagged %v: %v", budget.Hard, busy, flagged(m), err)
				}
			}
		})
	}
}

func heapBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}
