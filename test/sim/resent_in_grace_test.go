package sim

import (
	"testing"
	"time"

	"tracefold/internal/node/config"
)

// Some spans come once in a window's grace, and so count in the next window. Another span comes twice in that grace. The center then
// loses the first window and takes the next. The region goes back to between the two commits, so it never had the second's fingerprints.
func TestAResendInAGraceMakesNoOtherSpanCountTwiceAfterRestores(t *testing.T) {
	simulate(t, 96, 3, func(c *config.Node) { c.Window, c.Grace = 20*time.Second, 12*time.Second }, func(w *world) {
		w.oracle.abort()
		time.Sleep(time.Minute)
		w.untilSecond(1)
		end := time.Now().Truncate(w.cfg.Window)
		until := func(second time.Duration) { time.Sleep(time.Until(end.Add(second * time.Second))) }
		putBack := func(b backup) {
			crashAll(b.of...)
			w.restore(b, true)
			w.startAllBut()
		}
		resent := []*sentSpan{spanAt(0, end.Add(-time.Second))}
		w.oracle.add(resent...)
		ofCenter := w.backUpOf(w.center)
		until(4)
		var once []*sentSpan
		for i := range 100 {
			once = append(once, spanAt(1+i, time.Now()))
		}
		w.oracle.add(once...)
		until(10)
		w.oracle.resend(resent)
		until(16)
		ofRegion := w.backUp()
		putBack(ofCenter)
		until(50)
		if win := w.windowAt(end); win.Spans != len(once) {
			w.t.Fatalf("before the region's restore, the second window is %+v", win)
		}
		putBack(ofRegion)
		time.Sleep(2 * time.Minute)
		if win := w.windowAt(end); win.Spans != len(once) {
			w.t.Errorf("%d spans were sent once, and their window is %+v", len(once), win)
		}
	})
}
