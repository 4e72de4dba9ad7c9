package fidelity

import (
	"math"
	"testing"

	"tracefold/internal/span"
)

func TestChildrenThatLoseTheirParentsTenantOrPodAreCounted(t *testing.T) {
	// In the first so many of 100 traces, the child has another tenant, or another pod.
	tally := func(tenants, pods int) *Tally {
		t := NewTally(Options{Window: 60e9})
		for n := range 100 {
			spans := make([]Span, 2)
			for i := range spans {
				value := func(others int) string { return []string{"a", "b"}[i*min(max(others-n, 0), 1)] }
				spans[i].Span = span.Span{ID: uint64(i + 1), Parent: uint64(i), End: 1, Op: span.NewOp("shop", "op", span.KindInternal),
					Attrs:    []span.Attr{{Pair: span.NewPair("tenant.id", span.TypeString, value(tenants))}},
					Resource: span.NewResource([]*span.Pair{span.NewPair("k8s.pod.name", span.TypeString, value(pods))})}
				spans[i].Derive()
			}
			t.AddTrace(spans)
		}
		return t
	}
	report := Compare(Evidence{Regenerated: Pair{tally(0, 20), tally(5, 40)}})
	for id, want := range map[string]float64{"same_tenant": 0.95, "same_pod": 0.75} {
		if got := valueOf(t, report, id); math.Abs(got-want) > 1e-9 {
			t.Errorf("%s is %g, want %g", id, got, want)
		}
	}
}
