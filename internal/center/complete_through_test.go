package center_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/jaeger"
	"tracefold/internal/center/prom"
	"tracefold/internal/span"
)

type oneRealTrace struct{ jaeger.Archive }

func (oneRealTrace) Get(_ context.Context, id span.TraceID) (*archive.Trace, error) {
	t := &archive.Trace{TraceID: id, Parts: []archive.Part{{Region: "r1", Traces: ptrace.NewTraces()}}}
	t.Parts[0].Traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty().SetName("real")
	t.CompleteThrough = time.Date(2027, 1, 15, 8, 0, 0, 0, time.UTC)
	return t, nil
}

func TestJaegerSaysThroughWhenARealTraceIsComplete(t *testing.T) {
	withSite(t, func(s *site) {
		s.mux = http.NewServeMux()
		jaeger.Mount(s.mux, s.Engine, oneRealTrace{}, prom.New(s.Engine, prom.Config{Window: time.Minute}))
		const tag = `{"key":"tracefold.complete_through","type":"string","value":"2027-01-15T08:00:00Z"}`
		if body := s.get("/api/traces/abcdef", http.StatusOK, nil); !strings.Contains(body, tag) {
			t.Error(body)
		}
	})
}
