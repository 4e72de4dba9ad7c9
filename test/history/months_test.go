package history

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	querierv1 "github.com/grafana/pyroscope/api/gen/proto/go/querier/v1"
	"github.com/grafana/pyroscope/api/gen/proto/go/querier/v1/querierv1connect"
	typesv1 "github.com/grafana/pyroscope/api/gen/proto/go/types/v1"
	promapi "github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	prommodel "github.com/prometheus/common/model"

	"tracefold/internal/center/api"
	"tracefold/internal/center/grafana/tempo/tempotest"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

const (
	days          = 396
	callsInWindow = 4
	callsADay     = callsInWindow * float64(day/window)
	callsASecond  = callsADay / 86400
	cpu           = "process_cpu:cpu:nanoseconds:cpu:nanoseconds"
	nanosInWindow = 1e10
)

// ages has one for each length of step. The region has traffic on the day that begins at each, and is down on the others.
var ages = []time.Duration{day, 2 * day, 3 * day, 30 * day, 38 * day, 100 * day, 390 * day, days * day}

// months is a center with the default ages, whose traffic is steady. One call fails in each window of every fifth day.
type months struct {
	*site
	first, end time.Time
	up         []time.Time // the days with traffic
}

func TestClientsReadThirteenMonths(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := months{site: newSite(t, ledger.DefaultLimits), end: time.Now().Add(-day)}
		m.first = m.end.Add(-days * day)
		for midnight := m.first; midnight.Before(m.end); midnight = midnight.Add(day) {
			if !slices.Contains(ages, m.end.Sub(midnight)) {
				continue
			}
			m.up = append(m.up, midnight)
			m.Down("r1", midnight)
			for start := midnight; start.Sub(midnight) < day; start = start.Add(window) {
				m.deliver(start)
			}
		}
		time.Sleep(5 * time.Minute)
		if n := len(m.Ledger.Cached().Region("r1").Records); n > int((2*day+2*time.Hour)/window) {
			t.Errorf("%d windows still have their records", n)
		}
		m.askPrometheus()
		m.askTempo()
		m.askPyroscope()
		m.askJaeger()
		m.askTheAPI()
		m.askThePages()
	})
}

func (m months) deliver(start time.Time) {
	var traces []querytest.Trace
	for i, tenant := range [callsInWindow]string{"acme", "acme", "acme", "birch"} {
		call := querytest.Call(uint64(i+1), "op", start.Add(time.Second), time.Millisecond, span.StatusOK)
		if call.Spans[1].Attrs = []span.Attr{{Pair: span.NewPair("tenant", span.TypeString, tenant)}}; fails(start) && i == 0 {
			call.Spans[1].Status = span.StatusError
		}
		traces = append(traces, call)
	}
	m.Deliver("r1", spool.Window{Start: start, Model: m.fit(start, "v1", traces...)})
}

func fails(t time.Time) bool { return t.Unix()/86400%5 == 1 }

// calls returns how many there were in all.
func (m months) calls() float64 { return float64(len(m.up)) * callsADay }

// unexpected returns the warnings that are not about the days on which the region was down, or its start.
func unexpected(warnings []string) []string {
	return slices.DeleteFunc(warnings, func(w string) bool { return strings.Contains(w, "down") })
}

func near(a, b float64) bool { return math.Abs(a/b-1) < 1e-6 }

func (m months) askPrometheus() {
	client, err := promapi.NewClient(promapi.Config{Address: address, Client: m.client})
	m.must(err)
	ask := func(expr string, at time.Time, want float64) {
		m.t.Helper()
		value, warnings, _, err := promv1.NewAPI(client).Query(m.t.Context(), expr, at)
		if found, _ := value.(prommodel.Vector); err != nil || len(found) != 1 || !near(float64(found[0].Value), want) || len(unexpected(warnings)) > 0 {
			m.t.Errorf("%s at %s is %v, not %v: %v %v", expr, at, value, want, warnings, err)
		}
	}
	increase := func(metric string, n int) string { return fmt.Sprintf("sum(increase(%s[%dd]))", metric, n) }
	const calls, failures = `traces_span_metrics_calls_total{service_name="back"}`, `traces_span_metrics_calls_total{service_name="back",status_code="STATUS_CODE_ERROR"}`
	ask(increase(calls, days), m.end, m.calls())
	ask(increase(failures, days), m.end, float64(len(slices.DeleteFunc(slices.Clone(m.up), func(t time.Time) bool { return !fails(t) })))*callsADay/callsInWindow)
	ask(increase(`traces_service_graph_request_total{server="back"}`, days-1), m.end.Add(-day), m.calls()-callsADay)
	ask(increase(`traces_service_graph_received_total{server="back"}`, days-1), m.end.Add(-day), m.calls()-callsADay)
	for _, age := range ages {
		ask("sum(rate("+calls+"[10m]))", m.end.Add(-age+window), callsASecond)
	}
	value, warnings, _, err := promv1.NewAPI(client).QueryRange(m.t.Context(), `histogram_quantile(0.99, sum(rate(traces_spanmetrics_latency{service="back"}[1d])))`,
		promv1.Range{Start: m.first.Add(day), End: m.end, Step: day})
	graph, _ := value.(prommodel.Matrix)
	if err != nil || len(unexpected(warnings)) > 0 || len(graph) != 1 || len(graph[0].Values) != len(m.up) ||
		slices.ContainsFunc(graph[0].Values, func(p prommodel.SamplePair) bool { return math.Abs(float64(p.Value)/1e-3-1) > 0.011 }) {
		m.t.Errorf("each day's p99: %.500v %v %v", value, warnings, err)
	}
}

func (m months) askTempo() {
	ask := func(q string, from, to time.Time, step string, points int) {
		m.t.Helper()
		graph := tempotest.Get[tempotest.Range](tempotest.Client{T: m.t, Handler: m}, "metrics/query_range", "q", q, "start", from.Unix(), "end", to.Unix(), "step", step, "exemplars", 0)
		if len(graph.Series) == 0 || len(graph.Series[0].Samples) < points ||
			slices.ContainsFunc(graph.Series[0].Samples, func(p tempotest.Sample) bool { return !near(p.Value, callsASecond) }) {
			m.t.Errorf("%s from %s: %.1000v", q, from, fmt.Sprintf("%+v", graph))
		}
	}
	for _, q := range []string{`{ .service.name = "back" } | rate()`, `{ nestedSetParent < 0 } | rate()`} {
		ask(q, m.first, m.end, "24h", len(m.up))
		for _, age := range ages {
			ask(q, m.end.Add(-age+window), m.end.Add(-age+3*time.Hour), "1m", 1)
		}
	}
}

func (m months) askPyroscope() {
	client := querierv1connect.NewQuerierServiceClient(m.client, address)
	flames, err := client.SelectMergeStacktraces(m.t.Context(), connect.NewRequest(&querierv1.SelectMergeStacktracesRequest{
		ProfileTypeID: cpu, LabelSelector: `{service_name="back"}`, Start: m.first.UnixMilli(), End: m.end.UnixMilli(),
	}))
	m.must(err)
	if total := flames.Msg.GetFlamegraph().GetTotal(); total != int64(m.calls()/callsInWindow)*nanosInWindow {
		m.t.Errorf("the whole history's flame graph has %d ns", total)
	}
	for _, age := range ages {
		from := m.end.Add(-age + window)
		graph, err := client.SelectSeries(m.t.Context(), connect.NewRequest(&querierv1.SelectSeriesRequest{
			ProfileTypeID: cpu, LabelSelector: `{service_name=~"b.*"}`, Start: from.UnixMilli(), End: from.Add(3 * time.Hour).UnixMilli(), Step: 60,
		}))
		m.must(err)
		series := graph.Msg.GetSeries()
		if widened := len(series) == 2 && strings.Contains(series[1].String(), "kept in steps of"); widened != (age >= 30*day) || len(series) == 0 || len(series[0].GetPoints()) != 180 ||
			slices.ContainsFunc(series[0].GetPoints(), func(p *typesv1.Point) bool { return !near(p.GetValue(), nanosInWindow/window.Minutes()) }) {
			m.t.Errorf("Pyroscope's series of %s ago: %.1000v", age, series)
		}
	}
}

func (m months) askJaeger() {
	var graph struct{ Data []struct{ CallCount float64 } }
	body := m.get(fmt.Sprintf("/api/dependencies?endTs=%d&lookback=%d", m.end.UnixMilli(), m.end.Sub(m.first).Milliseconds()), &graph)
	if len(graph.Data) != 1 || graph.Data[0].CallCount != m.calls() {
		m.t.Errorf("Jaeger's graph: %s", body)
	}
}

func between(name string, from, to time.Time) string {
	return fmt.Sprintf("&%sfrom=%d&%[1]sto=%[3]d", name, from.Unix(), to.Unix())
}

func (m months) askTheAPI() {
	var operations api.Operations
	body := m.get("/tracefold/v1/operations?service=back"+between("", m.end.Add(-38*day), m.end.Add(-38*day+window)), &operations)
	if rows, notes := operations.Operations, operations.Notes; len(rows) != 1 || rows[0].Count != 6*callsInWindow || len(notes) != 1 || notes[0].Reason != mark.Widened.With("1 hour") {
		m.t.Errorf("a window of which only its hour is kept: %s", body)
	}
	var graph api.Edges
	body = m.get("/tracefold/v1/edges?"+between("", m.first, m.end), &graph)
	if want := uint64(m.calls()); len(graph.Edges) != 1 || graph.Edges[0].Calls != want || graph.Edges[0].Received.Count != want || len(graph.Gaps) == 0 {
		m.t.Errorf("the whole history's graph: %s", body)
	}
}

func (m months) askThePages() {
	year := between("", m.end.Add(-365*day), m.end)
	var charts struct {
		Step  float64
		Total struct{ Rate []*float64 }
	}
	body := m.get("/ui/api/series?service=back"+year, &charts)
	unsteady := func(rate *float64) bool { return rate == nil || math.Abs(*rate/callsASecond-1) > 1e-3 }
	drawn := slices.DeleteFunc(charts.Total.Rate, unsteady)
	if charts.Step != (2*day).Seconds() || len(drawn) < min(len(m.up), 365)/3 {
		m.t.Errorf("a year's chart: %.2000s", body)
	}
	for _, route := range []string{"windows?", "windows?service=back", "services?", "changes?", "changes?service=back"} {
		if body := m.get("/ui/api/"+route+year, new(any)); strings.Count(body, `"measure"`) != strings.Count(body, `"measure":"errors"`) {
			m.t.Errorf("only the failures have changed: %s", body)
		}
	}

	// Every rate is the same at each age, however far that range is widened.
	for _, age := range ages[1 : len(ages)-1] {
		from, to := m.end.Add(-9*window), m.end.Add(-2*window)
		ranges := between("", from, to) + between("base_", from.Add(day-age), to.Add(day-age))
		for route, rows := range map[string]int{"breakdown?by=operation": 1, "values?key=tenant": 2} {
			var table struct {
				Rows []struct {
					Rate   float64
					Before struct{ Rate float64 }
				}
			}
			body := m.get("/ui/api/"+route+"&service=back"+ranges, &table)
			if len(table.Rows) != rows || !near(table.Rows[0].Before.Rate, table.Rows[0].Rate) {
				m.t.Errorf("%s against %s earlier: %.1500s", route, age, body)
			}
		}
		body := m.get("/ui/api/series?service=back"+between("", from.Add(day-age), to.Add(day-age)), &charts)
		if len(charts.Total.Rate) == 0 || slices.ContainsFunc(charts.Total.Rate, unsteady) {
			m.t.Errorf("the chart of %s earlier: %.1500s", age, body)
		}
		var profile struct {
			Cores  float64
			Before float64 `json:"cores_before"`
		}
		if body := m.get("/ui/api/profile?service=back"+ranges, &profile); !near(profile.Before, profile.Cores) {
			m.t.Errorf("a profile against %s earlier: %s", age, body)
		}
	}
}
