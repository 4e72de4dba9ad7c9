package archive

import (
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/query"
)

func TestANestedServerIsNoRequestServed(t *testing.T) {
	td := ptrace.NewTraces()
	rs := td.ResourceSpans().AppendEmpty()
	spans := rs.ScopeSpans().AppendEmpty().Spans()
	for i, kind := range []ptrace.SpanKind{ptrace.SpanKindServer, ptrace.SpanKindInternal, ptrace.SpanKindServer, ptrace.SpanKindClient, ptrace.SpanKindServer} {
		s := spans.AppendEmpty()
		s.SetKind(kind)
		s.SetSpanID(pcommon.SpanID{byte(i + 1)})
		s.SetParentSpanID(pcommon.SpanID{byte(i)})
	}
	passes := (&Query{Filter: query.Filter{Kind: query.Served}}).SpanFilter([]Part{{Traces: td}})
	for i, want := range []bool{true, false, false, false, true} {
		if passes("", rs.Resource(), spans.At(i)) != want {
			t.Errorf("span %d: want %t", i, want)
		}
	}
}

func TestASpanPassesOnlyInARegionThatIsAskedFor(t *testing.T) {
	passes := (&Query{Filter: query.Filter{Regions: []string{"r1"}}}).SpanFilter(nil)
	for region, want := range map[string]bool{"r1": true, "r2": false} {
		if passes(region, pcommon.NewResource(), ptrace.NewSpan()) != want {
			t.Errorf("%s: want %t", region, want)
		}
	}
}
