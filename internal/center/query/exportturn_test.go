package query_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/span"
)

// callsAcrossRegions has 30 calls from the first minute of r0. Their callees are in three of r1's models.
func callsAcrossRegions() (spans []timed) {
	for i := range 30 {
		trace, id := byte(i+1), uint64(10*i)
		spans = append(spans, timed{0, 0, trace, ending(0, id+1, 0, "front", span.KindServer)}, timed{0, 0, trace, ending(0, id+2, id+1, "front", span.KindClient)},
			timed{1, i % 3 * 3, trace, ending(0, id+3, id+2, "back", span.KindServer)})
	}
	return spans
}

// D60+ and D96: while it stands still, it loses its turn, and two more answers replace its file of anchors.
func TestAnExportThatGaveWayGoesOnWhereItWas(t *testing.T) {
	windows := fitTimed(t, 9, callsAcrossRegions()...)
	synctest.Test(t, func(t *testing.T) {
		a := newAsking(t)
		c, first := a.play(windows, 0, 2), query.Filter{From: at(0), To: at(1)}
		anchors := func() string { return c.Ledger.Cached().Region("r0").Records[0].Anchors.Name }
		want := digestExport(t, c.Engine, first, func(int) {})
		var exports sync.WaitGroup
		reading := make(chan struct{})
		for stallsAt := range 6 {
			exports.Go(func() {
				got := digestExport(t, c.Engine, first, func(traces int) {
					if traces == 5*stallsAt {
						<-reading
					}
				})
				if got != want {
					t.Errorf("an export that stalled at trace %d is %+v, and not %+v", 5*stallsAt, got, want)
				}
			})
		}
		time.Sleep(time.Minute)
		for _, minutes := range [][2]int{{2, 5}, {5, 9}} {
			before := anchors()
			if a.play(windows, minutes[0], minutes[1]); before == "" || anchors() == before {
				t.Errorf("the anchors were %q, and are %q", before, anchors())
			}
		}
		if digestExport(t, c.Engine, first, func(int) {}) == want {
			t.Error("the later callees change nothing")
		}
		close(reading)
		exports.Wait()
	})
}

func TestAnExportKeepsTheAnchorsThatItBeganWith(t *testing.T) {
	windows := fitTimed(t, 9, callsAcrossRegions()...)
	synctest.Test(t, func(t *testing.T) {
		a := newAsking(t)
		var counts []func() int
		for minute := 0; minute < 9; minute += 3 {
			c := a.play(windows, minute, minute+3)
			anchors, err := c.AnchorsForExport(t.Context(), "r0", c.Ledger.Cached().Region("r0").Records[0])
			if err != nil {
				t.Fatal(err)
			}
			counts = append(counts, func() int {
				all, err := anchors.OfPieces(0, 1<<30)
				if err != nil {
					t.Fatal(err)
				}
				return len(all)
			})
		}
		time.Sleep(20 * time.Minute) // the replaced files leave the disks
		for i, count := range counts {
			if got := count(); got != 10*(i+1) {
				t.Errorf("after %d answers of 10 anchors, an export has %d", i+1, got)
			}
		}
	})
}
