package prom_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
)

// Clocks that tick in milliseconds give many durations of zero, and many that are exactly on a bound.
func TestFractionsAreExactAtZeroAndAtRoundBounds(t *testing.T) {
	c := newCenter(t, prom.Config{})
	bounds := []time.Duration{0, 5e6, 1e8, 25e7, 3e8, 5e8, 1e9, 25e8, 1e10}
	durations := slices.Repeat([]time.Duration{0}, 20)
	for _, bound := range bounds[1:] {
		durations = append(durations, bound-1, bound, bound, bound, bound+1, bound+1)
	}
	var traces []querytest.Trace
	for _, d := range durations {
		traces = append(traces, querytest.Call(c.ids.Add(1), "get", c.at(0).Add(30*time.Second), d, 0))
	}
	c.Deliver("r1", c.window(0, traces))
	within := func(bound time.Duration) (share float64) {
		for _, d := range durations {
			if d <= bound {
				share += 1 / float64(len(durations))
			}
		}
		return share
	}
	check := func(want float64, format string, args ...any) {
		t.Helper()
		expr := fmt.Sprintf(format, args...)
		if got := c.vector(expr, c.at(1)); len(got) != 1 || !(math.Abs(float64(got[0].Value)-want) < 1e-9) {
			t.Errorf("%s is %v, want %v", expr, got, want)
		}
	}
	for h, unit := range map[string]float64{
		`sum(rate(traces_spanmetrics_latency{service="back"}[1m]))`:                                         1e9,
		`sum(2 * traces_span_metrics_duration_milliseconds{service_name="back"})`:                           1e6,
		`sum by (le) (rate(traces_spanmetrics_latency_bucket{service="back"}[1m]))`:                         1e9,
		`sum by (le) (increase(traces_span_metrics_duration_milliseconds_bucket{service_name="back"}[1m]))`: 1e6,
	} {
		for _, bound := range bounds {
			at := float64(bound) / unit
			check(within(bound), "histogram_fraction(0, %v, %s)", at, h)
			check(within(bound), "histogram_fraction(-Inf, %d / %v, %s)", bound, unit, h)
			if bound == 0 {
				continue
			}
			check(1-within(bound), "histogram_fraction(%v, +Inf, %s)", at, h)
			check(within(1e10)-within(bound), "histogram_fraction(%v, %v, %s)", at, 1e10/unit, h)
			if !strings.Contains(h, "_bucket") {
				check(within(bound), "histogram_count(%s </ %v) / histogram_count(%[1]s)", h, at)
				check(1-within(bound), "histogram_count(%s >/ %v) / histogram_count(%[1]s)", h, at)
			}
		}
		check(1, "histogram_fraction(0, +Inf, %s)", h)
		check(within(2e7), "histogram_fraction(scalar(vector(0)), scalar(vector(%v)), %s)", 2e7/unit, h)
		check(0, "histogram_quantile(0.25, %s)", h)
		check(0, "histogram_quantile(scalar(vector(0.25)), %s)", h)
	}
}

func TestHistogramsOfNothingButZeros(t *testing.T) {
	c := newCenter(t, prom.Config{})
	c.Deliver("r1", c.window(0, []querytest.Trace{querytest.Call(1, "get", c.at(0).Add(30*time.Second), 0, 0)}))
	const native, classic = `increase(traces_spanmetrics_latency{service="back"}[1m])`, `increase(traces_spanmetrics_latency_bucket{service="back"}[1m])`
	for format, want := range map[string]float64{
		"histogram_fraction(0, 0.5, %s)": 1, "histogram_fraction(0.5, 1, %s)": 0, "histogram_quantile(0.99, 1 * %s)": 0,
		"histogram_count(%s)": 1, "histogram_sum(%s)": 0, "histogram_avg(%s)": 0, "histogram_stddev(%s)": 0, "histogram_stdvar(%s)": 0,
	} {
		forms := []string{native}
		if strings.Contains(format, ",") {
			forms = append(forms, classic)
		}
		for _, h := range forms {
			if got := c.vector(fmt.Sprintf(format, h), c.at(1)); len(got) != 1 || float64(got[0].Value) != want {
				t.Errorf(format+" is %v, want %v", h, got, want)
			}
		}
	}
}
