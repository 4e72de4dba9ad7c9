package ledger_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

func TestAnOlderRollUpIsJudgedByTheKeysOfItsWindows(t *testing.T) {
	start := time.Date(2026, 3, 2, 10, 0, 0, 0, time.UTC)
	at := func(minute int) time.Time { return start.Add(time.Duration(minute) * time.Minute) }
	request := func(id, minute int, split bool) querytest.Trace {
		trace := querytest.Call(uint64(id+1), "buy", at(minute).Add(time.Second), time.Millisecond, span.StatusOK)
		if trace.Spans = trace.Spans[:1]; split {
			trace.Spans[0].Row = span.NewRow(trace.Spans[0].Op, []*span.Pair{span.NewPair("tenant", span.TypeString, "acme")})
		}
		return trace
	}
	for name, lacks := range map[string][2]int{"always there": {}, "added": {0, 4}, "left out for a time": {3, 5}} {
		synctest.Test(t, func(t *testing.T) {
			c := querytest.New(t, ledger.Config{})
			deliver := func(from, to int) (all []querytest.Trace) {
				for minute := from; minute < to; minute++ {
					split := minute < lacks[0] || minute >= lacks[1]
					c.Deliver("r1", spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, request(minute, minute, split))})
					all = append(all, request(minute, 0, split))
				}
				time.Sleep(time.Minute)
				return all
			}
			check := func(minutes int) {
				answer, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: start, To: at(minutes), Dimensions: map[string]string{"tenant": "acme"}}})
				if err != nil {
					t.Fatal(err)
				}
				if n, unsplit := answer.Series[0].Points[0].Count, lacks[1]-lacks[0]; int(n) != minutes-unsplit || len(answer.Incomplete) > 0 != (unsplit > 0) {
					t.Errorf("the key was %s, and %d minutes have %d spans and the marks %v", name, minutes, n, answer.Incomplete)
				}
				if pieces := c.Ledger.Cached().Region("r1").Pieces(start, at(minutes), 0); len(pieces) != 1 {
					t.Errorf("%d pieces, not one roll-up", len(pieces))
				}
			}
			m, err := model.Open(querytest.Fit(t, time.Minute, deliver(0, 12)[:10]...))
			if err == nil {
				err = c.Ledger.PlantRollup(t.Context(), "r1", start, 10*time.Minute, m)
			}
			if err != nil {
				t.Fatal(err)
			}
			check(10)
			deliver(12, 62) // the hour's roll-up is made after the upgrade
			check(60)
		})
	}
}
