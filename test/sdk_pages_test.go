package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	otlp "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// These pages name causes. Their spans are made and encoded by the Go SDK, with given times, and decoded as an edge does.

// deployment is a service's tracer in one region, and what it has exported.
type deployment struct {
	*rand.Rand // of its ids, and of what its requests do
	provider   *sdk.TracerProvider
	region     string
	traces     []querytest.Trace
}

func (s *stage) deploy(region, service string, seed uint64) *deployment {
	d := &deployment{Rand: rand.New(rand.NewPCG(seed, 0)), region: region}
	d.provider = sdk.NewTracerProvider(sdk.WithBatcher(otlptrace.NewUnstarted(d), sdk.WithBlocking()), sdk.WithIDGenerator(d), sdk.WithSampler(sdk.ParentBased(keepFailures{})),
		sdk.WithResource(resource.NewSchemaless(attribute.String("service.name", service))))
	s.t.Cleanup(func() { _ = d.provider.Shutdown(context.Background()) }) // all is flushed
	return d
}

func (*deployment) Start(context.Context) error { return nil }

func (*deployment) Stop(context.Context) error { return nil }

func (d *deployment) UploadTraces(_ context.Context, spans []*otlp.ResourceSpans) error {
	request, err := proto.Marshal(&otlp.TracesData{ResourceSpans: spans})
	return errors.Join(err, record.NewExpander(nil).Spans(request, func(id span.TraceID, sp *span.Span) {
		d.traces = append(d.traces, querytest.Trace{ID: id, Spans: []span.Span{*sp}})
	}))
}

func (d *deployment) NewIDs(ctx context.Context) (id trace.TraceID, _ trace.SpanID) {
	random := d.NewSpanID(ctx, id)
	copy(id[8:], random[:])
	return id, d.NewSpanID(ctx, id)
}

func (d *deployment) NewSpanID(context.Context, trace.TraceID) (id trace.SpanID) {
	for i := range id {
		id[i] = byte(d.Uint32())
	}
	return id
}

// thinned is on a request that succeeds, in a service that keeps one in 16 of those.
var thinned = attribute.Bool("thinned", true)

// keepFailures samples by the trace id, and states the rate as OpenTelemetry's consistent samplers do.
type keepFailures struct{}

func (keepFailures) Description() string { return "keepFailures" }

func (keepFailures) ShouldSample(p sdk.SamplingParameters) sdk.SamplingResult {
	if len(p.Attributes) == 0 || p.Attributes[0] != thinned {
		return sdk.SamplingResult{Decision: sdk.RecordAndSample}
	}
	if p.TraceID[9] < 0xf0 {
		return sdk.SamplingResult{Decision: sdk.Drop}
	}
	state, _ := trace.ParseTraceState("ot=th:f") // it is valid
	return sdk.SamplingResult{Decision: sdk.RecordAndSample, Tracestate: state}
}

// run makes a span, and returns the context for those under it.
func (d *deployment) run(ctx context.Context, name string, kind trace.SpanKind, start time.Time, took time.Duration, failed bool, attrs ...attribute.KeyValue) context.Context {
	ctx, sp := d.provider.Tracer("test").Start(ctx, name, trace.WithSpanKind(kind), trace.WithTimestamp(start), trace.WithAttributes(attrs...))
	if failed {
		sp.SetStatus(codes.Error, "")
	}
	sp.End(trace.WithTimestamp(start.Add(took)))
	return ctx
}

// serve calls request so often in each of some minutes, and delivers what the deployments export.
func (s *stage) serve(from, to, perMinute int, request func(minute int, start time.Time), all ...*deployment) {
	for minute := from; minute < to; minute++ {
		start, regions := s.start.Add(time.Duration(minute)*time.Minute), map[string][]querytest.Trace{}
		for i := range perMinute {
			request(minute, start.Add(time.Duration(i)*58*time.Second/time.Duration(perMinute)))
		}
		places := map[string]map[span.TraceID]int{}
		for _, d := range all {
			if err := d.provider.ForceFlush(s.t.Context()); err != nil {
				s.t.Fatal(err)
			}
			if places[d.region] == nil {
				places[d.region], regions[d.region] = map[span.TraceID]int{}, nil
			}
			for _, one := range d.traces {
				if i, ok := places[d.region][one.ID]; ok {
					regions[d.region][i].Spans = append(regions[d.region][i].Spans, one.Spans...)
				} else {
					places[d.region][one.ID], regions[d.region] = len(regions[d.region]), append(regions[d.region], one)
				}
			}
			d.traces = nil
		}
		for region, traces := range regions {
			s.Deliver(region, spool.Window{Start: start, Model: querytest.Fit(s.t, time.Minute, traces...)})
		}
	}
}

const ms = time.Millisecond

func TestAnSDKsCallerThatWaitsIsNotBlamed(t *testing.T) {
	for _, trouble := range []string{"answered slowly in another region", "timed out"} {
		t.Run(trouble, func(t *testing.T) {
			s := newStage(t)
			api, near, far := s.deploy("r1", "api", 1), s.deploy("r1", "stock", 2), s.deploy("r2", "stock", 3)
			s.serve(0, played, 400, func(minute int, start time.Time) {
				callee, took := near, 18*ms+time.Duration(api.IntN(4e6))
				if api.IntN(10) < 3 {
					callee, took = far, took+after(float64(minute), 10, 380*ms, 0)
				}
				timedOut := trouble == "timed out" && took > 100*ms
				ctx := api.run(t.Context(), "GET /", trace.SpanKindServer, start, took+3*ms, false)
				ctx = api.run(ctx, "GET", trace.SpanKindClient, start.Add(ms), took+ms, timedOut, attribute.String("server.address", "stock"), attribute.String("http.request.method", "GET"))
				if !timedOut {
					callee.run(ctx, "GET /item", trace.SpanKindServer, start.Add(3*ms/2), took, false)
				}
			}, api, near, far)
			s.visit("service?service=api")
			s.sees("#card-time", "Waiting for calls that api makes")
			s.lacks("#card-time", "This service itself")
		})
	}
}

// figure returns the number that follows some text in an element.
func (s *stage) figure(selector, before string) (n float64) {
	s.t.Helper()
	_, rest, _ := strings.Cut(s.text(selector), before)
	if _, err := fmt.Sscanf(rest, "%f", &n); err != nil {
		s.t.Errorf("%s has no number after %q: %q", selector, before, s.text(selector))
	}
	return n
}

func TestPagesWeighAnSDKsSampledSpans(t *testing.T) {
	s := newStage(t)
	shop := s.deploy("r1", "shop", 1)
	s.serve(played-4, played, 8000, func(_ int, start time.Time) { // a tenth of acme's requests fail, slowly
		tenant := []string{"acme", "birch", "birch", "birch"}[shop.IntN(4)]
		if attr := attribute.String("tenant", tenant); tenant == "acme" && shop.IntN(10) == 0 {
			shop.run(t.Context(), "GET /", trace.SpanKindServer, start, 250*ms, true, attr)
		} else {
			shop.run(t.Context(), "GET /", trace.SpanKindServer, start, 10*ms, false, thinned, attr)
		}
	}, shop)
	s.visit("attributes?service=shop")
	if got := s.figure(`#failing tbody tr:has(a[href*="acme"]) td:nth-child(5)`, "≈ "); got < 8.5 || got > 11.5 {
		t.Errorf("10%% of acme's requests fail, and Attributes says %v%%", got)
	}
	s.visit("trees?service=shop")
	s.sees("#basis", "estimated")
	if got := s.figure("#basis", "A request takes "); got < 15 || got > 17 {
		t.Errorf("a request takes 16 ms, and Call trees says %v", got)
	}
}

func TestPagesGiveOneErrorRateOfAnSDKsRequests(t *testing.T) {
	s := newStage(t)
	shop, n := s.deploy("r1", "shop", 1), 0
	s.serve(played-4, played, 1000, func(_ int, start time.Time) {
		n++
		tenant := attribute.String("tenant", []string{"acme", "birch"}[n%2])
		ctx := shop.run(t.Context(), "GET /", trace.SpanKindServer, start, 10*ms, n%2 == 0 && n%200 < 54, tenant)
		shop.run(ctx, "render", trace.SpanKindInternal, start.Add(ms), 5*ms, false, tenant)
	}, shop)
	s.visit("attributes?service=shop")
	s.sees("#failing tbody tr", "acme", "27%")
	s.visit("values?service=shop&key=tenant")
	s.sees(`#values tbody tr:has(a[href*="acme"])`, "27%")
	s.visit("service?service=shop")
	s.sees("#card-value", "tenant = acme", "27% fail")
	s.lacks("#card-value", "as slow")
}

func TestByValueShowsAnSDKsRequestsThatLackTheKey(t *testing.T) {
	s := newStage(t)
	shop, n := s.deploy("r1", "shop", 1), 0
	s.serve(played-4, played, 1000, func(_ int, start time.Time) {
		if n++; n%5 == 0 {
			shop.run(t.Context(), "GET /", trace.SpanKindServer, start, 10*ms, n%25 != 0)
		} else {
			shop.run(t.Context(), "GET /", trace.SpanKindServer, start, 10*ms, false, attribute.Int("api.key", n%5))
		}
	}, shop)
	s.visit("values?service=shop&key=api.key")
	s.sees("#values tbody tr:not(:has(a))", "(none)", "80%")
}
