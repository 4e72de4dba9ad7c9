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

func TestANodeIsFilledOnlyOnceItsNewVoterHasItsFiles(t *testing.T) {
	for _, givenBack := range []bool{true, false} {
		simulate(t, "aa", func(g *sim) {
			ctx := g.t.Context()
			g.nodes[1].member.Voter = true
			must(g.nodes[0].StageLabelled(ctx, "model", content(100), []byte("label")))
			time.Sleep(time.Second)
			g.refound(1) // node 1 is empty, and has no records
			g.crash(0, 0)
			time.Sleep(2 * time.Minute) // however late node 0 joins, and though either restarts
			for _, i := range []int{1, 0, 0} {
				if g.nodes[i].stop != nil {
					g.crash(i, 0)
				}
				g.start(i)
				time.Sleep(time.Second)
			}
			holder, voter := g.nodes[0], g.nodes[1]
			if holder.Filled() == nil || voter.Filled() != nil {
				g.t.Fatalf("the holder says %v, and the voter %v", holder.Filled(), voter.Filled())
			}
			g.etcd.Cut(holder.member.Name) // as while the only voter is away
			time.Sleep(2 * handOverStall)
			g.etcd.Heal(holder.member.Name)
			if time.Sleep(5 * time.Second); holder.Filled() == nil {
				g.t.Fatal("the holder has stopped waiting while its voter was away")
			}
			if givenBack {
				must(voter.cluster.Txn(ctx, nil, must(voter.Orphans(ctx, "model"))[0].Op()))
			}
			for began := time.Now(); holder.Filled() != nil; time.Sleep(time.Millisecond) {
				if time.Since(began) > handOverStall+healthEvery {
					g.t.Fatal(holder.Filled())
				}
			}
			if has := voter.Bytes() > 0; has != givenBack {
				g.t.Errorf("the holder is filled, and the voter has %d bytes", voter.Bytes())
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
