package ledger_test

import (
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// W216. Each window has a call from r2 to r1. The clock is five minutes ahead for the first, and is then put right.
func TestJoinsAreDatedInOrderThoughTheClockGoesBack(t *testing.T) {
	var putRight atomic.Bool
	now := func() time.Time {
		if putRight.Load() {
			return time.Now()
		}
		return time.Now().Add(5 * time.Minute)
	}
	run(t, ledger.Config{Now: now}, func(t *testing.T, c center) {
		var last time.Time
		for window := range 3 {
			time.Sleep(time.Until(at(window + 1)))
			call := querytest.Call(uint64(window+1), "op", at(window).Add(time.Second), time.Millisecond, span.StatusOK)
			call.Spans[0].Op = span.NewOp("front", "call", span.KindClient)
			for i, region := range []string{"r1", "r2"} {
				c.Deliver(region, spool.Window{Start: at(window), Model: querytest.Fit(t, time.Minute, querytest.Trace{ID: call.ID, Spans: call.Spans[1-i : 2-i]})})
			}
			time.Sleep(30 * time.Second)
			joins := c.Ledger.Cached().Region("r1").Record(at(window)).Joins
			if joins == nil || !joins.AppliedAt.After(last) {
				t.Fatalf("the joins of window %d are %+v, after some of %v", window, joins, last)
			}
			last = joins.AppliedAt
			putRight.Store(true)
		}
	})
}
