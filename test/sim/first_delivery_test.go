package sim

import (
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

func TestARegionThatIsLostBeforeItsFirstDeliveryShowsTheLoss(t *testing.T) {
	testenv.Long(t)
	simulate(t, 95, 3, minuteWindows, func(w *world) {
		w.oracle.lossy = true
		w.oracle.finish()
		time.Sleep(12 * time.Second)
		lost := spanAt(1, time.Now())
		w.oracle.add(lost)
		crashAll(w.edges...)
		time.Sleep(2 * time.Minute)
		w.refound()
		w.edges[2].replaceDisk(vfs.NewMem())
		w.edges[2].start()
		time.Sleep(3 * time.Minute)
		if win := w.windowAt(lost.end); win.Start.After(lost.end) || win.State != "lost" {
			w.t.Errorf("a span of %v was lost, and the list has %+v", lost.end, win)
		}
	})
}

func TestARegionThatIsRebuiltWithinItsFirstWindowShowsTheLoss(t *testing.T) {
	simulate(t, 95, 3, func(c *config.Node) { c.Window = 2 * time.Minute }, func(w *world) {
		w.oracle.lossy = true
		w.oracle.finish()
		time.Sleep(12 * time.Second)
		lost := spanAt(1, time.Now())
		w.oracle.add(lost)
		w.refound()
		w.edges[2].replaceDisk(vfs.NewMem())
		w.edges[2].start()
		w.untilSecond(15)
		if win := w.windowAt(lost.end); !win.marked("the region was rebuilt") {
			w.t.Errorf("a span of %v was lost, and the list has %+v", lost.end, win)
		}
	})
}
