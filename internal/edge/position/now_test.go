package position

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestNowFollowsCutsButNotOldNews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Snapshot
		hear := func(after, at, want time.Duration) {
			t.Helper()
			time.Sleep(after)
			s.hear(&Position{Time: int64(at * time.Second / 100)})
			if got := time.Duration(s.Now()); got != want*time.Second/100 {
				t.Fatalf("it is %v after the cut at %d", got, at)
			}
		}
		hear(0, 100, 100)
		hear(time.Second, 175, 175)   // the region waits for clocks that went back
		hear(time.Second, 1000, 1000) // they go ahead
		hear(time.Minute, 1100, 6950) // this node was paused
		hear(0, 1200, 6950)
		hear(time.Second/2, 7000, 7000)
	})
}
