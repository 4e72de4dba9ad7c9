package query_test

import (
	"testing"
	"testing/synctest"

	"tracefold/internal/center/query"
	"tracefold/internal/span"
)

// Only a join can tell that a late server span is nested in an earlier one, and that needs the region's span index.
func TestRequestsAreMarkedIfTheKeysThatWouldNestThemAreGone(t *testing.T) {
	for _, gone := range []bool{false, true} {
		windows := fitTimed(t, 3, timed{0, 0, 1, ending(0, 1, 0, "front", span.KindServer)}, timed{0, 1, 1, ending(0, 2, 1, "front", span.KindServer)},
			timed{0, 1, 2, ending(1, 1, 0, "front", span.KindServer)})
		if gone {
			windows[0][0].SpanIndex = []byte("damaged")
		}
		synctest.Test(t, func(t *testing.T) {
			c := newAsking(t).play(windows, 0, 3)
			for minute := range 2 {
				got, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: at(minute), To: at(minute + 1), Kind: query.Served}})
				if err != nil {
					t.Fatal(err)
				}
				if n, marked := got.Series[0].Points[0].Count, len(got.Incomplete) > 0; marked != (gone && minute == 0) || n != 1 && !marked {
					t.Errorf("with the keys gone (%v), minute %d has %d requests, and the marks %v", gone, minute, n, got.Incomplete)
				}
			}
		})
	}
}

// The parents' keys are there, but not their model. Their stamps still show which are clients, under which no request is nested.
func TestRequestsAreMarkedIfTheModelThatWouldNestThemIsGone(t *testing.T) {
	windows := fitTimed(t, 4, timed{0, 0, 1, ending(0, 1, 0, "front", span.KindServer)}, timed{0, 0, 1, ending(0, 2, 1, "front", span.KindClient)},
		timed{0, 3, 1, ending(1, 3, 1, "front", span.KindServer)}, timed{0, 3, 1, ending(2, 4, 2, "back", span.KindServer)})
	synctest.Test(t, func(t *testing.T) {
		a := newAsking(t)
		c := a.play(windows, 0, 3)
		succeed(t, c.Ledger.Repair(t.Context(), "r0", c.Ledger.Cached().Region("r0").Records[0].Model.Name))
		c = a.play(windows, 3, 4)
		for minute, want := range []bool{false, true, false} {
			got, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: at(minute), To: at(minute + 1), Kind: query.Served}})
			if succeed(t, err); len(got.Incomplete) > 0 != want {
				t.Errorf("minute %d has the marks %v", minute, got.Incomplete)
			}
		}
	})
}
