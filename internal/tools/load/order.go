package load

import (
	"context"
	"errors"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"
)

// FailedOrder is the id of the order that SendFailedOrder sends.
const FailedOrder = "ORD-58213"

// SendFailedOrder sends the trace of a customer's order, for the demo. It begins in the first region, and its payment fails in the last.
func SendFailedOrder(ctx context.Context, regions []Region) error {
	began, parent := time.Now().Add(-3*time.Second), ctx
	for depth, s := range []struct {
		region        Region
		service, name string
		kind          trace.SpanKind
		attributes    []attribute.KeyValue
	}{
		{regions[0], "storefront", "POST /orders", trace.SpanKindServer, []attribute.KeyValue{attribute.String("order.id", FailedOrder), attribute.Int("customer.id", 70412)}},
		{regions[0], "storefront", "charge", trace.SpanKindClient, nil},
		{regions[len(regions)-1], "card-payments", "charge", trace.SpanKindServer, []attribute.KeyValue{attribute.Float64("payment.amount", 184.5)}},
	} {
		recorded := tracetest.NewSpanRecorder()
		provider := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorded), sdktrace.WithSampler(sdktrace.AlwaysSample()),
			sdktrace.WithResource(resource.NewSchemaless(attribute.String("service.name", s.service))))
		margin := time.Duration(depth) * 40 * time.Millisecond
		var span trace.Span
		parent, span = provider.Tracer("demo").Start(parent, s.name, trace.WithSpanKind(s.kind), trace.WithAttributes(s.attributes...), trace.WithTimestamp(began.Add(margin)))
		span.SetStatus(codes.Error, "the card's issuer did not answer within 2 s")
		span.End(trace.WithTimestamp(began.Add(2160*time.Millisecond - margin)))

		exporter, err := otlptracehttp.New(ctx, otlptracehttp.WithEndpointURL("http://"+s.region.Nodes[0].HTTP+"/v1/traces"),
			otlptracehttp.WithRetry(otlptracehttp.RetryConfig{Enabled: true, InitialInterval: time.Second / 4, MaxInterval: time.Second, MaxElapsedTime: time.Minute}))
		if err == nil {
			err = errors.Join(exporter.ExportSpans(ctx, recorded.Ended()), exporter.Shutdown(ctx))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
