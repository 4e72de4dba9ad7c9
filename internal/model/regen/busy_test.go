package regen_test

import (
	"encoding/binary"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// keepBusy passes so many other traces through a shard, in windows that nobody reads, and returns the Fitter that follows.
func keepBusy(f *model.Fitter, n int, s span.Span) *model.Fitter {
	for i := range n {
		if i%2000 == 0 {
			f = f.Next()
		}
		id := span.TraceID{2}
		binary.BigEndian.PutUint64(id[8:], uint64(i))
		f.AddTrace(id, []span.Span{s})
	}
	return f.Next()
}

func TestASmallBusyShardJoinsSpansThatComeWindowsApart(t *testing.T) {
	job, step := sp("job", 0, 1, 0, 0, 90), sp("step", 0, 2, 1, 10, 20)
	for name, spans := range map[string][]span.Span{"a late parent": {step, job}, "a late child": {job, step}} {
		first := model.NewFitter(model.Config{CrossRegion: true, MemoryBytes: 2 << 20})
		first.AddTrace(span.TraceID{1}, spans[:1])
		last := keepBusy(first, 20_000, sp("request", span.KindServer, 1, 9, 0, 1))
		last.AddTrace(span.TraceID{1}, spans[1:])
		sources := []regen.Source{seal(t, "r1", first, model.Budget{}), seal(t, "r1", last, model.Budget{})}
		if got := outline(traces(t, sources, regen.Query{})); got != ">job job>step" {
			t.Errorf("%s: %s", name, got)
		}
	}
}

// There are 2^34 pairs of a stranger and a child in one trace, so keys that had only 32 bits of a span's id would join a few.
func TestALateChildIsNotTakenForThatOfALikeID(t *testing.T) {
	if testenv.Long(t); timedSpans < 0 {
		t.Skip("times play no part")
	}
	const strangers, children = 1 << 17, 1 << 17
	first, spans := model.NewFitter(model.Config{CrossRegion: true}), []span.Span{sp("stranger", 0, 1, 0, 0, 90)}
	for id := range uint64(strangers) {
		spans = append(spans, sp("stranger", 0, id+2, 1, 0, 90))
	}
	first.AddTrace(span.TraceID{1}, spans)
	next := first.Next()
	spans = spans[:0]
	for id := range uint64(children) { // each names a parent whose id has the low 32 bits of a stranger's
		spans = append(spans, sp("child", 0, 1<<40+id, 1<<32+id+2, 10, 20))
	}
	next.AddTrace(span.TraceID{1}, spans)
	for _, tr := range traces(t, []regen.Source{seal(t, "r1", first, model.Budget{}), seal(t, "r1", next, model.Budget{})}, regen.Query{Bare: true}) {
		for _, s := range tr.Spans {
			if s.Op.Name == "child" && !s.Fragment {
				t.Fatal("a child whose parent was never sent has one")
			}
		}
	}
}
