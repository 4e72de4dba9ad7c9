package record

import (
	"bytes"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
)

func extract(t *testing.T, request []byte, dropKeys []string, keep func(span.TraceID) bool) (out []byte) {
	b, err := NewParser(dropKeys).Traces(request)
	if err != nil {
		t.Fatal(err)
	}
	defer b.Release()
	b.Scrub()
	b.Extract(keep, func(_ span.TraceID, request []byte) { out = append(out, request...) })
	return out
}

func TestExtractCopiesBytesInAnyOrderOfFields(t *testing.T) {
	spanOf := func(trace byte, name string) []byte {
		return field(2, textField(5, name), field(1, append(make([]byte, 15), trace)), textField(99, "unknown"))
	}
	resource, scope, url := field(1, field(1, textField(1, "k"))), field(1, textField(1, "scope")), textField(3, "url")
	request := field(1, field(2, spanOf(1, "a"), url, spanOf(2, "b"), spanOf(1, "\xff"), scope), url, field(2, spanOf(2, "c")), resource)
	want := field(1, url, resource, field(2, url, scope, spanOf(1, "a"), spanOf(1, "\xff")))
	if got := extract(t, request, nil, func(id span.TraceID) bool { return id[15] == 1 }); !bytes.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

func TestExtractKeepsEveryFieldButDroppedKeys(t *testing.T) {
	td := everything()
	request := must(new(ptrace.ProtoMarshaler).MarshalTraces(td))
	spans := td.ResourceSpans().At(0).ScopeSpans().At(0).Spans()
	wanted := span.TraceID(spans.At(1).TraceID())
	keep := func(id span.TraceID) bool { return id == wanted }
	spans.RemoveIf(func(s ptrace.Span) bool { return !keep(span.TraceID(s.TraceID())) })

	got := must(new(ptrace.ProtoUnmarshaler).UnmarshalTraces(extract(t, request, nil, keep)))
	if !bytes.Equal(must(new(ptrace.ProtoMarshaler).MarshalTraces(got)), must(new(ptrace.ProtoMarshaler).MarshalTraces(td))) {
		t.Error("the span differs from what was sent")
	}
	scrubbed := extract(t, request, []string{"secret"}, keep)
	if got = must(new(ptrace.ProtoUnmarshaler).UnmarshalTraces(scrubbed)); got.SpanCount() != 1 || bytes.Contains(scrubbed, []byte("hunter2")) {
		t.Errorf("want one span without the secret: %q", scrubbed)
	}
}
