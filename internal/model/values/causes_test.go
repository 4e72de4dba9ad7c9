package values_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

// plantedTraces are of a service with fast and slow operations, whose spans are
// slow for good reasons too. 1% of them have the planted value.
func plantedTraces(key string, failRate, slowdown float64) []trace {
	return repeat(30000, func(rng *rand.Rand, _ int) trace {
		has := map[string]any{"tenant": rng.IntN(1000), "version": "1.0", "zone": rng.IntN(3)}
		op, miss, pod := rng.IntN(6), rng.IntN(10) == 0, rng.IntN(12)
		millis, fails := math.Pow(3, float64(op)), 0.01*float64(op)
		if rng.IntN(100) == 0 {
			has[key], millis, fails, pod = "bad", millis*slowdown, fails+failRate, pod+12
		}
		if miss {
			millis *= 1.2
		}
		s := made(rng, "shop", fmt.Sprint("op", op), millis, str("tenant", has["tenant"]), str("miss", miss), integer("http.status_code", 200))
		if rng.Float64() < fails {
			s.Status, s.Attrs[2].Pair = span.StatusError, integer("http.status_code", 500)
		}
		if key == "tenant" {
			pod %= 12
		}
		s.Resource = span.NewResource([]*span.Pair{str("pod", fmt.Sprint(pod, has["zone"])), str("version", has["version"]), str("zone", has["zone"])})
		return trace{s}
	})
}

func TestAPlantedCauseKeepsItsErrorsAndLatencyAndRanksFirst(t *testing.T) {
	for _, c := range []struct {
		key                string
		failRate, slowdown float64
	}{{"version", 0.3, 1}, {"zone", 0, 4}, {"tenant", 0.2, 3}} {
		t.Run(c.key, func(t *testing.T) {
			sent := plantedTraces(c.key, c.failRate, c.slowdown)
			f := fit(t, sent, fitOptions{shards: 3})
			assigned := f.export()
			wantExact(t, f, sent, assigned)
			bad := func(s *span.Span) bool { return valueOf(s, c.key) == "bad" }
			for _, q := range []float64{0.5, 0.99} {
				wantRate, want := outcome(sent, q, bad)
				if rate, got := outcome(assigned, q, bad); rate != wantRate || math.Abs(got/want-1) > 0.1 {
					t.Errorf("error rate %v and quantile %v of %v; want %v and %v", rate, q, got, wantRate, want)
				}
			}
			if got, want := slowdown(assigned, "shop", bad), slowdown(sent, "shop", bad); math.Abs(got-want) > 0.3 {
				t.Errorf("%.2f octaves slower than its operations, want %.2f", got, want)
			}

			// The query, over two models.
			compared := values.NewComparison()
			for half := range slices.Chunk(sent, len(sent)/2) {
				fit(t, half, fitOptions{}).compare(compared, "shop")
			}
			rate, p99 := outcome(sent, 0.99, bad)
			if failing := compared.Failing(); c.failRate > 0 &&
				(failing[0].Key != c.key || failing[0].Value != "bad" || math.Abs(failing[0].ErrorRate-rate) > 1e-9 || !failing[len(failing)-1].Symptom) {
				t.Errorf("failing: %+v", failing)
			}
			if slow := compared.Slow(); c.slowdown > 1 && (slow[0].Key != c.key || slow[0].Value != "bad" ||
				math.Abs(slow[0].Slowdown/c.slowdown-1) > 0.15 || math.Abs(float64(slow[0].P99)/p99-1) > 0.1) {
				t.Errorf("slow: %+v", slow)
			}
		})
	}
}

func TestANewCauseRanksBeforeAStandingOne(t *testing.T) {
	compare := func(incident bool) *values.Comparison {
		return fit(t, repeat(20000, func(rng *rand.Rand, i int) trace {
			miss, tenant := rng.IntN(4) == 0, i%100
			bad := miss || incident && tenant == 7
			s := made(rng, "shop", "op", 1, str("miss", miss), str("tenant", tenant))
			if bad {
				s.End += 7 * s.Duration()
			}
			if bad && rng.IntN(2) == 0 {
				s.Status = span.StatusError
			}
			return trace{s}
		}), fitOptions{}).compare(nil, "shop")
	}
	c := compare(true)
	for _, first := range []string{"miss", "tenant"} {
		if failing, slow := c.Failing(), c.Slow(); failing[0].Key != first || slow[0].Key != first {
			t.Errorf("want %s first: %+v and %+v", first, failing, slow)
		}
		c.Baseline = compare(false)
	}
}

func TestACanaryTooSmallToJudgeKeepsItsLatency(t *testing.T) {
	sent := repeat(800, func(rng *rand.Rand, i int) trace {
		s := made(rng, "shop", "op", 1)
		s.Resource = span.NewResource([]*span.Pair{str("version", i%100 == 0)})
		return trace{s}
	})
	assigned := fit(t, sent, fitOptions{}).export()
	for _, q := range []float64{0.01, 0.5, 0.99} {
		canary := func(s *span.Span) bool { return valueOf(s, "version") == "true" }
		_, want := outcome(sent, q, canary)
		if _, got := outcome(assigned, q, canary); math.Abs(got/want-1) > 0.1 {
			t.Errorf("quantile %v is %v, want %v", q, got, want)
		}
	}
}

func TestACanaryInASlowZoneKeepsItsLatency(t *testing.T) {
	sent := repeat(3000, func(rng *rand.Rand, i int) trace {
		s := made(rng, "shop", "op", float64(1+7*bit(i%3 == 0)))
		s.Resource = span.NewResource([]*span.Pair{str("version", i%600 == 0), str("zone", i%3)})
		return trace{s}
	})
	assigned := fit(t, sent, fitOptions{}).export()
	for key, value := range map[string]string{"version": "true", "zone": "0"} {
		for _, q := range []float64{0.01, 0.5, 0.99} {
			has := func(s *span.Span) bool { return valueOf(s, key) == value }
			_, want := outcome(sent, q, has)
			if _, got := outcome(assigned, q, has); math.Abs(got/want-1) > 0.1 {
				t.Errorf("%s: quantile %v is %v, want %v", key, q, got, want)
			}
		}
	}
}

func TestACauseInASmallServiceKeepsItsErrorsAndLatency(t *testing.T) {
	for seed, rate := range map[uint64]float64{
		103: 300, 106: 300, 113: 300, 120: 300, // tenants with about 30 to 50 spans, in a handful of traces
		1063: 1000, 2010: 1000, // tenants with a few hundred spans, which share their luck
		2053: 1000, // a zone that is only a little slower
	} {
		g, sent := generate(workload.Config{Seed: seed, SpansPerSecond: rate, Services: workload.SmallServices, Variant: workload.Incident})
		assigned := fit(t, sent, fitOptions{shards: 3}).export()
		for _, c := range g.Causes() {
			for _, all := range []bool{true, false} {
				has := func(s *span.Span) bool {
					return s.Op.Service == c.Service && (all || s.Op.Kind == span.KindServer) && valueOf(s, c.Key) == c.Value
				}
				wantRate, want := outcome(sent, 0.99, has)
				if rate, got := outcome(assigned, 0.99, has); math.Abs(rate-wantRate) > 0.01 || math.Abs(got/want-1) > 0.1 {
					t.Errorf("seed %d, %v: error rate %v and p99 %v; want %v and %v", seed, c, rate, got, wantRate, want)
				}
			}
		}
	}
}

func TestNothingStandsOutInAHealthyService(t *testing.T) {
	compared := fit(t, plantedTraces("zone", 0, 1), fitOptions{}).compare(nil, "shop")
	for _, f := range append(compared.Failing(), compared.Slow()...) {
		if !f.Symptom && f.Key != "miss" && f.Evidence > 12 {
			t.Errorf("%+v", f)
		}
	}
}

func TestManySlowValuesStaySlow(t *testing.T) {
	sent := repeat(10000, func(rng *rand.Rand, _ int) trace {
		rows := rng.IntN(60)
		return trace{made(rng, "db", "query", float64(1+9*(rows/30)), integer("rows", rows))}
	})
	assigned := fit(t, sent, fitOptions{}).export()
	many := func(s *span.Span) bool { return values.Value(lookup(s, "rows")).Int() >= 30 }
	if got, want := slowdown(assigned, "db", many), slowdown(sent, "db", many); got < 0.95*want {
		t.Errorf("%.2f octaves slower, want %.2f", got, want)
	}
}
