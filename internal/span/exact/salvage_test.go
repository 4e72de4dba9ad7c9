package exact_test

import (
	"testing"
	"time"

	"tracefold/internal/node/coord"
)

func TestRealTracesOutliveTheLossOfEtcdsData(t *testing.T) {
	simulate(t, usual, func(w *world) {
		ids := w.play(20*time.Second, 5, 10, w.randomID)
		time.Sleep(2 * time.Minute)
		before, _ := w.stored(ids)
		w.centers.Stop()
		w.centers.Coord = coord.NewMem(3)
		w.centers.Coord.Epoch = 1
		for _, name := range w.centers.Names {
			w.centers.Start(name)
		}
		later := w.play(20*time.Second, 5, 10, w.randomID)
		time.Sleep(3 * time.Minute)
		if after, _ := w.stored(ids); before == 0 || after != before {
			w.t.Errorf("%d traces are stored of %d", after, before)
		}
		if whole, sure := w.stored(later); whole == 0 || sure != whole {
			w.t.Errorf("%d later traces are whole, and %d say so", whole, sure)
		}
	})
}
