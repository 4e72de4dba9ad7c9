package sim

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/values"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

func TestAnOverloadCostsValuesOnlyWhileItLasts(t *testing.T) {
	testenv.Long(t)
	simulate(t, 91, 1, func(c *config.Node) { minuteWindows(c); c.ShardRate = 10_000 }, func(w *world) {
		w.oracle.finish()
		time.Sleep(2 * time.Minute)
		offer := func(d time.Duration, spans int) (shed bool) {
			for range d / time.Second {
				w.oracle.offer(w.t.Context(), w.edges[0], w.oracle.newSpans(spans))
				time.Sleep(time.Second)
				shed = shed || w.edges[0].edge.Load().Status().Shedding
			}
			return shed
		}
		if !offer(2*time.Minute, 1000) {
			w.t.Error("the status does not show that detail is given up")
		}
		ended, lostValues := time.Now(), false
		offer(4*time.Minute, 100)
		for _, win := range w.settle() {
			lostValues = lostValues || slices.ContainsFunc(win.Services, func(c model.Coarsened) bool { return slices.Contains(c.GaveUp, values.GaveUpCounts) })
			if win.Coarsened && win.Start.Sub(ended) >= 2*time.Minute {
				w.t.Errorf("%+v is flagged", win)
			}
		}
		if !lostValues {
			w.t.Error("no service gave up its values")
		}
	})
}
