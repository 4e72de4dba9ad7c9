// This program sends spans and CPU profiles of a pretended checkout until it is stopped. See docs/guide/send.md.
package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"time"

	otelpyroscope "github.com/grafana/otel-profiling-go"
	"github.com/grafana/pyroscope-go"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()

	exporter, err := otlptracehttp.New(ctx)
	if err != nil {
		return err
	}
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter))
	otel.SetTracerProvider(otelpyroscope.NewTracerProvider(provider))

	profiler, err := pyroscope.Start(pyroscope.Config{
		ApplicationName: os.Getenv("OTEL_SERVICE_NAME"),
		ServerAddress:   os.Getenv("EDGE"),
		HTTPHeaders:     map[string]string{"Authorization": "Bearer " + os.Getenv("TOKEN")},
		ProfileTypes:    []pyroscope.ProfileType{pyroscope.ProfileCPU},
		Tags:            map[string]string{"version": os.Getenv("SERVICE_VERSION")},
	})
	if err != nil {
		return err
	}

	fmt.Println("Sending. Ctrl-C stops.")
	for order := 1; ctx.Err() == nil; order++ {
		_, span := otel.Tracer("shop").Start(ctx, "POST /checkout", trace.WithSpanKind(trace.SpanKindServer))
		span.SetAttributes(attribute.String("order.id", fmt.Sprint("GO-", order)), attribute.Int("order.total", priceCart()))
		span.End()
		time.Sleep(200 * time.Millisecond)
	}
	return cmp.Or(provider.Shutdown(context.Background()), profiler.Stop())
}

// priceCart gives the profiler something to find.
func priceCart() (total int) {
	for i := range 2_000_000 {
		total = (total*31 + i) % 997
	}
	return total
}
