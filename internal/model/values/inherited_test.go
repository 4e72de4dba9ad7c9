package values_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

func TestTheSpansOfATraceAgreeInABusyWindow(t *testing.T) {
	_, sent := generate(workload.Config{Seed: 5, SpansPerSecond: 1500, Variant: workload.Incident, Services: 30})
	f := fit(t, sent, fitOptions{shards: 2})
	assigned := f.export()
	wantExact(t, f, sent, assigned)
	if tenant, pod := agreement(assigned, "tenant.id", false), agreement(assigned, "k8s.pod.name", true); tenant < 0.98 || pod < 0.98 {
		t.Errorf("%.3f of the spans have their parent's tenant, and %.3f its pod", tenant, pod)
	}
}

func TestASearchFindsATenantsTracesInABusyWindow(t *testing.T) { aSearchFindsATenantsTraces(t) }

// Each case says which attributes and which duration the span at some place of a trace has.
func TestATraceHasOneTenant(t *testing.T) {
	type spanOf func(rng *rand.Rand, trace, place, tenant int) (millis float64, pairs []*span.Pair)
	with := func(has func(trace, place int) bool) spanOf {
		return func(_ *rand.Rand, trace, place, tenant int) (float64, []*span.Pair) {
			return 1, []*span.Pair{str("tenant", tenant)}[:bit(has(trace, place))]
		}
	}
	for name, c := range map[string]spanOf{
		"on every span":           with(func(int, int) bool { return true }),
		"only below the root":     with(func(_, place int) bool { return place > 0 }),
		"on every other level":    with(func(_, place int) bool { return place%2 == 0 }),
		"in a third of traces":    with(func(trace, _ int) bool { return trace%3 == 0 }),
		"on some spans of a row":  with(func(trace, place int) bool { return (trace/7+place)%3 > 0 }),
		"only late in the window": with(func(trace, _ int) bool { return trace > 2500 }),
		"after a long time of one": func(_ *rand.Rand, trace, _, tenant int) (float64, []*span.Pair) {
			return 1, []*span.Pair{str("tenant", tenant*bit(trace > 2500))}
		},
		"counted together with a value of the span's own": func(rng *rand.Rand, _, _, tenant int) (float64, []*span.Pair) {
			return 1, []*span.Pair{str("tenant", tenant), str("cache", tenant%2*rng.IntN(2))}
		},
		"a cause": func(_ *rand.Rand, _, _, tenant int) (float64, []*span.Pair) {
			return 1 + 5*float64(bit(tenant == 7)), []*span.Pair{str("tenant", tenant)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sent := repeat(5000, func(rng *rand.Rand, i int) (tr trace) {
				tenant := rng.IntN(40)
				for place, parent := range []int{-1, 0, 1, 0, 3}[:3+rng.IntN(3)] {
					millis, pairs := c(rng, i, place, tenant)
					s := made(rng, fmt.Sprint("service", place), fmt.Sprint("op", rng.IntN(12)), millis*[]float64{400, 20, 1, 20, 1}[place], pairs...)
					if parent >= 0 {
						s.Parent = tr[parent].ID
					}
					tr = append(tr, s)
				}
				return tr
			})
			f := fit(t, sent, fitOptions{shards: 3})
			assigned, mixed := f.export(), 0
			wantExact(t, f, sent, assigned)
			for _, tr := range assigned {
				tenants := map[string]bool{"": true}
				for i := range tr {
					tenants[valueOf(&tr[i], "tenant")] = true
				}
				mixed += bit(len(tenants) > 2)
			}
			if mixed > len(assigned)/200 {
				t.Errorf("%d of %d traces have several tenants", mixed, len(assigned))
			}
		})
	}
}

// Most tenants come too seldom to be kept. The few that are kept stay with their traces, though they are counted together with a pod.
func TestAKeptTenantStaysWithItsTraceAmongThoseThatAreNot(t *testing.T) {
	sent := repeat(2000, func(rng *rand.Rand, i int) (tr trace) {
		tenant, pod := str("tenant", rng.Int()), span.NewResource([]*span.Pair{str("pod", rng.IntN(3))})
		if rng.IntN(10) == 0 {
			tenant = str("tenant", fmt.Sprint("large", rng.IntN(8)))
		}
		for place := range 4 {
			s := made(rng, "s", fmt.Sprint("op", place), 1000/float64(1+9*place*place), tenant)
			if s.Resource = pod; i%5 == 0 {
				s.Attrs = nil
			}
			if place > 0 {
				s.Parent = tr[place-1].ID
			}
			tr = append(tr, s)
		}
		return tr
	})
	f := fit(t, sent, fitOptions{})
	assigned := f.export()
	wantExact(t, f, sent, assigned)
	if !slices.ContainsFunc(assigned, func(tr trace) bool { return len(tr[0].Attrs) > 0 && tr[0].Attrs[0].Opaque }) {
		t.Fatal("all tenants are kept")
	}
	if share := agreement(assigned, "tenant", false); share < 0.99 {
		t.Errorf("%.3f of the spans have their parent's tenant", share)
	}
}
