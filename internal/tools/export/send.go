package export

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/span/otlpfile"
)

// patience is how long one request is retried while the endpoint pushes back.
const patience = 2 * time.Minute

// Endpoint is where to send traces. OpenTelemetry's OTEL_EXPORTER_OTLP_*
// variables, such as those for certificates, apply too.
type Endpoint struct {
	// URL is http[s]://host:port[/path] for OTLP/HTTP, or grpc[s]://host:port or
	// a bare host:port for OTLP/gRPC.
	URL     string
	Headers map[string]string
	Warn    func(string) // is told the endpoint's first warning; it may be nil
}

func (e Endpoint) client() (otlptrace.Client, error) {
	address := e.URL
	if !strings.Contains(address, "://") {
		address = "grpc://" + address
	}
	u, err := url.Parse(address)
	if err != nil || u.Host == "" {
		return nil, fmt.Errorf("%q is not an endpoint: write it like http://localhost:4318 or grpc://localhost:4317", e.URL)
	}
	retry := otlptracegrpc.RetryConfig{Enabled: true, InitialInterval: 500 * time.Millisecond, MaxInterval: 10 * time.Second, MaxElapsedTime: patience}
	switch u.Scheme {
	case "http", "https":
		if strings.Trim(u.Path, "/") == "" {
			u.Path = "/v1/traces"
		}
		client, err := httpClient()
		if err != nil {
			return nil, err
		}
		options := []otlptracehttp.Option{
			otlptracehttp.WithEndpointURL(u.String()), otlptracehttp.WithRetry(otlptracehttp.RetryConfig(retry)), otlptracehttp.WithHTTPClient(client),
		}
		if len(e.Headers) > 0 {
			options = append(options, otlptracehttp.WithHeaders(e.Headers))
		}
		return otlptracehttp.NewClient(options...), nil
	case "grpc", "grpcs":
		u.Scheme = strings.Replace(u.Scheme, "grpc", "http", 1)
		options := []otlptracegrpc.Option{otlptracegrpc.WithEndpointURL(u.String()), otlptracegrpc.WithRetry(retry), otlptracegrpc.WithTimeout(patience)}
		if len(e.Headers) > 0 {
			options = append(options, otlptracegrpc.WithHeaders(e.Headers))
		}
		return otlptracegrpc.NewClient(options...), nil
	}
	return nil, fmt.Errorf("the endpoint's scheme is %q: use http, https, grpc or grpcs", u.Scheme)
}

// onlyWarns reports whether an upload's error is a partial success that rejects nothing. The library keeps that error's type to itself.
func onlyWarns(err error) bool {
	return strings.HasPrefix(err.Error(), "OTLP partial success: ") && strings.HasSuffix(err.Error(), " (0 spans rejected)")
}

// Send sends OTLP/JSON lines to the endpoint, and returns how many spans it took.
func (e Endpoint) Send(ctx context.Context, lines io.Reader) (spans int, err error) {
	client, err := e.client()
	if err != nil {
		return 0, err
	}
	if err := client.Start(ctx); err != nil {
		return 0, err
	}
	defer client.Stop(ctx) //nolint:errcheck // nothing is buffered
	warned := false
	for request, err := range otlpfile.ReadRequests(lines) {
		var data tracepb.TracesData
		if err == nil {
			err = proto.Unmarshal(request, &data)
		}
		if err != nil {
			return spans, err
		}
		for _, part := range split(data.ResourceSpans) {
			if err := client.UploadTraces(ctx, part); err != nil && !onlyWarns(err) {
				return spans, fmt.Errorf("send to %s, after %d spans: %w", e.URL, spans, err)
			} else if err != nil && !warned && e.Warn != nil {
				e.Warn(err.Error())
				warned = true
			}
			spans += countSpans(part)
		}
	}
	return spans, nil
}
