package model_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func TestOneFitterHoldsTwentyMillionSpansAsTrees(t *testing.T) {
	testenv.Long(t)
	cfg := model.Config{CrossRegion: true, Withhold: true}
	f := model.NewFitter(cfg)
	var traces [][]span.Span
	for n := range 256 {
		traces = append(traces, bush(letters(n), n, 20))
	}
	for n, spans := 0, 0; spans < 20e6; n++ {
		f.AddTrace(traceID(n), traces[n%len(traces)])
		spans += len(traces[n%len(traces)])
	}
	if m, _ := finish(t, cfg, model.Budget{}, f.Seal()); len(flagged(m)) > 0 {
		t.Errorf("%d services are flagged", len(flagged(m)))
	}
}

// timedTrees returns how many of a model's trees have kept their times.
func timedTrees(t *testing.T, m *model.Model) (n uint32) {
	catalog, err := m.Catalog()
	if err != nil {
		t.Fatal(err)
	}
	for number := range catalog.Groups {
		g, err := m.Group(number)
		if err != nil {
			t.Fatal(err)
		}
		for _, b := range g.Blocks {
			if b.Times != nil {
				n += b.Pieces
			}
		}
	}
	return n
}

// addCalls adds calls that take up to some time, and have no traits.
func addCalls(f *model.Fitter, n int, longest time.Duration) {
	r := rand.New(rand.NewPCG(1, 2))
	for i := range n {
		spans, length := call("back", "op"), int64(longest)/2+r.Int64N(int64(longest)/2)
		spans[1].End = spans[0].End - r.Int64N(length/2)
		spans[0].Start, spans[1].Start = spans[0].End-length, spans[1].End-r.Int64N(length/2)
		spans[0].Resource, spans[1].Resource = span.NewResource(nil), span.NewResource(nil)
		f.AddTrace(traceID(i), spans)
	}
}

func TestASmallWindowIsTimedAfterALargeOne(t *testing.T) {
	cfg := model.Config{TimedSpans: 2000}
	f := model.NewFitter(cfg)
	addCalls(f, 20_000, time.Second)
	f = f.Next()
	addCalls(f, 900, time.Millisecond)
	if m, _ := finish(t, cfg, model.Budget{}, f.Seal()); timedTrees(t, m) != 900 {
		t.Errorf("%d of 900 trees are timed", timedTrees(t, m))
	}
}

func TestTreesThatAShortLinkLeavesUntimedAreFlagged(t *testing.T) {
	f := model.NewFitter(model.Config{})
	addCalls(f, 20_000, time.Second)
	parts := f.Seal()
	_, whole := finish(t, model.Config{}, model.Budget{}, parts)
	for _, tenths := range []int64{20, 9, 7, 5} {
		m, _ := finish(t, model.Config{}, model.Budget{Hard: int64(len(whole)) * tenths / 10}, parts)
		if timed := timedTrees(t, m); (timed == 20_000) != (len(flagged(m)) == 0) {
			t.Errorf("in %d tenths of the bytes, %d trees are timed, and the flags are %v", tenths, timed, flagged(m))
		}
	}
}
