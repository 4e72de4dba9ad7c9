package query_test

import (
	"runtime"
	"strconv"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// oneShape returns a model of so many spans, in traces that differ in nothing but their tenants. It takes under a byte for each span.
func oneShape(t *testing.T, spans, tenants int) *model.Model {
	cfg, trace, resource := model.Config{Withhold: true}, make([]span.Span, 20), span.NewResource(nil)
	for i := range trace {
		trace[i] = span.Span{ID: uint64(i + 1), Parent: uint64(i), Start: at(0).UnixNano(), End: at(0).UnixNano() + 1e6,
			Op: span.NewOp("shop", strconv.Itoa(i), span.KindInternal), Resource: resource}
		trace[i].Derive()
	}
	f := model.NewFitter(cfg)
	for n := range spans / len(trace) {
		attrs := []span.Attr{{Pair: span.NewPair("tenant", span.TypeString, strconv.Itoa(n%tenants))}}
		for i := range trace {
			trace[i].Attrs = attrs
		}
		f.AddTrace(span.TraceID{1, byte(n), byte(n >> 8), byte(n >> 16)}, trace)
	}
	file, _, err := new(model.Link).Finish(cfg, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	m, err := model.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// D171. The bound leaves room for what is allocated while a collection runs.
func TestASmallModelOfManySpansTakesAboutTheMemoryThatItAsksFor(t *testing.T) {
	testenv.Long(t)
	const spans = 1_000_000
	m := oneShape(t, spans, 10)
	took := peakHeap(func() {
		if _, err := m.QueryIndex(); err != nil {
			t.Error(err)
		}
	})
	if took > 4*m.TallyBytes() {
		t.Errorf("it took %d bytes, and asked for %d", took, m.TallyBytes())
	}
}

// D171. Values that vary cost a span about 40 bytes more. That was 16 while every span was kept for arranging.
func TestSpansThatAllHaveTheSameValuesTakeNoMemoryForThem(t *testing.T) {
	testenv.Long(t)
	const spans = 1_000_000
	allocated := func(m *model.Model) int64 {
		var before, after runtime.MemStats
		heapInUse() // which empties the pools
		runtime.ReadMemStats(&before)
		if _, err := m.QueryIndex(); err != nil {
			t.Error(err)
		}
		runtime.ReadMemStats(&after)
		return int64(after.TotalAlloc - before.TotalAlloc)
	}
	same, varied := allocated(oneShape(t, spans, 1)), allocated(oneShape(t, spans, 10))
	if varied-same < 28*spans {
		t.Errorf("they took %d bytes, and %d with values that vary", same, varied)
	}
}
