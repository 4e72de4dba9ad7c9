package tempo_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/grafana/tempo"
	"tracefold/internal/center/grafana/tempo/tempotest"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
	"tracefold/internal/span/search"
)

var realID = span.TraceID{1: 0x8e, 15: 0xef}

// oneTrace is an archive that offers its one trace to every search, so that the answer depends on package tempo alone.
type oneTrace struct {
	at       time.Time
	stored   bool                // and not in the rings
	covered  archive.RingResults // without traces
	lacks    []string            // the notes of its trace
	asked    []archive.RingQuery
	rootless bool // the part of r1 is missing
	counts   bool
}

// CountRings refuses, as it does for a viewer. If counts is set, each region's whole rings have one span, in the first step.
func (a *oneTrace) CountRings(_ context.Context, counts map[string]search.Count) (all []archive.RegionCounts, _ error) {
	if !a.counts {
		return nil, query.ErrForbidden
	}
	for region := range counts {
		all = append(all, archive.RegionCounts{Region: region, Counts: search.Counts{Share: 1, Unbroken: true, Groups: [][]search.Label{{}}, Cells: []search.Cell{{Seen: 1, Spans: 1}}}})
	}
	return all, nil
}

// trace has the root "order" of shop in r1. Its children are "stock", and in r2 the failed "pay" of bank, whose child is "query".
func (a *oneTrace) trace() *archive.Trace {
	t := &archive.Trace{TraceID: realID, Notes: a.lacks}
	for _, region := range []string{"r1", "r2"} {
		td := ptrace.NewTraces()
		rs := td.ResourceSpans().AppendEmpty()
		rs.Resource().Attributes().PutStr("service.name", map[string]string{"r1": "shop", "r2": "bank"}[region])
		rs.Resource().Attributes().PutStr("cloud.region", "eu-"+region)
		rs.ScopeSpans().AppendEmpty().Scope().SetName("lib")
		t.Parts = append(t.Parts, archive.Part{Region: region, Traces: td})
	}
	add := func(part int, id, parent byte, name string, from, to time.Duration) ptrace.Span {
		s := t.Parts[part].Traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans().AppendEmpty()
		s.SetTraceID(pcommon.TraceID(realID))
		s.SetSpanID(pcommon.SpanID{7: id})
		s.SetParentSpanID(pcommon.SpanID{7: parent})
		s.SetName(name)
		s.SetStartTimestamp(pcommon.NewTimestampFromTime(a.at.Add(from * time.Millisecond)))
		s.SetEndTimestamp(pcommon.NewTimestampFromTime(a.at.Add(to * time.Millisecond)))
		s.Attributes().PutInt("n", int64(id))
		return s
	}
	root := add(0, 1, 0, "order", 0, 100)
	root.SetKind(ptrace.SpanKindServer)
	_ = root.Attributes().FromRaw(map[string]any{"n": 1, "order.id": "ORD-1", "gift": true, "a b/c": 0.5, "nan": math.NaN(), "list": []any{"x", 7}, "bad": "\xff"})
	add(0, 2, 1, "stock", 1, 11)
	pay := add(1, 3, 1, "pay", 20, 90)
	pay.Status().SetCode(ptrace.StatusCodeError)
	pay.Status().SetMessage("declined")
	pay.Events().AppendEmpty().SetName("retry")
	add(1, 4, 3, "query", 80, 150)
	if a.rootless {
		t.Parts = t.Parts[1:]
	}
	return t
}

func (a *oneTrace) Search(_ context.Context, q archive.Query) (*archive.Results, error) {
	if a.stored {
		q.Match(a.trace())
	}
	return &archive.Results{}, nil
}

func (a *oneTrace) SearchRings(_ context.Context, q archive.RingQuery) (*archive.RingResults, error) {
	if a.asked = append(a.asked, q); !a.stored {
		q.Match(a.trace())
	}
	return &a.covered, nil
}

func (a *oneTrace) Get(_ context.Context, id span.TraceID) (*archive.Trace, error) {
	if id != realID {
		return nil, &archive.Miss{ID: id, Reasons: []archive.Reason{{Region: "r1", Why: "its link is down"}}}
	}
	return a.trace(), nil
}

func (*oneTrace) Examples(context.Context, archive.ExampleQuery) ([]archive.Example, error) {
	return nil, nil
}

// center has six windows in each of two regions, and r2 has lost its third. In each window but the fifth, front calls back 30 times:
// 24 times "get" in 10 ms, and 6 times "put", which fails in 300 ms. The fifth has no "put".
type center struct {
	tempotest.Client
	*oneTrace
	from, to time.Time
}

// newCenter takes how long a window may be late before it is overdue.
func newCenter(t *testing.T, grace time.Duration) *center {
	data, c := querytest.New(t, ledger.Config{}), &center{}
	c.from = time.Now().Truncate(12 * time.Minute).Add(-24 * time.Minute) // each step that the tests use begins here
	c.to, c.oneTrace = c.from.Add(6*time.Minute), &oneTrace{at: c.from}
	for m := range 12 {
		w, region := spool.Window{Start: c.from.Add(time.Duration(m/2) * time.Minute)}, fmt.Sprint("r", 1+m%2)
		var traces []querytest.Trace
		for i := range 30 {
			trace := querytest.Call(uint64(m*100+i+1), "get", w.Start.Add(time.Second), 10*time.Millisecond, span.StatusUnset)
			if i < 6 && m/2 == 4 {
				continue
			} else if i < 6 {
				trace = querytest.Call(uint64(m*100+i+1), "put", w.Start.Add(time.Second), 300*time.Millisecond, span.StatusError)
				s := &trace.Spans[1]
				s.Attrs = []span.Attr{{Pair: span.NewPair("tenant", span.TypeString, "acme")}, {Pair: span.NewPair("http.status_code", span.TypeInt, "\xf7\x01\x00\x00\x00\x00\x00\x00")}}
				s.Derive()
			}
			traces = append(traces, trace)
		}
		if w.Model = querytest.Fit(t, time.Minute, traces...); m == 5 {
			data.Lose(region, w)
		} else {
			data.Deliver(region, w)
		}
	}
	return c.serve(t, data, grace)
}

func (c *center) serve(t *testing.T, data *querytest.Center, grace time.Duration) *center {
	mux := http.NewServeMux()
	tempo.Mount(mux, grafana.Source{Engine: data.Engine, Metrics: prom.New(data.Engine, prom.Config{Window: time.Minute, Grace: grace})}, c.oneTrace)
	c.Client = tempotest.Client{T: t, Handler: mux}
	return c
}

func (c *center) during(more ...any) []any {
	return append([]any{"start", c.from.Unix(), "end", c.to.Unix()}, more...)
}

func (c *center) search(q string, more ...any) tempotest.Search {
	c.T.Helper()
	return tempotest.Get[tempotest.Search](c.Client, "search", c.during(append(more, "q", q)...)...)
}

func TestEachPartOfTraceQLSelectsItsSpans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		const all = "order stock pay query"
		for q, want := range map[string]string{
			``: all, `{}`: all, `{ true }`: all, `{ false }`: "", "\ufeff{\u00a0name=`pay` } // why\n": "pay", `{ /* all */ } with (most_recent=true, sample=0.5)`: all,
			`{.order.id="ORD-1"}`: "order", `{ resource.order.id = "ORD-1" }`: "", `{ span."a b/c" = .5 }`: "order", `{ span.gift }`: "order", `{ span.n = "1" }`: "",
			`{ .list = 7 }`: "order", `{ 2 < .n }`: "pay query", `{ .n > -1 && .gift = nil }`: "stock pay query", `{ .order.id != "x" }`: "order", `{ !(.order.id = "x") }`: all,
			`{ name =~ "pa" }`: "", `{ name =~ "pa.|stock" }`: "stock pay", `{ span:name !~ ".*r.*" }`: "stock pay", `{ .n = 1 || .n = 2 && .n = 3 }`: "order",
			`{ status = error }`: "pay", `{ kind != server }`: "stock pay query", `{ statusMessage = "declined" && event:name = "retry" && instrumentation:name = "lib" }`: "pay",
			`{ duration >= 70ms && duration < 0.1s }`: "pay query", `{ duration < 1d }`: all, `{ .service.name = "bank" }`: "pay query", `{ resource.service.name != nil }`: all,
			`({nestedSetParent<0} &>> {status = error}) || ({name = "stock"})`: "order stock pay", `{name = "query"} &< {}`: "pay query", `{name = "pay"} &~ {}`: "stock pay",
			`{nestedSetParent<0 && true}`: "order", `{ span:parentID = "0000000000000001" }`: "stock pay", `{ span:id = "4" }`: "query",
			`{ rootName = "order" && .n = 4 }`: "query", `{ rootServiceName = "bank" }`: "", `{ trace:rootService = "bank" || .n = 2 }`: "stock",
			`{ traceDuration > 149ms }`: all, `{ traceDuration > 150ms }`: "", `{ !(traceDuration > 1s) && .n = 1 }`: "order", `{ trace:id = "8E00000000000000000000000000EF" && .n = 2 }`: "stock",
			`{ resource.tracefold.region = "r2" }`: "pay query", `{ .cloud.region = "r1" }`: "order stock", `{ resource.cloud.region != "eu-r1" }`: "pay query",
			`{ .tracefold.region = "r1" } > { .tracefold.region = "r2" }`: "pay", `{ .tracefold.region = "r9" }`: "", `{ resource.tracefold.synthetic = false }`: all,
			`{.n=1} > {}`: "stock pay", `{.n=1} >> {.n=4}`: "query", `{.n=4} < {}`: "pay", `{.n=4} << {}`: "order pay", `{.n=2} ~ {}`: "pay", `{.n=4} >> {}`: "",
			`{.n=1} && {.n=4}`: "order query", `{.n=1} && {.n=9}`: "", `{.n=2} || {.n=1} > {.n=3}`: "stock pay", `({.n=2} || {.n=3}) > {}`: "query",
			`{} | count() > 3`: all, `{} | count() > 4`: "", `{.n>2} | avg(duration) = 70ms | sum(.n) = 7`: "pay query", `{} | max(span.n) < 4`: "", `{} | min(.none) < 4`: "",
		} {
			var names []string
			for _, found := range c.search(q, "spss", 0).Traces {
				for _, s := range found.SpanSets[0].Spans {
					names = append(names, s.Name)
				}
			}
			if got := strings.Join(names, " "); got != want {
				t.Errorf("%s selects %q, want %q", q, got, want)
			}
		}
	})
}

func TestARowHasItsTraceAndTheFieldsThatTheQueryNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		row := c.search(`{ .n < 4 } | select(status, resource.service.name, .list, .nan, .gift, span."a b/c", name)`, "spss", 2, "limit", 20).Traces[0]
		got := fmt.Sprint(row.TraceID, row.RootServiceName, row.RootTraceName, row.StartTimeUnixNano, row.DurationMs, row.ServiceStats)
		if want := fmt.Sprint(realID.String(), "shop", "order", c.from.UnixNano(), " 150 map[bank:{2 1} shop:{2 0}]"); got != want {
			t.Errorf("the row is %s, want %s", got, want)
		}
		set, want := row.SpanSets[0], tempotest.Pairs(`n=1 status="unset" service.name="shop" list="[\"x\",7]" nan="NaN" gift=true a b/c=0.5`)
		if s := set.Spans[0]; set.Matched != 3 || len(set.Spans) != 2 || set.Attributes != "" || s.Attributes != want || s.SpanID != "0000000000000001" || s.DurationNanos != 100e6 {
			t.Errorf("its spans are %+v", set)
		}
		c.rootless = true
		if row := c.search(`{ rootName = nil }`).Traces[0]; row.RootServiceName != "<root span not yet received>" || row.RootTraceName != "" {
			t.Errorf("without its root, the row is %+v", row)
		}
	})
}

func TestOnlyAQueryForThemGetsRegeneratedTraces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		c.to = c.from.Add(2 * time.Minute)
		for q, want := range map[string]int{
			`{ name = "put" }`: 0, `{ resource.tracefold.synthetic = true && name = "put" }`: 24, `{ .tracefold.synthetic && span.tenant = "acme" && .cloud.region = "r2" }`: 12,
			`{ .tracefold.synthetic != nil && .service.name = "front" } > { status != error }`: 96, `{ .tracefold.synthetic = true || name = "pay" }`: 121,
		} {
			if found := c.search(q, "limit", 1000); len(found.Traces) != want {
				t.Errorf("%s finds %d traces, want %d", q, len(found.Traces), want)
			}
		}
		found := c.search(`{ resource.tracefold.synthetic = true }`, "limit", 3)
		if td, message := c.Trace(found.Traces[0].TraceID); len(found.Traces) != 3 || td.SpanCount() != 2 || !strings.HasPrefix(message, "This trace was regenerated") {
			t.Errorf("of %d traces, the first has %d spans and says %q", len(found.Traces), td.SpanCount(), message)
		}
	})
}

func TestASearchSaysWhatItDidNotCover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		for name, test := range map[string]struct {
			archive.RegionCovered
			warns bool
		}{
			"a cut link":                   {archive.RegionCovered{State: archive.Unreachable, Gaps: []archive.Gap{{}}}, true},
			"a spent budget":               {archive.RegionCovered{State: archive.OutOfBudget}, true},
			"a dropped key":                {archive.RegionCovered{State: archive.Finished, DroppedKeys: []string{"n"}}, true},
			"short rings":                  {archive.RegionCovered{State: archive.Finished, HeldFrom: c.to}, true},
			"rings as old as their region": {archive.RegionCovered{State: archive.Finished, HeldFrom: c.from.Add(time.Second)}, false},
		} {
			test.Region = "r2"
			c.covered = archive.RingResults{Regions: []archive.RegionCovered{{Region: "r1", State: archive.Finished}, test.RegionCovered}, Notes: []string{"r2: " + name}}
			for _, c.stored = range []bool{false, true} {
				found := c.search(`{ .n = 1 }`)
				if len(found.Traces) != 1 || strings.Contains(string(found.Traces[0].SpanSets[0].Attributes), name) != test.warns || (found.Metrics.CompletedJobs == 1) != test.warns {
					t.Errorf("with %s: %+v", name, found)
				}
				status, body := c.Ask("search", "", c.during("q", `{ .n = 9 }`)...)
				if test.warns && (status != http.StatusNotFound || !strings.Contains(string(body), name)) || !test.warns && !strings.HasPrefix(string(body), `{"traces":[]`) {
					t.Errorf("with %s and no match: %d %s", name, status, body)
				}
			}
		}
	})
}

func TestTheRegionsGetWhatTheirIndexCanUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		for q, want := range map[string]string{
			`{ rootName = "x" }`:                             `[] {"spans":{"all":[{"field":"name","op":"=","type":"string","value":"x"},{"field":"parent_id","value":"0000000000000000"}]}}`,
			`{ traceDuration > 1s }`:                         `[] {"spans":{"all":[{"field":"duration","op":"\u003e","value":"1000000000ns"}]}}[] {"spans":{}}`,
			`{ .tracefold.region != "r1" && status = ok }`:   `[r2] {"spans":{"field":"status","op":"=","value":"ok"}}`,
			`{ .tracefold.region = "r2" && rootName = "x" }`: `[r2] {"spans":{}}`,
			`{ .tracefold.synthetic = true }`:                ``,
		} {
			c.asked = nil
			got := ""
			for c.search(q); len(c.asked) > 0; c.asked = c.asked[1:] {
				text, _ := json.Marshal(c.asked[0].Query)
				got += fmt.Sprintf("%v %s", c.asked[0].Regions, text)
			}
			if got != want {
				t.Errorf("for %s they get %s", q, got)
			}
		}
	})
}

func TestATraceComesInEachForm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		sent := c.trace().OTLP()
		if td, message := c.Trace(strings.TrimLeft(realID.String(), "0")); td.SpanCount() != 4 || message != "" {
			t.Errorf("v2 gives %d spans, and %q", td.SpanCount(), message)
		}
		if _, body := c.Ask("traces/"+realID.String(), "application/protobuf"); len(body) != len(sent) || !slices.Contains(body, 0xff) {
			t.Errorf("v1 gives %q", body)
		}
		c.lacks = []string{"r3 did not answer"}
		v1 := tempotest.Get[struct{ Batches []json.RawMessage }](c.Client, "traces/"+realID.String())
		v2 := tempotest.Get[struct {
			Trace           struct{ ResourceSpans []json.RawMessage }
			Status, Message string
		}](c.Client, "v2/traces/"+realID.String())
		for _, batches := range [][]json.RawMessage{v1.Batches, v2.Trace.ResourceSpans} {
			var first tracepb.ResourceSpans
			if err := protojson.Unmarshal(batches[0], &first); err != nil || len(batches) != 2 || !slices.Equal(first.GetScopeSpans()[0].GetSpans()[0].GetTraceId(), realID[:]) {
				t.Errorf("%v: %s", err, batches)
			}
		}
		if _, message := c.Trace(realID.String()); message != "partial: r3 did not answer" || v2.Status != "PARTIAL" || v2.Message != "r3 did not answer" {
			t.Errorf("a trace with a note says %q, and %+v", message, v2)
		}
	})
}

func TestMenusGetTagsAndTypedValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		c.stored = true
		tags := fmt.Sprint(tempotest.Get[tempotest.Tags](c.Client, "v2/search/tags", "limit", 5000, "since", "2h"))
		for _, want := range []string{"{intrinsic [duration", "{resource [cloud.region service.name tracefold.region", "order.id tenant]}"} {
			if !strings.Contains(tags, want) {
				t.Errorf("the tags lack %q: %s", want, tags)
			}
		}
		if got := tempotest.Get[struct{ TagNames []string }](c.Client, "search/tags", c.during("scope", "span", "q", `{ .service.name = "back" }`)...); fmt.Sprint(got) != "{[http.status_code tenant]}" {
			t.Errorf("the tags of back's spans are %v", got)
		}
		for asked, want := range map[[2]string]string{
			{"resource.service.name", "{}"}: "[{string back} {string front}]", {"name", `{resource.service.name="back" && status=error && .x=1}`}: "[{string put}]",
			{".service.name", "{ name = "}: "[{string back} {string front}]", {"status", ""}: "[{keyword error} {keyword ok} {keyword unset}]",
			{"span.tenant", ""}: "[{string acme}]", {"span.http.status_code", ""}: "[{int 503}]", {"span.http.response.status_code", ""}: "[{int 503}]", {".list", ""}: "[{int 7} {string x}]",
			{"span.a%20b%2Fc", ""}: "[{float 0.5}]", {`span."a%20b/c"`, ""}: "[{float 0.5}]", {"resource.tenant", ""}: "[]", {"duration", ""}: "[]", {"resource.tracefold.region", ""}: "[{string r1} {string r2}]",
		} {
			if got := tempotest.Get[tempotest.Values](c.Client, "v2/search/tag/"+asked[0]+"/values", c.during("q", asked[1], "tag", asked[0])...); fmt.Sprint(got.TagValues) != want {
				t.Errorf("%q gives %v, want %s", asked, got.TagValues, want)
			}
		}
		if got := tempotest.Get[struct{ TagValues []string }](c.Client, "search/tag/service.name/values", c.during("limit", 1)...); fmt.Sprint(got) != "{[back]}" {
			t.Errorf("v1 gives %v", got)
		}
	})
}

func TestWhatCannotBeAnsweredGetsAPlainError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t, 0)
		for _, test := range []struct {
			route, name, value string
			status             int
			want               string
		}{
			{"echo", "", "", 200, "echo"},
			{"status/buildinfo", "", "", 200, `"version":"2.`},
			{"metrics/summary", "", "", 404, "does not serve"},
			{"v2/traces/abc1", "", "", 404, "r1: its link is down"},
			{"traces/xyz", "", "", 400, "trace id"},
			{"search", "q", "{ .a = 1", 400, "column 9"},
			{"search", "q", "{} | rate()", 400, "query_range"},
			{"search", "q", "{}" + strings.Repeat(" && {}", 16), 400, "16 sets"},
			{"search", "q", "{ .tracefold.synthetic && .n > 1 }", 400, "only be tested with ="},
			{"search", "tags", "a=b", 400, "write TraceQL"},
			{"search", "limit", "1001", 400, "1 to 1000"},
			{"search", "spss", "-1", 400, "whole number"},
			{"search", "start", "yesterday", 400, "not a time"},
			{"v2/search/tags", "scope", "spam", 400, "no scope"},
			{"metrics/query_range", "q", "{}", 400, "ends with a function"},
			{"metrics/query_range", "step", "often", 400, "write step"},
			{"metrics/query_range", "q", `{ span.tenant = "acme" } | rate()`, 403, "not kept by span.tenant"},
			{"metrics/query_range", "q", `{} | rate() by (resource.http.route)`, 403, "not kept by resource.http.route"},
			{"metrics/query_range", "q", `{ rootName = "a" } | rate()`, 400, "only of roots"},
			{"metrics/query_range", "q", `{ traceDuration > 1s } | rate()`, 400, "cannot use the field traceDuration"},
			{"metrics/query_range", "q", `{} | rate() by (duration)`, 400, "cannot be grouped by duration"},
			{"metrics/query_range", "q", `{ span:parentID = "0000000000000001" } | rate()`, 403, "but not its parent"},
			{"metrics/query", "q", "{} >> {} | rate()", 400, "one set of spans"},
			{"metrics/query", "q", "{ duration > 123456us } | rate()", 403, "round bound"},
			{"metrics/query", "q", "{ duration > 1s || status = error } | rate()", 403, "round bound"},
		} {
			if status, body := c.Ask(test.route, "", test.name, test.value); status != test.status || !strings.Contains(string(body), test.want) {
				t.Errorf("%+v: %d %s", test, status, body)
			}
		}
	})
}
