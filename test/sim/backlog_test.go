package sim

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// The backlog's model is larger than an open window's share of the spool, and smaller than the spool.
// In the second case the link fails again, so that the spool still has models when that one is made.
func TestABacklogAfterACutKeepsItsDetail(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const bound, traces = 36_000, 1500
	for name, cutAgain := range map[string]bool{"an empty spool": false, "a spool that has begun to drain": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 92, 3, func(c *config.Node) { c.Window, c.SpoolBytes, c.LinkRate = time.Minute, bound, 6000 }, func(w *world) {
				edge := w.edges[0].edge.Load()
				w.oracle.finish()
				w.untilSecond(0)
				w.cutLink()
				for edge.Status().Pushback == "" {
					w.bushy(w.rng, traces/4)
					time.Sleep(time.Minute)
				}
				w.untilSecond(30)
				full := edge.Status().SpoolBytes
				if w.center.heal(); cutAgain {
					for edge.Status().SpoolBytes > full-bound/6 {
						time.Sleep(time.Millisecond)
					}
					w.cutLink()
				}
				w.bushy(w.rng, traces)
				time.Sleep(time.Minute)
				if status := edge.Status(); status.SpoolBytes > bound {
					t.Errorf("the spool has %d bytes", status.SpoolBytes)
				}
				windows := w.settle()
				if !slices.ContainsFunc(windows, func(w window) bool { return w.ModelBytes > bound/3 }) || slices.ContainsFunc(windows, func(w window) bool { return w.Coarsened }) {
					t.Errorf("want a model of over a third of the spool, and none coarsened: %+v", windows)
				}
			})
		})
	}
}

// The spool has room for this model and for all that follow it before the link is back.
func TestABacklogDuringACutKeepsItsDetail(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	testenv.KnownBug(t, "K1173", `a model is coarsened`)
	simulateNow(t, 92, 3, func(c *config.Node) { c.Window, c.SpoolBytes = time.Minute, 24_000 }, func(w *world) {
		w.oracle.finish()
		w.untilSecond(0)
		w.cutLink()
		w.bushy(w.rng, 100)
		time.Sleep(150 * time.Second)
		w.bushy(w.rng, 1500)
		time.Sleep(time.Minute)
		if windows := w.settle(); slices.ContainsFunc(windows, func(w window) bool { return w.Coarsened }) {
			w.t.Errorf("a model is coarsened: %+v", windows)
		}
	})
}
