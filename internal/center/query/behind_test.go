package query_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// straddling has a callee in r0 that ends in the second window, and its caller in r1, in the third.
func straddling(t *testing.T) [3][]spool.Window {
	return fitTimed(t, 3, timed{1, 2, 1, ending(2, 1, 0, "front", span.KindServer)}, timed{1, 2, 1, ending(2, 2, 1, "front", span.KindClient)},
		timed{0, 1, 1, ending(1, 3, 2, "back", span.KindServer)})
}

func TestACallWhoseCallerIsJustBehindACutIsPending(t *testing.T) {
	windows := straddling(t)
	synctest.Test(t, func(t *testing.T) {
		a := newAsking(t)
		c := a.play(windows, 0, 2)
		a.wans[1].Cut()
		time.Sleep(30 * time.Second)
		if calls, marked := graphOf(t, c, 2, "not delivered"); calls != "?>back:1" || !slices.Equal(marked, []int{1}) {
			t.Errorf("during the cut: %q, marked in %v", calls, marked)
		}
		a.wans[1].Heal()
		if calls, marked := graphOf(t, a.play(windows, 2, 3), 2, ""); calls != "front>back:1" || marked != nil {
			t.Errorf("after it: %q, marked in %v", calls, marked)
		}
	})
}

func TestACallWhoseCallerIsInTheNextWindowCountsAsNotSeenUntilThen(t *testing.T) {
	windows := straddling(t)
	synctest.Test(t, func(t *testing.T) {
		a := newAsking(t)
		if calls, marked := graphOf(t, a.play(windows, 0, 2), 2, ""); calls != "?>back:1" || marked != nil {
			t.Errorf("before the caller's window: %q, marked in %v", calls, marked)
		}
		if calls, marked := graphOf(t, a.play(windows, 2, 3), 2, ""); calls != "front>back:1" || marked != nil {
			t.Errorf("after it: %q, marked in %v", calls, marked)
		}
	})
}

// A job in r1 calls r0 in the first window, and ends in the fourth. A browser calls r0 in the second.
func TestACallWhoseCallerIsFarBehindACutIsPending(t *testing.T) {
	windows := fitTimed(t, 4, timed{1, 3, 1, ending(3, 1, 0, "batch", span.KindInternal)}, timed{0, 0, 1, ending(0, 2, 1, "back", span.KindServer)},
		timed{0, 1, 2, ending(1, 4, 3, "web", span.KindServer)}, timed{0, 2, 3, ending(2, 5, 0, "web", span.KindServer)})
	synctest.Test(t, func(t *testing.T) {
		a := newAsking(t)
		c := a.play(windows, 0, 3)
		if _, marked := graphOf(t, c, 3, ""); marked != nil {
			t.Errorf("before the cut: marked in %v", marked)
		}
		a.wans[1].Cut()
		time.Sleep(30 * time.Second)
		if calls, marked := graphOf(t, c, 3, "not delivered"); calls != "?>back:1 ?>web:1" || !slices.Equal(marked, []int{0, 1}) {
			t.Errorf("during the cut: %q, marked in %v", calls, marked)
		}
		a.wans[1].Heal()
		if calls, marked := graphOf(t, a.play(windows, 3, 4), 3, ""); calls != "?>web:1 batch>back:1" || marked != nil {
			t.Errorf("after it: %q, marked in %v", calls, marked)
		}
	})
}
