package regen_test

import (
	"math"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

func TestASpanThatEndsAtTheLastNanosecondRegenerates(t *testing.T) {
	f := model.NewFitter(model.Config{})
	f.AddTrace(span.TraceID{1}, []span.Span{{ID: 1, Start: 1.8e18, End: math.MaxInt64, Op: span.NewOp("shop", "unfinished", span.KindServer), Resource: span.NewResource(nil)}})
	file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	m, err := model.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	var ends []int64
	err = regen.Traces(t.Context(), []regen.Source{{Model: m}}, regen.Query{}, func(trace *regen.Trace) error {
		ends = append(ends, trace.Spans[0].End)
		return nil
	})
	if err != nil || len(ends) != 1 || ends[0] < math.MaxInt64-60e9 {
		t.Errorf("the spans end at %v: %v", ends, err)
	}
}
