package sim

import (
	"testing"
	"time"

	"tracefold/internal/node/config"
)

func TestAnEdgeThatLacksDiskSaysSo(t *testing.T) {
	simulate(t, 1, 3, func(*config.Node) {}, func(w *world) {
		time.Sleep(30 * time.Second)
		odd := w.edges[1]
		free, total, _ := odd.disk.Space()
		odd.disk.SetCapacity(total - free + 1)
		time.Sleep(10 * time.Second)
		if own, other := odd.edge.Load().Status().Refusing, w.edges[0].edge.Load().Status().Refusing; own == "" || other != "" {
			w.t.Errorf("it refuses because %q, and another because %q", own, other)
		}
		odd.disk.SetCapacity(total)
	})
}
