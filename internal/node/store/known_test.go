package store

import (
	"testing"
	"time"
)

func TestAFileOutlivesDamageToItsCopiesMinutesApart(t *testing.T) {
	simulate(t, "abc", func(g *sim) {
		time.Sleep(30 * time.Second)
		ref := g.put(0, "f", 100)
		for _, n := range g.nodes {
			time.Sleep(90 * time.Second)
			if !n.disk.Flip(path(ref.ID), ref.contentOffset()) {
				g.t.Fatal("a node has no copy")
			}
		}
		if _, err := g.nodes[0].Get(g.t.Context(), "f"); err != nil {
			g.t.Error(err)
		}
	})
}

// B19+.
func TestAFileOfAnotherInstallationIsNoOrphan(t *testing.T) {
	simulate(t, "a", func(g *sim) {
		n := g.nodes[0]
		runAs := func(owner string) {
			n.owner = owner
			g.refound(1)
			time.Sleep(time.Hour)
		}
		runAs("theirs")
		must(n.StageLabelled(g.t.Context(), "f", content(100), []byte("label")))
		if runAs("ours"); len(must(n.OwnOrphans(g.t.Context(), "f"))) > 0 {
			g.t.Error("the foreign file is offered for recovery")
		}
		if runAs("theirs"); len(must(n.OwnOrphans(g.t.Context(), "f"))) != 1 {
			g.t.Error("its own installation cannot recover it")
		}
	})
}
