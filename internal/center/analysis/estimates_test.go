package analysis

import (
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/span"
)

func sampledFlow(threshold string, requests float64, takes time.Duration, failing float64) flow {
	return flow{Service: "shop", Operation: "GET /", PerSecond: requests, Takes: takes, Failing: failing, Attrs: map[string]string{span.DimSampling: threshold}}
}

// The first threshold weighs a span 4/3, and the second 2^56.
func TestEstimatesAreNeitherRoundedNorWrapped(t *testing.T) {
	for threshold, c := range map[string]struct{ each, weight float64 }{"4": {1, 4.0 / 3}, "ffffffffffffff": {64, 1 << 56}} {
		s := newSite(t)
		for _, region := range drawnRegions {
			s.play(region, 4, func(m float64) []flow {
				return when(m-float64(int(m)), 0, 0.01, []flow{sampledFlow(threshold, 2*c.each, ms, 0), sampledFlow(threshold, c.each, ms, 1)}, nil)
			})
		}
		rate := 4 * 3 * c.each * c.weight / 60
		if total := get[charts](s, route("series", 0, 4, "service", "shop")).Total; !near(float64(*total.Errors[2]), 1.0/3, 1e-6) || !near(float64(*total.Rate[2]), rate, 1e-6) {
			t.Errorf("at %s, the chart has %v a second, of which %v fail", threshold, *total.Rate[2], *total.Errors[2])
		}
		for _, path := range []string{route("services", 2, 3), route("breakdown", 2, 3, "service", "shop", "by", "operation")} {
			if r := get[table](s, path).Rows[0]; !near(r.ErrorShare, 1.0/3, 1e-9) || !near(*r.Rate, rate, 1e-9) || !near(float64(*r.P50), 1e6, 0.2) {
				t.Errorf("at %s, %s has %+v", threshold, path, r)
			}
		}
	}
}

func TestAnEstimatesPercentileHasTheRightRank(t *testing.T) {
	for want, flows := range map[time.Duration][]flow{
		20 * ms:   {sampledFlow("e666", 990, 20*ms, 0), sampledFlow("e666", 10, 5000*ms, 0)},
		5000 * ms: {sampledFlow("0", 110, 20*ms, 0), sampledFlow("4", 1, 5000*ms, 0)},
	} {
		s := newSite(t)
		api.Mount(s.mux, s.Engine)
		s.play("r1", 1, func(m float64) []flow { return when(m, 0.5, 0.51, flows, nil) })
		inAPI := get[api.Operations](s, "/tracefold/v1/operations?from=0").Operations[0].Estimate.P99
		inTable := *get[table](s, route("services", 0, 1)).Rows[0].P99
		if !near(float64(inAPI), float64(want), 0.5) || inTable != inAPI {
			t.Errorf("a p99 of about %v is %v in the API, and %v in the table", want, time.Duration(inAPI), time.Duration(inTable))
		}
	}
}
