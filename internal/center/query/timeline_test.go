package query_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

func TestATimelineGivesAnEarlierReleasesWindowsWhole(t *testing.T) {
	old := readOldFlat(t, "nested")
	for name, start := range map[string]func(*testing.T) *querytest.Center{"from an old spool": old.delivered, "in an old center": old.upgraded} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(at(11)))
				c := start(t)
				late := querytest.Call(1, "get", at(2).Add(12*time.Second), time.Millisecond, 0)
				timely := querytest.Call(2, "get", at(10).Add(12*time.Second), time.Millisecond, 0)
				late.Spans[1].Op, timely.Spans[1].Op = span.NewOp("cart", "get", span.KindServer), span.NewOp("cart", "get", span.KindServer)
				c.Deliver("r1", spool.Window{Start: at(10), Model: querytest.Fit(t, time.Minute, late, timely)})

				f := query.Filter{Service: "cart"}
				timeline, err := c.Timeline(t.Context(), f)
				if err != nil {
					t.Fatal(err)
				}
				windows, err := c.Sums(t.Context(), query.SumsQuery{Filter: f, Step: query.PerWindow})
				if err != nil || len(timeline.Intervals) != 10 || len(windows.Series[0].Points) != 10 {
					t.Fatalf("%+v, %v", timeline, err)
				}
				for i, p := range windows.Series[0].Points {
					want := sums.Interval{Start: p.Start, End: p.Start.Add(time.Minute), Count: p.Count, Errors: p.Errors, NoDetail: true}
					if i == 9 {
						want.Start, want.End, want.NoDetail = p.Start.Add(10*time.Second), p.Start.Add(15*time.Second), false
					}
					if timeline.Intervals[i].Interval != want {
						t.Errorf("got %+v, want %+v", timeline.Intervals[i], want)
					}
				}
			})
		})
	}
}
