package test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"tracefold/internal/testenv"
	"tracefold/internal/tools/check"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/load/sent"
	"tracefold/internal/tools/workload"
)

func TestRealCapturesAndProfiles(t *testing.T) {
	files := testenv.Captures(t, "*/*.gz")
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	report := s.send(load.Config{Replay: files, Duration: 2 * window})
	result := s.check(check.Config{DenyCoarsened: true})
	if result.Unacknowledged > 0 || result.Spans >= report.Spans || result.Verdict(check.Profiles).Compared < report.Profiles {
		t.Error("want every span acknowledged, the captures' repeated spans counted once, and every profile compared")
	}
}

func TestEveryProtocolAndMessyTraffic(t *testing.T) {
	s := up(t, cluster.Local{Regions: 2, Edges: 3, Centers: 1})
	for protocol, variant := range map[load.Protocol]workload.Variant{load.GRPC: workload.Reference, load.HTTP: workload.Incident, load.JSON: workload.Fat} {
		s.send(load.Config{Protocol: protocol, Duration: 2 * time.Second, Compression: map[load.Protocol]string{load.GRPC: "zstd", load.HTTP: "none", load.JSON: "snappy"}[protocol],
			Workload: workload.Config{Variant: variant, SpansPerSecond: 2000, Services: workload.SmallServices}})
	}
	s.send(load.Config{Duration: 2 * time.Second, Workload: workload.Config{Seed: 3, Variant: workload.Messy, SpansPerSecond: 5000, Services: 100}})
	s.check(check.Config{DenyCoarsened: true})
}

func TestGoSDK(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	nodes, ctx := s.regions[0].Nodes, t.Context()
	overGRPC, errGRPC := otlptracegrpc.New(ctx, otlptracegrpc.WithEndpoint(nodes[0].GRPC), otlptracegrpc.WithInsecure(), otlptracegrpc.WithCompressor("gzip"))
	overHTTP, errHTTP := otlptracehttp.New(ctx, otlptracehttp.WithEndpoint(nodes[1].HTTP), otlptracehttp.WithInsecure())
	if err := errors.Join(errGRPC, errHTTP); err != nil {
		t.Fatal(err)
	}
	request, made := sent.Request{Region: "r1", Sent: time.Now()}, tracetest.NewSpanRecorder()
	provider := func(service string, exporter sdk.SpanExporter) *sdk.TracerProvider {
		return sdk.NewTracerProvider(sdk.WithBatcher(exporter, sdk.WithBlocking()), sdk.WithSpanProcessor(made),
			sdk.WithResource(resource.NewSchemaless(attribute.String("service.name", service))))
	}
	shop, stock := provider("shop", overGRPC), provider("stock", overHTTP)
	for i := range 500 {
		checkout(ctx, shop.Tracer("shop"), stock.Tracer("stock"), i)
	}
	if err := errors.Join(shop.ForceFlush(ctx), stock.ForceFlush(ctx), shop.Shutdown(ctx), stock.Shutdown(ctx)); err != nil {
		t.Fatal(err)
	}
	for _, span := range made.Ended() {
		service, _ := span.Resource().Set().Value("service.name")
		request.Spans = append(request.Spans, sent.Span{Service: service.AsString(), Name: span.Name(), End: span.EndTime().Unix(),
			Duration: sent.DurationOf(span.EndTime().UnixNano() - span.StartTime().UnixNano()), Error: span.Status().Code == codes.Error})
		if service.AsString() == "stock" {
			request.Spans[len(request.Spans)-1].Caller.Service = "shop"
		}
	}
	request.Answered = time.Now()
	record := sent.NewWriter(s.newRecord())
	record.Add(&request)
	if err := record.Close(); err != nil {
		t.Fatal(err)
	}
	if result := s.check(check.Config{DenyCoarsened: true}); result.Spans != 1500 {
		t.Errorf("checked %d spans", result.Spans)
	}
}

// checkout is one request of an instrumented program of two services.
func checkout(ctx context.Context, shop, stock trace.Tracer, i int) {
	ctx, root := shop.Start(ctx, "POST /checkout", trace.WithSpanKind(trace.SpanKindServer), trace.WithAttributes(attribute.StringSlice("items", []string{"a", "b"})))
	defer root.End()
	ctx, call := shop.Start(ctx, "Reserve", trace.WithSpanKind(trace.SpanKindClient))
	defer call.End()
	ctx = trace.ContextWithRemoteSpanContext(ctx, call.SpanContext())
	_, served := stock.Start(ctx, "Reserve", trace.WithSpanKind(trace.SpanKindServer), trace.WithAttributes(attribute.Int("shelf", i%7)))
	defer served.End()
	work := time.Duration(i%20) * 100 * time.Microsecond
	if time.Sleep(work); i%25 == 0 {
		served.RecordError(errors.New("out of stock"))
		served.SetStatus(codes.Error, "out of stock")
	}
}

func TestTelemetrygen(t *testing.T) {
	testenv.Program(t, "telemetrygen")
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	nodes, from := s.regions[0].Nodes, time.Now().Add(-time.Minute).Unix()
	for _, args := range [][]string{
		{"--service", "over-grpc", "--otlp-endpoint", nodes[0].GRPC},
		{"--service", "over-http", "--otlp-endpoint", nodes[1].HTTP, "--otlp-http", "--status-code", "Error"},
	} {
		args = append(args, "--otlp-insecure", "--workers", "2", "--traces", "100", "--rate", "0", "--child-spans", "1", "--span-duration", "7ms")
		if out, err := exec.Command("telemetrygen", append([]string{"traces"}, args...)...).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	var answer struct {
		Gaps       []any
		Operations []struct {
			Service       string
			Count, Errors int
			P99           float64 `json:"p99_ns"`
		}
	}
	path := fmt.Sprintf("/tracefold/v1/operations?from=%d&to=%d", from, time.Now().Unix()+2)
	within(t, time.Until(time.Unix(from+300, 0)), time.Second, "no gap is left", func() bool { s.get(path, &answer); return len(answer.Gaps) == 0 })
	for _, o := range answer.Operations {
		if o.Count != 200 || o.Errors != map[string]int{"over-http": 200}[o.Service] || math.Abs(o.P99/7e6-1) > 0.011 {
			t.Errorf("%+v: want 200 spans of 7 ms, all failed over HTTP and none over gRPC", o)
		}
	}
	if len(answer.Operations) != 4 {
		t.Errorf("want a parent and a child in each of two services, got %+v", answer)
	}
}
