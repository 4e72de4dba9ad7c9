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
	scrubbed := extract(t, request, []string{"private"}, keep)
	if got = must(new(ptrace.ProtoUnmarshaler).UnmarshalTraces(scrubbed)); got.SpanCount() != 1 || bytes.Contains(scrubbed, []byte("hunter2")) {
		t.Errorf("want one span without the secret: %q", scrubbed)
	}
}

func TestADetachedBatchNeedsNoRequest(t *testing.T) {
	td := new(builder).traces("s", 40, func(i int, s ptrace.Span) {
		s.SetTraceID([16]byte{byte(i % 10)})
		s.Attributes().PutInt("n", int64(i))
	})
	for kept, detaches := range map[byte]bool{2: true, 9: false} {
		keep := func(id span.TraceID) bool { return id[0] < kept }
		request, e := marshal(td), NewEncoder()
		want, b := extract(t, request, nil, keep), must(NewParser(nil).Traces(request))
		if must(0, e.Encode(b)); b.Detach(keep) != detaches {
			t.Fatalf("with %d traces of 10, it detaches: %v", kept, !detaches)
		} else if detaches {
			clear(request)
		}
		var got []byte
		if b.Extract(keep, func(_ span.TraceID, request []byte) { got = append(got, request...) }); !bytes.Equal(got, want) || must(unmarshal(got)).SpanCount() != 4*int(kept) {
			t.Errorf("got  %q\nwant %q", got, want)
		}
		for range 2 { // as after a segment was given up
			var spans []plainSpan
			slice := must(AppendSlice(nil, framesOf(e.Append(nil, b, true)), AllPartitions(), nil))
			must(0, NewDecoder().Runs(slice, new(Spans).Each(func(id span.TraceID, s *span.Span) { spans = append(spans, plainOf(id, s)) }), nil))
			compare(t, spans, oracle(td))
		}
	}
}

// Batches are appended in any order, also across generations, and some never are.
func TestFramesNeedOnlyWhatWasAppended(t *testing.T) {
	e, d, b := NewEncoder(), NewDecoder(), new(builder)
	var sent []ptrace.Traces
	var batches []*Batch
	for i := range 6 {
		if i == 3 {
			e.newGeneration(e.started)
		}
		sent = append(sent, b.traces("s", 50, func(i int, s ptrace.Span) { s.Attributes().PutInt("n", int64(i%7)) }))
		batches = append(batches, must(NewParser(nil).Traces(marshal(sent[i]))))
		must(0, e.Encode(batches[i]))
	}
	for n, i := range []int{5, 2, 4, 1, 5} {
		var spans []plainSpan
		slice := must(AppendSlice(nil, framesOf(e.Append(nil, batches[i], n%3 == 0)), AllPartitions(), d.Have()))
		must(0, d.Runs(slice, new(Spans).Each(func(id span.TraceID, s *span.Span) { spans = append(spans, plainOf(id, s)) }), nil))
		compare(t, spans, oracle(sent[i]))
	}
}
