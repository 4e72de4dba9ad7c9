package model_test

import (
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// Each shard is within its own bounds, and has other pairs of a caller and a callee in the trees that it counts flat.
func TestAFlatTableOfManyShardsFitsItsOwner(t *testing.T) {
	testenv.KnownBug(t, "D2+", `the owner holds`)
	const shards, ops, owner = 4, 140, 512 << 10
	cfg := model.Config{MemoryBytes: 1 << 20, Coarser: 4}
	var parts [][model.Ranges][]byte
	for shard := range shards {
		f := model.NewFitter(cfg)
		for n := shard; n < 8*ops*ops && !f.Full(); n += shards {
			spans := call("cart", letters(n%ops))
			spans[0].Op = span.NewOp("cart", "GET /"+letters(n/ops%ops), span.KindServer)
			f.AddTrace(traceID(n), spans)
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
}
