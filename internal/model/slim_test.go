package model_test

import (
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// storedResource returns one process's resource as a shard reads it, if intake stored it slim or else whole.
func storedResource(t *testing.T, slim bool) (resource *span.Resource) {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	td, encoder := ptrace.NewTraces(), record.NewEncoder()
	group := td.ResourceSpans().AppendEmpty()
	group.Resource().Attributes().PutStr("host.name", "a")
	s := group.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	s.SetTraceID([16]byte{1})
	s.SetSpanID([8]byte{1})
	request, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
	must(err)
	batch, err := record.NewParser(nil).Encoded(request, func(int) error { return nil }, func(b *record.Batch) error {
		if slim {
			b.Slim(func(span.TraceID) bool { return false })
		}
		return encoder.Encode(b)
	})
	must(err)
	slice, err := record.AppendSlice(nil, func(yield func([]byte, error) bool) { yield(encoder.Append(nil, batch, true), nil) }, record.AllPartitions(), nil)
	must(err)
	must(record.NewDecoder().Runs(slice, new(record.Spans).Each(func(_ span.TraceID, s *span.Span) { resource = s.Resource }), nil))
	if resource == nil || resource.Slim != slim {
		t.Fatalf("the resource is %+v", resource)
	}
	return resource
}

// W503. A context that leaks puts a request under an earlier one of its process, which may have been stored in the other form.
func TestSlimAndWholeSpansAreOfOneProcess(t *testing.T) {
	op := span.NewOp("shop", "get", span.KindServer)
	spans := []span.Span{
		{ID: 1, Start: 1e9, End: 2e9, Op: op, Resource: storedResource(t, false)},
		{ID: 2, Parent: 1, Start: 3e9, End: 4e9, Op: op, Resource: storedResource(t, true)},
	}
	if model.Nested(spans, func(int, *span.Row) bool { return false })[1] {
		t.Error("a request that began after the one above it had ended is taken for nested")
	}
}
