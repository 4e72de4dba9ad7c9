package query_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
)

// In each of nine minutes that 2416ff7 fitted, "gateway" twice calls "orders", which calls "stock", "shop" calls "cart", and "lone" calls nobody.
// All but "stock" and "cart" serve a request with two server spans. The shard was full for both trees of "gateway" in minute 1,
// for one of them in minute 3, and for that of "lone" in minute 5.
func TestWhatAnOldCenterCountedFlatIsRightOrFlagged(t *testing.T) {
	old := readOldFlat(t, "nested")
	for name, start := range map[string]func(*testing.T) *querytest.Center{"from an old spool": old.delivered, "in an old center": old.upgraded} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(at(11)))
				c := start(t)
				time.Sleep(time.Minute)
				wrong := flaggedIfWrong(t, c, query.PerWindow) + flaggedIfWrong(t, c, 0)
				if (wrong > 0) != (name == "in an old center") {
					t.Errorf("%d answers are wrong", wrong)
				}
				c.Deliver("r1", spool.Window{Start: at(10), Model: querytest.Fit(t, time.Minute)})
				c.Deliver("r1", spool.Window{Start: at(12), Model: querytest.Fit(t, time.Minute)})
				time.Sleep(time.Minute)
				if pieces := c.Ledger.Cached().Region("r1").Pieces(at(0), at(10), 0); len(pieces) != 1 {
					t.Fatalf("r1 has %d pieces, and no roll-up", len(pieces))
				}
				for _, step := range []time.Duration{0, query.PerWindow, 10 * time.Minute} {
					flaggedIfWrong(t, c, step)
				}
			})
		})
	}
}

// flaggedIfWrong checks that requests served and calls are flagged where they are wrong, and returns how many are.
// Others are not, but for the calls of "gateway", which its model flags.
func flaggedIfWrong(t *testing.T, c *querytest.Center, step time.Duration) (wrong int) {
	t.Helper()
	requests := map[string]uint64{"gateway": 2, "orders": 2, "stock": 2, "shop": 1, "cart": 1, "lone": 1}
	minutes := uint64(9)
	if step == query.PerWindow {
		minutes = 1
	}
	for _, service := range []string{"", "gateway", "orders", "stock", "shop", "lone"} {
		for _, q := range []query.SumsQuery{
			{Filter: query.Filter{Kind: query.Served}, By: query.ByRegion, CountsOnly: true}, {Table: sums.Calls, By: query.ByName}, {Table: sums.Callers, By: query.ByName | query.ByRegion},
		} {
			q.Service, q.From, q.To, q.Step, q.By = service, at(0), at(10), step, q.By|query.ByService
			answer, err := c.Sums(t.Context(), q)
			if err != nil || q.CountsOnly && len(answer.Series) == 0 {
				t.Fatal(answer, err)
			}
			for _, s := range answer.Series {
				for _, p := range s.Points {
					isWrong := p.Count != minutes*requests[s.Service] || !q.CountsOnly && p.Durations.Count() != p.Count
					if isWrong {
						wrong++
					}
					if isWrong != p.Coarsened && (isWrong || q.CountsOnly || !slices.Contains([]string{s.Service, s.Name}, "gateway")) {
						t.Errorf("table %d, step %v at %v: %s %s has %d, %d with durations, flagged %v", q.Table, step, p.Start, s.Service, s.Name, p.Count, p.Durations.Count(), p.Coarsened)
					}
				}
			}
		}
	}
	return wrong
}
