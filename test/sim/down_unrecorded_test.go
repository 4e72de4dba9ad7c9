package sim

import (
	"slices"
	"testing"
	"time"
)

// Two of three voters go. The other two edges take every span for some seconds, and must then join their group again.
func TestSecondsInWhichSpansWereTakenWithoutAQuorumAreNotMarkedAsDown(t *testing.T) {
	t.Parallel()
	takeWithoutAQuorum(t, func(w *world) {
		w.edges[2].rejoin()
		w.edges[3].rejoin()
	})
}

func TestSecondsInWhichSpansWereTakenWithoutAQuorumOutlastACrash(t *testing.T) {
	t.Parallel()
	takeWithoutAQuorum(t, func(w *world) { crashAll(w.edges[2:]...) })
}

func takeWithoutAQuorum(t *testing.T, forget func(*world)) {
	simulateNow(t, 75, 4, nil, func(w *world) {
		w.oracle.abort()
		time.Sleep(time.Minute)
		start := time.Now().Truncate(w.cfg.Window).Add(2 * w.cfg.Window)
		time.Sleep(time.Until(start.Add(-w.cfg.Window)))
		w.edges[0].crash()
		time.Sleep(time.Until(start.Add(4 * time.Second)))
		w.edges[1].crash()
		for i := 1; time.Now().Before(start.Add(w.cfg.Window + time.Second)); i++ {
			if !w.oracle.offer(w.t.Context(), w.edges[2], []*sentSpan{spanAt(i, time.Now())}) {
				w.t.Fatal("a span was refused")
			}
			time.Sleep(500 * time.Millisecond)
		}
		forget(w)
		w.startEdges()
		time.Sleep(2 * time.Minute)
		windows := w.windowsNow()
		if got := windows[slices.IndexFunc(windows, func(win window) bool { return win.Start.Equal(start) })]; got.marked("down") {
			w.t.Errorf("every span was taken, and the window has %q", got.Incomplete)
		}
	})
}
