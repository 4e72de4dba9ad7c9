package test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"tracefold/internal/center/archive"
	"tracefold/internal/node/config"
	"tracefold/internal/span/search/searchtest"
	"tracefold/internal/tools/cluster"
)

// tap returns a URL that passes requests on to a region byte for byte, and records those that it acknowledges.
func (s *system) tap(region int, sent *searchtest.Sent) string {
	r := s.regions[region]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, in *http.Request) {
		body, _ := io.ReadAll(in.Body) // the edge refuses a short one
		resp, err := http.Post("http://"+r.Nodes[rand.N(len(r.Nodes))].HTTP+"/v1/traces", "application/x-protobuf", bytes.NewReader(body))
		if err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		resp.Body.Close()
		if td, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body); err == nil && resp.StatusCode == http.StatusOK {
			sent.Add(r.Name, td)
		}
		w.WriteHeader(resp.StatusCode)
	}))
	s.t.Cleanup(server.Close)
	return server.URL
}

// sellWithGo sends orders through Go's SDK, with each type of value that it has. It returns their traces' ids.
func (s *system) sellWithGo(endpoint string, orders int) (ids []string) {
	exporter, err := otlptracehttp.New(s.t.Context(), otlptracehttp.WithEndpointURL(endpoint+"/v1/traces"))
	s.must(err)
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter, sdktrace.WithMaxExportBatchSize(16)),
		sdktrace.WithResource(resource.NewSchemaless(attribute.String("service.name", "checkout"))))
	tracer := provider.Tracer("shop", trace.WithInstrumentationAttributes(attribute.Int("shop.edition", 7)))
	for i := range orders {
		ctx, order := tracer.Start(s.t.Context(), "order", trace.WithSpanKind(trace.SpanKindServer), trace.WithAttributes(
			attribute.String("order.id", fmt.Sprint("ORD-", i)), attribute.Int("order.number", 9000+i), attribute.Float64("order.total", float64(i)/4),
			attribute.Bool("order.gift", i%9 == 0), attribute.StringSlice("order.items", []string{fmt.Sprint("sku-", i%7), "naïve ✓"}),
			attribute.IntSlice("order.counts", []int{i, -i}), attribute.Float64Slice("order.weights", []float64{float64(i) + 0.5}), attribute.BoolSlice("order.flags", []bool{i%2 == 0})))
		_, pay := tracer.Start(ctx, "pay", trace.WithLinks(trace.Link{SpanContext: order.SpanContext(), Attributes: []attribute.KeyValue{attribute.Int("attempt", i%3)}}))
		if pay.AddEvent("authorized", trace.WithAttributes(attribute.String("payment.id", fmt.Sprint("PAY-", i)))); i%10 == 3 {
			pay.SetStatus(codes.Error, "declined")
		}
		pay.End()
		order.End()
		ids = append(ids, order.SpanContext().TraceID().String())
	}
	s.must(provider.Shutdown(s.t.Context()))
	return ids
}

// upSearched starts two regions that keep no sample, and waits until both can be searched.
func upSearched(t *testing.T) *system {
	s := up(t, cluster.Local{Regions: 2, Edges: 3, Centers: 1, Settings: config.Node{SampleOneIn: -1}})
	await(t, "both regions to answer searches", func() bool {
		var found archive.RingResults
		s.get(archive.SearchPath, &found)
		return len(found.Regions) == 2 && !slices.ContainsFunc(found.Regions, func(r archive.RegionCovered) bool { return len(r.Gaps) > 0 })
	})
	return s
}

func idsOf(found archive.RingResults) (ids []string) {
	for _, m := range found.Traces {
		ids = append(ids, m.ID)
	}
	slices.Sort(ids)
	return ids
}

// Node's gateway is in one region, and the Python service that it calls in the other.
func TestASearchFindsWhatRealSDKsSent(t *testing.T) {
	node, python := appRuntimes(t)
	a, sent, began := &apps{system: upSearched(t)}, new(searchtest.Sent), time.Now()
	partner := httptest.NewServer(http.NotFoundHandler())
	defer partner.Close()
	a.collector = a.tap(1, sent)
	billing := a.launch(python, "billing.py", "service.name=billing,deployment.environment=staging,service.version=2.0.0")
	a.collector = a.tap(0, sent)
	a.shop(a.launch(node, "gateway.js", "service.name=gateway", "PARTNER="+partner.URL, "BILLING="+billing), 150)
	a.sellWithGo(a.collector, 150)
	for _, stop := range slices.Backward(a.stops) {
		stop()
	}

	rng, some := rand.New(rand.NewPCG(3, 5)), 0
	for range 200 {
		c := sent.Draw(rng)
		text, _ := json.Marshal(c.Query)
		v := url.Values{"query": {string(text)}, "region": c.Regions, "limit": {"1000"}, "budget": {"2m"}, "from": {cmp.Or(c.From, began).Format(time.RFC3339Nano)}}
		if !c.To.IsZero() {
			v.Set("to", c.To.Format(time.RFC3339Nano))
		}
		var found archive.RingResults
		if a.get(archive.SearchPath+"?"+v.Encode(), &found); !slices.Equal(idsOf(found), c.Want) {
			t.Fatalf("%v finds %d traces, want %d; it says %q", v, len(found.Traces), len(c.Want), found.Notes)
		}
		if len(c.Want) > 0 && len(c.Want) < 300 {
			some++
		}
	}
	if some < 60 {
		t.Errorf("only %d queries told the traces apart", some)
	}
	a.checkTraceQL(sent)
}

func TestAnOrderIsFoundThroughEachAPI(t *testing.T) {
	s := upSearched(t)
	orders := s.sellWithGo(s.tap(1, new(searchtest.Sent)), 100)
	for _, asked := range []string{
		"value=ORD-41", "value=+ORD-41%0A", "value=9041", "contains=RD-41", "value=PAY-41", "attr=order.id=ORD-41", "attr=order.id+=+ORD-41", "attr=order.total=10.25&attr=order.gift=false",
		"attr=order.counts=[41,-41]&attr=otel.scope.attribute.shop.edition=7",
		"attr=order.counts=-41&service=checkout&operation=order&kind=server&region=r2&max_duration=1h", "attr=order.weights=41.5&attr=order.items",
	} {
		var found archive.RingResults
		if s.get(archive.SearchPath+"?"+asked, &found); !slices.Equal(idsOf(found), orders[41:42]) || found.Traces[0].Spans != 2 {
			t.Errorf("%s finds %v, and says %q", asked, idsOf(found), found.Notes)
		}
	}
	for tags, want := range map[string]int{
		`"order.id":"ORD-41"`: 1, `"order.number":"9041"`: 1, `"payment.id":"PAY-41","event":"authorized"`: 1, `"order.counts":"[41,-41]"`: 1,
		`"error":"true"`: 10, `"order.gift":"true","otel.library.name":"shop"`: 12,
	} {
		var answer struct{ Data []struct{ TraceID string } }
		s.get("/api/traces?service=checkout&limit=50&tags="+url.QueryEscape("{"+tags+"}"), &answer)
		sold := slices.DeleteFunc(answer.Data, func(found struct{ TraceID string }) bool { return !slices.Contains(orders, found.TraceID) })
		if len(sold) != want || want == 1 && sold[0].TraceID != orders[41] {
			t.Errorf("Jaeger's search for %s finds the real traces %v, want %d", tags, sold, want)
		}
	}

	ask := func(parameters string) (int, string) {
		resp, err := http.Get(s.center + archive.SearchPath + "?" + parameters)
		s.must(err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		s.must(err)
		return resp.StatusCode, string(body)
	}
	_, body := ask("value=ORD-41&stream=true")
	lines := strings.Split(strings.TrimSpace(body), "\n")
	if last := lines[len(lines)-1]; !strings.Contains(lines[0], `"state":"searching"`) || !strings.Contains(body, `"fetching":true`) ||
		!strings.Contains(last, `"done":true`) || !strings.Contains(last, orders[41]) || strings.Contains(last, "fetching") {
		t.Errorf("the stream is\n%s", body)
	}
	for asked, want := range map[string]string{
		"colour=red": "no parameter", "value=a&value=b": "twice", "attr==1": "write attr", "region=r9": "no region", "kind=served": "kind must be", "kind=odd": "one of",
		"limit=1001": "limit", "budget=1h": "at most", "budget=0s": "write budget", "stream=maybe": "stream must", "from=9&to=8": "ends before", "value=%ff": "UTF-8",
		"value=" + strings.Repeat("x", 7000): "may take 6000", "query=null": "either spans", `query={"span":{}}`: "unknown field", `query={"spans":{}}{}`: "one JSON object",
		`query={"spans":{}}&service=a`: "beside query", `query={"spans":{"field":"span","op":"=~","value":"a)|(b"}}`: "regexp", `query={"spans":{"any":[]}}`: "at least one",
	} {
		if status, body := ask(asked); status != http.StatusBadRequest || !strings.Contains(body, want) {
			t.Errorf("%.80s: %d %.200s, want %q", asked, status, body, want)
		}
	}
}
