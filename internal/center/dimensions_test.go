package center_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/jaeger"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// site is a center's routes, and the spans of each region's next window.
type site struct {
	*querytest.Center
	t       *testing.T
	mux     *http.ServeMux
	window  time.Time
	traces  uint64
	pending map[string][]querytest.Trace
}

type noRealTraces struct{ jaeger.Archive }

func (noRealTraces) SearchRings(context.Context, archive.RingQuery) (*archive.RingResults, error) {
	return new(archive.RingResults), nil
}

func (noRealTraces) Search(context.Context, archive.Query) (*archive.Results, error) {
	return new(archive.Results), nil
}

func newSite(t *testing.T) *site { return siteOf(t, querytest.New(t, ledger.Config{})) }

func siteOf(t *testing.T, c *querytest.Center) *site {
	s := &site{Center: c, t: t, mux: http.NewServeMux(), window: time.Now(), pending: map[string][]querytest.Trace{}}
	metrics := prom.New(s.Engine, prom.Config{Window: time.Minute, Grace: 20 * time.Second})
	api.Mount(s.mux, s.Engine)
	metrics.Mount(s.mux)
	jaeger.Mount(s.mux, s.Engine, noRealTraces{}, metrics)
	return s
}

// withSite runs fn on a simulated clock.
func withSite(t *testing.T, fn func(*site)) { synctest.Test(t, func(t *testing.T) { fn(newSite(t)) }) }

// send adds n traces, each a chain of spans. A span is written as
// "service name kind duration", then any of "failed", "@region" and "key=value".
func (s *site) send(n int, chain ...string) {
	for range n {
		s.traces++
		var id span.TraceID
		binary.BigEndian.PutUint64(id[8:], s.traces)
		parts := map[string][]span.Span{}
		for i, text := range chain {
			words, region, start := strings.Fields(text), "r1", s.window.Add(time.Second+time.Duration(i)*time.Microsecond)
			d, _ := time.ParseDuration(words[3])
			kind := slices.Index([]string{"", "internal", "server", "client", "producer", "consumer"}, words[2])
			sp := span.Span{
				ID: uint64(i + 1), Parent: uint64(i), Start: start.UnixNano(), End: start.Add(d).UnixNano(),
				Op: span.NewOp(words[0], words[1], span.Kind(kind)), Resource: span.NewResource(nil),
			}
			for _, word := range words[4:] {
				if key, value, ok := strings.Cut(word, "="); ok {
					p := span.NewPair(key, span.TypeString, value)
					p.Added = key == "tenant.id"
					sp.Attrs = append(sp.Attrs, span.Attr{Pair: p})
				} else if word == "failed" {
					sp.Status = span.StatusError
				} else {
					region = word[1:]
				}
			}
			sp.Derive()
			parts[region] = append(parts[region], sp)
		}
		for region, spans := range parts {
			s.pending[region] = append(s.pending[region], querytest.Trace{ID: id, Spans: spans})
		}
	}
}

// deliver ends the window, and lets the center join its calls.
func (s *site) deliver(regions ...string) {
	time.Sleep(time.Until(s.window.Add(85 * time.Second)))
	for _, region := range regions {
		s.Deliver(region, spool.Window{Start: s.window, Model: querytest.Fit(s.t, time.Minute, s.pending[region]...)})
	}
	clear(s.pending)
	s.window = s.window.Add(time.Minute)
	time.Sleep(10 * time.Second)
}

func (s *site) get(path string, status int, answer any) string {
	s.t.Helper()
	w := httptest.NewRecorder()
	s.mux.ServeHTTP(w, httptest.NewRequestWithContext(s.t.Context(), http.MethodGet, path, nil))
	if w.Code != status || answer != nil && json.Unmarshal(w.Body.Bytes(), answer) != nil {
		s.t.Errorf("%s: %d %.300s", path, w.Code, w.Body)
	}
	return w.Body.String()
}

type figures struct {
	Count, Errors    int
	P50              float64 `json:"p50_ns"`
	P99              float64 `json:"p99_ns"`
	Estimate, Client *figures
}

// String has durations in milliseconds, to one digit.
func (f *figures) String() string {
	round := func(ns float64) float64 {
		unit := math.Pow(10, math.Floor(math.Log10(ns+1)))
		return math.Round(ns/unit) * unit / 1e6
	}
	text := fmt.Sprintf("%d/%d %v-%vms", f.Errors, f.Count, round(f.P50), round(f.P99))
	if f.Estimate != nil {
		text += " about " + f.Estimate.String()
	}
	return text
}

// rows checks the answer of operations or edges, and returns it as it came.
func (s *site) rows(route string, want ...string) string {
	s.t.Helper()
	got, body := s.listed(route)
	if !slices.Equal(got, want) {
		s.t.Errorf("%s\n got %q\nwant %q", route, got, want)
	}
	return body
}

// listed returns a route's rows in words, sorted, and its whole answer.
func (s *site) listed(route string) (got []string, body string) {
	s.t.Helper()
	var lists map[string][]json.RawMessage
	body = s.get("/tracefold/v1/"+route, http.StatusOK, &lists)
	for _, raw := range append(lists["operations"], lists["edges"]...) {
		var row struct {
			Region, Operation, Kind, Caller, Callee string
			CallerRegions                           map[string]*figures `json:"caller_regions"`
			CallerType                              string              `json:"caller_type"`
			CalleeType                              string              `json:"callee_type"`
			Unknown                                 bool                `json:"dimensions_unknown"`
			Nested                                  bool
			Dimensions                              map[string]string
			figures
		}
		if err := json.Unmarshal(raw, &row); err != nil {
			s.t.Fatal(err)
		}
		words := []string{row.Operation, row.Kind, row.CallerType, row.Caller, row.CalleeType, row.Callee}
		for _, value := range row.Dimensions {
			words = append(words, value)
		}
		for word, shown := range map[string]bool{"nested": row.Nested, "unknown": row.Unknown} {
			if shown {
				words = append(words, word)
			}
		}
		got = append(got, strings.Join(strings.Fields(strings.Join(words, " ")), " ")+": "+row.String())
		for region, calls := range row.CallerRegions {
			if calls.Client = cmp.Or(calls.Client, calls); region != row.Region {
				got[len(got)-1] += " from " + region + " to " + row.Region
			}
			if client := calls.Client.String(); client != row.String() || calls.Count != row.Count {
				got[len(got)-1] += fmt.Sprintf(", calls %d/%d, client %s", calls.Errors, calls.Count, client)
			}
		}
	}
	slices.Sort(got)
	return got, body
}

// promQL checks an instant query, whose series are written as their labels' values and then their own. It returns the whole answer.
func (s *site) promQL(expr string, want ...string) string {
	s.t.Helper()
	var answer struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	body := s.get("/api/v1/query?query="+url.QueryEscape(expr), http.StatusOK, &answer)
	var got []string
	for _, series := range answer.Data.Result {
		var value float64
		_, _ = fmt.Sscan(series.Value[1].(string), &value)
		var words []string
		for _, label := range slices.Sorted(maps.Keys(series.Metric)) {
			words = append(words, series.Metric[label])
		}
		got = append(got, strings.Join(append(words, fmt.Sprintf("%.3g", value)), " "))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		s.t.Errorf("%s\n got %q\nwant %q", expr, got, want)
	}
	return body
}

// monitor returns the values of a chart of Jaeger's, at the end of each of the last windows.
func (s *site) monitor(name, service string, windows int) string {
	var answer struct {
		Metrics []struct {
			MetricPoints []struct{ GaugeValue struct{ DoubleValue any } }
		}
	}
	s.get(fmt.Sprintf("/api/metrics/%s?service=%s&endTs=%d&lookback=%d&step=60000&ratePer=60000", name, service, s.window.UnixMilli(), (windows-1)*60000), http.StatusOK, &answer)
	var values []string
	for _, m := range answer.Metrics {
		for _, p := range m.MetricPoints {
			values = append(values, fmt.Sprintf("%.3v", p.GaugeValue.DoubleValue))
		}
	}
	return strings.Join(values, " ")
}

const spans = "traces_span_metrics_calls_total"

func TestStatusCodesAreLabelsAndAnUnknownFilterIsAnError(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(79, "shop GET server 20ms http.response.status_code=200 tenant.id=small")
		s.send(21, "shop GET server 2ms http.status_code=429 tenant.id=big")
		s.deliver("r1")
		s.promQL(`sum(rate(`+spans+`{http_response_status_code!~"4.."}[1m])) / sum(rate(`+spans+`[1m]))`, "0.79")
		s.promQL(`sum by (tenant_id, http_status_code) (increase(`+spans+`[1m]))`, "200 small 79", "429 big 21")
		s.promQL(`increase(`+spans+`{tenant_id="big"}[1m])`, "429 r1 shop SPAN_KIND_SERVER GET STATUS_CODE_UNSET big 21")
		s.rows("operations", "GET: 0/100 20-20ms")
		s.rows("operations?where=http.status_code=429&by=tenant.id", "GET big: 0/21 2-2ms")
		s.rows("operations?where=http.response.status_code=429&where=tenant.id=small")
		for path, want := range map[string]string{
			"/api/v1/label/tenant_id/values": `["big","small"]`, "/api/v1/labels": `"tenant_id"`, "/tracefold/v1/dimensions": `"tenant.id"`,
		} {
			if body := s.get(path, http.StatusOK, nil); !strings.Contains(body, want) {
				t.Errorf("%s: %s", path, body)
			}
		}
		for path, want := range map[string]string{
			"/tracefold/v1/operations?tenant=big":                           "where=DIMENSION=VALUE",
			"/tracefold/v1/operations?where=tenant=big":                     "tenant.id",
			"/tracefold/v1/operations?where=big":                            "write where like",
			"/tracefold/v1/operations?by=tenant":                            "not a dimension",
			"/tracefold/v1/operations?kind=sever":                           "kind must be",
			"/tracefold/v1/edges?where=tenant.id=big":                       "calls have",
			"/tracefold/v1/profile?env=staging":                             "no parameter",
			"/api/v1/query?query=" + url.QueryEscape(spans+`{code!~"5.."}`): "http_response_status_code",
		} {
			if body := s.get(path, http.StatusBadRequest, nil); !strings.Contains(body, want) {
				t.Errorf("%s: %s", path, body)
			}
		}
	})
}

func TestCallsServedAndCallsMadeCanBeReadApart(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(87, "proxy GET server 20ms")
		s.send(72, "proxy GET client 5ms failed")
		s.deliver("r1")
		s.rows("operations", "GET: 72/159 20-20ms")
		s.rows("operations?kind=served", "GET: 0/87 20-20ms")
		s.rows("operations?by=kind", "GET client: 72/72 5-5ms", "GET server: 0/87 20-20ms")
	})
}

func TestFieldCase29FailuresThatOnlyTheCallerSees(t *testing.T) {
	for _, peer := range []string{"", "peer.service=bank", "server.address=bank.prod.svc", "server.address=lb.internal"} {
		withSite(t, func(s *site) {
			s.send(20, "shop pay client 30ms "+peer, "bank charge server 20ms")
			s.send(20, "shop pay client 200ms failed "+peer, "bank charge server 300ms")
			s.send(10, "shop pay client 200ms failed "+peer)
			s.send(10, "shop pay client 200ms failed "+peer, "shop tcp.connect internal 200ms failed")
			s.deliver("r1")
			s.rows("edges?peers=true", "shop bank: 0/40 20-300ms, calls 40/60, client 40/60 200-200ms")
			s.promQL(`sum by (server) (increase(traces_service_graph_request_failed_total[1m]) / increase(traces_service_graph_request_total[1m]))`, "bank 0.667")
			s.promQL(`sum(increase(traces_service_graph_request_server_seconds_count[1m]))`, "40")
			s.promQL(`round(histogram_quantile(0.99, sum(rate(traces_service_graph_request_client_seconds[1m]))), 0.01)`, "0.2")
		})
	}
}

func TestFieldCase31ProductionCanBeReadAlone(t *testing.T) {
	withSite(t, func(s *site) {
		const production, staging = " deployment.environment.name=production", " deployment.environment=staging"
		s.send(90, "web call client 30ms"+production, "shop GET server 20ms"+production)
		s.send(10, "web call client 4s"+staging, "shop GET server 3s failed"+staging)
		s.deliver("r1")
		s.rows("operations?service=shop", "GET: 10/100 20-3000ms")
		s.rows("operations?service=shop&where=deployment.environment.name=production", "GET: 0/90 20-20ms")
		s.rows("edges?where=deployment.environment.name=production", "web shop: 0/90 20-20ms, calls 0/90, client 0/90 30-30ms")
		s.promQL(`sum by (server_deployment_environment_name) (increase(traces_service_graph_request_failed_total[1m]))`, "production 0", "staging 10")
		var found struct{ Data []any }
		if s.get("/api/traces?service=shop&tag=deployment.environment.name:staging", http.StatusOK, &found); len(found.Data) != 10 {
			t.Errorf("Jaeger finds %d traces of staging", len(found.Data))
		}
	})
}

func TestFieldCase33SampledSpansAreCountedExactlyAndWeightedInEstimates(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(40, "shop GET server 900ms failed sampling.threshold=0")
		s.send(60, "shop GET server 20ms sampling.threshold=f")
		s.send(100, "shop PUT internal 2ms sampling.threshold=5") // each stands for 16/11
		s.deliver("r1")
		s.rows("operations", "GET: 40/100 20-900ms about 40/1000 20-900ms", "PUT: 0/100 2-2ms about 0/145 2-2ms")
		s.promQL(`sum(increase(`+spans+`{span_name="GET"}[1m]))`, "100")
		s.promQL(`round(histogram_quantile(0.9, sum(rate(traces_estimated_spanmetrics_latency{span_name="GET"}[1m]))), 0.01)`, "0.02")
		if body := s.promQL(`sum(increase(traces_estimated_span_metrics_calls_total{span_kind="SPAN_KIND_SERVER"}[1m]))`, "1e+03"); !strings.Contains(body, "an estimate") {
			t.Errorf("it is not marked: %s", body)
		}
		if got := s.monitor("errors", "shop", 1); got != "0.04" {
			t.Errorf("Jaeger's error rate is %s", got)
		}
	})
}

func TestFieldCase35EachOutsideHostAndDatabaseIsANode(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(20, "shop POST client 900ms failed peer.service=fraud")
		s.send(30, "shop POST client 20ms server.address=api.example.com")
		s.send(4, "shop SELECT client 2ms db.system=postgresql db.name=shop")
		s.send(5, "shop SELECT client 3ms db.system.name=postgresql db.namespace=users")
		s.deliver("r1")
		s.rows("edges?service=shop&peers=true",
			"shop database shop: 0/4 2-2ms", "shop database users: 0/5 3-3ms",
			"shop host api.example.com: 0/30 20-20ms", "shop host fraud: 20/20 900-900ms")
		s.rows("edges?service=shop&peers=true&callers=true") // a database of the same name is another node
		s.promQL(`sum by (server) (increase(traces_service_graph_request_total{connection_type="virtual_node"}[1m]))`, "api.example.com 30", "fraud 20")
	})
}

func TestFieldCase36AConsumerInATraceOfItsOwnHasItsEdge(t *testing.T) {
	withSite(t, func(s *site) {
		const topic = " messaging.destination.name=orders"
		s.send(20, "shop send producer 2ms"+topic)
		s.send(4, "mail poll client 60ms messaging.operation.type=receive"+topic, "mail process consumer 50ms"+topic, "mail one consumer 5ms"+topic)
		s.send(3, "audit poll client 7ms messaging.operation.type=receive"+topic)
		s.deliver("r1")
		s.rows("edges?peers=true", "shop topic orders: 0/20 2-2ms", "topic orders audit: 0/3 7-7ms", "topic orders mail: 0/4 50-50ms")
		s.rows("edges?peers=true&service=mail&callers=true", "topic orders mail: 0/4 50-50ms")
		s.promQL(`sum by (client, server) (increase(traces_service_graph_request_total{connection_type="messaging_system"}[1m]))`,
			"orders audit 3", "orders mail 4", "shop orders 20")
	})
}

func TestFieldCase37ARouteCanBeReadAlone(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(396, "shop GET server 2ms http.route=/health")
		s.send(4, "shop GET server 900ms http.route=/report")
		s.deliver("r1")
		s.rows("operations?by=http.route", "GET /health: 0/396 2-2ms", "GET /report: 0/4 900-900ms")
		s.promQL(`round(histogram_quantile(0.99, sum by (http_route) (rate(traces_spanmetrics_latency[1m]))), 0.1)`, "/health 0", "/report 0.9")
	})
}

func TestFieldCase38NestedServerSpansAreOneRequest(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(30, "shop GET server 20ms", "shop GET server 9ms")
		s.send(30, "shop GET server 20ms", "shop hook internal 10ms", "shop GET server 9ms")
		s.send(6, "self GET server 20ms", "self call client 10ms", "self GET server 9ms") // two requests
		s.deliver("r1")
		s.rows("operations?service=shop&operation=GET", "GET: 0/120 9-20ms")
		s.rows("operations?service=shop&kind=served", "GET: 0/60 20-20ms")
		s.rows("operations?service=self&kind=served", "GET: 0/12 9-20ms")
		s.promQL(`sum by (tracefold_nested) (increase(`+spans+`{service_name="shop", span_name="GET"}[1m]))`, "60", "true 60")
		if got := s.monitor("calls", "shop", 1); got != "1" {
			t.Errorf("Jaeger's rate is %s", got)
		}
		for service, want := range map[string]int{"shop": 0, "self": 6} {
			var found struct{ Data []any }
			if s.get("/api/traces?maxDuration=10ms&tag=span.kind:served&service="+service, http.StatusOK, &found); len(found.Data) != want {
				t.Errorf("a search finds %d short requests of %s, want %d", len(found.Data), service, want)
			}
		}
	})
}

func TestFieldCase45ALatencyObjectiveIsExactAtItsBound(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(80, "shop GET server 20ms")
		s.send(10, "shop GET server 1s")
		s.send(10, "shop GET server 1002ms")
		s.deliver("r1")
		s.promQL(`sum(increase(traces_spanmetrics_latency_bucket{le="1"}[1m]))`, "90")
		s.promQL(`sum(increase(traces_span_metrics_duration_milliseconds_bucket{le="1000.0"}[1m]))`, "90")
	})
}

func TestACallToAnotherRegionHasBothRegionsAndCountsOnce(t *testing.T) {
	withSite(t, func(s *site) {
		const call = "orders pay client 90ms server.address=pay.r2.example.com"
		s.send(40, call+" failed", "payments charge server 5ms failed @r2")
		s.send(10, call, "payments charge server 5ms @r2")
		s.deliver("r1", "r2")
		const edge = "orders payments: 40/50 5-5ms from r1 to r2, calls 40/50, client 40/50 90-90ms"
		for _, params := range []string{"", "&where=client.region=r1", "&region=r2", "&service=orders&region=r1", "&service=payments&callers=true&region=r2"} {
			s.rows("edges?peers=true"+params, edge)
		}
		s.rows("edges?service=orders&region=r2")
		s.promQL(`increase(traces_service_graph_request_total[1m])`, "orders r1 r2 payments 50")
	})
}

func TestOnlyTheEdgesThatALossTouchesAreFlagged(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(5, "web call client 30ms", "shop GET server 20ms")
		s.send(6, "app call client 30ms", "plain GET server 20ms")
		for i := range 100 {
			s.send(1, fmt.Sprintf("crawler GET client 2ms server.address=%c%c.example.com", 'a'+i/10, 'a'+i%10))
		}
		cfg := model.Config{CrossRegion: true, MaxOperations: 4}
		f := model.NewFitter(cfg)
		f.CountsOnly = func(service uint64) bool {
			return service == xxh3.HashString("app") || service == xxh3.HashString("plain")
		}
		for _, trace := range s.pending["r1"] {
			f.AddTrace(trace.ID, trace.Spans)
		}
		file, err := model.Finish(cfg, model.Budget{}, f.Seal())
		if err != nil {
			t.Fatal(err)
		}
		s.Deliver("r1", spool.Window{Start: s.window, Model: file})
		var answer api.Edges
		s.get("/tracefold/v1/edges?peers=true", http.StatusOK, &answer)
		counts := map[string]uint64{}
		for _, e := range answer.Edges {
			if counts[e.Caller] += e.Count; e.Coarsened != (e.Callee == "plain" || e.Callee == sums.OtherPeers) {
				t.Errorf("%+v", e)
			}
		}
		if want := map[string]uint64{"web": 5, "app": 6, "crawler": 100}; !maps.Equal(counts, want) || len(answer.Edges) > 50 {
			t.Errorf("%d edges have %v calls", len(answer.Edges), counts)
		}
	})
}

func TestJaegerSaysWhenTheModelCannotKnowAValue(t *testing.T) {
	withSite(t, func(s *site) {
		for i := range uint64(3000) {
			s.send(1, fmt.Sprintf("shop GET server 2ms plan=free order.id=%016x", xxh3.HashSeed(nil, i)))
		}
		s.deliver("r1")
		if body := s.get("/api/traces?service=shop&tag=order.id:7", http.StatusNotFound, nil); !strings.Contains(body, "there may be some") {
			t.Errorf("a search by an id: %s", body)
		}
		if body := s.get("/api/traces?service=shop&tag=plan:gold", http.StatusOK, nil); !strings.HasPrefix(body, `{"data":[]`) {
			t.Errorf("a search by a value that no span had: %s", body)
		}
	})
}

func TestJaegerShowsNoFallWhenARegionIsCut(t *testing.T) {
	withSite(t, func(s *site) {
		for minute := range 7 {
			s.send(60, "shop GET server 2ms")
			s.send(60, "local GET server 2ms")
			s.send(60, "shop GET server 2ms @r2")
			s.deliver([]string{"r1", "r2"}[:2-min(minute/3, 1)]...)
		}
		if got := s.monitor("calls", "shop", 6); got != "2 2 NaN NaN NaN NaN" {
			t.Errorf("the rate is %s", got)
		}
		if got := s.monitor("calls", "local", 6); got != "1 1 1 1 1 1" {
			t.Errorf("the rate of a service in the other region is %s", got)
		}
		if body := s.get("/api/traces?service=shop&minDuration=1s", http.StatusNotFound, nil); !strings.Contains(body, "r2 from") {
			t.Errorf("an empty search: %s", body)
		}
		s.get("/api/traces?service=shop&minDuration=1s&tag=cloud.region:r1", http.StatusOK, nil)
	})
}

func TestAFilterSaysThatItCannotJudgeAModelWithoutDimensions(t *testing.T) {
	file, err := os.ReadFile("../../test/testdata/frozen/file.model")
	if err != nil {
		t.Fatal(err)
	}
	m, err := model.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	s, old := newSite(t), m.Summary().Windows[0].Start
	s.Deliver("r1", spool.Window{Start: old, Model: file})
	s.window = old.Add(5 * m.Summary().Window)
	s.send(3, "shop new server 2ms http.route=/a")
	s.Deliver("r1", spool.Window{Start: s.window, Model: querytest.Fit(t, m.Summary().Window, s.pending["r1"]...)})
	if body := s.rows("operations?where=http.route=/a", "new: 0/3 2-2ms"); !strings.Contains(body, "cannot be applied") {
		t.Errorf("it does not say so: %s", body)
	}
	if body := s.get("/tracefold/v1/operations?by=http.route", http.StatusOK, nil); !strings.Contains(body, `"dimensions_unknown":true`) {
		t.Errorf("it does not say so: %.500s", body)
	}
	w := httptest.NewRecorder()
	s.mux.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/tracefold/v1/export?where=http.route=/a", nil))
	if n := strings.Count(w.Body.String(), `"spanId"`); n != 3 || !strings.Contains(fmt.Sprint(w.Header()), "cannot be applied") {
		t.Errorf("an export has %d spans, and %v", n, w.Header())
	}
	const route = `sum(increase(` + spans + `{http_route="/a"}[20s] @ %d))`
	s.promQL(fmt.Sprintf(route, s.window.Unix()+20), "3")
	if body := s.promQL(fmt.Sprintf(route, old.Unix()+20)); !strings.Contains(body, "cannot be applied") { // and not 0
		t.Errorf("it does not say so: %s", body)
	}
}
