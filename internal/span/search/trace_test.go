package search

import (
	"encoding/json"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span/exact"
)

type spanOf struct {
	name       string
	id, parent byte
	kind       ptrace.SpanKind
}

// selected returns the names of the spans that a query selects.
func selected(p *Program, spans ...spanOf) (names string) {
	td := ptrace.NewTraces()
	list := td.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for i, s := range spans {
		out := list.AppendEmpty()
		out.SetTraceID(pcommon.TraceID{1})
		out.SetSpanID(pcommon.SpanID{s.id})
		out.SetParentSpanID(pcommon.SpanID{s.parent})
		out.SetStartTimestamp(pcommon.Timestamp(i))
		out.SetName(s.name)
		out.SetKind(s.kind)
		out.Attributes().PutInt("large", 1<<60+int64(i))
	}
	request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td) // it cannot fail
	var t Trace
	for range 2 { // it is resent
		p.Add(&t, exact.Piece{OTLP: request}, AllSets)
	}
	for _, s := range p.Select(&t) {
		names += s.Name
	}
	return names
}

var (
	zipkin = []spanOf{{"a", 1, 0, 0}, {"b", 2, 1, ptrace.SpanKindClient}, {"c", 2, 1, ptrace.SpanKindServer}, {"d", 3, 2, 0}}
	cycle  = []spanOf{{"a", 1, 3, 0}, {"b", 2, 1, 0}, {"c", 3, 2, 0}, {"d", 4, 4, 0}}
	idless = []spanOf{{"a", 0, 0, 0}, {"b", 0, 0, 0}}
)

func TestOddTreesAndLargeNumbers(t *testing.T) {
	below := func(name string, op SetOp) *Query { return Join(Spans(Is(Name, name)), op, Spans()) }
	for i, c := range []struct {
		spans []spanOf
		query *Query
		want  string
	}{
		{zipkin, below("a", Child), "b"}, {zipkin, below("b", Child), "c"}, {zipkin, below("c", Child), "d"}, {zipkin, below("b", Descendant), "cd"},
		{cycle, below("a", Descendant), "abc"}, {cycle, below("d", Descendant), ""}, {idless, below("a", Descendant), ""},
		{zipkin, Spans(Has("large", "1152921504606846977")), "b"}, {zipkin, Spans(Has("large", "1152921504606846976.0")), "a"},
	} {
		if p, err := Compile(Sought{Query: c.query}, nil); err != nil || selected(p, c.spans...) != c.want {
			t.Errorf("case %d selects %q, want %q: %v", i, selected(p, c.spans...), c.want, err)
		}
	}
}

func FuzzQuery(f *testing.F) {
	f.Add(`{"op":">>","left":{"spans":{"not":{"field":"span","op":"=~","value":"a.*"}}},"right":{"spans":{"any":[{"field":"duration","op":">","value":"1s"},{}]}}}`)
	f.Fuzz(func(t *testing.T, text string) {
		var s Sought
		if json.Unmarshal([]byte(text), &s.Query) != nil {
			return
		}
		if p, err := Compile(s, []string{"secret"}); err == nil && (p.Leads(make([]int64, MaxSets)) == 0 || len(selected(p, cycle...)) > len(cycle)) {
			t.Error("it looks for nothing, or selects a span twice")
		}
	})
}
