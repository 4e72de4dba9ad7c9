package pyroscope

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	querierv1 "github.com/grafana/pyroscope/api/gen/proto/go/querier/v1"
	"github.com/grafana/pyroscope/api/gen/proto/go/querier/v1/querierv1connect"
	typesv1 "github.com/grafana/pyroscope/api/gen/proto/go/types/v1"

	"tracefold/internal/center/grafana"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
)

const cpu = "process_cpu:cpu:nanoseconds:cpu:nanoseconds"

// center has four minutes of two regions, and r2 has lost its third. In each, cart uses three cores in two versions, and pay one.
type center struct {
	querierv1connect.QuerierServiceClient
	t     *testing.T
	http  inProcess
	began time.Time
}

func newCenter(t *testing.T) *center {
	data, began := querytest.New(t, ledger.Config{}), time.Now().Truncate(4*time.Minute).Add(-20*time.Minute)
	script := querytest.Script(func(float64) []querytest.Flow {
		return []querytest.Flow{
			{Service: "cart", Version: "1", Stack: "main;serve", Cores: 0.5}, {Service: "cart", Version: "1", Stack: "main;serve;parse", Cores: 1.5},
			{Service: "cart", Version: "2", Stack: "gc;mark", Cores: 1}, {Service: "pay", Stack: "main;sign", Cores: 1},
		}
	})
	data.Play("r1", began, 0, 4, script)
	data.Play("r2", began, 0, 2, script)
	data.Lose("r2", script.Minute(t, "r2", began, 2))
	data.Play("r2", began, 3, 4, script)
	return serve(t, data, began, 0)
}

// serve takes how long a window may be late before it is overdue.
func serve(t *testing.T, data *querytest.Center, began time.Time, grace time.Duration) *center {
	mux := http.NewServeMux()
	Mount(mux, grafana.Source{Engine: data.Engine, Metrics: prom.New(data.Engine, prom.Config{Window: time.Minute, Grace: grace})})
	return &center{querierv1connect.NewQuerierServiceClient(inProcess{mux}, "http://localhost"), t, inProcess{mux}, began}
}

// inProcess is an HTTP client without a network, so that tests run in virtual time and no time limit can decide them.
type inProcess struct{ http.Handler }

func (p inProcess) Do(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if r.Body == nil {
		r.Body = http.NoBody
	}
	p.ServeHTTP(w, r)
	return w.Result(), nil
}

func (c *center) at(minute int) int64 {
	return c.began.Add(time.Duration(minute) * time.Minute).UnixMilli()
}

func (c *center) stacks(selector string, from, to int) *querierv1.SelectMergeStacktracesRequest {
	return &querierv1.SelectMergeStacktracesRequest{ProfileTypeID: cpu, LabelSelector: selector, Start: c.at(from), End: c.at(to)}
}

// folded reads one side of a flame graph by the places of its nodes, as a viewer does. It returns each stack with its self time in seconds.
func (c *center) folded(names []string, levels []*querierv1.Level, side, sides int) string {
	type box struct {
		path             string
		start, end, self int64
	}
	var lines []string
	var above []box
	for _, level := range levels {
		var boxes []box
		var end int64
		for n := range slices.Chunk(level.GetValues(), 3*sides+1) {
			b := box{names[n[3*sides]], end + n[3*side], end + n[3*side] + n[3*side+1], n[3*side+2]}
			if end = b.end; b.start == b.end {
				continue
			}
			if i := slices.IndexFunc(above, func(p box) bool { return p.start+p.self <= b.start && b.end <= p.end }); i >= 0 {
				b.path = above[i].path + ";" + b.path
			} else if above != nil {
				c.t.Errorf("%+v is under no node", b)
			}
			if boxes = append(boxes, b); b.self > 0 {
				lines = append(lines, fmt.Sprint(strings.TrimPrefix(b.path, "total;"), " ", time.Duration(b.self).Seconds()))
			}
		}
		above = boxes
	}
	slices.Sort(lines)
	return strings.Join(lines, ", ")
}

func (c *center) flame(r *querierv1.SelectMergeStacktracesRequest) string {
	answer, err := c.SelectMergeStacktraces(c.t.Context(), connect.NewRequest(r))
	if err != nil {
		return err.Error()
	} else if f := answer.Msg.GetFlamegraph(); f != nil {
		return fmt.Sprint(f.GetTotal()/1e9, " ", f.GetMaxSelf()/1e9, ": ", c.folded(f.GetNames(), f.GetLevels(), 0, 1))
	}
	return "no data"
}

func TestAFlameGraphHasTheStacksThatWereSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t)
		const all = "960 360: gc;mark 240, main;serve 120, main;serve;parse 360, main;sign 240"
		for selector, want := range map[string]string{
			``: all, `{}`: all, `{service_name=~"cart|pay|cart", pod=~".*"}`: all,
			`{service_name="cart", region="r2", version="1"}`:   "240 180: main;serve 60, main;serve;parse 180",
			`{service_name=~"c.+", region!="r2", version!="1"}`: "120 120: gc;mark 120",
			`{version=""}`: "240 240: main;sign 240", `{service_name="none"}`: "no data", `{region="r9"}`: "no data",
			`{service_name=~"x.*"}`: "no data", `{__name__="wall"}`: "no data", `{service_name=""}`: "no data",
			`{pod="a"}`:          `invalid_argument: invalid query: profiles have no label "pod"; they have region, service_name, span_name, version`,
			`{span_name=~"G.+"}`: `invalid_argument: invalid query: span_name can only be given one name, like span_name="GET /cart"`,
		} {
			if got := c.flame(c.stacks(selector, 0, 2)); got != want {
				t.Errorf("%s gives %s, want %s", selector, got, want)
			}
		}
		small := c.stacks(`{}`, 0, 2)
		small.MaxNodes = new(int64(3))
		if got, want := c.flame(small), "960 360: main;other 240, main;serve 120, main;serve;parse 360, other 240"; got != want {
			t.Errorf("three nodes give %s, want %s", got, want)
		}

		diff, err := c.Diff(t.Context(), connect.NewRequest(&querierv1.DiffRequest{Left: c.stacks(`{version="1"}`, 0, 1), Right: c.stacks(`{version!="1"}`, 0, 2)}))
		if err != nil {
			t.Fatal(err)
		}
		f := diff.Msg.GetFlamegraph()
		if left, right := c.folded(f.GetNames(), f.GetLevels(), 0, 2), c.folded(f.GetNames(), f.GetLevels(), 1, 2); left != "main;serve 60, main;serve;parse 180" ||
			right != "gc;mark 240, main;sign 240" || f.GetLeftTicks() != 240e9 || f.GetRightTicks() != 480e9 {
			t.Errorf("the diff has %s on the left, and %s on the right", left, right)
		}
		//nolint:staticcheck // released clients call it
		pprof, err := c.SelectMergeProfile(t.Context(), connect.NewRequest(&querierv1.SelectMergeProfileRequest{ProfileTypeID: cpu, LabelSelector: `{service_name="pay"}`, Start: c.at(0), End: c.at(2)}))
		if err != nil || len(pprof.Msg.GetSample()) != 1 || pprof.Msg.GetSample()[0].GetValue()[1] != 240e9 {
			t.Errorf("the pprof is %v, %v", pprof, err)
		}
		small.Format = querierv1.ProfileFormat_PROFILE_FORMAT_PPROF
		if whole, err := c.SelectMergeStacktraces(t.Context(), connect.NewRequest(small)); err != nil || len(whole.Msg.GetPprof().GetProfile().GetSample()) != 4 {
			t.Errorf("the pprof of all services is %v, %v", whole, err)
		}
	})
}

func TestAFlameGraphSaysWhatItLacksOrCannotDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t)
		for want, change := range map[string]func(*querierv1.SelectMergeStacktracesRequest){
			"total (lacks data: r2 from": func(r *querierv1.SelectMergeStacktracesRequest) { r.End = c.at(4) },
			"there may be some: r2 from": func(r *querierv1.SelectMergeStacktracesRequest) { r.Start, r.End = c.at(2), c.at(3) },
			"add the label span_name":    func(r *querierv1.SelectMergeStacktracesRequest) { r.LabelSelector = `{span_name="GET /"}` },
			"no profile type": func(r *querierv1.SelectMergeStacktracesRequest) {
				r.ProfileTypeID = "memory:alloc_space:bytes:space:bytes"
			},
			"parse error":                      func(r *querierv1.SelectMergeStacktracesRequest) { r.LabelSelector = "{" },
			"ends before its start":            func(r *querierv1.SelectMergeStacktracesRequest) { r.End = 1 },
			"unimplemented: tracefold merges":  func(r *querierv1.SelectMergeStacktracesRequest) { r.SpanSelector = []string{"01"} },
			"larger than configured max 65536": func(r *querierv1.SelectMergeStacktracesRequest) { r.LabelSelector = strings.Repeat(" ", 1<<17) },
			"does not select by stack": func(r *querierv1.SelectMergeStacktracesRequest) {
				r.StackTraceSelector = &typesv1.StackTraceSelector{CallSite: []*typesv1.Location{{Name: "main"}}}
			},
		} {
			r := c.stacks(`{region="r2"}`, 0, 1)
			if change(r); !strings.Contains(c.flame(r), want) {
				t.Errorf("it gives %s, want %q", c.flame(r), want)
			}
		}
		//nolint:staticcheck // released clients call it
		if _, err := c.SelectMergeSpanProfile(t.Context(), connect.NewRequest(&querierv1.SelectMergeSpanProfileRequest{})); connect.CodeOf(err) != connect.CodeUnimplemented {
			t.Errorf("a span's profile gives %v", err)
		}
	})
}

// lines writes each series with its points, as the minute at which a step ends and its seconds. It leaves out the one with the warning.
func (c *center) lines(answer *querierv1.SelectSeriesResponse) (text string) {
	for _, s := range answer.GetSeries() {
		for _, l := range s.GetLabels() {
			if l.GetName() != labelWarning {
				text += " " + l.GetValue()
			}
		}
		for _, p := range s.GetPoints() {
			text += fmt.Sprintf(" %g:%g", time.UnixMilli(p.GetTimestamp()).Sub(c.began).Minutes(), p.GetValue()/1e9)
		}
	}
	return text
}

func TestASeriesKeepsItsStepAndHasNoPointInAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t)
		for want, r := range map[string]*querierv1.SelectSeriesRequest{
			" 1:480 2:480 3:NaN 4:480":                     {Step: 60},
			" 0.5:60 1:60 1.5:60 2:60 2.5:NaN 3.5:60 4:60": {Step: 30, LabelSelector: `{service_name="pay"}`},
			" r1 2:480 4:480 r2 2:480":                     {Step: 120, GroupBy: []string{"region"}, LabelSelector: `{service_name=~"cart|pay"}`},
			" cart 1 4:480":                                {Step: 240, GroupBy: []string{"version", "service_name"}, LabelSelector: `{region="r1"}`, Limit: new(int64(1))},
			"invalid_argument":                             {Step: 60, GroupBy: []string{"pod"}},
			"resource_exhausted":                           {Step: 0.001},
			"unimplemented":                                {Step: 60, Aggregation: typesv1.TimeSeriesAggregationType_TIME_SERIES_AGGREGATION_TYPE_AVERAGE.Enum()},
		} {
			r.ProfileTypeID, r.Start, r.End = cpu, c.at(-8), c.at(8)
			got := ""
			answer, err := c.SelectSeries(t.Context(), connect.NewRequest(r))
			if err != nil {
				got, answer = connect.CodeOf(err).String(), connect.NewResponse(&querierv1.SelectSeriesResponse{})
			}
			got += c.lines(answer.Msg)
			if got != want {
				t.Errorf("%v gives %q, want %q", r, got, want)
			}
		}
	})
}

func TestMenusGetTypesAndLabels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCenter(t)
		types, err := c.ProfileTypes(t.Context(), connect.NewRequest(&querierv1.ProfileTypesRequest{Start: 1, End: 4})) // Grafana's health check
		if err != nil || types.Msg.GetProfileTypes()[0].GetID() != cpu || types.Msg.GetProfileTypes()[1].GetID() != "wall:wall:nanoseconds:wall:nanoseconds" {
			t.Errorf("the types are %v, %v", types, err)
		}
		if names, err := c.LabelNames(t.Context(), connect.NewRequest(&typesv1.LabelNamesRequest{})); err != nil || !slices.Contains(names.Msg.GetNames(), "service_name") {
			t.Errorf("the names are %v, %v", names, err)
		}
		for want, r := range map[string]*typesv1.LabelValuesRequest{
			"[cart pay]": {Name: "service_name"},
			"[1 2]":      {Name: "version", Matchers: []string{`{service_name="cart", __profile_type__="` + cpu + `"}`, `{service_name="pay"}`}},
			"[r1]":       {Name: "region", Matchers: []string{"{}"}, Start: c.at(2), End: c.at(3)},
			"[]":         {Name: "pod"},
		} {
			if values, err := c.LabelValues(t.Context(), connect.NewRequest(r)); err != nil || fmt.Sprint(values.Msg.GetNames()) != want {
				t.Errorf("%v gives %v, %v", r, values, err)
			}
		}
		stats, err := c.GetProfileStats(t.Context(), connect.NewRequest(&typesv1.GetProfileStatsRequest{}))
		if err != nil || stats.Msg.GetOldestProfileTime() != c.at(0) || stats.Msg.GetNewestProfileTime() != c.at(4) {
			t.Errorf("the stats are %v, %v", stats, err)
		}
		// A browser's plugin asks in JSON.
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, querierv1connect.QuerierServiceSeriesProcedure, strings.NewReader(`{"labelNames":["service_name","__profile_type__"]}`))
		request.Header.Set("Content-Type", "application/json")
		answer, err := c.http.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer answer.Body.Close()
		if body, _ := io.ReadAll(answer.Body); strings.Count(string(body), cpu) != 2 {
			t.Errorf("the series are %s", body)
		}
	})
}
