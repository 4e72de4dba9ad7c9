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
