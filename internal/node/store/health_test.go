package store

import (
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
)

func TestAReplacedNodeIsFilledOnlyOnceItHasItsCopies(t *testing.T) {
	simulate(t, "aaa", func(g *sim) {
		g.fill(30)
		time.Sleep(time.Minute)
		for i := range g.nodes {
			disk := vfs.NewMem()
			disk.SetFault(func(op vfs.Op, _ string) error {
				if op == vfs.OpCreate {
					return syscall.EIO
				}
				return nil
			})
			g.replace(i, disk)
			for range 2 { // a restart does not end the wait
				time.Sleep(time.Minute)
				if err, short := g.nodes[i].Filled(), g.nodes[(i+1)%3].Short(); err == nil || short != 30 {
					g.t.Fatalf("an empty node is filled: %v, and %d files are short", err, short)
				}
				g.crash(i, 0)
				g.start(i)
			}
			disk.SetFault(nil)
			for g.nodes[i].Filled() != nil {
				time.Sleep(time.Millisecond)
			}
			g.verify(3)
		}
		time.Sleep(time.Minute)
		g.crash(0, 0)
		g.put(1, "while it was away", 100)
		g.start(0)
		if time.Sleep(100 * time.Millisecond); g.nodes[0].Filled() != nil {
			g.t.Error("an ordinary restart waits")
		}
	})
}

func TestAMachineThatReplacesADrainedOneTakesItsCopies(t *testing.T) {
	simulate(t, "aaa", func(g *sim) {
		g.fill(30)
		if err := g.nodes[1].cluster.SetDraining(g.t.Context(), g.nodes[0].member.Name, true); err != nil {
			g.t.Fatal(err)
		}
		time.Sleep(time.Minute)
		g.crash(0, 0)
		g.start(0)
		if !g.nodes[0].cluster.Self().Draining {
			g.t.Error("a restart ended the drain")
		}
		g.replace(0, vfs.NewMem())
		time.Sleep(time.Minute)
		g.verify(3)
	})
}
