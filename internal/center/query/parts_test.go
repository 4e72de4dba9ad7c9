package query_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// Y2: each region's block has 10 MB of rows, which is more than one part, and more than the smaller engine reads ahead.
func TestBlocksInPartsCountOnce(t *testing.T) {
	const names, windows = 200, 50
	var traces []querytest.Trace
	for i := range names * windows {
		name := fmt.Sprintf("%s%c%c", strings.Repeat("x", 1000), 'g'+i%20, 'g'+i%names/20)
		traces = append(traces, querytest.Call(uint64(i+1), name, at(i/names).Add(time.Second), time.Millisecond, span.StatusOK))
	}
	backlog := spool.Window{Start: at(windows - 1), Model: querytest.Fit(t, time.Minute, traces...)}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(at(windows)))
		c := querytest.New(t, ledger.Config{})
		c.Deliver("r0", backlog)
		c.Deliver("r1", backlog)
		for _, memory := range []int64{32 << 20, 1 << 30} {
			answer, err := query.New(c.Ledger, c.Store, query.Limits{MemoryBytes: memory}).Sums(t.Context(),
				query.SumsQuery{Filter: query.Filter{From: at(0), To: at(windows), Service: "back"}, Table: sums.Operations, By: query.ByName})
			if err != nil {
				t.Fatal(err)
			}
			if len(answer.Series) != names {
				t.Fatalf("%d names, want %d", len(answer.Series), names)
			}
			for _, s := range answer.Series {
				if s.Points[0].Count != 2*windows {
					t.Fatalf("a name has %d spans, want %d", s.Points[0].Count, 2*windows)
				}
			}
		}
	})
}
