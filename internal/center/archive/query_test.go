package archive

import (
	"testing"
	"time"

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
		if passes("", rs.Resource(), noScope, spans.At(i)) != want {
			t.Errorf("span %d: want %t", i, want)
		}
	}
}

func TestASpanPassesOnlyInARegionThatIsAskedFor(t *testing.T) {
	passes := (&Query{Filter: query.Filter{Regions: []string{"r1"}}}).SpanFilter(nil)
	for region, want := range map[string]bool{"r1": true, "r2": false} {
		if passes(region, pcommon.NewResource(), noScope, ptrace.NewSpan()) != want {
			t.Errorf("%s: want %t", region, want)
		}
	}
}

// The spans are those of an MCP call over HTTP: two clients, and a server span under each.
func TestASecondLayerIsNoRequestServed(t *testing.T) {
	type spans = [4]ptrace.Span
	link := func(s spans) {
		l := s[3].Links().AppendEmpty()
		l.SetTraceID(s[2].TraceID())
		l.SetSpanID(s[2].SpanID())
	}
	for name, c := range map[string]struct {
		change  func(spans)
		pod     string // of the last span, if it is another
		callers int    // the part that has the clients
		served  bool
	}{
		"without a link":                 {},
		"with one client":                {change: func(s spans) { s[3].SetParentSpanID(s[1].SpanID()) }},
		"with a link, and it runs on":    {change: func(s spans) { link(s); s[3].SetEndTimestamp(500) }},
		"with a link, in another region": {change: link, callers: 1},
		"a retry":                        {change: func(s spans) { s[3].SetName("POST") }, served: true},
		"only overlapping":               {change: func(s spans) { s[3].SetEndTimestamp(500) }, served: true},
		"one after another":              {change: func(s spans) { link(s); s[3].SetStartTimestamp(400); s[3].SetEndTimestamp(500) }, served: true},
		"another process":                {change: link, pod: "canary", served: true},
	} {
		parts := []Part{{Region: "r1", Traces: ptrace.NewTraces()}, {Region: "r2", Traces: ptrace.NewTraces()}}
		var all spans
		var resources [4]pcommon.Resource
		for i, operation := range []string{"call", "POST", "POST", "forecast"} {
			rs := parts[[]int{c.callers, 0}[i/2]].Traces.ResourceSpans().AppendEmpty()
			rs.Resource().Attributes().PutStr("service.name", []string{"agent", "tools"}[i/2])
			s := rs.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
			s.SetName(operation)
			s.SetKind([]ptrace.SpanKind{ptrace.SpanKindClient, ptrace.SpanKindServer}[i/2])
			s.SetTraceID(pcommon.TraceID{1})
			s.SetSpanID(pcommon.SpanID{byte(i + 1)})
			s.SetParentSpanID(pcommon.SpanID{[]byte{0, 1, 2, 1}[i]})
			s.SetStartTimestamp(pcommon.Timestamp(100 + i))
			s.SetEndTimestamp(pcommon.Timestamp(200 - i))
			all[i], resources[i] = s, rs.Resource()
		}
		if c.change != nil {
			c.change(all)
		}
		if c.pod != "" {
			resources[3].Attributes().PutStr("k8s.pod.name", c.pod)
		}
		passes := (&Query{Filter: query.Filter{Kind: query.Served}}).SpanFilter(parts)
		if outer, last := passes("r1", resources[2], noScope, all[2]), passes("r1", resources[3], noScope, all[3]); !outer || last != c.served {
			t.Errorf("%s: the first server span is served: %t; the second: %t", name, outer, last)
		}
	}
}

var noScope = pcommon.NewInstrumentationScope()

func TestASpanPassesOnlyIfItEndsInTheRange(t *testing.T) {
	passes := (&Query{Filter: query.Filter{From: time.Unix(100, 0), To: time.Unix(200, 0)}}).SpanFilter(nil)
	for end, want := range map[pcommon.Timestamp]bool{99e9: false, 100e9: true, 199e9: true, 200e9: false} {
		s := ptrace.NewSpan()
		if s.SetEndTimestamp(end); passes("r1", pcommon.NewResource(), noScope, s) != want {
			t.Errorf("%d: want %t", end, want)
		}
	}
}
