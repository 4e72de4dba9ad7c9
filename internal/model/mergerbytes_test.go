package model_test

import (
	"slices"
	"strings"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// D2+: each shard is within its own bounds, and has other pairs of a caller and a callee in the trees that it counts flat.
func TestAFlatTableOfManyShardsFitsItsOwner(t *testing.T) {
	const shards, ops, owner = 4, 140, 512 << 10
	cfg := model.Config{MemoryBytes: 1 << 20, Coarser: 4}
	var parts [][model.Ranges][]byte
	var taken model.Totals
	sent := truth{}
	for shard := range shards {
		f := model.NewFitter(cfg)
		for n := shard; n < 8*ops*ops && !f.Full(); n += shards {
			spans := call("cart", letters(n%ops))
			spans[0].Op = span.NewOp("cart", "GET /"+letters(n/ops%ops), span.KindServer)
			f.AddTrace(traceID(n), spans)
			sent.add(spans)
			taken.Spans, taken.Errors = taken.Spans+2, taken.Errors+1
		}
		parts = append(parts, f.Seal())
	}
	for slot := range model.Ranges {
		merger := model.NewMerger(cfg)
		for _, p := range parts {
			if err := merger.Add(p[slot]); err != nil {
				t.Fatal(err)
			}
		}
		if merger.Bytes() > owner {
			t.Errorf("the owner holds %d bytes, and may take %d", merger.Bytes(), owner)
		}
	}

	m, file := finish(t, cfg, model.Budget{}, parts...)
	if err := model.Check(file, taken, model.Whole); err != nil {
		t.Fatal(err)
	}
	lost := m.Summary().Windows[0].Coarsened[0]
	if lost.CountedOnly == 0 || !slices.Contains(lost.GaveUp, model.GaveUpWholeTraces) {
		t.Fatalf("it says %+v", lost)
	}
	requireHonestTraces(t, m, sent, lost.CountedOnly)
	// Each child was nested in its root. Those that lost their parents can no longer say so.
	guessed := slices.DeleteFunc(factsOf(t, m).guessed, func(sum string) bool { return strings.Contains(sum, "GET /") })
	if len(guessed) < ops {
		t.Errorf("only %d of the %d nested operations are flagged", len(guessed), ops)
	}
}
