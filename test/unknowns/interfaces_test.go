package unknowns

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/pprof/profile"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/base/clock"
	"tracefold/internal/model"
)

// asking is one question to one interface: what it answered, what it said of that, and the truth.
type asking struct {
	*history
	question
	routes    http.Handler
	url       string
	got, want figures
	marks     []string  // one that names regions is about those alone
	flagged   figures   // those that have a mark of their own
	drawnTo   time.Time // a graph's last point
}

// point wants one more in a graph at a window's end. A graph may end before windows that are on their way, which is not to draw them as zero.
func (a *asking) point(window int, key ...any) {
	key = append(key, at(window+1))
	a.want.add(1, key...)
	for region := range regions {
		if a.has(cutLink, region, window) && a.drawnTo.Before(at(window+1)) {
			a.flagged.add(1, key...)
		}
	}
}

// interfaces has the ways to ask. Each first drops the filters that it lacks.
var interfaces = []struct {
	name  string
	needs reads
	ask   func(*asking)
}{
	{"operations", sumsOnly, (*asking).operations},
	{"windows", sumsOnly, (*asking).windows},
	{"edges", calls, (*asking).edges},
	{"profiles", models, (*asking).profileTotals},
	{"pprof", models, (*asking).pprof},
	{"export", models | traces, (*asking).export},
	{"PromQL by window", sumsOnly, (*asking).promWindows},
	{"PromQL over a range", sumsOnly, (*asking).promRange},
	{"PromQL's graph", calls, (*asking).promGraph},
	{"Jaeger's search", models | traces, (*asking).search},
	{"Jaeger's dependencies", calls, (*asking).dependencies},
	{"Jaeger's monitor", sumsOnly, (*asking).monitor},
}

// get takes pairs of names and values, and leaves out the empty ones. It decodes the body into answer, unless that is nil.
func (a *asking) get(path string, answer any, params ...any) []byte {
	values := url.Values{}
	for i := 0; i < len(params); i += 2 {
		if text := fmt.Sprint(params[i+1]); text != "" {
			values.Add(params[i].(string), text)
		}
	}
	a.url = path + "?" + values.Encode()
	w := httptest.NewRecorder()
	a.routes.ServeHTTP(w, httptest.NewRequest(http.MethodGet, a.url, nil))
	if a.marks = append(a.marks, w.Header()["Tracefold-Warning"]...); w.Code != http.StatusOK {
		a.marks = append(a.marks, fmt.Sprint("status ", w.Code, ": ", w.Body))
		return nil
	}
	if answer != nil {
		must(0, json.Unmarshal(w.Body.Bytes(), answer))
	}
	return w.Body.Bytes()
}

func (q question) regionName() string {
	if q.region < 0 {
		return ""
	}
	return regionName(q.region)
}

func (a *asking) api(route string, answer any, more ...any) []byte {
	if a.tenant != nil {
		more = append(more, "where", "tenant="+*a.tenant)
	}
	body := a.get("/tracefold/v1/"+route, answer, append(more, "from", at(a.from).Unix(), "to", at(a.to).Unix(), "region", a.regionName(), "service", a.service, "operation", a.operation)...)
	var lacks struct {
		Gaps, Incomplete []struct{ Region, Start, End, State, Reason string }
	}
	if answer != nil && body != nil {
		must(0, json.Unmarshal(body, &lacks))
	}
	for _, run := range append(lacks.Gaps, lacks.Incomplete...) {
		a.marks = append(a.marks, fmt.Sprint(run))
	}
	return body
}

// folded takes a row with a folded name as a mark of a list, if the question does not name what was folded.
func (a *asking) folded(region string, names ...string) {
	for _, name := range names {
		if strings.HasPrefix(name, "(other") || strings.Contains(name, "{id}") {
			a.marks = append(a.marks, region+" has a row for "+name)
		}
	}
}

type row struct {
	Region, Service, Operation, Caller, Callee string
	Count, Errors, Calls, Failed, Samples      float64
	P50                                        float64 `json:"p50_ns"`
	Dimensions                                 map[string]string
	Coarsened                                  bool
	MayBeLow                                   bool `json:"may_be_low"`
	Unknown                                    bool `json:"dimensions_unknown"`
}

func (a *asking) operations() {
	var answer struct{ Operations []row }
	by := pick(a.Rand, "", "", "tenant")
	a.api("operations", &answer, "by", by)
	rows := map[[4]string][]*sent{}
	for _, s := range a.spansOf(a.question) {
		key := [4]string{regionName(s.region), s.service, s.name, map[string]string{"tenant": s.tenant}[by]}
		a.want.one(s.failed, key)
		rows[key] = append(rows[key], s)
	}
	for key, spans := range rows {
		a.want.add(float64(median(spans)), key, "median")
	}
	for _, r := range answer.Operations {
		key := [4]string{r.Region, r.Service, r.Operation, r.Dimensions["tenant"]}
		a.got.add(r.Count, key)
		a.got.add(r.Errors, key, "failed")
		a.got.add(r.P50, key, "median")
		if a.folded(r.Region, r.Service, r.Operation); r.Unknown {
			a.marks = append(a.marks, r.Region+" has a row whose dimensions are unknown")
		}
		if r.MayBeLow || r.Coarsened {
			a.flagged.one(true, key)
			a.flagged.add(1, key, "median")
		}
	}
	if by != "" && a.tenant == nil {
		a.tenant = new(by) // it needed the key
	}
}

func (a *asking) windows() {
	a.operation, a.tenant = "", nil
	var answer struct {
		Windows []struct {
			Region, State string
			Start         time.Time
			Spans         float64
			Services      []model.Coarsened `json:"coarsened_services"`
			Incomplete    []string
		}
	}
	a.api("windows", &answer)
	for _, s := range a.spansOf(a.question) {
		a.want.add(1, regionName(s.region), at(s.window()))
	}
	for _, w := range answer.Windows {
		coarsened := slices.ContainsFunc(w.Services, func(c model.Coarsened) bool { return !c.OnlyShared() })
		if a.got.add(w.Spans, w.Region, w.Start); w.State != "applied" || coarsened || len(w.Incomplete) > 0 {
			a.flagged.add(1, w.Region, w.Start)
		}
	}
}

func (a *asking) edges() {
	a.operation, a.tenant = "", nil
	var answer struct{ Edges []row }
	a.api("edges", &answer, "callers", a.callers)
	for _, s := range a.callsOf(a.question) {
		a.want.one(s.failed || s.parent.failed, s.parent.service, s.service, "in", s.region)
	}
	for _, r := range answer.Edges {
		key := []any{r.Caller, r.Callee, "in", r.Region[1:]}
		a.got.add(r.Calls, key...)
		a.got.add(r.Failed, append(key, "failed")...)
		if a.folded("", r.Caller, r.Callee); r.MayBeLow || r.Coarsened {
			a.flagged.one(true, key...)
		}
	}
}

func (a *asking) profileTotals() {
	a.operation, a.tenant = "", nil
	var answer struct{ Profiles []row }
	a.api("profiles", &answer)
	for _, p := range a.profilesOf(a.question) {
		a.want.add(float64(p.samples), regionName(p.region), p.service)
	}
	for _, r := range answer.Profiles {
		a.got.add(r.Samples, r.Region, r.Service)
		a.folded(r.Region, r.Service)
	}
}

func (a *asking) pprof() {
	a.operation, a.tenant = "", nil
	for _, p := range a.profilesOf(a.question) {
		a.want.add(float64(p.samples), p.function)
	}
	if body := a.api("profile", nil); body != nil {
		merged := must(profile.ParseData(body))
		for _, s := range merged.Sample {
			a.got.add(float64(s.Value[0]), s.Location[0].Line[0].Function.Name)
		}
		a.marks = merged.Comments // its clients show no headers
	}
}

// regenerated counts the spans that a question is about in OTLP/JSON, and wants all that were sent.
func (a *asking) regenerated(lines []byte) {
	for line := range bytes.Lines(lines) {
		for _, rs := range must(new(ptrace.JSONUnmarshaler).UnmarshalTraces(line)).ResourceSpans().All() {
			resource := rs.Resource().Attributes().AsRaw()
			service, region := resource["service.name"].(string), resource["cloud.region"].(string)
			for _, ss := range rs.ScopeSpans().All() {
				for _, s := range ss.Spans().All() {
					tenant, _ := s.Attributes().AsRaw()["tenant"].(string)
					window := int(s.EndTimestamp().AsTime().Sub(at(0)) / time.Minute)
					if a.inRange(window) && a.inRegion(int(region[1]-'0')) && a.names(service, s.Name()) && a.hasTenant(tenant) {
						a.got.one(s.Status().Code() == ptrace.StatusCodeError, region, window, service, s.Name())
						a.folded(region, service, s.Name())
					}
				}
			}
		}
	}
	for _, s := range a.spansOf(a.question) {
		a.want.one(s.failed, regionName(s.region), s.window(), s.service, s.name)
	}
}

func (a *asking) export() { a.regenerated(a.api("export", nil)) }

func (a *asking) search() {
	tags := map[string]string{"tracefold.synthetic": "true", "cloud.region": a.regionName()}
	if a.tenant != nil && *a.tenant != "" {
		tags["tenant"] = *a.tenant
	} else {
		a.tenant = nil
	}
	var answer struct{ Result json.RawMessage }
	a.get("/api/v3/traces", &answer, "query.service_name", a.service, "query.operation_name", a.operation, "query.attributes", string(must(json.Marshal(tags))),
		"query.start_time_min", at(a.from).Format(time.RFC3339), "query.start_time_max", at(a.to).Format(time.RFC3339), "query.search_depth", 10_000)
	if n := len(a.marks); n > 0 && strings.HasPrefix(a.marks[n-1], "status 404") && !strings.Contains(a.marks[n-1], "there may be some") {
		a.marks = a.marks[:n-1] // it is how this API says that there are none
	}
	a.regenerated(answer.Result)
}

func (a *asking) dependencies() {
	a.question = question{from: a.from, to: a.to, region: -1}
	var answer struct {
		Data []struct {
			Parent, Child string
			CallCount     float64
		}
	}
	a.get("/api/dependencies", &answer, "endTs", at(a.to).UnixMilli(), "lookback", (a.to-a.from)*60_000)
	for _, s := range a.callsOf(a.question) {
		a.want.add(1, s.parent.service, s.service)
	}
	for _, d := range answer.Data {
		a.got.add(d.CallCount, d.Parent, d.Child)
		a.folded("", d.Parent, d.Child)
	}
}

func (a *asking) monitor() {
	if a.question = (question{from: a.from, to: a.to, region: -1, service: a.service}); a.service == "" {
		a.service = "shop"
	}
	var answer struct {
		Metrics []struct {
			MetricPoints []struct {
				GaugeValue struct{ DoubleValue any }
				Timestamp  time.Time
			}
		}
	}
	a.get("/api/metrics/calls", &answer, "service", a.service, "endTs", at(a.to).UnixMilli(), "lookback", (a.to-a.from-1)*60_000, "step", 60_000, "ratePer", 60_000)
	for _, m := range answer.Metrics {
		for _, p := range m.MetricPoints {
			if rate, ok := p.GaugeValue.DoubleValue.(float64); ok {
				a.got.add(60*rate, p.Timestamp)
			} else {
				a.flagged.add(1, p.Timestamp)
			}
			a.drawnTo = p.Timestamp
		}
	}
	for _, s := range a.spansOf(a.question) {
		if !s.client {
			a.point(s.window())
		}
	}
}

// graph asks for the increase of a counter over so many minutes, at each window's end from one on. It takes labels with their
// values as get does. The figures are by the labels in by, and the time.
func (a *asking) graph(counter string, over, first int, by []string, matchers ...string) {
	var selector []string
	for i := 0; i < len(matchers); i += 2 {
		if matchers[i+1] != "" || matchers[i] == "tenant" {
			selector = append(selector, fmt.Sprintf("%s=%q", matchers[i], matchers[i+1]))
		}
	}
	var answer struct {
		Warnings, Infos []string
		Data            struct {
			Result []struct {
				Metric map[string]string
				Values [][2]any
			}
		}
	}
	text := fmt.Sprintf("sum by (%s) (increase(%s{%s}[%dm]))", strings.Join(by, ","), counter, strings.Join(selector, ","), over)
	a.get("/api/v1/query_range", &answer, "query", text, "start", at(first+1).Unix(), "end", at(a.to).Unix(), "step", 60)
	// Nothing was sent before the history, so that warning excuses no difference.
	answer.Warnings = slices.DeleteFunc(answer.Warnings, func(w string) bool { return strings.Contains(w, "has no history before") })
	a.marks = append(append(a.marks, answer.Warnings...), answer.Infos...)
	for _, series := range answer.Data.Result {
		var key []any
		for _, label := range by {
			key = append(key, series.Metric[label])
		}
		for _, point := range series.Values {
			end := time.Unix(int64(point[0].(float64)), 0).UTC()
			a.drawnTo = clock.Later(a.drawnTo, end)
			if n := must(strconv.ParseFloat(point[1].(string), 64)); n > 0 {
				a.got.add(n, append(key, end)...)
				a.folded(series.Metric["region"], series.Metric["service"], series.Metric["span_name"], series.Metric["client"], series.Metric["server"])
			}
		}
	}
}

func (a *asking) spanMetrics(over, first int, window func(*sent) int) {
	matchers := []string{"region", a.regionName(), "service", a.service, "span_name", a.operation}
	if a.tenant != nil {
		matchers = append(matchers, "tenant", *a.tenant)
	}
	by := []string{"region", "service", "span_name"}[:a.IntN(4)]
	a.graph("traces_spanmetrics_calls_total", over, first, by, matchers...)
	for _, s := range a.spansOf(a.question) {
		a.point(window(s), []any{regionName(s.region), s.service, s.name}[:len(by)]...)
	}
}

func (a *asking) promWindows() { a.spanMetrics(1, a.from, (*sent).window) }

func (a *asking) promRange() { a.spanMetrics(a.to-a.from, a.to-1, func(*sent) int { return a.to - 1 }) }

func (a *asking) promGraph() {
	a.operation, a.tenant = "", nil
	matchers := []string{"server", a.service, "region", a.regionName()}
	if a.service != "" && !a.callers {
		matchers = []string{"client", a.service, "client_region", a.regionName()}
	}
	a.graph("traces_service_graph_request_total", 1, a.from, []string{"client", "server"}, matchers...)
	for _, s := range a.callsOf(a.question) {
		a.point(s.window(), s.parent.service, s.service)
	}
}
