package prom_test

import (
	"testing"
	"time"

	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
)

// Every region has 60 calls a minute throughout.
func TestEachWindowIsOneSampleWhateverLengthOthersHave(t *testing.T) {
	c := newCenter(t, prom.Config{})
	deliver := func(region string, from, to, length int) {
		for m := from; m < to; m += length {
			c.Deliver(region, spool.Window{Start: c.at(m), Model: querytest.Fit(t, time.Duration(length)*time.Minute, c.calls(m, 60*length, "get", 0)...)})
		}
	}
	for region, lengths := range map[string][2]int{"shorter": {3, 1}, "longer": {1, 3}} {
		deliver(region, 0, 6, lengths[0])
		c.Rebuild(region)
		deliver(region, 6, 12, lengths[1])
	}
	for expr, want := range map[string]float64{
		`count_over_time(tracefold_window_spans{region="shorter"}[12m])`:                                8,
		`count_over_time(tracefold_window_spans{region="longer"}[12m])`:                                 8,
		`sum(count_over_time(tracefold_window_spans[6m]))`:                                              8,
		`sum(count_over_time(` + calls + `[12m]))`:                                                      16,
		`sum(count_over_time(` + calls + `[30s] offset 1m))`:                                            1,
		`traces_span_metrics_calls_total{service_name="back", region="longer"} offset 10m`:              120,
		`rate(traces_span_metrics_calls_total{service_name="back", region="shorter"}[1m] offset 10m)`:   1,
		`increase(traces_span_metrics_calls_total{service_name="back", region="longer"}[3m] offset 8m)`: 180,
	} {
		if got := c.vector(expr, c.at(12)); len(got) != 1 || float64(got[0].Value) != want {
			t.Errorf("%s is %v, and not %v", expr, got, want)
		}
	}
}
