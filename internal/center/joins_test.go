package center_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// cutCalls puts the caller and the callee of each call in neighbouring models. It returns the calls by window.
func cutCalls(t *testing.T, traffic *querytest.Traffic) map[querytest.Cell]uint64 {
	n, calls := len(traffic.Windows), map[querytest.Cell]uint64{}
	cut := make([][]querytest.Trace, n)
	for i, traces := range traffic.Traces {
		for k, trace := range traces {
			trace.Spans[0].Op = span.NewOp("front", "call", span.KindClient)
			for side, model := range []int{i + k%2, i + 1 - k%2} {
				model = min(model, n-1)
				cut[model] = append(cut[model], querytest.Trace{ID: trace.ID, Spans: trace.Spans[side : side+1]})
			}
			if window := time.Unix(0, trace.Spans[1].End).Truncate(traffic.Length); !window.After(traffic.Windows[n-1].Start) {
				calls[querytest.Cell{Window: window.Unix(), Service: "front", Operation: "back"}]++
			}
		}
	}
	for traffic.Traces = cut; n > 0; n-- {
		traffic.Windows[n-1].Model = querytest.Fit(t, traffic.Length, cut[n-1]...)
	}
	return calls
}

func TestCutCallsCountOnceUnderRandomFaults(t *testing.T) {
	testenv.Long(t)
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			traffic := querytest.NewTraffic(t, seed, first, time.Minute, 16, 5)
			byWindow, random := cutCalls(t, traffic), rand.New(rand.NewPCG(seed, 2))
			synctest.Test(t, func(t *testing.T) {
				s := newSim(t, traffic, true)
				for range traffic.Windows {
					s.fault(random)
					s.seal()
					time.Sleep(time.Duration(random.Int64N(int64(300*time.Millisecond))) << random.IntN(7))
					if random.IntN(3) == 0 {
						s.heal()
					}
				}
				s.finish()
				time.Sleep(time.Minute)
				for _, step := range []time.Duration{time.Minute, 10 * time.Minute} {
					want := map[querytest.Cell]uint64{}
					for cell, n := range byWindow {
						cell.Window = time.Unix(cell.Window, 0).Truncate(step).Unix()
						want[cell] += n
					}
					for _, name := range s.center.Names {
						q := query.SumsQuery{Table: sums.Calls, By: query.ByService | query.ByName, Step: step}
						got, err := s.center.Up(name).Value.(*query.Engine).Sums(t.Context(), q)
						if err != nil {
							t.Fatal(err)
						}
						if !maps.Equal(querytest.Cells(got), want) || len(got.Incomplete) > 0 {
							t.Errorf("%s, by %s, with %v:\n got %v\nwant %v", name, step, got.Incomplete, querytest.Cells(got), want)
						}
					}
				}
			})
		})
	}
}
