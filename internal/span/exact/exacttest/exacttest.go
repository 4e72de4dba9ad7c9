// Package exacttest records the spans that a test sends, to compare real traces with.
package exacttest

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
)

// Sent is the spans of each trace. It is safe for concurrent use.
type Sent struct {
	mu     sync.Mutex
	traces map[span.TraceID]map[string]arrival // by span
}

// arrival is where and when a span was first sent.
type arrival struct {
	region string
	at     time.Time
}

// each calls fn with every span, encoded together with its resource and scope.
func each(td ptrace.Traces, fn func(id span.TraceID, encoded string)) {
	for _, rs := range td.ResourceSpans().All() {
		for _, ss := range rs.ScopeSpans().All() {
			one := ptrace.NewTraces()
			r := one.ResourceSpans().AppendEmpty()
			s := r.ScopeSpans().AppendEmpty()
			rs.Resource().CopyTo(r.Resource())
			r.SetSchemaUrl(rs.SchemaUrl())
			ss.Scope().CopyTo(s.Scope())
			s.SetSchemaUrl(ss.SchemaUrl())
			for _, sp := range ss.Spans().All() {
				s.Spans().RemoveIf(func(ptrace.Span) bool { return true })
				sp.CopyTo(s.Spans().AppendEmpty())
				encoded, _ := new(ptrace.ProtoMarshaler).MarshalTraces(one)
				fn(span.TraceID(sp.TraceID()), string(encoded))
			}
		}
	}
}

// Add records a protobuf request. It panics if that is malformed.
func (s *Sent) Add(region string, request []byte) {
	td, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
	if err != nil {
		panic(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.traces == nil {
		s.traces = map[span.TraceID]map[string]arrival{}
	}
	each(td, func(id span.TraceID, encoded string) {
		if s.traces[id] == nil {
			s.traces[id] = map[string]arrival{}
		}
		s.traces[id][encoded] = arrival{region, cmp.Or(s.traces[id][encoded].at, time.Now())}
	})
}

// IDs returns, in order, the traces that have spans in at least so many regions.
func (s *Sent) IDs(regions int) (ids []span.TraceID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, spans := range s.traces {
		in := map[string]bool{}
		for _, a := range spans {
			in[a.region] = true
		}
		if len(in) >= regions {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b span.TraceID) int { return bytes.Compare(a[:], b[:]) })
	return ids
}

// Compare returns how many of a trace's spans are missing from the parts of some
// regions. It is an error if they hold a span twice, or one that was not sent there.
func (s *Sent) Compare(trace span.TraceID, parts map[string]ptrace.Traces) (missing int, err error) {
	left, err := s.missing(trace, parts)
	return len(left), err
}

// MissingBefore is how many of the spans that Compare finds missing were sent before a time.
func (s *Sent) MissingBefore(trace span.TraceID, parts map[string]ptrace.Traces, t time.Time) (n int) {
	left, _ := s.missing(trace, parts)
	for _, a := range left {
		if a.at.Before(t) {
			n++
		}
	}
	return n
}

func (s *Sent) missing(trace span.TraceID, parts map[string]ptrace.Traces) (left map[string]arrival, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	left = maps.Clone(s.traces[trace])
	for region, td := range parts {
		each(td, func(_ span.TraceID, encoded string) {
			if from, ok := left[encoded]; !ok || from.region != region {
				err = fmt.Errorf("trace %s has a span twice, or one that was not sent to %s: %q", trace, region, encoded)
			}
			delete(left, encoded)
		})
	}
	return left, err
}

// Gzip compresses a request.
func Gzip(request []byte) []byte {
	var out bytes.Buffer
	w := writers.Get().(*gzip.Writer)
	defer writers.Put(w)
	w.Reset(&out)
	_, _ = w.Write(request) // a buffer does not fail
	w.Close()
	return out.Bytes()
}

var writers = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}
