package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/node/config"
)

// The shards can keep whole about twice what the senders usually offer. The oracle's senders retry, send late and send again in
// other batches, so many a span is resent into the other tier.
func TestAFloodWithCrashesAndResendsIsCountedOnce(t *testing.T) {
	t.Parallel()
	for _, seed := range someSeeds(max(*seeds/16, 1)) {
		for times, refuses := range map[int64]bool{3: false, 8: true} {
			t.Run(fmt.Sprint(seed, "/", times), func(t *testing.T) {
				t.Parallel()
				simulateNow(t, seed, 3, func(c *config.Node) { c.Window, c.Grace, c.ShardRate = 20*time.Second, 10*time.Second, 2000 }, func(w *world) {
					time.Sleep(time.Minute)
					began := time.Now()
					w.oracle.pace.Store(int64(time.Second) / times)
					w.awaitWithin(2*time.Minute, "traces are only counted", func() bool { return w.records().Last().CountedOnly > 0 })
					for range 3 {
						w.pause(20 * time.Second)
						m := w.edges[1+w.rng.IntN(2)]
						m.crash()
						w.pause(10 * time.Second)
						m.start()
					}
					time.Sleep(time.Minute)
					w.oracle.pace.Store(int64(time.Second))
					w.awaitWithin(5*time.Minute, "the flood is over", func() bool { return w.records().Last().Overload == position.Overload{} })
					over := time.Now()
					time.Sleep(2 * w.cfg.Window)
					windows := w.settle()
					var all, counted int
					for _, win := range windows {
						if win.Start.After(began) && win.Start.Before(over) {
							all, counted = all+win.Spans, counted+win.CountedOnly
						}
						if win.CountedOnly > win.Spans || win.CountedOnly > 0 && !win.Coarsened || win.Start.After(over) && win.Coarsened {
							w.t.Errorf("the flood was over at %v: %+v", over, win)
						}
					}
					pushedBack := slices.ContainsFunc(windows, func(win window) bool { return win.marked(position.Behind) })
					if w.t.Logf("%d of %d spans were only counted; pushed back: %t", counted, all, pushedBack); counted == 0 || counted == all || refuses && !pushedBack {
						w.t.Error("the region should have kept some traces and counted others, and refused what it could not count")
					}
				})
			})
		}
	}
}
