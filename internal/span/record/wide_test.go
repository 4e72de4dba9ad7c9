package record

import (
	"fmt"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
)

func TestDimensionsAfterTheMostAttributesAreInTheRow(t *testing.T) {
	pad := func(m pcommon.Map) {
		for k := range MaxSpanAttributes + 50 {
			m.PutInt(fmt.Sprint(k), 1)
		}
	}
	x, b := NewExpander(nil, "tenant"), new(builder)
	for range 3 { // the later rounds have codes
		td := b.traces("s", 2, func(_ int, s ptrace.Span) {
			s.SetKind(ptrace.SpanKindServer)
			pad(s.Attributes())
			must(0, s.Attributes().PutEmpty("url.path").FromRaw("/orders/17"))
			s.Attributes().PutStr("tenant", "a")
			s.Attributes().PutStr("http.status_code", "503")
			s.TraceState().FromRaw("ot=th:c")
			event := s.Events().AppendEmpty()
			event.SetName("exception")
			event.Attributes().PutStr(span.KeyExceptionType, "Timeout")
		})
		pad(resourceOf(td))
		resourceOf(td).PutStr("service.version", "2")
		for _, s := range spansOf(t, x, marshal(td)) {
			want := "error.type=Timeout http.response.status_code=503 http.route=/orders/{id} sampling.threshold=c service.version=2 tenant=a " + addedText("tenant")
			if got := rowText(s.Row); got != want || s.Status != span.StatusError || len(s.Attrs) != MaxSpanAttributes-1 {
				t.Fatalf("the row is %q, with status %d and %d attributes", got, s.Status, len(s.Attrs))
			}
		}
	}
}
