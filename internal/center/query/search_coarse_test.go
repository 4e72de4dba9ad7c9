package query_test

import (
	"math"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// The sums have all of a wide bucket's spans at one duration, which may be outside bounds that the spans were within.
func TestASearchByDurationFindsTheSpansOfWideBuckets(t *testing.T) {
	cfg := model.Config{Window: time.Minute}
	f := model.NewFitter(cfg)
	var durations []time.Duration
	for i := range 40 {
		durations = append(durations, time.Duration(1e7*math.Pow(1.13, float64(i))))
		trace := querytest.Call(uint64(i+1), "op", at(0).Add(30*time.Second), durations[i], span.StatusUnset)
		f.AddTrace(trace.ID, trace.Spans)
	}
	file, err := model.Finish(cfg, model.Budget{Soft: 1, Hard: 1}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	c := querytest.New(t, ledger.Config{})
	c.Deliver("r1", spool.Window{Start: at(0), Model: file})
	e := query.New(c.Ledger, c.Store, query.Limits{})
	var missed []time.Duration
	for _, d := range durations {
		found, err := e.Search(t.Context(), query.TraceQuery{Filter: query.Filter{Service: "back"}, MinDuration: d, MaxDuration: d, Bare: true})
		if err != nil {
			t.Fatal(err)
		}
		if len(found.Traces) == 0 {
			missed = append(missed, d)
		}
	}
	if len(missed) > 0 {
		t.Errorf("no trace was found for %v", missed)
	}
}
