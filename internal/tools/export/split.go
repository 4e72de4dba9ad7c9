package export

import (
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

// maxRequestBytes is what a gRPC server takes by default.
const maxRequestBytes = 4 << 20

// split halves a request until each part is small enough, or has one span.
func split(all []*tracepb.ResourceSpans) [][]*tracepb.ResourceSpans {
	n := countSpans(all)
	if n <= 1 || proto.Size(&tracepb.TracesData{ResourceSpans: all}) <= maxRequestBytes {
		return [][]*tracepb.ResourceSpans{all}
	}
	return append(split(spansOf(all, 0, n/2)), split(spansOf(all, n/2, n))...)
}

// spansOf returns a request's spans from one place up to another, with their scopes and resources.
func spansOf(all []*tracepb.ResourceSpans, from, to int) (part []*tracepb.ResourceSpans) {
	for _, r := range all {
		kept := &tracepb.ResourceSpans{Resource: r.Resource, SchemaUrl: r.SchemaUrl}
		for _, s := range r.ScopeSpans {
			if first, end := max(from, 0), min(to, len(s.Spans)); first < end {
				kept.ScopeSpans = append(kept.ScopeSpans, &tracepb.ScopeSpans{Scope: s.Scope, SchemaUrl: s.SchemaUrl, Spans: s.Spans[first:end]})
			}
			from, to = from-len(s.Spans), to-len(s.Spans)
		}
		if len(kept.ScopeSpans) > 0 {
			part = append(part, kept)
		}
	}
	return part
}

func countSpans(all []*tracepb.ResourceSpans) (n int) {
	for _, r := range all {
		for _, s := range r.ScopeSpans {
			n += len(s.Spans)
		}
	}
	return n
}
