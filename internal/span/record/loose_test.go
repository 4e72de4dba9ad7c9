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
	want, _ := read(loose.AddSpan, frames...)
	loose.AddProfile(Profile{"a", 1, 10, []byte("one")})
	got, profiles := read(func(span.TraceID, *span.Span) {}, loose.Frame(0))
	if len(want) < 200 || !reflect.DeepEqual(got, want) || !reflect.DeepEqual(profiles, []string{"one"}) || loose.Size() != 0 {
		t.Errorf("%d spans came back as %d others, and the profile as %q", len(want), len(got), profiles)
	}
}
