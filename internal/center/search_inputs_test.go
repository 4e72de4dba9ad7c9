package center_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/span"
)

// found returns how many regenerated traces of the service "shop" each of Jaeger's APIs finds, if they agree.
// params are the legacy API's, and tags is pairs like key=value.
func (s *site) found(params string, tags ...string) int {
	s.t.Helper()
	byKey := map[string]string{"tracefold.synthetic": "true"}
	for _, tag := range tags {
		key, value, _ := strings.Cut(tag, "=")
		byKey[key] = value
	}
	text, _ := json.Marshal(byKey)
	params = "service=shop&limit=1000&tags=" + url.QueryEscape(string(text)) + "&" + params
	var legacy struct{ Data []any }
	s.get("/api/traces?"+params, http.StatusOK, &legacy)
	var v3 struct{ Summaries []any }
	s.get("/api/v3/trace-summaries?"+strings.NewReplacer("service=", "query.service_name=", "limit=", "query.searchDepth=", "tags=", "query.attributes=",
		"minDuration=", "query.durationMin=", "maxDuration=", "query.duration_max=").Replace(params), http.StatusOK, &v3)
	if len(legacy.Data) != len(v3.Summaries) {
		s.t.Errorf("%s finds %d traces, and in v3 %d", params, len(legacy.Data), len(v3.Summaries))
	}
	return len(legacy.Data)
}

// alter changes the top spans of the last n traces that were sent.
func (s *site) alter(n int, change func(*span.Span)) {
	for _, trace := range s.pending["r1"][len(s.pending["r1"])-n:] {
		change(&trace.Spans[0])
	}
}

func TestASearchTakesEveryTagThatJaegerDerives(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(12, "shop GET server 5ms otel.scope.name=net/http resource.name=index")
		s.send(5, "shop PUT server 5ms")
		s.alter(5, func(sp *span.Span) { sp.Status = span.StatusOK })
		s.send(3, "shop POST server 1s failed otel.status_description=broken zone=b")
		s.send(4, "shop poll client 5ms")
		s.alter(4, func(sp *span.Span) {
			sp.Resource = span.NewResource([]*span.Pair{span.NewPair("zone", span.TypeString, "b")})
		})
		s.send(2, "shop tick none 5ms")
		s.alter(2, func(sp *span.Span) { sp.Op = span.NewOp("shop", "tick", 0); sp.Derive() })
		s.deliver("r1")
		s.deliver("r1")
		for tags, want := range map[string]int{
			"error=false": 23, "error=False": 23, "error=0": 23, "error=true": 3, "error=TRUE": 3, "error=1": 3, "error=": 3,
			"otel.status_code=ERROR": 3, "otel.status_code=OK": 5, "otel.status_code=UNSET": 18, "otel.status_code=": 8,
			"span.status=error": 3, "span.status=Ok": 5, "span.status=STATUS_CODE_UNSET": 18, "span.status=fine": 0,
			"span.kind=client": 4, "span.kind=SERVER": 20, "span.kind=SPAN_KIND_CLIENT": 4, "span.kind=unspecified": 2, "span.kind=sever": 0,
			"otel.scope.name=net/http": 12, "scope.name=net/http": 12, "otel.library.name=net/http": 12, "otel.status_description=broken": 3,
			"zone=b": 7, "resource.zone=b": 4, "resource.name=index": 12, "resource.service.name=shop": 26, "resource.service.name=cart": 0,
			"resource.cloud.region=r1": 26, "error=false span.kind=server": 17, "error=false zone=b": 4, "error=false otel.status_code=ERROR": 0,
			"error=true otel.status_code=OK": 0,
		} {
			if got := s.found("", strings.Fields(tags)...); got != want {
				t.Errorf("%s finds %d traces, want %d", tags, got, want)
			}
		}
	})
}

// A clock that ticks in milliseconds gives durations that are exactly the bounds which people type.
func TestABoundOnDurationTakesTheSpansThatLastedExactlyThatLong(t *testing.T) {
	durations := []string{"0s", "1ms", "7ms", "50ms", "100ms", "123ms", "250ms", "1s", "1.5s", "2.717s", "10s"}
	for _, how := range []string{"kept", "by the plan"} {
		withSite(t, func(s *site) {
			for _, d := range durations {
				s.send(10, "shop GET server "+d+" failed zone=b")
			}
			s.deliverFlat(how, "r1")
			for i, d := range durations {
				export := func(params string) int {
					w := httptest.NewRecorder()
					s.mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/tracefold/v1/export?"+params, nil))
					return strings.Count(w.Body.String(), `"spanId"`)
				}
				got, want := fmt.Sprint(export("min_duration="+d), export("max_duration="+d)), fmt.Sprint(10*(len(durations)-i), 10*(i+1))
				if got != want {
					t.Errorf("trees %s: exports from and up to %s have %s spans, want %s", how, d, got, want)
				}
				for _, tags := range [][]string{nil, {"zone=b"}, {"otel.status_code="}} {
					if i == 0 { // Jaeger takes 0 for no bound
						continue
					}
					got := fmt.Sprint(s.found("minDuration="+d, tags...), s.found("maxDuration="+d, tags...), s.found("minDuration="+d+"&maxDuration="+d, tags...))
					if got != want+" 10" {
						t.Errorf("trees %s: searches from, up to and of %s, with %q, find %s traces, want %s 10", how, d, tags, got, want)
					}
				}
			}
			if n := s.found("minDuration=1.001s&maxDuration=1.45s"); n > 0 {
				t.Errorf("trees %s: %d traces lie between two durations", how, n)
			}
		})
	}
}

func TestMonitorObeysItsFilters(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(90, "shop GET server 20ms deployment.environment=prod")
		s.send(10, "shop GET server 20ms deployment.environment=staging failed")
		s.deliver("r1")
		for filter, want := range map[string]string{
			"": "0.1", "filter=deployment.environment:prod": "0", "filter=deployment.environment.name:staging": "1", "filter=deployment_environment:staging": "1",
			"tag=deployment.environment:staging": "1", `tags={"deployment.environment":"prod"}`: "0", "filter=cloud.region:r1": "0.1", "filter=region:r2": "",
			"filter=deployment.environment:staging&filter=http.route:/none": "",
		} {
			var answer struct {
				Metrics []struct {
					MetricPoints []struct{ GaugeValue struct{ DoubleValue any } }
				}
			}
			s.get(fmt.Sprintf("/api/metrics/errors?service=shop&endTs=%d&lookback=0&%s", s.window.UnixMilli(), filter), http.StatusOK, &answer)
			var got string
			for _, m := range answer.Metrics {
				got += fmt.Sprintf("%.3g", m.MetricPoints[0].GaugeValue.DoubleValue)
			}
			if got != want {
				t.Errorf("with %s the error rate is %q, want %q", filter, got, want)
			}
		}
	})
}

func TestNoRouteIgnoresAParameterThatWouldChangeItsAnswer(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(3, "shop GET server 20ms")
		s.deliver("r1", "r2")
		const up = "query=" + "traces_spanmetrics_calls_total"
		for _, path := range []string{
			"/api/metrics/calls?service=shop&filter=host.name:a", "/api/metrics/calls?service=shop&filter=prod", "/api/metrics/calls?service=shop&filter=host.name:",
			"/api/metrics/calls?service=shop&operation=GET", "/api/metrics/calls?service=shop&region=r2",
			"/api/traces?service=shop&filter=a:b", "/api/traces?service=shop&offset=20", "/api/traces?service=shop&service=cart", "/api/traces?service=shop&spanKind=client",
			"/api/traces?service=shop&maxDuration=-1s", "/api/traces?service=shop&tag=tracefold.synthetic:maybe", "/api/traces?service=shop&tag=a:1&tag=a:2",
			"/api/traces?service=shop&lookback=soon", "/api/traces?query.serviceName=shop", "/api/operations?service=shop&spanKind=sever",
			"/api/services?start=1&end=2", "/api/dependencies?start=5", "/api/v3/dependencies?lookback=1000", "/api/v3/traces?service=shop",
			"/api/v3/traces?query.filter=x", "/api/v3/trace-summaries?query.pagination.pageToken=x", "/api/v3/traces?query.attributes.error=true",
			"/api/v3/traces?query.serviceName=shop&query.service_name=cart",
			"/api/v1/query?extra_label=region=r2&" + up, "/api/v1/query?region=r2&" + up, "/api/v1/query?match[]=x&" + up, "/api/v1/query?query=1&" + up,
			"/api/v1/labels?extra_filters[]=x", "/api/v1/query?lookback_delta=10m&" + up, "/api/v1/query?max_lookback=10m&" + up,
			"/api/v1/query_range?start=60&end=120&step=60&lookback_delta=1&" + up,
			"/tracefold/v1/operations?service=shop&service=cart", "/tracefold/v1/regions?service=shop", "/tracefold/v1/export?errors=false&errors=true",
		} {
			s.get(path, http.StatusBadRequest, new(any))
		}
		for _, path := range []string{ // as clients send them
			"/api/traces?service=shop&refId=A&queryType=search&lookback=custom&start=1&operation=&minDuration=&offset=0&prettyPrint=true",
			"/api/metrics/calls?service=shop&service=cart&quantile=0.95&spanKind=server&spanKind=consumer",
			"/api/v1/query?step=60s&nocache=1&lookback_delta=&dedup=true&stats=all&" + up, "/tracefold/v1/operations?region=r1&region=r2&service=shop&service=shop",
		} {
			s.get(path, http.StatusOK, new(any))
		}
		var regions struct{ Regions []struct{ Name string } }
		if s.get("/tracefold/v1/regions?region=r2", http.StatusOK, &regions); fmt.Sprint(regions) != "{[{r2}]}" {
			t.Errorf("the regions are %v", regions)
		}
		var operations struct{ Operations []any }
		if s.get("/tracefold/v1/operations?service=&service=cart", http.StatusOK, &operations); len(operations.Operations) > 0 {
			t.Errorf("cart has %v", operations)
		}
		time.Sleep(2 * time.Hour)
		for lookback, want := range map[string]int{"1h": 0, "1d": 3} {
			var answer struct{ Data []any }
			if s.get("/api/traces?service=shop&tag=tracefold.synthetic:true&lookback="+lookback, map[int]int{0: 404, 3: 200}[want], &answer); len(answer.Data) != want {
				t.Errorf("a lookback of %s finds %d traces", lookback, len(answer.Data))
			}
		}
	})
}

// Q65
func TestASearchFindsAnArrayThatIsADimension(t *testing.T) {
	field := func(number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
	}
	var many []string
	for i := range 40 {
		many = append(many, fmt.Sprint("a-role-", i))
	}
	withSite(t, func(s *site) {
		for i, roles := range [][]string{{"acme"}, {"admin", "dev"}, many, {strings.Repeat("x", 300), "tail"}} {
			var elements []byte
			for _, role := range roles {
				elements = append(elements, field(1, field(1, []byte(role)))...)
			}
			p := span.NewPair("roles", span.TypeOther, string(field(5, elements)))
			p.Added = true
			s.send(10+i, "shop GET server 5ms")
			for _, trace := range s.pending["r1"][len(s.pending["r1"])-10-i:] {
				trace.Spans[0].Attrs = []span.Attr{{Pair: p}}
				trace.Spans[0].Derive()
			}
		}
		s.deliver("r1")
		s.deliver("r1")
		for value, want := range map[string]int{`["acme"]`: 10, "acme": 10, `["admin","dev"]`: 11, "dev": 11, `["dev"]`: 0, `["other"]`: 0, "a-role-39": 12, "tail": 13, "other": 0} {
			if got := s.found("", "roles="+value); got != want {
				s.t.Errorf("%s finds %d traces, want %d", value, got, want)
			}
		}
	})
}
