package ledger_test

import (
	"errors"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
)

// The callers come three windows at a time, so that one record takes three steps.
func TestThePartsOfJoinsGoWhenOldOrWhenOneIsLost(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		deliver := func(region string, minute int) {
			end := at(minute).Add(time.Second).UnixNano()
			s := span.Span{ID: 1, Start: end - 9e6, End: end, Op: span.NewOp("front", "call", span.KindClient), Resource: span.NewResource(nil)}
			if region == "r1" {
				s.ID, s.Parent, s.Op = 2, 1, span.NewOp("back", "serve", span.KindServer)
			}
			c.Deliver(region, spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, querytest.Trace{ID: span.TraceID{15: byte(minute + 1)}, Spans: []span.Span{s}})})
			time.Sleep(10 * time.Second)
		}
		joins := func(minute int) *ledger.Record { return c.Ledger.Cached().Region("r1").Record(at(minute)).Joins }
		for first := 0; first < 6; first += 3 {
			for _, region := range []string{"r1", "r2"} {
				for minute := range 3 {
					deliver(region, first+minute)
				}
			}
		}
		for i, end := range []func([]ledger.JoinsPart){
			func(parts []ledger.JoinsPart) {
				must(t, c.Disk.Remove(c.Ledger.CopyOf(t.Context(), parts[1].Joins.Sums.Name, c.Disk)))
				must(t, c.Ledger.Repair(t.Context(), "r1", parts[1].Joins.Sums.Name))
			},
			func([]ledger.JoinsPart) { deliver("r1", 80) },
		} {
			before := joins(3*i + 2)
			if len(before.Parts) != 3 {
				t.Fatalf("three steps made %d parts", len(before.Parts))
			}
			end(before.Parts)
			time.Sleep(time.Minute)
			if now := joins(3*i + 2); now.Sums != before.Sums || len(now.Parts) != 1 || now.Parts[0].Joins.Sums != now.Sums || !now.Parts[0].From.Equal(at(3*i)) {
				t.Errorf("the joins are now %+v", now)
			}
			_, err := c.Store.Get(t.Context(), before.Sums.Name)
			must(t, err)
			for _, p := range before.Parts {
				if _, err := c.Store.Get(t.Context(), p.Joins.Sums.Name); !errors.Is(err, store.ErrNotFound) {
					t.Errorf("reading a part gives %v", err)
				}
			}
		}
	})
}
