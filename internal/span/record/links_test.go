package record

import (
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// The oracle wants the flag only on the server span that links to another span of its own trace than its parent.
func TestAServerSpanSaysThatItLinksIntoItsTrace(t *testing.T) {
	td, trace := ptrace.NewTraces(), pcommon.TraceID{1}
	spans := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for _, kind := range []ptrace.SpanKind{ptrace.SpanKindServer, ptrace.SpanKindConsumer} {
		for _, toTrace := range []pcommon.TraceID{trace, {2}} {
			for _, toSpan := range []pcommon.SpanID{{1}, {2}} {
				s := spans.AppendEmpty()
				s.SetTraceID(trace)
				s.SetSpanID(pcommon.SpanID{3, byte(spans.Len())})
				s.SetParentSpanID(pcommon.SpanID{1})
				s.SetKind(kind)
				s.SetFlags(0x301)
				s.Links().AppendEmpty().SetTraceID(pcommon.TraceID{9})
				link := s.Links().AppendEmpty()
				link.SetTraceID(toTrace)
				link.SetSpanID(toSpan)
			}
		}
	}
	for _, request := range [][]byte{marshal(td), inFieldOrder(marshal(td))} {
		compare(t, expand(t, NewExpander(nil), request), oracle(td))
	}
}
