package sim

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

func TestTheVotersOfALargeRegionHaveNoPartitionsBeforeOrAfterADeath(t *testing.T) {
	testenv.Long(t)
	simulate(t, 83, coord.LargeGroup+1, nil, func(w *world) {
		requireWorkers := func() {
			t.Helper()
			var owners, want []string
			for _, a := range w.records().State.Assignments {
				owners = append(owners, a.Node)
			}
			for _, m := range w.edges[len(w.voters()):] {
				want = append(want, m.cfg.Name)
			}
			slices.Sort(owners)
			if slices.Sort(want); !slices.Equal(slices.Compact(owners), want) {
				w.t.Errorf("the partitions are on %q, want %q", owners, want)
			}
		}
		time.Sleep(30 * time.Second)
		requireWorkers()
		last := w.edges[len(w.edges)-1]
		last.crash()
		time.Sleep(10 * time.Second)
		last.start()
		time.Sleep(20 * time.Second) // its partitions go back at a commit
		w.settle()
		requireWorkers()
	})
}
