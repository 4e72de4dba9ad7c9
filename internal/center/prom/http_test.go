package prom_test

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"tracefold/internal/center/prom"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

const awkward = `SELECT "a\b" <script>{é}</script>` + "\n.*"

// small has 60 good and 6 failed calls a minute for 10 minutes, and one with an awkward name.
func small(t *testing.T, cfg prom.Config) *center {
	c := newCenter(t, cfg)
	for m := range 10 {
		c.Deliver("r1", c.window(m, c.calls(m, 60, "get", span.StatusOK), c.calls(m, 6, "put", span.StatusError), c.calls(m, 1-min(m, 1), awkward, 0)))
	}
	return c
}

func TestQueriesOfGrafanaAndJaeger(t *testing.T) {
	c := small(t, prom.Config{})
	const server = `span_kind="SPAN_KIND_SERVER"`
	for expr, want := range map[string]float64{
		// The service graph and its table.
		`sum by (client, server) (rate(traces_service_graph_request_total[300s]))`:                                                 1.1,
		`sum by (client, server) (rate(traces_service_graph_request_failed_total{server="back"}[300s]))`:                           0.1,
		`sum by (client, server) (rate(traces_service_graph_request_server_seconds_sum{client="front"}[300s]))`:                    0.011,
		`group by (client, connection_type, server) (traces_service_graph_request_server_seconds_bucket)`:                          1,
		`histogram_quantile(0.9, sum(rate(traces_service_graph_request_server_seconds_bucket[5m])) by (le, client, server))`:       0.01,
		`topk(1, sum(rate(traces_spanmetrics_calls_total{service="back"}[5m])) by (span_name))`:                                    1,
		`histogram_quantile(.9, sum(rate(traces_spanmetrics_latency_bucket{span_name=~"put",` + server + `}[5m])) by (le))`:        0.01,
		`sum(rate(traces_service_graph_request_server_seconds_bucket[5m])) / sum(0+rate({__name__=~".*_seconds_bucket"}[5m]))`:     1,
		`sum(rate(traces_span_metrics_calls{service_name =~ "back", span_kind =~ "SPAN_KIND_SERVER"}[10m])) by (service_name)`:     1.1,
		`histogram_quantile(0.95, sum(rate(traces_span_metrics_duration_bucket{service_name=~"back"}[10m])) by (service_name,le))`: 10,
		`sum(rate(` + failed + `[5m])) / sum(rate(` + calls + `[5m]))`:                                                             1.0 / 11,
		`sum without (span_name, status_code) (increase(` + calls + `[2m] @ 1583143380))`:                                          132,
		`sum(increase(` + calls + `[1m*2]))`:                                        132,
		`absent(traces_span_metrics_calls_total{service_name="nobody"})`:            1,
		`count({__name__=~"traces.*calls.*", span_name="get"})`:                     2,
		`count(traces_span_metrics_calls_total{job="", span_name="get"})`:           1,
		`absent(traces_span_metrics_calls_total{job="x"})`:                          1,
		`max_over_time(tracefold_window_spans[1h])`:                                 134,
		fmt.Sprintf(`traces_span_metrics_calls_total{span_name=%q}`, awkward):       1,
		`sum(sum by (span_name) (` + failed + `)) + -sum(` + failed + ` offset 1m)`: 6,
	} {
		if got := c.value(expr, c.at(10)); math.Abs(got-want) > 0.011*want {
			t.Errorf("%s is %v, want %v", expr, got, want)
		}
	}
	if v, _, _, err := c.Query(t.Context(), "1+1", time.Unix(4, 0)); err != nil || v.(*model.Scalar).Value != 2 {
		t.Errorf("Grafana's health check gives %v, %v", v, err)
	}
	h := c.vector(`sum(increase(traces_spanmetrics_latency{service="back"}[1m]))`, c.at(10))[0].Histogram
	if b := h.Buckets; h.Count != 66 || len(b) != 1 || b[0].Lower > 0.0101 || b[0].Upper < 0.0099 {
		t.Errorf("the native histogram is %v", h)
	}
}

func TestLabelsAndSeries(t *testing.T) {
	c, ctx := small(t, prom.Config{}), t.Context()
	var never time.Time
	for _, test := range []struct {
		label, match string
		from         time.Time
		want         []string
	}{
		{"service_name", "", never, []string{"back", "front"}},
		{"region", "", never, []string{"r1"}},
		{"client", "", never, []string{"front"}},
		{"nothing", "", never, nil},
		{"span_name", calls, never, []string{awkward, "get", "put"}},
		{"span_name", calls, c.at(2), []string{"get", "put"}},
		{"span_name", failed, never, []string{"put"}},
		{"server", `{client="front"}`, never, []string{"back"}},
		{"__name__", `{state="lost"}`, never, []string{"tracefold_window_state"}},
	} {
		values, _, _, err := c.LabelValues(ctx, test.label, strings.FieldsFunc(test.match, func(rune) bool { return false }), test.from, never)
		if err != nil || fmt.Sprint(values) != fmt.Sprint(test.want) {
			t.Errorf("%s of %s: %q, %v", test.label, test.match, values, err)
		}
	}
	names, _, _, err := c.LabelNames(ctx, []string{calls}, never, never)
	if text := fmt.Sprint(names); !strings.Contains(text, "service_name, service_namespace, service_version, span_kind, span_name, status_code") || strings.Contains(text, "client") {
		t.Errorf("the labels are %v, %v", names, err)
	}
	series, _, _, err := c.Series(ctx, []string{failed, failed}, c.at(0), c.at(10))
	if v := c.vector(failed, c.at(10)); err != nil || len(series) != 1 || !series[0].Equal(model.LabelSet(v[0].Metric)) {
		t.Errorf("the series are %v, %v", series, err)
	}
	series, warnings, _, err := c.Series(ctx, []string{"traces_spanmetrics_latency"}, never, never, v1.WithLimit(1))
	if err != nil || len(series) != 1 || len(warnings) != 1 {
		t.Errorf("Grafana's probe for native histograms gives %v, %v, %v", series, warnings, err)
	}
	metadata, err := c.Metadata(ctx, "", "")
	if err != nil || metadata["traces_spanmetrics_latency"][0].Type != v1.MetricTypeHistogram {
		t.Errorf("the metadata is %v, %v", metadata, err)
	}
	all, _, _, _ := c.LabelValues(ctx, "__name__", nil, never, never)
	for _, name := range all {
		ofClients := strings.Contains(string(name), "client") || strings.Contains(string(name), "_sent_") || strings.Contains(string(name), "_polls_")
		if len(c.vector(string(name), c.at(10))) == 0 && !ofClients { // there is no client span
			t.Errorf("%s is listed, but has no series", name)
		}
	}
	if _, err := c.Buildinfo(ctx); err != nil || len(all) < 20 {
		t.Errorf("%d names, %v", len(all), err)
	}
}

func TestBadAndLargeQueriesAreRefusedClearly(t *testing.T) {
	c := small(t, prom.Config{MaxSamples: 1000})
	for expr, want := range map[string]string{
		"sum(":                                 "bad_data",
		strings.Repeat("1+", 40_000) + "1":     "bytes long",
		"traces_spanmetrics_latency_bucket":    "too many samples",
		"count_over_time(" + calls + "[10y])":  "over 100000 windows",
		"max_over_time(" + calls + "[1y:1ms])": "over 100000 steps",
		`label_join(label_replace(vector(1), "a", "$1$1$1$1$1$1$1$1$1", "a", "(.*)"), "a", ""` + strings.Repeat(`, "a"`, 8) + ")": "copy a label",
		strings.Repeat(calls+"+", 200) + calls:          "selectors",
		calls + " + on (region) " + calls:               "duplicate series",
		`rate({__name__=~"traces_service.*total"}[1m])`: "same labelset",
	} {
		_, _, _, err := c.Query(t.Context(), expr, c.at(10))
		var refusal *v1.Error
		if !errors.As(err, &refusal) || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60s: got %v, want %q", expr, err, want)
		}
	}
	for path, want := range map[string]int{
		"query?query=1&time=soon":                              400,
		"query?query=1&limit=-1":                               400,
		"query?query=%zz":                                      400,
		"query_range?query=1&start=0&end=1":                    400,
		"query_range?query=1&start=2&end=1&step=1":             400,
		"query_range?query=1&start=0&end=1&step=0":             400,
		"query_range?query=1&start=0&end=1e9&step=1":           400,
		"query_range?query=nothing&start=0&end=11000.5&step=1": 200, "format_query?query=sum(x)": 200, "format_query?query=sum(": 400, "metadata?limit=x": 400,
		"labels?start=-292273086-05-16T16:47:06Z&end=292277025-08-18T07:12:54.999999999Z": 200,
		"label/service/values?start=-9223309901257974&end=9223309901257974":               200,
		"series": 400, "labels?match[]={": 400,
		"query?query=rate(traces_spanmetrics_calls_total[200y])&time=1583143800":         200,
		"query?query=traces_spanmetrics_calls_total&time=-5e11":                          200,
		"query?query=traces_spanmetrics_calls_total&time=5e11":                           200,
		"query_range?query=traces_spanmetrics_calls_total&start=-1e11&end=1e11&step=1e8": 200,
	} {
		resp, err := http.Get(c.url + "/api/v1/" + path)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(resp.Body)
		if resp.Body.Close(); resp.StatusCode != want {
			t.Errorf("%s: %s, %.200s", path, resp.Status, body)
		}
	}
}

func TestATimeoutStopsAQuery(t *testing.T) {
	c := newCenter(t, prom.Config{})
	_, _, _, err := c.Query(t.Context(), strings.Repeat("max_over_time(sin(vector(time()))[90s:1ms])+", 100)+"1", c.at(0), v1.WithTimeout(time.Millisecond))
	var refusal *v1.Error
	if !errors.As(err, &refusal) || !strings.Contains(refusal.Detail, "longer than its timeout") {
		t.Errorf("got %v", err)
	}
}

func TestPromtool(t *testing.T) {
	testenv.Program(t, "promtool")
	c := small(t, prom.Config{})
	from, to := fmt.Sprint(c.at(1).Unix()), fmt.Sprint(c.at(10).Unix())
	for want, args := range map[string][]string{
		`{span_name="put"} => 30 @[1583143800]`:                           {"instant", "--time", to, c.url, "sum by (span_name) (increase(" + failed + "[5m]))"},
		"{} =>\n0.1 @[1583143260]\n0.1 @[1583143560]\n":                   {"range", "--start", from, "--end", to, "--step", "5m", c.url, "sum(rate(" + failed + "[1m]))"},
		`client="front", client_region="r1", region="r1", server="back"}`: {"series", "--start", from, "--end", to, "--match", "traces_service_graph_request_total", c.url},
		"back\nfront\n": {"labels", "--start", from, "--end", to, c.url, "service"},
	} {
		out, err := exec.Command("promtool", slices.Concat([]string{"query"}, args)...).CombinedOutput()
		if err != nil || !strings.Contains(string(out), want) {
			t.Errorf("promtool query %s: %v\n%s", args[0], err, out)
		}
	}
}
