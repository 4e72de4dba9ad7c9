package archive

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/span/pspan"
	"tracefold/internal/span/record"
)

// secondLayers returns the server spans of a trace that counts take as nested though they are under no other,
// because a second instrumentation made them for the same request. As in the counts, each region's spans are judged alone.
func secondLayers(trace []Part) map[pcommon.SpanID]bool {
	inner := map[pcommon.SpanID]bool{}
	for _, p := range trace {
		var spans []span.Skeleton
		var processes []uint64
		for _, rs := range p.Traces.ResourceSpans().All() {
			service, process := ServiceOf(rs.Resource()), processOf(rs.Resource())
			for _, ss := range rs.ScopeSpans().All() {
				for _, s := range ss.Spans().All() {
					spans, processes = append(spans, skeletonOf(service, s)), append(processes, process)
				}
			}
		}
		for _, number := range model.SecondLayers(spans, processes) {
			var id pcommon.SpanID
			binary.BigEndian.PutUint64(id[:], number)
			inner[id] = true
		}
	}
	return inner
}

// processOf is equal for resources that have the same attributes, in any order.
func processOf(resource pcommon.Resource) (sum uint64) {
	for key, value := range resource.Attributes().All() {
		sum += xxh3.HashStringSeed(value.AsString(), xxh3.HashString(key))
	}
	return sum
}

// skeletonOf returns what model.SecondLayers reads of a span.
func skeletonOf(service string, s ptrace.Span) span.Skeleton {
	id, parent := s.SpanID(), s.ParentSpanID()
	start, _ := pspan.Times(s)
	out := span.Span{ID: binary.BigEndian.Uint64(id[:]), Parent: binary.BigEndian.Uint64(parent[:]), Start: start, End: int64(s.EndTimestamp()),
		Op: span.NewOp(service, record.OperationName(s.Name()), span.Kind(s.Kind()))}
	for _, link := range s.Links().All() {
		if link.TraceID() == s.TraceID() && link.SpanID() != parent {
			out.Flags |= span.LinksInTrace
		}
	}
	return out.Skeleton()
}
