package archive

import (
	"encoding/binary"
	"slices"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/span/pspan"
	"tracefold/internal/span/record"
)

// spanName tells the spans of a trace apart, even if a server has its client's id.
type spanName struct {
	service string
	kind    ptrace.SpanKind
	id      pcommon.SpanID
}

func nameOf(service string, s ptrace.Span) spanName { return spanName{service, s.Kind(), s.SpanID()} }

// nestedIn returns the server and consumer spans of a trace that are no requests of their own.
func nestedIn(trace []Part, known *sums.Known) map[spanName]bool {
	var spans []span.Span
	var names []spanName
	var regions []string
	for _, p := range trace {
		for _, rs := range p.Resources() {
			service, resource := ServiceOf(rs.Resource()), span.NewResource(pairsOf(rs.Resource().Attributes()))
			for _, ss := range rs.ScopeSpans().All() {
				for _, s := range ss.Spans().All() {
					spans, names = append(spans, spanOf(service, resource, ss.Scope().Name(), s)), append(names, nameOf(service, s))
					regions = append(regions, p.Region)
				}
			}
		}
	}
	nested := map[spanName]bool{}
	for i, is := range model.Nested(spans, func(i int, row *span.Row) bool { return known.OnlyPolls(regions[i], row) }) {
		nested[names[i]] = is
	}
	return nested
}

// pairsOf returns attributes as text, in order of key.
func pairsOf(attrs pcommon.Map) (pairs []*span.Pair) {
	for key, value := range attrs.All() {
		pairs = append(pairs, span.NewPair(key, span.TypeString, value.AsString()))
	}
	slices.SortFunc(pairs, func(a, b *span.Pair) int { return strings.Compare(a.Key, b.Key) })
	return pairs
}

// spanOf returns what model.Nested reads of a span.
func spanOf(service string, resource *span.Resource, scope string, s ptrace.Span) span.Span {
	id, parent := s.SpanID(), s.ParentSpanID()
	start, _ := pspan.Times(s)
	out := span.Span{ID: binary.BigEndian.Uint64(id[:]), Parent: binary.BigEndian.Uint64(parent[:]), Start: start, End: int64(s.EndTimestamp()),
		Op: span.NewOp(service, record.OperationName(s.Name()), span.Kind(s.Kind())), Resource: resource}
	for _, p := range pairsOf(s.Attributes()) {
		out.Attrs = append(out.Attrs, span.Attr{Pair: p})
	}
	if scope != "" {
		out.Attrs = append(out.Attrs, span.Attr{Pair: span.NewPair(span.KeyScopeName, span.TypeString, scope)})
	}
	if pspan.Failed(s) {
		out.Status = span.StatusError
	}
	for _, link := range s.Links().All() {
		if link.TraceID() == s.TraceID() && link.SpanID() != parent {
			out.Flags |= span.LinksInTrace
		}
	}
	out.Derive()
	return out
}
