package legacy_test

import (
	"math/rand/v2"
	"os"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/legacy"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/shared"
)

var colNoise = entropy.NewColumn("noise", 1)

// Whatever bytes follow a group, the reader refuses them or gives values that every span can look up.
func TestDamagedTraitsAreRefusedOrMakeSense(t *testing.T) {
	f := load(t, "1672ed94", "whole")
	m := must(model.Open(bare(t, f.files["r1-00.model"])))(t)
	random := rand.New(rand.NewPCG(1, 2))
	var refused, withValues int
	for number := range must(m.Catalog())(t).Groups {
		for range 50 {
			g, block := must(m.Group(number))(t).Group, entropy.Block(func(w *entropy.Writer) {
				for range 200 {
					w.Uint(colNoise, random.Uint64N(4))
				}
			})
			g.Shared = nil
			if err := legacy.NewTraitReader(entropy.NewReader(block), legacy.Keys{}, func(uint32) uint64 { return 0 }).Read(g); err != nil {
				refused++
				continue
			}
			for i := range g.Shared {
				withValues++
				g.Scopes(nil, i, g.Sites(nil, &g.Blocks[i]), make([]uint64, len(g.Paths)), new(shared.Sets))
			}
		}
	}
	if refused == 0 || withValues == 0 {
		t.Errorf("%d were refused, and %d blocks had values", refused, withValues)
	}
}

// A resource of one pair has the same trait as that pair does on a span.
func TestAResourceOfOnePairIsToldFromThatPair(t *testing.T) {
	m := must(model.Open(must(os.ReadFile("testdata/resource-of-one-pair.model"))(t)))(t)
	var traces, mixed int
	err := regen.Traces(t.Context(), []regen.Source{{Model: m}}, regen.Query{}, func(trace *regen.Trace) error {
		s := trace.Spans
		tenant := s[3].Resource.Attrs[0]
		agree := s[0].Resource == s[1].Resource && s[2].Resource == s[3].Resource && s[0].Attrs[0].Pair == s[1].Attrs[0].Pair
		if traces++; !agree || !s[0].Attrs[0].Opaque && s[0].Attrs[0].Value != tenant.Value {
			mixed++
		}
		return nil
	})
	if err != nil || traces != 400 || mixed > 0 {
		t.Errorf("%d of %d traces have several tenants or pods: %v", mixed, traces, err)
	}
}
