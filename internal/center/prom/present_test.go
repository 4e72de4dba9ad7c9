package prom_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/promql"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// live is a center on a simulated clock, which stands at minute 0.
type live struct {
	*center
	server *prom.Server
}

func withLive(t *testing.T, fn func(c *live)) {
	synctest.Test(t, func(t *testing.T) {
		c := &center{Center: querytest.New(t, ledger.Config{}), t: t, epoch: time.Now().UTC()}
		fn(&live{c, prom.New(c.Engine, prom.Config{Window: time.Minute, Grace: 20 * time.Second})})
	})
}

// deliverAfter applies a window so long after its end.
func (c *live) deliverAfter(delay time.Duration, region string, w spool.Window) {
	time.Sleep(time.Until(w.Start.Add(time.Minute + delay)))
	c.Deliver(region, w)
}

func (c *live) run(q prom.Query) *prom.Result {
	c.t.Helper()
	result, err := c.server.Run(c.t.Context(), q)
	if err != nil {
		c.t.Fatalf("%s: %v", q.Text, err)
	}
	return result
}

// rule evaluates an expression each minute, from a second of the fifth on. It returns NaN for no value.
// A lagging rule asks about the whole minute that began at least 30 s ago, as vmalert does.
func (c *live) rule(expr string, second, runs int, lagging bool) func() []float64 {
	values, done := make([]float64, runs), make(chan struct{})
	go func() {
		defer close(done)
		for i := range values {
			time.Sleep(time.Until(c.at(5 + i).Add(time.Duration(second)*time.Second + time.Millisecond)))
			at := time.Now()
			if lagging {
				at = at.Add(-30 * time.Second).Truncate(time.Minute)
			}
			values[i] = math.NaN()
			if v := c.run(prom.Query{Text: expr, Start: at}).Value.(promql.Vector); len(v) == 1 {
				values[i] = v[0].F
			}
		}
	}()
	return func() []float64 { <-done; return values }
}

func TestARuleSeesEverySpanAndReadsSteadyTrafficAsSteady(t *testing.T) {
	const usual, minutes = 25 * time.Second, 24
	for name, test := range map[string]struct {
		delay func(minute int) time.Duration
		late  []int // of each window's 120 spans, those that come 0, 1 and 2 models late
		gaps  bool
	}{
		"on time":              {delay: func(int) time.Duration { return usual }, late: []int{120}},
		"spans 45 s late":      {delay: func(int) time.Duration { return usual }, late: []int{70, 50}},
		"spans 90 s late":      {delay: func(int) time.Duration { return usual }, late: []int{0, 100, 20}},
		"spans 4 minutes late": {delay: func(int) time.Duration { return usual }, late: []int{60, 0, 0, 0, 60}},
		"a slow delivery": {late: []int{120}, delay: func(m int) time.Duration {
			if m == 10 {
				return usual + 20*time.Second
			}
			return usual
		}},
		"a cut of 7 minutes": {gaps: true, late: []int{120}, delay: func(m int) time.Duration {
			if m < 9 {
				return usual
			}
			return max(usual, time.Duration(16-m)*time.Minute+time.Duration(m-9)*20*time.Second)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withLive(t, func(c *live) {
				rates, counts, errors := map[string]func() []float64{}, map[string]func() []float64{}, map[string]func() []float64{}
				for _, second := range []int{0, 24, 26, 35, 50} {
					for _, lagging := range []bool{false, true} {
						who := fmt.Sprintf("at second %d, lagging %t", second, lagging)
						rates[who] = c.rule(`sum(rate(traces_span_metrics_calls_total{service_name="back", span_name="get"}[1m]))`, second, minutes-5, lagging)
						counts[who] = c.rule(`sum(increase(traces_span_metrics_calls_total{service_name="back", span_name="get"}[1m]))`, second, minutes-5, lagging)
						errors[who] = c.rule("increase("+failed+"[1m]) > 0", second, minutes-5, lagging)
					}
				}
				for m := range minutes {
					var traces []querytest.Trace
					for models, n := range test.late {
						traces = append(traces, c.calls(m-models, n, "get", 0)...)
					}
					if m == 10 {
						traces = append(traces, c.calls(m+1-len(test.late), 5, "put", span.StatusError)...)
					}
					c.deliverAfter(test.delay(m), "r1", c.window(m, traces))
				}
				for who, values := range rates {
					if slices.ContainsFunc(values(), func(v float64) bool { return math.Abs(v-2) > 1e-9 || math.IsNaN(v) && !test.gaps }) {
						t.Errorf("%s, the rates are %v", who, values())
					}
					if test.gaps && !slices.ContainsFunc(values(), math.IsNaN) {
						t.Errorf("%s, an overdue region has a rate: %v", who, values())
					}
					if slices.ContainsFunc(counts[who](), func(v float64) bool { return v != 120 && !math.IsNaN(v) }) {
						t.Errorf("%s, the increases are %v", who, counts[who]())
					}
					if !slices.Contains(errors[who](), 5) {
						t.Errorf("%s, no run saw all 5 errors: %v", who, errors[who]())
					}
				}
			})
		})
	}
}

// points returns the values of a graph's only series at each minute from one until now.
func (c *live) points(expr string, from int) string {
	c.t.Helper()
	var got []string
	for _, series := range c.run(prom.Query{Text: expr, Start: c.at(from), End: time.Now(), Step: time.Minute}).Value.(promql.Matrix) {
		for _, p := range series.Floats {
			got = append(got, fmt.Sprint(p.F))
		}
	}
	return strings.Join(got, " ")
}

func TestEveryPartOfAGraphEndsWhereAllRegionsHaveDelivered(t *testing.T) {
	withLive(t, func(c *live) {
		for m := range 6 {
			c.deliverAfter(25*time.Second, "r1", c.window(m, c.calls(m, 60, "get", 0)))
			if m < 5 {
				c.deliverAfter(40*time.Second, "r2", c.window(m, c.calls(m, 60, "get", 0)))
			}
		}
		rate := "rate(" + calls + "[1m])"
		for expr, want := range map[string]string{
			"sum(" + rate + ")": "2 2 2", "sum(sum by (region) (" + rate + "))": "2 2 2", "sum(" + rate + " * 1)": "2 2 2",
			"sum(" + rate + ") or vector(0)": "2 2 2", "absent(" + rate + ")": "", `tracefold_window_state{state=~"pending|lost"} == 1`: "",
			"sum(topk(5, rate(" + calls + "[5m] @ end())))":                               "2 2 2",
			`rate(traces_span_metrics_calls_total{service_name="back", region="r1"}[1m])`: "1 1 1 1",
			"sum(rate(" + calls + "[1m] offset 1m))":                                      "2 2 2 2",
			`sum(increase(traces_spanmetrics_latency_bucket{le=~"2[.]5"}[1m]))`:           "240 240 240",
		} {
			if got := c.points(expr, 3); got != want {
				t.Errorf("%s is %q, want %q", expr, got, want)
			}
		}
	})
}

func TestAWindowThatIsStillFillingIsNotDrawnAsADrop(t *testing.T) {
	withLive(t, func(c *live) {
		for m := range 6 {
			c.deliverAfter(25*time.Second, "r1", c.window(m, c.calls(m, 30, "get", 0), c.calls(m-1, 30, "get", 0)))
		}
		if got := c.points("sum(rate("+calls+"[1m]))", 3); got != "1 1 1" {
			t.Errorf("the graph is %s", got)
		}
		past := c.run(prom.Query{Text: "sum(rate(" + calls + "[1m]))", Start: c.at(6), End: c.at(6), Step: time.Minute})
		if m := past.Value.(promql.Matrix); len(m) != 1 || m[0].Floats[0].F != 0.5 || !strings.Contains(fmt.Sprint(past.Warnings), "late spans") {
			t.Errorf("asked for by itself, the last window is %v, with %q", m, past.Warnings)
		}
		if v := c.run(prom.Query{Text: calls + " - " + calls + " offset 1m", Start: time.Now()}).Value.(promql.Vector); len(v) != 1 || v[0].F != 60 {
			t.Errorf("a counter rose by %v", v)
		}
	})
}

func TestFieldCase44ARangeThatEndsInTheFuture(t *testing.T) {
	withLive(t, func(c *live) {
		c.Deliver("r1", c.window(-2, c.calls(-2, 70, "get", 0)))
		c.deliverAfter(25*time.Second, "r1", c.window(3, c.calls(3, 30, "get", 0)))
		midnight := c.at(24 * 60)
		for _, q := range []prom.Query{
			{Text: "sum(increase(" + calls + "[24h]))", Start: midnight},
			{Text: fmt.Sprintf("sum(increase(%s[24h] @ %d))", calls, midnight.Unix()), Start: time.Now()},
		} {
			result := c.run(q)
			if v := result.Value.(promql.Vector); len(v) != 1 || v[0].F != 30 || !strings.Contains(fmt.Sprint(result.Warnings), "is pending") {
				t.Errorf("%s is %v, with %q", q.Text, v, result.Warnings)
			}
		}
	})
}
