package sim

import (
	"fmt"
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

// The region begins in one window, and stores its first frame, a probe or a request, only in the next. It then loses etcd's data before it has delivered.
func TestARebuiltRegionBeginsInTheSameWindow(t *testing.T) {
	t.Parallel()
	for _, idle := range []time.Duration{0, 2 * time.Second} {
		t.Run(fmt.Sprint("first request after ", idle), func(t *testing.T) {
			simulate(t, 97, 3, func(c *config.Node) { c.Window, c.Grace = 10*time.Second, 30*time.Second }, func(w *world) {
				w.oracle.abort()
				crashAll(w.machines()...)
				emptyEtcd(w.edges...)
				emptyEtcd(w.center)
				for _, m := range w.machines() {
					m.replaceDisk(vfs.NewMem())
				}
				end := time.Now().Truncate(w.cfg.Window).Add(2 * w.cfg.Window)
				time.Sleep(time.Until(end) - 2*time.Second)
				refuseWrites("segments/", w.edges...)
				w.startAllBut()
				time.Sleep(time.Until(end))
				mendDisks(w.edges...)
				time.Sleep(idle)
				s := spanAt(1, end.Add(-time.Second))
				w.oracle.add(s)
				time.Sleep(10 * time.Second)
				if first := time.Unix(0, w.records().State.Next); first.After(s.end) {
					w.t.Fatalf("the region began only at %v", first)
				}
				w.loseEtcd()
				time.Sleep(2 * time.Minute)
				if win := w.windowAt(s.end); win.Start.After(s.end) || win.State != "applied" || win.Spans != 1 {
					w.t.Errorf("a span of %v was acknowledged, and the list has %+v", s.end, win)
				}
			})
		})
	}
}
