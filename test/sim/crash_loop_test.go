package sim

import (
	"testing"
	"time"

	"tracefold/internal/node/config"
)

// Each start of two edges ends before a replay could.
func TestEdgesThatKeepCrashingDoNotStopCommits(t *testing.T) {
	slowShards := func(c *config.Node) { minuteWindows(c); c.ShardRate = 4000 }
	simulate(t, 54, 5, slowShards, func(w *world) {
		time.Sleep(3 * time.Minute)
		for i := range 100 {
			m := w.edges[3+i%2]
			m.crash()
			time.Sleep(time.Second)
			m.start()
			time.Sleep(2 * time.Second)
		}
		w.requireFresh(recovery)
		w.settle()
	})
}
