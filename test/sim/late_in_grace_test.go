package sim

import (
	"testing"
	"time"

	"tracefold/internal/link/spool"
)

// The region loses power two seconds after a window's end. That costs the window spans only if they take longer than that to come.
func TestAnOutageInAWindowsGraceMarksItIfItsSpansUsuallyComeThen(t *testing.T) {
	for delay, want := range map[time.Duration]bool{0: false, 5 * time.Second: true} {
		t.Run(delay.String(), func(t *testing.T) {
			simulate(t, 77, 3, nil, func(w *world) {
				w.oracle.abort()
				time.Sleep(time.Minute)
				end := time.Now().Truncate(w.cfg.Window).Add(3 * w.cfg.Window)
				for i := 1; time.Until(end) > -2*time.Second; i++ {
					if !w.oracle.offer(w.t.Context(), w.edges[i%3], []*sentSpan{spanAt(i, time.Now().Add(-delay))}) {
						w.t.Fatal("a span was refused")
					}
					time.Sleep(250 * time.Millisecond)
				}
				crashAll(w.edges...)
				time.Sleep(w.cfg.Window)
				w.startEdges()
				time.Sleep(2 * time.Minute)
				if win := w.windowAt(end.Add(-time.Second)); win.marked(spool.LateTurnedAway) != want || win.marked("") != want {
					w.t.Errorf("%+v", win)
				}
			})
		})
	}
}
