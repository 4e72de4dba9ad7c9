package sim

import (
	"errors"
	"testing"
	"time"

	"tracefold/internal/edge/intake"
)

func TestAFullDiskIsRefusedAsThatNodesOwnTrouble(t *testing.T) {
	t.Parallel()
	quietly(t, 81, func(w *world) {
		full := w.edges[2]
		free, total, _ := full.disk.Space()
		full.disk.SetCapacity(total - free)
		defer full.disk.SetCapacity(total)
		time.Sleep(2 * time.Second)
		if _, ok := errors.AsType[intake.NodeOnly](full.refusal()); !ok {
			w.t.Errorf("it refuses with %#v", full.refusal())
		}
	})
}
