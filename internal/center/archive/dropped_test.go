package archive

import (
	"bytes"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
	"tracefold/internal/span/exact"
)

func TestAStoredTraceIsShownWithoutDroppedKeysAndCredentials(t *testing.T) {
	td := ptrace.NewTraces()
	s := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	s.SetTraceID(pcommon.TraceID{1})
	s.SetSpanID(pcommon.SpanID{1})
	s.Events().AppendEmpty().Attributes().PutStr("email", "a@mail.test")
	s.Attributes().PutStr("http.request.header.cookie", "sid=1") // as an earlier release stored it
	s.Attributes().PutStr("order", "kept")
	stored, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	for region, hasMail := range map[string]bool{"r1": false, "r2": true} {
		b := newBuilder(span.TraceID{1}, nil)
		b.dropKeys = map[string][]string{"r1": {"email"}}
		b.add(region, []exact.Piece{{Trace: span.TraceID{1}, OTLP: stored}}, interval{})
		shown, _ := new(ptrace.JSONMarshaler).MarshalTraces(b.trace().Parts[0].Traces)
		has := func(text string) bool { return bytes.Contains(shown, []byte(text)) }
		if has("a@mail.test") != hasMail || has("sid=1") || !has("kept") {
			t.Errorf("%s shows %s", region, shown)
		}
	}
}
