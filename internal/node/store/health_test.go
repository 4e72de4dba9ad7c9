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

func TestAnOnlyVotersReplacementIsFilledOnlyOnceItHasTheOtherNodesFiles(t *testing.T) {
	for _, givenBack := range []bool{true, false} {
		simulate(t, "aa", func(g *sim) {
			ctx, empty := g.t.Context(), g.nodes[1]
			time.Sleep(2 * time.Second)
			if err := empty.Filled(); err != nil {
				g.t.Fatalf("in a new group: %v", err)
			}
			must(g.nodes[0].StageLabelled(ctx, "model", content(100), []byte("label")))
			time.Sleep(time.Second)
			g.refound(1)
			time.Sleep(time.Second)
			if empty = g.nodes[1]; empty.Filled() == nil || empty.Short() != 1 {
				g.t.Fatalf("the empty node is filled: %v, and %d files are short", empty.Filled(), empty.Short())
			}
			if givenBack {
				must(empty.cluster.Txn(ctx, nil, must(empty.Orphans(ctx, "model"))[0].Op()))
			}
			for began := time.Now(); empty.Filled() != nil; time.Sleep(time.Millisecond) {
				if time.Since(began) > namingTime+healthEvery {
					g.t.Fatal(empty.Filled())
				}
			}
			if has := empty.Bytes() > 0; has != givenBack {
				g.t.Errorf("it is filled with %d bytes", empty.Bytes())
			}
		})
	}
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
