package sim

import (
	"testing"
	"time"

	"tracefold/internal/edge/intake"
)

// M15: its senders go to the other edges.
func TestAnEdgeThatIsCutOffRefusesAndMarksNoWindow(t *testing.T) {
	simulate(t, 15, 3, nil, func(w *world) {
		time.Sleep(20 * time.Second)
		alone := w.followers()[0]
		alone.isolate()
		time.Sleep(40 * time.Second)
		at, refusal := time.Now(), alone.edge.Load().Admit(new(intake.Ticket))
		w.settle()
		if win := w.windowAt(at); refusal == nil || win.Spans == 0 || len(win.Incomplete) > 0 {
			w.t.Errorf("the edge's answer was %v, and the window is %+v", refusal, win)
		}
	})
}
