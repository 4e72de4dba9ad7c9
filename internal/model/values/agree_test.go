package values_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

func TestASmallModelWithoutSharedValues(t *testing.T) {
	noShared, asSmall = true, true
	defer func() { noShared, asSmall = false, false }()
	t.Run("the spans of a trace agree", theSpansOfATraceAgree)
	t.Run("a search finds a tenant's traces whole", aSearchFindsATenantsTraces)
	keepsItsCounts(t)
}

func TestALargeModelWithoutSharedValues(t *testing.T) {
	noShared = true
	defer func() { noShared = false }()
	keepsItsCounts(t)
}

func keepsItsCounts(t *testing.T) {
	t.Run("an id means one trace", TestAnIDMeansOneTrace)
	t.Run("a query stays under its caller", TestAQueryStaysUnderItsCaller)
	t.Run("a cause keeps its latency", TestAPlantedCauseKeepsItsErrorsAndLatencyAndRanksFirst)
}

func theSpansOfATraceAgree(t *testing.T) {
	_, sent := generate(workload.Config{Seed: 5, SpansPerSecond: 500, Variant: workload.Incident, Services: 30})
	f := fit(t, sent, fitOptions{shards: 2})
	assigned := f.export()
	wantExact(t, f, sent, assigned)
	if tenant, pod := agreement(assigned, "tenant.id", false), agreement(assigned, "k8s.pod.name", true); tenant < 0.9 || pod < 0.85 {
		t.Errorf("%.3f of the spans have their parent's tenant, and %.3f its pod", tenant, pod)
	}
}

// The tuples of a small model are not where their places say, which a search must not rely on.
func aSearchFindsATenantsTraces(t *testing.T) {
	sent := repeat(3000, func(rng *rand.Rand, _ int) trace {
		tenant := rng.IntN(60)
		tr := trace{made(rng, "front", fmt.Sprint("op", rng.IntN(20)), 50, str("tenant", tenant), str("luck", rng.IntN(30)))}
		for range 1 + rng.IntN(3) {
			s := made(rng, fmt.Sprint("back", rng.IntN(4)), fmt.Sprint("op", rng.IntN(30)), 1, str("tenant", tenant), str("luck", rng.IntN(30)))
			s.Parent = tr[0].ID
			tr = append(tr, s)
		}
		return tr
	})
	count := func(traces []trace, has func(*span.Span) bool) (n int) {
		for _, tr := range traces {
			for i := range tr {
				n += bit(has(&tr[i]))
			}
		}
		return n
	}
	has := func(s *span.Span) bool { return valueOf(s, "tenant") == "7" }
	found, unknown := fit(t, sent, fitOptions{}).find(regen.Query{Tags: tags("tenant", "7"), Limit: 1000})
	if got, want := count(found, has), count(sent, has); got != want || len(unknown) > 0 {
		t.Errorf("found %d spans of %d; unknown: %q", got, want, unknown)
	}
	if all := count(found, func(*span.Span) bool { return true }); all > 2*count(found, has) {
		t.Errorf("the %d spans of the tenant lie in traces of %d", count(found, has), all)
	}
}
