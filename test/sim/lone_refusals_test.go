package sim

import (
	"testing"
	"time"

	"tracefold/internal/edge/intake"
	"tracefold/internal/testenv"
)

func TestTheRefusalsOfAnEdgeThatIsCutOffMarkTheirWindow(t *testing.T) {
	testenv.KnownBug(t, "M15", `was refused, and its window has no mark`)
	simulate(t, 15, 3, nil, func(w *world) {
		time.Sleep(20 * time.Second)
		alone := w.followers()[0]
		alone.isolate()
		time.Sleep(40 * time.Second)
		at, refusal := time.Now(), alone.edge.Load().Admit(new(intake.Ticket))
		if w.settle(); refusal != nil && !w.windowAt(at).marked("refused") {
			w.t.Error("a request was refused, and its window has no mark")
		}
	})
}
