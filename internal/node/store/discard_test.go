package store

import (
	"testing"
	"time"
)

func TestADiscardedFileLeavesNoCopyThatWasStillOnItsWay(t *testing.T) {
	simulate(t, "abc", func(g *sim) {
		g.network.Cut("n0", "n2")
		g.nodes[0].Discard(must(g.nodes[0].Stage(g.t.Context(), "file", content(100))))
		g.network.Heal()
		time.Sleep(time.Second)
		if left := g.copiesOnDisk(); left > 0 {
			g.t.Errorf("%d copies are left", left)
		}
	})
}
