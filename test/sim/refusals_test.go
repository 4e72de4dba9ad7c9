package sim

import (
	"testing"
	"time"

	"tracefold/internal/edge/leader"
)

func TestARefusalBetweenTwoLeadersMarksItsWindow(t *testing.T) {
	simulate(t, 42, 4, minuteWindows, func(w *world) {
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(2*time.Minute + 30*time.Second)))
		dead, refusing := w.holder(leader.Role), w.edges[0]
		if refusing == dead {
			refusing = w.edges[1]
		}
		dead.crash()
		time.Sleep(time.Second)
		refusing.edge.Load().Refused() // as when it is short of memory
		at := time.Now()
		time.Sleep(time.Minute)
		w.holder(leader.Role).rejoin() // the next leader must not count it again
		if windows := w.settle(); !w.windowAt(at).marked("refused 1 requests") || marked(windows, "refused") != 1 {
			w.t.Error(windows)
		}
	})
}
