package prom_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/promql"
	"go.yaml.in/yaml/v3"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/recent"
	counts "tracefold/internal/link/live"
	"tracefold/internal/span"
)

const (
	liveShop   = `tracefold_live_requests_total{service_name="shop"}`
	liveFailed = `tracefold_live_requests_total{service_name="shop", status_code="STATUS_CODE_ERROR"}`
)

// lane is a center that gets live counts, on a simulated clock.
type lane struct {
	*live
	store *recent.Store
	skew  time.Duration // of the regions' clocks
}

func withLane(t *testing.T, fn func(*lane)) {
	synctest.Test(t, func(t *testing.T) {
		c, store := &center{Center: querytest.New(t, ledger.Config{}), t: t, epoch: time.Now().UTC()}, recent.New(1<<20)
		time.Sleep(time.Second)
		fn(&lane{live: &live{c, prom.New(c.Engine, prom.Config{Window: time.Minute, Grace: 20 * time.Second, Live: store})}, store: store})
	})
}

// some is requests that ended so many ticks before their report's.
type some struct {
	service string
	n       uint64
	status  span.Status
	took    time.Duration
	ago     int64
}

// Half of each tick's 100 requests come in the next.
var steady = []some{{"shop", 50, 0, 10 * time.Millisecond, 0}, {"shop", 50, 0, 10 * time.Millisecond, 1}}

// report delivers the tick that ended a second ago.
func (c *lane) report(region string, h counts.Heading, list ...some) {
	now, table := time.Now().Add(c.skew).UnixNano(), new(counts.Table)
	h.Tick = counts.TickOf(now) - 1
	for _, s := range list {
		table.Add(table.Service([]byte(s.service)), h.Tick-s.ago, s.status, counts.BucketOf(int64(s.took)), s.n)
	}
	c.store.Add(region, now, table.Report(h))
}

func (c *lane) ticks(n int, h counts.Heading, list ...some) {
	for range n {
		time.Sleep(counts.Tick)
		c.report("r1", h, list...)
	}
}

// is wants an expression's values at the present, and a warning that has some text, or none.
func (c *lane) is(expr, want, warning string) {
	c.t.Helper()
	result := c.run(prom.Query{Text: expr, Start: time.Now()})
	var values []string
	for _, s := range result.Value.(promql.Vector) {
		values = append(values, fmt.Sprintf("%.3g", s.F))
	}
	warnings := strings.Join(result.Warnings, "\n")
	if got := strings.Join(values, " "); got != want || !strings.Contains(warnings, warning) || warning == "" && warnings != "" {
		c.t.Errorf("%s is %q with the warnings %q; want %q and %q", expr, got, warnings, want, warning)
	}
	if !slices.Contains(result.Infos, prom.Provisional) {
		c.t.Errorf("%s does not say that it is provisional", expr)
	}
}

// drawn returns a graph's values at each tick of the last while. A dash is none.
func (c *lane) drawn(expr string, ticks int) string {
	start := time.Now().Truncate(counts.Tick).Add(-time.Duration(ticks-1) * counts.Tick)
	got := slices.Repeat([]string{"-"}, ticks)
	for _, series := range c.run(prom.Query{Text: expr, Start: start, End: time.Now(), Step: counts.Tick}).Value.(promql.Matrix) {
		for _, p := range series.Floats {
			got[time.UnixMilli(p.T).Sub(start)/counts.Tick] = fmt.Sprintf("%.4g", p.F)
		}
	}
	return strings.Join(got, " ")
}

func TestALiveRuleReadsSteadyTrafficAsSteadyWhateverTheRegionsClockSays(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Minute, -time.Minute} {
		withLane(t, func(c *lane) {
			c.skew = skew
			c.ticks(14, counts.Heading{}, steady...)
			for range 5 {
				c.is("rate("+liveShop+"[30s])", "20", "")
				c.is("sum(increase("+liveShop+"[1m]))", "1.2e+03", "")
				c.is("irate("+liveShop+"[1m])", "20", "")
				c.is("tracefold_live_complete", "1", "")
				time.Sleep(time.Second)
			}
		})
	}
}

func TestALiveRuleSeesALateFailureAtOnceButNoBacklog(t *testing.T) {
	withLane(t, func(c *lane) {
		c.ticks(8, counts.Heading{}, steady...)
		c.is("increase("+liveFailed+"[30s])", "", "")
		c.ticks(1, counts.Heading{}, some{"shop", 1, span.StatusError, 0, 8}, some{"shop", 500, span.StatusError, 0, 60})
		c.is("increase("+liveFailed+"[30s]) > 0", "1", "")
		c.ticks(6, counts.Heading{}, steady...)
		c.is("increase("+liveFailed+"[30s])", "0", "")
	})
}

func TestWhatLiveCountsLackIsUnknownAndNeverZero(t *testing.T) {
	for want, h := range map[string]counts.Heading{"lack those of e2": {Silent: []string{"e2"}}, "turned senders away": {Refused: true}, "(other services)": {Folded: true}} {
		withLane(t, func(c *lane) {
			c.ticks(8, counts.Heading{}, append(steady, some{service: "mail", n: 5})...)
			c.ticks(2, h, some{"shop", 7, span.StatusError, 0, 0})
			c.is(`rate(tracefold_live_requests_total{service_name="mail"}[10s])`, "", want)
			c.is("increase("+liveFailed+"[30s])", "14", want)
			c.is("tracefold_live_complete", "0", "")
			c.ticks(2, counts.Heading{})
			c.is(`rate(tracefold_live_requests_total{service_name="mail"}[10s])`, "0", "")
		})
	}
	withLane(t, func(c *lane) {
		c.ticks(8, counts.Heading{}, append(steady, some{"shop", 1, span.StatusError, 0, 100})...)
		time.Sleep(15 * time.Second)
		const gap = "has no live counts"
		c.is("rate("+liveShop+"[30s])", "20", gap)
		c.is(liveShop, "", gap)
		c.is("tracefold_live_complete", "0", "")
		time.Sleep(20 * time.Second)
		c.is("sum(rate("+liveShop+"[30s]))", "", gap)
		c.ticks(4, counts.Heading{}, steady...)
		if got := c.drawn("sum(rate("+liveShop+"[15s]))", 14); got != "20 20 - - - - - - - - 20 20 20 -" {
			t.Errorf("a graph over a cut has %s", got)
		}
	})
}

func TestARegionWithoutLiveCountsSaysSo(t *testing.T) {
	withLane(t, func(c *lane) {
		c.steady("r1", -2, -1)
		c.is("rate("+liveShop+"[30s])", "", "has no live counts")
		c.is("tracefold_live_complete", "0", "")
	})
}

func TestALiveGraphHasRequestsWhereTheyEndedAndDoesNotDip(t *testing.T) {
	withLane(t, func(c *lane) {
		for i := range 6 {
			c.ticks(1, counts.Heading{}, append(steady, some{"shop", uint64(i / 5 * 9), span.StatusError, 0, 3})...)
			if i < 5 { // its last report is on its way
				c.report("r2", counts.Heading{}, steady...)
			}
		}
		for expr, want := range map[string]string{
			"increase(" + liveFailed + "[5s])": "0 9 0 - -", "sum(rate(" + liveShop + "[5s]))": "40 41.8 40 - -",
			`sum(tracefold_live_requests_total{region="r1"})`: "250 359 459 559 -", `max_over_time(tracefold_live_complete{region="r1"}[5s])`: "1 1 1 1 -",
		} {
			if got := c.drawn(expr, 5); got != want {
				t.Errorf("%s: got %s, want %s", expr, got, want)
			}
		}
	})
}

func TestALiveCounterDoesNotFallWhenItsReportsAreDropped(t *testing.T) {
	withLane(t, func(c *lane) {
		c.ticks(200, counts.Heading{}, steady...)
		c.is(liveShop, "2e+04", "")
		c.is(`histogram_count(tracefold_live_request_seconds)`, "2e+04", "")
		c.is("rate("+liveShop+"[1h])", "20", "has no live counts")
	})
}

func TestLiveDurationsWorkInEveryFormOfHistogram(t *testing.T) {
	withLane(t, func(c *lane) {
		c.ticks(8, counts.Heading{}, some{"shop", 90, 0, 12 * time.Millisecond, 0}, some{"shop", 10, span.StatusError, 3 * time.Second, 0})
		for expr, want := range map[string]string{
			`histogram_quantile(0.5, sum by (service_name) (rate(tracefold_live_request_seconds[30s])))`:                                "0.0115",
			`histogram_quantile(0.99, sum by (le) (rate(tracefold_live_request_seconds_bucket[30s])))`:                                  "2.94",
			`histogram_quantile(0.99, 2 * sum(rate(tracefold_live_request_seconds[30s])))`:                                              "2.94",
			`histogram_fraction(0, 1, sum(rate(tracefold_live_request_seconds[30s])))`:                                                  "0.9",
			`sum(rate(tracefold_live_request_seconds_bucket{le="0.25"}[30s])) / sum(rate(tracefold_live_request_seconds_count[30s]))`:   "0.9",
			`rate(tracefold_live_request_seconds_sum{status_code="STATUS_CODE_ERROR"}[30s]) / on () sum(rate(` + liveFailed + `[30s]))`: "2.94",
		} {
			c.is(expr, want, "")
		}
	})
}

func TestNoPatternAddsLiveCountsToExactOnes(t *testing.T) {
	withLane(t, func(c *lane) {
		c.steady("r1", -2, -1)
		c.ticks(3, counts.Heading{}, steady...)
		for _, expr := range []string{`{service_name="shop"}`, `{__name__=~".*_total", service_name="shop"}`} {
			if v := c.run(prom.Query{Text: expr, Start: time.Now()}).Value.(promql.Vector); len(v) > 0 {
				t.Errorf("%s has %v", expr, v)
			}
		}
		if _, err := c.server.Run(c.t.Context(), prom.Query{Text: `tracefold_live_requests_total{span_name="get"}`, Start: time.Now()}); err == nil {
			t.Error("a filter on a label that the live counts lack is taken")
		}
	})
}

func TestLiveSeriesCanBeLookedUp(t *testing.T) {
	store, table, now := recent.New(1<<20), new(counts.Table), time.Now().UnixNano()
	table.Add(table.Service([]byte("shop")), counts.TickOf(now)-1, span.StatusError, 100, 1)
	store.Add("r1", now, table.Report(counts.Heading{Tick: counts.TickOf(now) - 1}))
	c := newCenter(t, prom.Config{Live: store})
	c.steady("r1", 0, 1)
	series, _, _, err := c.Series(t.Context(), []string{"tracefold_live_requests_total", "tracefold_live_complete"}, time.Now().Add(-time.Hour), time.Now())
	const want = `[{__name__="tracefold_live_complete", region="r1"} {__name__="tracefold_live_requests_total", region="r1", service_name="shop", status_code="STATUS_CODE_ERROR"}]`
	if fmt.Sprint(series) != want || err != nil {
		t.Errorf("got %v, %v", series, err)
	}
}

type alertRule struct{ Alert, Expr string }

func liveAlerts(t testing.TB) []alertRule {
	var file struct{ Groups []struct{ Rules []alertRule } }
	text, err := os.ReadFile("../../../deploy/live-alerts.yaml")
	if err == nil {
		err = yaml.Unmarshal(text, &file)
	}
	if err != nil {
		t.Fatal(err)
	}
	return file.Groups[0].Rules
}

func TestTheShippedLiveAlertsFireAtTheCenter(t *testing.T) {
	withLane(t, func(c *lane) {
		require := func(want ...string) {
			t.Helper()
			var firing []string
			for _, rule := range liveAlerts(c.t) {
				for _, s := range c.run(prom.Query{Text: rule.Expr, Start: time.Now()}).Value.(promql.Vector) {
					firing = append(firing, rule.Alert+" "+s.Metric.Get("region")+" "+s.Metric.Get("service_name"))
				}
			}
			if !slices.Equal(firing, want) {
				t.Errorf("%q fire, want %q", firing, want)
			}
		}
		usual := append([]some{{"shop", 2, span.StatusError, 0, 0}, {"quiet", 1, span.StatusError, 0, 0}, {"poor", 20, span.StatusError, 0, 0}, {"poor", 80, 0, 0, 0}, {"mail", 100, 0, 50 * time.Millisecond, 0}}, steady...)
		for range 60 {
			c.ticks(1, counts.Heading{}, usual...)
			require()
		}
		c.ticks(1, counts.Heading{}, append(usual, some{"shop", 45, span.StatusError, 0, 0}, some{"mail", 300, 0, time.Second, 0})...)
		require("RequestsFailNow r1 shop", "RequestsSlowNow r1 mail")
		time.Sleep(time.Minute)
		require("LiveCountsIncomplete r1 ")
	})
}

// BenchmarkLiveAlerts evaluates the shipped rules over ten minutes of 12 regions. Each has 2,100 services with Zipf traffic, and 190,000 requests a second.
func BenchmarkLiveAlerts(b *testing.B) {
	store, rng, now := recent.New(1<<30), rand.New(rand.NewPCG(1, 1)), time.Now().Add(time.Minute).UnixNano()
	var table counts.Table
	bytes := 0
	for tick := counts.TickOf(now) - counts.Ticks(counts.Kept) + 1; tick < counts.TickOf(now); tick++ {
		table.Reset()
		for service := range 2100 {
			s, n := table.Service(fmt.Append(nil, "some-service-", service)), 60_000/(service+1)+90
			for range min(n, 400) {
				table.Add(s, tick-rng.Int64N(2), span.Status(2*(rng.IntN(25)/24)), 200+int(9*rng.NormFloat64()), uint64(1+n/400))
			}
		}
		report := table.Report(counts.Heading{Tick: tick})
		for region := range 12 {
			own, _ := counts.Decode(report.Encode())
			store.Add(fmt.Sprint("r", region), now, own)
		}
		bytes += report.Bytes()
	}
	server := prom.New(querytest.New(b, ledger.Config{}).Engine, prom.Config{Window: time.Minute, Live: store})
	for _, rule := range liveAlerts(b)[:2] {
		b.Run(rule.Alert, func(b *testing.B) {
			for b.Loop() {
				if _, err := server.Run(b.Context(), prom.Query{Text: rule.Expr, Start: time.Now()}); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(bytes)/1e7, "MB/region-minute")
		})
	}
}
