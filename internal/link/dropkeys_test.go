package link_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// A large model is sent in two halves, and the next as a difference from it.
func TestLargeModelsCrossWithoutADroppedKey(t *testing.T) {
	keys := []string{"tenant"}
	run(t, farWAN(), link.Config{BitsPerSecond: 2e6, DropKeys: keys}, func(t *testing.T, r *rig) {
		random, attrs := rand.New(rand.NewPCG(1, 2)), []span.Attr{{Pair: span.NewPair("tenant", span.TypeString, "acme")}}
		for range 2 {
			f := model.NewFitter(model.Config{})
			for i := range 40_000 {
				f.AddTrace(span.TraceID{byte(i), byte(i >> 8), 1}, []span.Span{{ID: 1, Parent: random.Uint64(), End: epoch.UnixNano(), Op: span.NewOp("a", "b", span.KindServer), Attrs: attrs}})
			}
			file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
			if err != nil {
				t.Fatal(err)
			}
			r.seal(file)
			if r.sealed[len(r.sealed)-1].Model, err = model.Without(file, keys); err != nil {
				t.Fatal(err)
			}
		}
		r.Drain(time.Minute)
		if sent := r.linkBytes(); sent > int64(len(r.sealed[0].Model))*5/2 {
			t.Errorf("two models of %d bytes took %d", len(r.sealed[0].Model), sent)
		}
	})
}
