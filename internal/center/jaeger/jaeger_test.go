package jaeger

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/viewer"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

const (
	realID  = "008e0000000000000000000000abcdef"
	awkward = `put <img src=x> "é" /a%2Fb`
)

// oneTrace is an archive of one real trace.
type oneTrace func() *archive.Trace

func (a oneTrace) Search(_ context.Context, q archive.Query) (*archive.Results, error) {
	if q.Service != "back" || q.Errors || q.Operation != "" || q.MinDuration > 0 || q.Match != nil && !q.Match(a()) {
		return &archive.Results{}, nil
	}
	return &archive.Results{Traces: []*archive.Trace{a()}}, nil
}

func (oneTrace) SearchRings(context.Context, archive.RingQuery) (*archive.RingResults, error) {
	return &archive.RingResults{}, nil
}

func (a oneTrace) Get(_ context.Context, id span.TraceID) (*archive.Trace, error) {
	if id != a().TraceID {
		return nil, &archive.Miss{ID: id, Reasons: []archive.Reason{{Region: "r1", Why: "it is not in the ring"}}}
	}
	return a(), nil
}

func realTrace(at time.Time) *archive.Trace {
	id, td := span.TraceID{1: 0x8e, 13: 0xab, 14: 0xcd, 15: 0xef}, ptrace.NewTraces()
	rs := td.ResourceSpans().AppendEmpty()
	rs.Resource().Attributes().PutStr("service.name", "back")
	s := rs.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	s.SetTraceID(pcommon.TraceID(id))
	s.SetSpanID(pcommon.SpanID{7: 1})
	s.SetName("really")
	s.SetKind(ptrace.SpanKindServer)
	s.SetStartTimestamp(pcommon.NewTimestampFromTime(at))
	s.SetEndTimestamp(pcommon.NewTimestampFromTime(at.Add(3 * time.Millisecond)))
	s.Attributes().PutInt("big", math.MaxInt64)
	s.Attributes().PutDouble("nan", math.NaN())
	s.Attributes().PutEmptySlice("list").AppendEmpty().SetBool(true)
	s.Events().AppendEmpty().SetName("retry")
	link := s.Links().AppendEmpty()
	link.SetTraceID(pcommon.TraceID{15: 2})
	link.SetSpanID(pcommon.SpanID{7: 3})
	return &archive.Trace{TraceID: id, Parts: []archive.Part{{Region: "r1", Traces: td}}, Notes: []string{"r2 did not answer"}}
}

// center has five windows, that ended a few minutes ago, of which the third is lost. In each,
// front calls back 30 times: 24 times "get" in 10 ms, and 6 times an operation that fails in 200 ms.
type center struct {
	t        *testing.T
	url      string
	from, to time.Time
}

func newCenter(t *testing.T) *center {
	data, c := querytest.New(t, ledger.Config{}), &center{t: t}
	c.to = time.Now().Truncate(time.Minute).Add(-5 * time.Minute)
	c.from = c.to.Add(-5 * time.Minute)
	for m := range 5 {
		w := spool.Window{Start: c.from.Add(time.Duration(m) * time.Minute)}
		var traces []querytest.Trace
		for i := range 30 {
			trace := querytest.Call(uint64(m*100+i+1), "get", w.Start.Add(time.Second), 10*time.Millisecond, span.StatusUnset)
			if i < 6 {
				trace = querytest.Call(uint64(m*100+i+1), awkward, w.Start.Add(time.Second), 200*time.Millisecond, span.StatusError)
				trace.Spans[1].Attrs = []span.Attr{{Pair: span.NewPair("tenant", span.TypeString, "acme")}}
			}
			traces = append(traces, trace)
		}
		if w.Model = querytest.Fit(t, time.Minute, traces...); m == 2 {
			data.Lose("r1", w)
		} else {
			data.Deliver("r1", w)
		}
	}
	mux := http.NewServeMux()
	Mount(mux, data.Engine, oneTrace(func() *archive.Trace { return realTrace(c.from) }), prom.New(data.Engine, prom.Config{Window: time.Minute}))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	c.url = server.URL
	return c
}

func (c *center) raw(path string, status int) (string, http.Header) {
	c.t.Helper()
	resp, err := http.Get(c.url + path)
	if err != nil {
		c.t.Fatal(err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode != status {
		c.t.Fatalf("%s: %s, %v: %.300s", path, resp.Status, err, body)
	}
	return strings.TrimSpace(string(body)), resp.Header
}

func get[T any](c *center, path string) (answer T) {
	c.t.Helper()
	body, _ := c.raw(path, http.StatusOK)
	if err := json.Unmarshal([]byte(body), &answer); err != nil {
		c.t.Fatalf("%s: %v", path, err)
	}
	return answer
}

type traces struct {
	Data   []legacyTrace
	Errors []problem
}

func (c *center) search(params string) traces {
	c.t.Helper()
	return get[traces](c, c.searchPath(params))
}

func (c *center) searchPath(params string) string {
	return fmt.Sprintf("/api/traces?start=%d&end=%d&%s", c.from.UnixMicro(), c.to.UnixMicro(), params)
}

func (c *center) v3Range() string {
	return "query.startTimeMin=" + c.from.UTC().Format(time.RFC3339Nano) + "&query.start_time_max=" + c.to.UTC().Format(time.RFC3339)
}

func hasTag(tags []tag, key string, value any) bool {
	return slices.ContainsFunc(tags, func(t tag) bool { return t.Key == key && t.Value == value })
}

func TestLists(t *testing.T) {
	c := newCenter(t)
	name, _ := json.Marshal(awkward)
	links := `[{"parent":"front","child":"back","callCount":120}]`
	for path, want := range map[string]string{
		"/api/services":                                 `{"data":["back","front"],"total":2,"limit":0,"offset":0,"errors":null}`,
		"/api/services/back/operations":                 `{"data":["get",` + string(name) + `],`,
		"/api/services/a%2Fb/operations":                `{"data":[],`,
		"/api/operations?service=front":                 `{"data":[{"name":"GET /","spanKind":"server"}],`,
		"/api/operations?service=front&spanKind=client": `{"data":[],`,
		"/api/v3/services":                              `{"services":["back","front"]}`,
		"/api/v3/operations?service=front":              `{"operations":[{"name":"GET /","spanKind":"server"}]}`,
		"/api/dependencies?lookback=3600000&endTs=" + fmt.Sprint(time.Now().UnixMilli()): `{"data":` + links,
		"/api/dependencies?lookback=60000&endTs=" + fmt.Sprint(c.to.UnixMilli()):         `{"data":[{"parent":"front","child":"back","callCount":30}]`,
		"/api/dependencies?service=other":                                                `{"data":[],`,
		"/api/v3/dependencies":                                                           `{"dependencies":` + links,
	} {
		if got, _ := c.raw(path, http.StatusOK); !strings.HasPrefix(got, want) {
			t.Errorf("%s\n got %s\nwant %s", path, got, want)
		}
	}
	if _, header := c.raw("/api/dependencies", http.StatusOK); !strings.Contains(header.Get(api.WarningHeader), "is lost") {
		t.Errorf("the headers are %v", header)
	}
}

// The parameters are those of Grafana's Jaeger data source.
func TestSearch(t *testing.T) {
	c := newCenter(t)
	tags := func(object string) string { return "&tags=" + url.QueryEscape(object) }
	for params, want := range map[string][2]int{ // regenerated, real
		"service=back&limit=20":                                         {19, 1},
		"service=back&limit=1000&operation=&minDuration=&tags=":         {120, 1},
		"service=back&limit=1000&operation=" + url.QueryEscape(awkward): {24, 0},
		"service=back&minDuration=100ms&maxDuration=1.2s":               {24, 0},
		"service=back" + tags(`{"error":"true"}`):                       {24, 0},
		"service=front" + tags(`{"error":true}`):                        {0, 0},
		"service=back" + tags(`{"tenant":"acme","span.kind":"server"}`): {24, 0},
		"service=front" + tags(`{"tenant":"acme"}`):                     {0, 0},
		"service=back&tag=list:true":                                    {0, 1},
		"service=back&tag=otel.status_code:ERROR":                       {24, 0},
		"service=back&tag=event:retry":                                  {0, 1},
		"service=back&limit=5&tag=tracefold.synthetic:true":             {5, 0},
		"service=back&limit=5&tag=tracefold.synthetic:false":            {0, 1},
		"service=front&tag=cloud.region:r9":                             {0, 0},
	} {
		if want == [2]int{} { // with a lost window, that is not certain
			if body, _ := c.raw(c.searchPath(params), http.StatusNotFound); !strings.Contains(body, "but there may be some: r") {
				t.Errorf("%s: %s", params, body)
			}
			continue
		}
		var got [2]int
		answer := c.search(params)
		for _, trace := range answer.Data {
			warnings := strings.Join(slices.Concat(trace.Spans[0].Warnings), "\n")
			if synthetic := hasTag(trace.Processes["p1"].Tags, "tracefold.synthetic", true); synthetic != strings.Contains(warnings, viewer.Regenerated) {
				t.Fatalf("%s: a trace is marked wrongly: %+v", params, trace)
			} else if !synthetic {
				got[1]++
			} else if got[0]++; !strings.Contains(warnings, "is lost") {
				t.Fatalf("%s: the warnings are %q", params, warnings)
			}
		}
		if got != want {
			t.Errorf("%s: got %v, want %v; errors %v", params, got, want, answer.Errors)
		}
	}
}

func TestATraceIsTheSameBySearchAndByIDInBothAPIs(t *testing.T) {
	c := newCenter(t)
	found := c.search("service=back&limit=1&tag=error:true").Data[0]
	// Grafana sends a range in milliseconds, where Jaeger reads microseconds.
	again := get[traces](c, fmt.Sprintf("/api/traces/%s?start=%d&end=%d", found.TraceID, c.from.UnixMilli(), c.to.UnixMilli())).Data[0]
	found.Spans[0].Warnings, again.Spans[0].Warnings = nil, nil
	if fmt.Sprint(found.Spans, found.Processes) != fmt.Sprint(again.Spans, again.Processes) {
		t.Errorf("by search %+v\nby id %+v", found, again)
	}
	root, child := found.Spans[0], found.Spans[1]
	if child.References[0] != (reference{"CHILD_OF", found.TraceID, root.SpanID}) || child.Operation != awkward ||
		math.Abs(float64(child.Duration)-200_000) > 2200 || !hasTag(child.Tags, "error", true) || found.Processes[child.ProcessID].Service != "back" {
		t.Errorf("the child is %+v", child)
	}
	type wrapped struct{ Result json.RawMessage }
	td, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(get[wrapped](c, "/api/v3/traces/"+found.TraceID).Result)
	if err != nil || td.SpanCount() != 2 {
		t.Fatal(td.SpanCount(), err)
	}
	top := td.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0)
	if warnings, _ := top.Attributes().Get(keyWarnings); top.SpanID().String() != root.SpanID || !strings.Contains(warnings.AsString(), "regenerated") {
		t.Errorf("v3's top span is %s, with the warnings %s", top.SpanID(), warnings.AsString())
	}
	params := c.v3Range() + "&query.serviceName=back&query.attributes=" + url.QueryEscape(`{"tenant":"acme"}`)
	if td, err = new(ptrace.JSONUnmarshaler).UnmarshalTraces(get[wrapped](c, "/api/v3/traces?"+params).Result); err != nil || td.SpanCount() != 48 {
		t.Errorf("v3's search gives %d spans, %v", td.SpanCount(), err)
	}
	body, _ := c.raw("/api/v3/trace-summaries?query.searchDepth=1&"+params, http.StatusOK)
	for _, want := range []string{`{"summaries":[{"traceId":"f0`, `"rootServiceName":"front","rootOperationName":"GET / (regenerated)","minStartTimeUnixNano":"`,
		`"spanCount":2,"errorSpanCount":1,"orphanSpanCount":0,"services":[{"name":"back","spanCount":1,"errorSpanCount":1},{"name":"front",`} {
		if !strings.Contains(body, want) {
			t.Errorf("%s lacks %s", body, want)
		}
	}
}

func TestFieldCase26IDsInAnyFormAndMissesThatSayWhy(t *testing.T) {
	c := newCenter(t)
	for _, id := range []string{realID, realID[2:], strings.ToUpper(realID)} {
		trace := get[traces](c, "/api/traces/"+id).Data[0]
		s := trace.Spans[0]
		if trace.TraceID != realID || s.TraceID != realID || s.SpanID != "0000000000000001" || s.Duration != 3000 || s.Warnings[0] != "r2 did not answer" ||
			!hasTag(s.Tags, "big", "9223372036854775807") || !hasTag(s.Tags, "list", "[true]") || !hasTag(s.Logs[0].Fields, "event", "retry") ||
			s.References[0].Type != "FOLLOWS_FROM" || !hasTag(trace.Processes["p1"].Tags, "tracefold.region", "r1") {
			t.Errorf("%s: %+v", id, trace)
		}
		sent, _ := new(ptrace.JSONMarshaler).MarshalTraces(realTrace(c.from).Parts[0].Traces)
		if got, _ := c.raw("/api/v3/traces/"+id+"?rawTraces=true", http.StatusOK); got != `{"result":`+string(sent)+"}" {
			t.Errorf("v3 changed a real trace: %s", got)
		}
		if got, _ := c.raw("/api/v3/traces/"+id, http.StatusOK); !strings.Contains(got, "r2 did not answer") {
			t.Errorf("v3 does not say what a real trace may lack: %s", got)
		}
	}
	for _, path := range []string{"/api/traces/abc", "/api/v3/traces/abc"} {
		if body, _ := c.raw(path, http.StatusNotFound); !strings.Contains(body, "00000000000000000000000000000abc; r1: it is not in the ring") {
			t.Errorf("%s: %s", path, body)
		}
	}
	if both := get[traces](c, "/api/traces?traceID=abc&traceID="+realID); len(both.Data) != 1 || len(both.Errors) != 1 {
		t.Errorf("a hit and a miss: %+v", both)
	}
}

func TestFieldCase3AServerWithItsClientsIDGoesUnderIt(t *testing.T) {
	shared := realTrace(time.Now())
	spans := shared.Parts[0].Traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans()
	client, child := spans.AppendEmpty(), spans.AppendEmpty()
	client.SetKind(ptrace.SpanKindClient)
	client.SetSpanID(spans.At(0).SpanID())
	child.SetSpanID(pcommon.SpanID{7: 2})
	child.SetParentSpanID(client.SpanID())
	got := fromArchive(shared).legacy().Spans
	server, caller, leaf := got[0], got[1], got[2]
	if server.References[0].SpanID != caller.SpanID || leaf.References[0].SpanID != server.SpanID || server.SpanID == leaf.SpanID || server.SpanID == caller.SpanID {
		t.Errorf("%+v", got)
	}
}

func TestMonitor(t *testing.T) {
	c := newCenter(t)
	params := fmt.Sprintf("?service=back&endTs=%d&lookback=240000&step=60000&ratePer=600000&quantile=0.95", c.to.UnixMilli())
	for path, want := range map[string]string{
		"calls" + params:                             "service_call_rate back: 0.5 0.5 NaN 0.5 0.5",
		"errors" + params:                            "service_error_rate back: 0.2 0.2 NaN 0.2 0.2",
		"latencies" + params:                         "service_latencies back: 2e+02 2e+02 NaN 2e+02 2e+02",
		"calls" + params + "&spanKind=client":        "service_call_rate",
		"errors" + params + "&groupByOperation=true": "service_operation_error_rate back get: 0 0 NaN 0 0 back " + awkward + ": 1 1 NaN 1 1",
	} {
		answer := get[family](c, "/api/metrics/"+path)
		got := answer.Name
		for _, m := range answer.Metrics {
			for _, l := range m.Labels {
				got += " " + l["value"]
			}
			got += ":"
			for _, p := range m.Points {
				got += strings.Replace(fmt.Sprintf(" %.2g", p.Gauge.Value), "%!g(string=Na)", "NaN", 1)
			}
		}
		if got != want {
			t.Errorf("%s\n got %s\nwant %s", path, got, want)
		}
	}
}

func TestBadRequests(t *testing.T) {
	c := newCenter(t)
	for _, path := range []string{
		"traces/xyz", "v3/traces/xyz", "traces?limit=-1", "traces?limit=99999", "traces?start=9&end=1", "traces?tags=error", "traces?tag=error",
		"traces?minDuration=5", "traces?minDuration=2s&maxDuration=1s", "traces?service=%zz", "operations", "dependencies?endTs=now",
		"v3/traces?query.startTimeMin=today", "v3/traces?query.filter=x", "metrics/calls", "metrics/latencies?service=a",
		"metrics/calls?service=a&step=0", "metrics/calls?service=a&step=1", "metrics/calls?service=a&spanKind=x",
	} {
		if body, _ := c.raw("/api/"+path, http.StatusBadRequest); !strings.Contains(body, "invalid query: ") {
			t.Errorf("%s: %s", path, body)
		}
	}
	if body, _ := c.raw("/api/v3/traces?query.serviceName=nobody&"+c.v3Range(), http.StatusNotFound); !strings.Contains(body, "is lost") {
		t.Errorf("an empty search: %s", body)
	}
}

func TestALargeAnswerIsCutWithAWarning(t *testing.T) {
	large := realTrace(time.Now())
	spans := large.Parts[0].Traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans()
	for range maxSpans / 2 {
		spans.AppendEmpty()
	}
	found, notes := convert(slices.Repeat([]*archive.Trace{large}, 5), fromArchive)
	if len(found) != 2 || len(notes) != 1 || !strings.HasPrefix(notes[0], "3 traces were left out") {
		t.Errorf("%d traces, %q", len(found), notes)
	}
}
