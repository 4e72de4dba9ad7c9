package record

import (
	"fmt"
	"reflect"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
)

func TestALooseFrameGivesTheSameSpansWithNoDictionary(t *testing.T) {
	w := newWriter(1)
	frames := [][]byte{w.encoder.Append(nil, must(NewParser(nil).Traces(marshal(everything()))), true)}
	for range 20 {
		frames = append(frames, w.write(false).frame)
	}
	opaquePaths := w.traces("gateway", 2*MaxValuesPerKey, func(i int, s ptrace.Span) {
		s.SetKind(ptrace.SpanKindServer)
		s.Attributes().PutStr("url.path", fmt.Sprint("/orders/", i))
	})
	frames = append(frames, w.encoder.Append(nil, must(NewParser(nil).Traces(marshal(opaquePaths))), false), oldFrame)
	var loose Loose
	read := func(also func(span.TraceID, *span.Span), frames ...[]byte) (spans []string, profiles []string) {
		must(0, NewDecoder().Runs(must(AppendSlice(nil, framesOf(frames...), AllPartitions(), nil)), new(Spans).Each(func(id span.TraceID, s *span.Span) {
			text := fmt.Sprint(plainOf(id, s), s.Row.Hash, s.Resource.Hash)
			for _, a := range s.Attrs {
				text += fmt.Sprint(" ", a.Hash, a.Digest)
			}
			spans = append(spans, text)
			also(id, s)
		}), func(_ uint64, _ int64, body []byte) { profiles = append(profiles, string(body)) }))
		return spans, profiles
	}
	want, _ := read(func(id span.TraceID, s *span.Span) { loose.AddSpan(id, s) }, frames...)
	loose.AddProfile(Profile{Service: "a", Identity: 1, End: 10, Body: []byte("one")})
	got, profiles := read(func(span.TraceID, *span.Span) {}, loose.Frame(0))
	if len(want) < 200 || !reflect.DeepEqual(got, want) || !reflect.DeepEqual(profiles, []string{"one"}) || loose.Size() != 0 {
		t.Errorf("%d spans came back as %d others, and the profile as %q", len(want), len(got), profiles)
	}
}

// Frames of version 1 are alike: each span has a shape of its own. A form for each would fill a shard's room for values.
func TestSpansWithShapesOfTheirOwnShareAForm(t *testing.T) {
	var loose Loose
	op := span.NewOp("s", "op", span.KindServer)
	for i := range 100 {
		loose.AddSpan(span.TraceID{1}, &span.Span{Op: op, Row: span.NewRow(op, nil), Resource: span.NewResource(nil), Attrs: []span.Attr{
			{Pair: span.NewPair("a", span.TypeString, fmt.Sprint(i))}, {Pair: span.NewOpaquePair("b", span.TypeInt), Digest: 7}}})
	}
	var u Unpacker
	b := span.NewBatch(1 << 20)
	must(0, NewDecoder().Runs(must(AppendSlice(nil, framesOf(loose.Frame(0)), AllPartitions(), nil)), func(d *Dict, runs []Run) {
		for _, run := range runs {
			u.Add(b, d, run.Data)
		}
		u.Finish(b)
	}, nil))
	for i := range 100 {
		if s := b.Expand(&b.Spans[i]); b.Spans[i].Form != b.Spans[0].Form || s.Attrs[0].Value != fmt.Sprint(i) || s.Attrs[1].Digest != 7 {
			t.Fatalf("span %d has form %d, and %+v", i, b.Spans[i].Form, s.Attrs)
		}
	}
}
