package export

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/protobuf/proto"
)

// receiver takes requests of up to 4 MiB, counts their spans, and gives each the same answer.
func receiver(t *testing.T, answer *collector.ExportTracePartialSuccess) (Endpoint, *atomic.Int64) {
	spans := new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request collector.ExportTraceServiceRequest
		body, _ := io.ReadAll(r.Body)
		if len(body) > 4<<20 || proto.Unmarshal(body, &request) != nil {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		for _, resource := range request.ResourceSpans {
			for _, scope := range resource.ScopeSpans {
				spans.Add(int64(len(scope.Spans)))
			}
		}
		body, _ = proto.Marshal(&collector.ExportTraceServiceResponse{PartialSuccess: answer})
		w.Header().Set("Content-Type", "application/x-protobuf")
		_, _ = w.Write(body)
	}))
	t.Cleanup(server.Close)
	return Endpoint{URL: server.URL}, spans
}

// lines returns two lines, each of three resources with 170 spans of about so many bytes.
func lines(bytes int) io.Reader {
	spans := strings.Repeat(fmt.Sprintf(`,{"name":%q}`, strings.Repeat("x", bytes)), 170)[1:]
	resources := strings.Repeat(`,{"scopeSpans":[{"spans":[`+spans+`]}]}`, 3)[1:]
	return strings.NewReader(strings.Repeat(`{"resourceSpans":[`+resources+"]}\n", 2))
}

func TestLargeSpansAreSentInRequestsThatAReceiverTakes(t *testing.T) {
	e, got := receiver(t, nil)
	if sent, err := e.Send(t.Context(), lines(20_000)); err != nil || sent != 1020 || got.Load() != 1020 {
		t.Errorf("%d spans were sent and %d came, of 1020: %v", sent, got.Load(), err)
	}
}

func TestAReceiversWarningStopsNothingButARejectionDoes(t *testing.T) {
	e, got := receiver(t, &collector.ExportTracePartialSuccess{ErrorMessage: "an attribute is deprecated"})
	if sent, err := e.Send(t.Context(), lines(1)); err != nil || sent != 1020 || got.Load() != 1020 {
		t.Errorf("%d spans were sent and %d came, of 1020: %v", sent, got.Load(), err)
	}
	e, _ = receiver(t, &collector.ExportTracePartialSuccess{RejectedSpans: 10, ErrorMessage: "too old"})
	if _, err := e.Send(t.Context(), lines(1)); err == nil || !strings.Contains(err.Error(), "too old") {
		t.Errorf("a rejection gave %v", err)
	}
}
