package values_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// chains returns traces of a few spans of one service, each under the last. of gives the resource and the attributes of a trace's spans.
func chains(of func(rng *rand.Rand) (*span.Resource, func() []*span.Pair)) []trace {
	return repeat(4000, func(rng *rand.Rand, _ int) (tr trace) {
		resource, pairs := of(rng)
		for place := range 2 + rng.IntN(3) {
			s := made(rng, "s", fmt.Sprint("op", place, rng.IntN(3)), 1000/float64(1+9*place*place), pairs()...)
			if s.Resource = resource; place > 0 {
				s.Parent = tr[place-1].ID
			}
			tr = append(tr, s)
		}
		return tr
	})
}

func wantAgreementOrAFlag(t *testing.T, f fitted, key string) {
	if share := agreement(f.export(), key, true); share < 0.99 && len(f.gaveUp()) == 0 {
		t.Errorf("%.3f of the spans have their parent's %s, with no flag", share, key)
	}
}

func TestSpansWhosePodsAreTrimmedKeepTheirParentsZone(t *testing.T) {
	testenv.KnownBug(t, "W322", "have their parent's zone, with no flag")
	sent := chains(func(rng *rand.Rand) (*span.Resource, func() []*span.Pair) {
		pod := rng.IntN(1 + rng.IntN(300))
		return span.NewResource([]*span.Pair{str("pod", pod), str("zone", pod%7%3)}), func() []*span.Pair { return nil }
	})
	wantAgreementOrAFlag(t, fit(t, sent, fitOptions{budget: model.Budget{Soft: 1, Hard: 1 << 30}}), "zone")
}

// W322: a service has columns for 61 keys, and the tenant is the least used of 71.
func TestSpansOfAServiceWithManyKeysKeepTheirParentsTenant(t *testing.T) {
	sent := withManyKeys()
	f := fit(t, sent, fitOptions{warm: true})
	assigned := f.export()
	if wantExact(t, f, sent, assigned); agreement(assigned, "tenant", true) < 0.99 {
		t.Errorf("%.3f of the spans have their parent's tenant", agreement(assigned, "tenant", true))
	}
}

func TestSpansWithManyKeysKeepTheirParentsTenantInAShardsFirstWindow(t *testing.T) {
	testenv.KnownBug(t, "W322", "have their parent's tenant, with no flag")
	wantAgreementOrAFlag(t, fit(t, withManyKeys(), fitOptions{}), "tenant")
}

func withManyKeys() []trace {
	return chains(func(rng *rand.Rand) (*span.Resource, func() []*span.Pair) {
		tenant := []*span.Pair{str("tenant", rng.IntN(150))}[:rng.IntN(2)]
		return span.NewResource(nil), func() (pairs []*span.Pair) {
			for key := range 70 {
				pairs = append(pairs, str(fmt.Sprint("key", key), rng.IntN(2)))
			}
			return append(pairs, tenant...)
		}
	})
}
