package prom_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	fitting "tracefold/internal/model"
	"tracefold/internal/span"
)

const (
	calls  = `traces_span_metrics_calls_total{service_name="back"}`
	failed = `traces_span_metrics_calls_total{service_name="back", status_code="STATUS_CODE_ERROR"}`
)

// center is a center with windows of a minute, counted from epoch, and Prometheus's Go client of it.
type center struct {
	*querytest.Center
	v1.API
	t     testing.TB
	url   string
	epoch time.Time
	ids   atomic.Uint64
}

func newCenter(t testing.TB, cfg prom.Config) *center {
	c := &center{Center: querytest.New(t, ledger.Config{}), t: t, epoch: time.Date(2020, 3, 2, 10, 0, 0, 0, time.UTC)}
	mux := http.NewServeMux()
	cfg.Window, cfg.Grace = time.Minute, 20*time.Second
	prom.New(c.Engine, cfg).Mount(mux)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	client, err := api.NewClient(api.Config{Address: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	c.API, c.url = v1.NewAPI(client), server.URL
	return c
}

func (c *center) at(minute int) time.Time { return c.epoch.Add(time.Duration(minute) * time.Minute) }

// calls returns n calls in the window that starts at a minute.
func (c *center) calls(minute, n int, operation string, status span.Status) (traces []querytest.Trace) {
	for range n {
		traces = append(traces, querytest.Call(c.ids.Add(1), operation, c.at(minute).Add(30*time.Second), 10*time.Millisecond, status))
	}
	return traces
}

func (c *center) window(minute int, traces ...[]querytest.Trace) spool.Window {
	return spool.Window{Start: c.at(minute), Model: querytest.Fit(c.t, time.Minute, slices.Concat(traces...)...)}
}

// steady delivers 60 calls in each window of a range.
func (c *center) steady(region string, from, to int) {
	for m := from; m < to; m++ {
		c.Deliver(region, c.window(m, c.calls(m, 60, "get", span.StatusUnset)))
	}
}

func (c *center) matrix(expr string, r v1.Range) (model.Matrix, v1.Warnings) {
	c.t.Helper()
	v, warnings, _, err := c.QueryRange(c.t.Context(), expr, r)
	if err != nil {
		c.t.Fatalf("%s: %v", expr, err)
	}
	return v.(model.Matrix), warnings
}

func (c *center) vector(expr string, at time.Time) model.Vector {
	c.t.Helper()
	v, _, _, err := c.Query(c.t.Context(), expr, at)
	if err != nil {
		c.t.Fatalf("%s: %v", expr, err)
	}
	return v.(model.Vector)
}

// graph wants one series, with these values at each minute from one on. A dash is no value.
func (c *center) graph(expr string, from int, want string) v1.Warnings {
	c.t.Helper()
	got := slices.Repeat([]string{"-"}, len(strings.Fields(want)))
	m, warnings := c.matrix(expr, v1.Range{Start: c.at(from), End: c.at(from + len(got) - 1), Step: time.Minute})
	for _, series := range m {
		for _, p := range series.Values {
			got[p.Timestamp.Time().Sub(c.at(from))/time.Minute] = fmt.Sprintf("%.6g", float64(p.Value))
		}
	}
	if strings.Join(got, " ") != want || len(m) > 1 {
		c.t.Errorf("%s: %d series\n got %s\nwant %s", expr, len(m), strings.Join(got, " "), want)
	}
	return warnings
}

func (c *center) value(expr string, at time.Time) float64 {
	c.t.Helper()
	v := c.vector(expr, at)
	if len(v) != 1 {
		c.t.Fatalf("%s: got %v, want one series", expr, v)
	}
	return float64(v[0].Value)
}

func TestAGapIsNeitherZeroNorFlatNorASpike(t *testing.T) {
	c := newCenter(t, prom.Config{})
	c.steady("r1", 0, 4)
	c.Lose("r1", c.window(4, c.calls(4, 60, "get", 0)))
	c.Lose("r1", c.window(5, c.calls(5, 60, "get", 0)))
	c.steady("r1", 6, 8)
	c.steady("r1", 10, 11) // after two idle windows

	warnings := c.graph("rate("+calls+"[1m])", 0, "- 1 1 1 1 - - 1 1 0 0 1 - -")
	if text := strings.Join(warnings, "\n"); !strings.Contains(text, "10:04:00Z to 2020-03-02T10:05:00Z is lost") || !strings.Contains(text, "is pending") {
		t.Errorf("the warnings are %q", warnings)
	}
	c.graph("sum(rate("+calls+"[5m]))", 0, "- 1 1 1 1 - - 1 1 0.666667 0.5 0.6 - -")
	c.graph("irate("+calls+"[5m])", 0, "- 1 1 1 1 - - 1 1 0 0 1 - -")
	c.graph("increase("+calls+"[2m])", 0, "- 60 120 120 120 - - 60 120 60 0 60 - -")
	c.graph(calls, 0, "0 60 120 180 240 - - 300 360 360 360 420 - -")
	c.graph(`tracefold_window_state{state="lost"}`, 0, "- 0 0 0 0 1 1 0 0 0 0 0 0 0")
	c.graph(`tracefold_window_state{state="pending"}`, 10, "0 0 1 1")
	c.graph(`tracefold_window_spans`, 3, "120 120 - - 120 120 0")

	fine, _ := c.matrix("rate("+calls+"[15s])", v1.Range{Start: c.at(3), End: c.at(8), Step: time.Second})
	for _, p := range fine[0].Values {
		if at := p.Timestamp.Time(); at.After(c.at(4)) && !at.After(c.at(6)) || p.Value != 1 {
			t.Fatalf("at %s the rate is %v", at, p.Value)
		}
	}
	if n := len(fine[0].Values); n != 181 {
		t.Errorf("%d of the 181 delivered seconds have a rate", n)
	}
	if v := c.vector(calls, time.Now()); len(v) != 0 {
		t.Errorf("a region that is overdue reads as %v", v)
	}
}

func TestThePresentIsTheLastDeliveredWindow(t *testing.T) {
	c := newCenter(t, prom.Config{})
	c.epoch = time.Now().Truncate(time.Minute).Add(-10 * time.Minute)
	c.steady("r1", 0, 9)
	c.steady("r2", 0, 10)
	c.steady("r3", 0, 5) // overdue, but catching up
	v := c.vector("sum by (region) (rate("+calls+"[5m]))", time.Now())
	if len(v) != 3 || v[0].Value != 1 || v[1].Value != 1 || v[2].Value != 1 {
		t.Errorf("the rates are %v, want 1 in each region", v)
	}
	if v := c.vector(`tracefold_window_state{state="pending"} == 1`, time.Now()); len(v) != 1 || v[0].Metric["region"] != "r3" {
		t.Errorf("pending: %v", v)
	}
	// A graph of a sum ends where the slower region does, and shows no dip.
	warnings := c.graph(`sum(rate(traces_span_metrics_calls_total{service_name="back", region!="r3"}[1m]))`, 7, "2 2 2 - -")
	if len(warnings) > 0 {
		t.Errorf("an ordinary delay warns: %q", warnings)
	}
	c.graph(`rate(traces_span_metrics_calls_total{service_name="back", region="r2"}[1m])`, 7, "1 1 1 1 -")
}

func TestFieldCase4AMinuteReadsTheSameOnceRolledUp(t *testing.T) {
	c := newCenter(t, prom.Config{})
	c.steady("r1", 0, 15)
	exprs := []string{calls, "increase(" + calls + "[10m])", "rate(" + calls + "[13m])"}
	check := func() {
		for i, want := range []float64{900, 600, 1} {
			if got := c.value(exprs[i], c.at(15)); got != want {
				t.Fatalf("%s is %v, want %v", exprs[i], got, want)
			}
		}
	}
	check()
	c.steady("r1", 15, 63)
	for len(c.Ledger.Cached().Region("r1").Pieces(c.at(0), c.at(60), 0)) > 1 {
		check() // while the roll-ups are swapped in
	}
	check()
	if got := c.value("increase("+calls+"[1h])", c.at(60)); got != 3600 {
		t.Errorf("the hour has %v calls", got)
	}
}

func TestFieldCase5ABacklogIsFlatBySpanTime(t *testing.T) {
	c := newCenter(t, prom.Config{})
	c.steady("r1", 0, 2)
	down := c.window(2)
	down.Notes = []spool.Note{{Reason: "the region was down", From: c.at(2), To: c.at(3)}}
	c.Deliver("r1", down)
	c.Deliver("r1", c.window(3, c.calls(2, 60, "get", 0), c.calls(3, 60, "get", 0)))
	c.steady("r1", 4, 6)
	if warnings := c.graph("rate("+calls+"[1m])", 1, "1 1 1 1 1 1"); len(warnings) != 1 || !strings.Contains(warnings[0], "the region was down") {
		t.Errorf("the warnings are %q", warnings)
	}
	c.graph("tracefold_window_incomplete", 1, "0 0 1 0")
}

func TestFieldCase6OneRisingSeriesFromAnyQuery(t *testing.T) {
	c := newCenter(t, prom.Config{})
	c.epoch = time.Date(2020, 3, 2, 23, 0, 0, 0, time.UTC)
	for m := range 63 {
		traces := c.calls(m, 2, "get", 0)
		for pid, trace := range traces {
			trace.Spans[1].Resource = span.NewResource([]*span.Pair{span.NewPair("process.pid", span.TypeString, fmt.Sprint(pid+m))})
		}
		c.Deliver("r1", c.window(m, traces))
	}
	for _, r := range []v1.Range{
		{Start: c.at(1), End: c.at(60), Step: time.Minute}, {Start: c.at(20), End: c.at(60), Step: 10 * time.Minute},
		{Start: c.at(37), End: c.at(59), Step: 7 * time.Second}, {Start: c.at(45), End: c.at(45), Step: time.Hour},
	} {
		m, _ := c.matrix(calls, r)
		want := `traces_span_metrics_calls_total{region="r1", service_name="back", span_kind="SPAN_KIND_SERVER", span_name="get", status_code="STATUS_CODE_UNSET"}`
		if len(m) != 1 || m[0].Metric.String() != want || len(m[0].Values) != int(r.End.Sub(r.Start)/r.Step)+1 {
			t.Fatalf("%v: %v", r, m)
		}
		for _, p := range m[0].Values {
			if want := 2 * math.Ceil(p.Timestamp.Time().Sub(c.epoch).Minutes()); float64(p.Value) != want {
				t.Fatalf("%v: %v, want %v", r, p, want)
			}
		}
	}
	c.graph(calls, 59, "118 120 122 124") // across midnight
	c.graph("increase("+calls+"[3m])", 59, "6 6 6 6")
}

// The day's only error is followed by one just after midnight, so a counter that began again would not even fall.
func TestNoQuerySeesAResetAtMidnight(t *testing.T) {
	c := newCenter(t, prom.Config{})
	c.epoch = time.Date(2020, 3, 2, 23, 50, 0, 0, time.UTC)
	c.Deliver("r1", c.window(0, c.calls(0, 1, "get", span.StatusError)))
	c.Deliver("r1", c.window(10, c.calls(10, 1, "get", span.StatusError)))
	c.Deliver("r1", c.window(15))
	for _, expr := range []string{
		"increase(%s[2m])", "%[1]s - %[1]s offset 2m", "changes(%s[3m])", "max_over_time(%[1]s[3m]) - min_over_time(%[1]s[3m])",
		"increase(%s[3m:1m]) > bool 0", "delta(%s[3m]) > bool 0", "rate(sum(%s)[3m:1m]) > bool 0",
	} {
		expr = fmt.Sprintf(expr, failed)
		c.graph(expr, 9, "0 0 1 1 0")
		for minute, want := range map[int]float64{10: 0, 11: 1, 12: 1, 13: 0} {
			if got := c.value(expr, c.at(minute)); got != want {
				t.Errorf("%s at minute %d is %v, want %v", expr, minute, got, want)
			}
		}
	}
	c.graph("resets("+failed+"[5m])", 9, "0 0 0 0 0")
}

func TestIncreasesOverAnyRangeAddUpToTheCount(t *testing.T) {
	c := newCenter(t, prom.Config{})
	c.steady("r1", 0, 6)
	for _, step := range []string{"15s", "1m", "90s"} {
		if got := c.value(fmt.Sprintf("sum_over_time(increase(%s[%s])[3m:%[2]s])", calls, step), c.at(6)); got != 180 {
			t.Errorf("by %s, three minutes have %v calls", step, got)
		}
	}
}

// across delivers a window of r1 with 10 calls whose callers ran in r2, and returns r2's window.
func (c *center) across(minute int) spool.Window {
	callees, callers := fitting.NewFitter(fitting.Config{CrossRegion: true}), fitting.NewFitter(fitting.Config{CrossRegion: true})
	for _, trace := range c.calls(minute, 10, "get", 0) {
		trace.Spans[0].Op = span.NewOp("front", "call", span.KindClient)
		callers.AddTrace(trace.ID, trace.Spans[:1])
		callees.AddTrace(trace.ID, trace.Spans[1:])
	}
	window := func(f *fitting.Fitter) spool.Window {
		file, err := fitting.Finish(fitting.Config{CrossRegion: true}, fitting.Budget{}, f.Seal())
		if err != nil {
			c.t.Fatal(err)
		}
		return spool.Window{Start: c.at(minute), Model: file}
	}
	c.Deliver("r1", window(callees))
	return window(callers)
}

func TestTheServiceGraphWaitsForOrWarnsOfTheCallersRegion(t *testing.T) {
	const edge = `increase(traces_service_graph_request_total{region="r1", client="front"}[1m])`
	for _, age := range []int{3, 30} { // r2 is a window behind, and on time or overdue
		c := newCenter(t, prom.Config{})
		c.epoch = time.Now().Truncate(time.Minute).Add(-time.Duration(age) * time.Minute)
		c.Deliver("r2", c.across(0))
		c.Deliver("r2", c.across(1))
		c.across(2)
		for v := c.Ledger.Cached(); len(v.Unjoined(v.Region("r1"), c.at(0), c.at(2))) > 0; v = c.Ledger.Cached() {
			time.Sleep(10 * time.Millisecond)
		}
		if age == 3 {
			if warnings := c.graph(edge, 1, "10 10 -"); len(warnings) > 0 || c.value(edge, time.Now()) != 10 {
				t.Errorf("an ordinary delay warns, or reads as a dip: %q", warnings)
			}
		} else if warnings := c.graph(edge, 1, "10 10 0"); len(warnings) != 1 || !strings.Contains(warnings[0], "not joined") {
			t.Errorf("the warnings are %q", warnings)
		} else {
			c.graph(strings.Replace(edge, "front", "(caller not seen)", 1), 1, "0 0 10")
		}
	}
}

func TestFieldCase7TheFirstErrorFiresAnAlert(t *testing.T) {
	c := newCenter(t, prom.Config{})
	c.Deliver("r1", c.window(0, c.calls(0, 1, "first", span.StatusError)))
	c.Deliver("r1", c.window(5, c.calls(5, 1, "new", span.StatusError)))
	c.Deliver("r1", c.window(200, c.calls(200, 1, "new", span.StatusError)))
	c.Deliver("r1", c.window(205))
	for minute, operation := range map[int]string{0: "first", 5: "new", 200: "new"} {
		selector := strings.Replace(failed, "}", `, span_name="`+operation+`"}`, 1)
		c.graph("increase("+selector+"[3m]) > 0", minute, "- 1 1 1 -")
		c.graph("sum(rate("+selector+"[1m])) > 0", minute, "- 0.0166667 -")
		c.graph(selector+" - "+selector+" offset 1m > 0", minute, "- 1 -")
		c.graph("count(increase("+selector+"[3m:1m]) > 0)", minute, "- 1 1 -")
	}
	v, _, _, err := c.Query(t.Context(), `traces_spanmetrics_calls_total{span_name="new"}[3m]`, c.at(7))
	if m, _ := v.(model.Matrix); err != nil || fmt.Sprint(m[0].Values) != "[0 @[1583143500] 1 @[1583143560] 1 @[1583143620]]" {
		t.Errorf("the samples are %v, %v", v, err)
	}
}

func TestQuantilesOfEveryFormAreWithinTheDeclaredError(t *testing.T) {
	c, random := newCenter(t, prom.Config{}), rand.New(rand.NewPCG(1, 2))
	durations := map[string][]time.Duration{}
	var traces []querytest.Trace
	for i, n := range []int{1, 2, 2, 3, 4, 10, 100, 200, 1000, 6} {
		name := fmt.Sprint("op", i)
		for j := range n {
			d := time.Duration(math.Exp(6 + 18*random.Float64()))
			if i == 9 && j < 3 {
				d = 0
			}
			durations[name] = append(durations[name], d)
			traces = append(traces, querytest.Call(random.Uint64(), name, c.at(0), d, span.Status(j%3)))
		}
		slices.Sort(durations[name])
	}
	c.Deliver("r1", c.window(0, traces[:20]))
	c.Deliver("r2", c.window(0, traces[20:]))
	const native, classic = `traces_spanmetrics_latency{service="back"}`, `traces_span_metrics_duration_milliseconds_bucket{service_name="back"}`
	for _, form := range []struct {
		histogram string
		unit      time.Duration
	}{
		{"sum by (span_name) (rate(" + native + "[5m]))", time.Second},
		{"sum by (span_name, le) (rate(" + classic + "[5m]))", time.Millisecond},
		{"sum by (span_name) (" + native + ")", time.Second},
		// These are the engine's own quantiles.
		{"sum by (span_name) (rate(" + native + "[5m]) * 1)", time.Second},
		{"sum by (span_name) (rate(traces_span_metrics_duration_milliseconds{service_name='back'}[5m])) * 1", time.Millisecond},
		{"sum by (span_name, le) (rate(" + classic + "[5m]) * 1)", time.Millisecond},
		{"sum by (span_name, le) (max_over_time(rate(" + classic + "[5m])[1m:1m]))", time.Millisecond},
	} {
		for _, percent := range []int{0, 25, 50, 99, 100} {
			v := c.vector(fmt.Sprintf("histogram_quantile(%g, %s)", float64(percent)/100, form.histogram), c.at(1))
			for _, s := range v {
				sent := durations[string(s.Metric["span_name"])]
				want, got := float64(sent[max((percent*len(sent)+99)/100-1, 0)]), float64(s.Value)*float64(form.unit)
				if !(math.Abs(got-want) <= 0.011*want) || len(s.Metric) != 1 {
					t.Errorf("%s: p%d of %s is %.0f ns, want %.0f", form.histogram, percent, s.Metric, got, want)
				}
			}
			if len(v) != len(durations) {
				t.Errorf("%s: %d series", form.histogram, len(v))
			}
		}
	}
	var total time.Duration
	var quick float64
	for _, d := range durations["op8"] {
		if total += d; d <= 250*time.Millisecond {
			quick++
		}
	}
	for expr, want := range map[string]float64{
		`sum(traces_spanmetrics_latency_sum{span_name="op8"})`:                           total.Seconds(),
		`histogram_sum(sum(traces_spanmetrics_latency{span_name="op8"}))`:                total.Seconds(),
		`histogram_count(sum(traces_spanmetrics_latency{span_name="op8"}))`:              1000,
		`sum(traces_spanmetrics_latency_bucket{span_name="op8", le="+Inf"})`:             1000,
		`sum(traces_spanmetrics_latency_bucket{span_name="op8", le="0.25"})`:             quick,
		`sum(traces_spanmetrics_latency_bucket{span_name="op8", le=~"0\\.250?|\\+Inf"})`: quick + 1000,
		`sum(traces_span_metrics_duration_bucket{span_name="op9", le=~"0|x"})`:           3,
	} {
		if got := c.value(expr, c.at(1)); math.Abs(got-want) > 0.011*want {
			t.Errorf("%s is %v, want %v", expr, got, want)
		}
	}
}

// Random traffic with late spans and a lost window, against a naive count.
func TestIncreasesMatchANaiveCount(t *testing.T) {
	c, random := newCenter(t, prom.Config{}), rand.New(rand.NewPCG(3, 4))
	const n = 70
	traffic := querytest.NewTraffic(t, 1, c.epoch, time.Minute, n, 12)
	for _, w := range traffic.Windows {
		c.Deliver("r1", w)
		c.Deliver("r2", w)
	}
	counts := traffic.Count(n, func(w time.Time) bool { return w.Before(c.at(n)) })
	for range 60 {
		over := []int{1, 2, 5, 10, 20, 60}[random.IntN(6)]
		step := []time.Duration{17 * time.Second, time.Minute, 7 * time.Minute, 10 * time.Minute, 30 * time.Minute}[random.IntN(5)]
		offset, start := random.IntN(2)*3, c.at(10*random.IntN(6)+random.IntN(2))
		inner := fmt.Sprintf(`increase(traces_spanmetrics_calls_total{span_name=~"op[01]"}[%dm] offset %dm)`, over, offset)
		// The second has its sum done by the engine, and the third steps by a subquery.
		for _, expr := range []string{"sum(" + inner + ")", "sum(" + inner + " + 0)", "last_over_time(sum(" + inner + ")[1s:1s])"} {
			if strings.HasPrefix(expr, "last") && random.IntN(4) > 0 {
				continue
			}
			m, _ := c.matrix(expr, v1.Range{Start: start, End: c.at(n), Step: step})
			got := map[int64]float64{}
			for _, p := range m[0].Values {
				got[p.Timestamp.Unix()] = float64(p.Value)
			}
			for at := start; !at.After(c.at(n)); at = at.Add(step) {
				var want uint64
				for back := 1; back <= over; back++ {
					window := ledger.Ceil(at, time.Minute).Add(-time.Duration(back+offset) * time.Minute).Unix()
					want += 2 * (counts[querytest.Cell{Window: window, Service: "back", Operation: "op0"}] + counts[querytest.Cell{Window: window, Service: "back", Operation: "op1"}])
				}
				if got[at.Unix()] != float64(want) {
					t.Fatalf("%s by %s at %s is %v, want %d", expr, step, at, got[at.Unix()], want)
				}
			}
		}
	}
}

func TestFieldCase19EdgesOfAnyKindAndToPeersWithoutSpans(t *testing.T) {
	c := newCenter(t, prom.Config{})
	var traces []querytest.Trace
	add := func(id, parent uint64, service, name string, kind span.Kind, status span.Status, pair ...string) {
		if parent == 0 {
			traces = append(traces, querytest.Trace{ID: span.TraceID{byte(c.ids.Add(1))}})
		}
		s := span.Span{ID: id, Parent: parent, Start: c.at(0).UnixNano(), End: c.at(0).UnixNano() + 1e6,
			Op: span.NewOp(service, name, kind), Status: status, Resource: span.NewResource(nil)}
		if pair != nil {
			s.Attrs = []span.Attr{{Pair: span.NewPair(pair[0], span.TypeString, pair[1])}}
		}
		s.Derive()
		traces[len(traces)-1].Spans = append(traces[len(traces)-1].Spans, s)
	}
	for i := range 4 {
		add(1, 0, "a", "work", span.KindInternal, 0)
		add(2, 1, "b", "work", span.KindInternal, 0)
		add(3, 2, "c", "work", span.KindUnspecified, 0)
		add(4, 1, "a", "SELECT", span.KindClient, span.Status(i%3), "db.system", "postgresql")
		add(5, 1, "a", "charge", span.KindClient, 0, "peer.service", "bank")
		add(6, 1, "a", "ask c", span.KindClient, 0, "peer.service", "c")
		add(7, 6, "c", "answer", span.KindServer, 0)
		add(8, 1, "a", "send", span.KindProducer, 0, "messaging.system", "kafka")
		add(9, 2, "b", "query", span.KindClient, 0, "db.system.name", []string{"mysql", "redis"}[i%2])
		add(1, 0, "d", "receive", span.KindConsumer, 0, "messaging.system", "kafka")
	}
	c.Deliver("r1", c.window(0, traces))
	for selector, want := range map[string]string{
		"total":                             "a>b 4, a>bank virtual_node 4, a>c 4, a>kafka messaging_system 4, a>postgresql database 4, b>c 4, b>mysql database 2, b>redis database 2, kafka>d messaging_system 4",
		`total{connection_type=""}`:         "a>b 4, a>c 4, b>c 4",
		`failed_total{server="postgresql"}`: "a>postgresql database 1",
	} {
		var edges []string
		for _, s := range c.vector("traces_service_graph_request_"+selector, c.at(1)) {
			edges = append(edges, strings.Join(strings.Fields(fmt.Sprint(s.Metric["client"], ">", s.Metric["server"], " ", s.Metric["connection_type"], " ", s.Value)), " "))
		}
		if slices.Sort(edges); strings.Join(edges, ", ") != want {
			t.Errorf("%s\n got %s\nwant %s", selector, strings.Join(edges, ", "), want)
		}
	}
}
