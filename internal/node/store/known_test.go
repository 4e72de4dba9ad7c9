package store

import (
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/testenv"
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

func TestAFileOfAnotherInstallationIsNoOrphan(t *testing.T) {
	testenv.KnownBug(t, "B19+", "the foreign file is offered")
	var name string
	var file []byte
	simulate(t, "a", func(g *sim) {
		name = path(must(g.nodes[0].StageLabelled(g.t.Context(), "f", content(100), []byte("label"))).ID)
		file = must(vfs.ReadFile(g.nodes[0].disk, name))
	})
	simulate(t, "a", func(g *sim) {
		g.crash(0, 0)
		must(0, vfs.WriteAtomic(g.nodes[0].disk, name, file))
		g.start(0)
		if len(must(g.nodes[0].OwnOrphans(g.t.Context(), "f"))) > 0 {
			g.t.Error("the foreign file is offered for recovery")
		}
	})
}
