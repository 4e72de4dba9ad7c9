package values_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"tracefold/internal/span"
)

// chain returns a trace of nested spans in two services. The innermost takes about so long, and each other one a little longer.
func chain(rng *rand.Rand, millis float64, pairs func(depth int) []*span.Pair) trace {
	tr := make(trace, 4)
	for depth := len(tr) - 1; depth >= 0; depth-- {
		tr[depth] = made(rng, fmt.Sprint("service", depth/2), fmt.Sprint("op", depth, rng.IntN(3)), millis, pairs(depth)...)
		if millis = 1; depth+1 < len(tr) {
			tr[depth].End += tr[depth+1].Duration()
			tr[depth+1].Parent = tr[depth].ID
		}
	}
	return tr
}

// In each case the trees alone would give wrong counts, unless the fitter notices.
func TestSharedValuesKeepTheirCounts(t *testing.T) {
	tenant := func(trace int) *span.Pair { return str("tenant", trace*7%23) }
	for name, pairs := range map[string]func(trace, depth int) []*span.Pair{
		"on every span": func(trace, _ int) []*span.Pair { return []*span.Pair{tenant(trace)} },
		"one span lacks the key": func(trace, depth int) []*span.Pair {
			return []*span.Pair{tenant(trace)}[:bit(trace != 2000 || depth != 2)]
		},
		"one span has another value": func(trace, depth int) []*span.Pair {
			return []*span.Pair{tenant(trace + bit(trace == 2000 && depth == 1))}
		},
		"some values have another type": func(trace, _ int) []*span.Pair {
			return []*span.Pair{tenant(trace), integer("tenant", trace%5)}[bit(trace%9 == 0):][:1]
		},
		"the key stops being shared": func(trace, depth int) []*span.Pair {
			return []*span.Pair{tenant(trace + depth*bit(trace > 1000))}
		},
		"more keys than trees keep": func(trace, _ int) (all []*span.Pair) {
			for key := range 50 { // each shard has its own
				all = append(all, str(fmt.Sprint("baggage", trace%2, key), (trace/2*(key+1)+trace/50)%7))
			}
			return all
		},
	} {
		t.Run(name, func(t *testing.T) {
			sent := repeat(3000, func(rng *rand.Rand, i int) trace {
				tr := chain(rng, 1, func(depth int) []*span.Pair { return pairs(i, depth) })
				for depth := range tr[:len(tr)-bit(i == 2500)] { // one span has no resource
					tr[depth].Resource = span.NewResource([]*span.Pair{str("pod", (i+depth/2)%5)})
				}
				return tr
			})
			f := fit(t, sent, fitOptions{shards: 2})
			if !maps.EqualFunc(countValues(f.export()), countValues(sent), maps.Equal) {
				t.Error("the regenerated spans have other values than were sent")
			}
		})
	}
}

// No tree is timed here, as most are not in a large region, so the model does not say how long any one span took.
func TestASharedCauseKeepsItsLatencyInALargeRegion(t *testing.T) {
	sent := repeat(8000, func(rng *rand.Rand, _ int) trace {
		tenant, pod := rng.IntN(30), rng.IntN(8)
		tr := chain(rng, float64(1+2*bit(tenant == 7)+bit(pod == 3)), func(int) []*span.Pair { return []*span.Pair{str("tenant", tenant)} })
		tr[0].End += rng.Int64N(1e8) // so that a tree's duration says little about its cause
		for depth := 2; depth < len(tr); depth++ {
			tr[depth].Resource = span.NewResource([]*span.Pair{str("pod", pod)})
		}
		return tr
	})
	f := fit(t, sent, fitOptions{shards: 2, timed: -1})
	assigned := f.export()
	wantExact(t, f, sent, assigned)
	if tenant, pod := agreement(assigned, "tenant", false), agreement(assigned, "pod", true); tenant < 1 || pod < 1 {
		t.Errorf("%.4f of the spans have their parent's tenant, and %.4f its pod", tenant, pod)
	}
	for key, value := range map[string]string{"tenant": "7", "pod": "3"} {
		for _, q := range []float64{0.5, 0.9, 0.99} {
			has := func(s *span.Span) bool { return s.Op.Service == "service1" && valueOf(s, key) == value }
			_, want := outcome(sent, q, has)
			if _, got := outcome(assigned, q, has); math.Abs(got/want-1) > 0.1 {
				t.Errorf("%s: quantile %v is %v, want %v", key, q, got, want)
			}
		}
	}
}
