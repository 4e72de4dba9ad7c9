package regen_test

import (
	"encoding/binary"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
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
