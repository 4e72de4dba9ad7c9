package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

// site is a simulated group whose etcd can lose its data, as it does when its only voter is replaced.
type site struct {
	t        *testing.T
	etcd     *coord.Mem
	network  *peer.Mem
	machines map[string]*machine
	ids      int
}

type machine struct {
	Env
	id   string
	disk *vfs.Mem
	stop context.CancelFunc // nil while it is down
}

// withHistory runs test on a group whose members each have a copy of a labelled file, which nothing names again.
func withHistory(t *testing.T, names []string, test func(*site)) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{t: t, etcd: coord.NewMem(1), network: peer.NewMem(), machines: map[string]*machine{}}
		for _, name := range names {
			s.replace(name)
		}
		first := s.machines[names[0]]
		ref, err := first.Store.StageLabelled(t.Context(), "model", []byte("history"), []byte("label"))
		s.check(err)
		_, err = first.Cluster.Txn(t.Context(), nil, ref.Op())
		s.check(err)
		time.Sleep(time.Minute)
		test(s)
	})
}

func (s *site) check(err error) {
	if s.t.Helper(); err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) start(name string) {
	m := s.machines[name]
	var ctx context.Context
	ctx, m.stop = context.WithCancel(s.t.Context())
	env := Env{FS: m.disk, Peer: peer.New(s.network.Host(name), nil), Cluster: s.etcd.Join(ctx, coord.Member{Name: name, ID: m.id})}
	s.check(env.Peer.Start(ctx, name))
	started := make(chan Env)
	go func() {
		_ = env.Serve(func(ctx context.Context, e Env) error { started <- e; e.WatchDrains(ctx, nil); return nil })
	}()
	m.Env = <-started
}

func (s *site) kill(name string) {
	if m := s.machines[name]; m != nil && m.stop != nil {
		m.stop()
		m.stop = nil
		synctest.Wait()
	}
}

// install gives a machine a disk, and so a new identity. It leaves it stopped.
func (s *site) install(name string, disk *vfs.Mem) {
	s.kill(name)
	s.ids++
	s.machines[name] = &machine{id: fmt.Sprint(name, s.ids), disk: disk}
}

func (s *site) replace(name string) {
	s.install(name, vfs.NewMem())
	s.start(name)
}

// loseVoter gives the voter another disk, and the group an empty etcd. It leaves all machines stopped.
func (s *site) loseVoter(voter string, disk *vfs.Mem) {
	for name, m := range s.machines {
		s.install(name, m.disk)
	}
	s.install(voter, disk)
	s.etcd = coord.NewMem(1)
}

func (s *site) remote(name string) Remote { return Remote{Peer: s.machines[name].Peer, addr: name} }

// unready returns why some running node is not ready.
func (s *site) unready() (err error) {
	for _, m := range s.machines {
		if m.stop != nil {
			err = cmp.Or(err, m.Store.Filled(), m.custody.Ready())
		}
	}
	return err
}

// await returns as soon as cond has no objection.
func (s *site) await(cond func() error) {
	s.t.Helper()
	err := cond()
	for began := time.Now(); err != nil && time.Since(began) < time.Minute; err = cond() {
		time.Sleep(time.Millisecond)
	}
	s.check(err)
}

// mayGo does what the command drain does.
func (s *site) mayGo(asked, name string) error {
	left, err := filesLeft(s.t.Context(), s.remote(asked), name)
	if err == nil && left > 0 {
		err = fmt.Errorf("%d files depend on %s", left, name)
	}
	return err
}

// requireHistory fails unless the group has the file.
func (s *site) requireHistory(asked string) {
	s.t.Helper()
	ctx, files := s.t.Context(), s.machines[asked].Store
	orphans, err := files.Orphans(ctx, "model")
	if s.check(err); len(orphans) != 1 {
		s.t.Fatalf("the group has %d nameless files", len(orphans))
	}
	if data, err := files.ReadOrphan(ctx, orphans[0]); string(data) != "history" {
		s.t.Fatalf("%q, %v", data, err)
	}
}

// fullDisk takes no file until its fault is removed.
func fullDisk() *vfs.Mem {
	disk := vfs.NewMem()
	disk.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})
	return disk
}

// L152 and L161
func TestMachinesReplacedInTurnKeepNamelessFiles(t *testing.T) {
	for _, names := range [][]string{{"a", "b"}, {"a", "b", "c"}, {"a", "b", "c", "d", "e"}} {
		withHistory(t, names, func(s *site) {
			s.loseVoter("a", vfs.NewMem())
			for _, name := range names {
				s.start(name)
			}
			for _, name := range slices.Concat(names[1:], names) {
				s.await(s.unready)
				s.replace(name)
			}
			s.requireHistory("a")
		})
	}
}

// L152
func TestTheOnlyHolderOfNamelessFilesIsNotReadyHoweverLongItWaits(t *testing.T) {
	withHistory(t, []string{"a", "b"}, func(s *site) {
		disk := fullDisk()
		s.loseVoter("a", disk)
		s.start("a")
		time.Sleep(2 * time.Minute) // however late the holder joins, and though either restarts
		for _, name := range []string{"b", "a", "b"} {
			s.kill(name)
			s.start(name)
			time.Sleep(time.Second)
		}
		if err := s.machines["a"].custody.Ready(); err != nil {
			t.Fatal("the voter:", err)
		}
		s.etcd.Cut("b") // as while the only voter is away
		for range 2 {
			for range 1000 {
				if time.Sleep(time.Second / 4); s.machines["b"].custody.Ready() == nil {
					t.Fatal("the holder is ready")
				}
			}
			s.etcd.Heal("b")
		}
		disk.SetFault(nil)
		s.await(s.unready)
		s.replace("b")
		s.requireHistory("a")
	})
}

// L160
func TestANodeWithNamelessFilesGoesOnlyOnceAnotherHasThem(t *testing.T) {
	withHistory(t, []string{"a", "b"}, func(s *site) {
		ctx, disk := s.t.Context(), fullDisk()
		s.loseVoter("a", disk)
		s.start("a")
		s.start("b")
		s.check(s.remote("b").Leave(ctx, "b"))
		if time.Sleep(5 * time.Minute); s.mayGo("a", "b") == nil {
			t.Fatal("the only holder may go")
		}
		s.kill("b")
		time.Sleep(time.Minute)
		if err := s.remote("a").Forget(ctx, "b"); err == nil || !strings.Contains(err.Error(), "no other node has, in 1 files") {
			t.Fatal("forgetting the only holder, which must still be a member:", err)
		}

		disk.SetFault(nil)
		s.start("b")
		s.await(func() error { return s.mayGo("a", "b") })
		s.kill("b")
		s.await(func() error { return s.remote("a").Forget(ctx, "b") })
		s.requireHistory("a")
	})
}

func TestANodeThatNeverListedItsFilesIsNotForgotten(t *testing.T) {
	withHistory(t, []string{"a", "b"}, func(s *site) {
		s.loseVoter("a", vfs.NewMem())
		s.start("a")
		ctx, crash := context.WithCancel(s.t.Context())
		s.etcd.Join(ctx, coord.Member{Name: "b", ID: s.machines["b"].id})
		crash()
		time.Sleep(time.Minute)
		if err := s.remote("a").Forget(s.t.Context(), "b"); err == nil || !strings.Contains(err.Error(), "--accept-loss") {
			t.Fatal(err)
		}
	})
}

func TestALeavingNodeIsRemovedOnlyOnceTheOtherCopyCanBeRead(t *testing.T) {
	for _, readable := range []bool{true, false} {
		withHistory(t, []string{"a", "b"}, func(s *site) {
			s.machines["a"].disk.SetFault(func(op vfs.Op, _ string) error {
				if op == vfs.OpRead && !readable {
					return syscall.EIO
				}
				return nil
			})
			s.check(s.remote("b").Leave(s.t.Context(), "b"))
			s.check(s.remote("a").Drain(s.t.Context(), "b", true)) // as an operator may, to see how far it has got
			s.kill("b")
			time.Sleep(time.Minute)
			if stays := len(s.machines["a"].Cluster.Known()) == 2; stays == readable {
				t.Errorf("the other copy is readable: %v; the node is still a member: %v", readable, stays)
			}
		})
	}
}

// A member that is never removed would keep a group that has shrunk to one node from storing anything.
func TestANodeThatHasLeftIsRemovedThoughItsHeirHasGoneToo(t *testing.T) {
	withHistory(t, []string{"a", "b"}, func(s *site) {
		ctx := s.t.Context()
		s.loseVoter("a", vfs.NewMem())
		s.start("a")
		s.start("b")
		s.check(s.remote("b").Leave(ctx, "b"))
		s.await(func() error { return s.mayGo("a", "b") })
		s.kill("b")
		s.replace("c")
		s.await(func() error { return s.mayGo("c", "a") })
		s.kill("a")
		s.await(func() error { return s.remote("c").Forget(ctx, "a") })
		if time.Sleep(time.Minute); len(s.machines["c"].Cluster.Known()) != 1 {
			t.Errorf("the members are %v", s.machines["c"].Cluster.Known())
		}
		s.requireHistory("c")
	})
}

// A machine that has just been taken away keeps its lease for some seconds.
func TestADrainCountsNoCopyOnANodeThatHasJustStopped(t *testing.T) {
	withHistory(t, []string{"a", "b", "c"}, func(s *site) {
		if s.kill("b"); s.mayGo("a", "c") == nil {
			t.Error("the node may go, and leave one copy")
		}
		if live := s.machines["a"].Cluster.Live(); len(live) != 3 {
			t.Errorf("the stopped node's lease has ended: %v", live)
		}
		s.start("b")
		s.await(func() error { return s.mayGo("a", "c") })
	})
}

// A draining node gives up its copy as soon as two others have theirs, which races with the stop of one of those.
func TestADrainThatWasOverBeginsAgainIfItsCopyIsNeeded(t *testing.T) {
	withHistory(t, []string{"a", "b", "c"}, func(s *site) {
		s.check(s.mayGo("a", "c"))
		s.kill("b")
		refusal := s.mayGo("a", "c")
		files, err := s.machines["a"].custody.holdings(s.t.Context())
		if s.check(err); len(files) != 1 || refusal == nil && slices.Contains(files[0].Holders, s.machines["c"].id) {
			t.Errorf("the node may go, and leave one copy of %+v", files)
		}
	})
}

// L171
func TestANodeIsForgottenOnlyOnceItsOpenSegmentsAreClosed(t *testing.T) {
	withHistory(t, []string{"a", "b", "c"}, func(s *site) {
		segment := coord.Holding{Holders: []string{s.machines["c"].id, s.machines["a"].id, s.machines["b"].id}, Needs: 2}
		s.kill("c")
		time.Sleep(time.Minute)
		s.machines["a"].custody.Holdings = func(context.Context, coord.KV) ([]coord.Holding, error) { return []coord.Holding{segment}, nil }
		if err := s.remote("a").Forget(s.t.Context(), "c"); err == nil || !strings.Contains(err.Error(), "repeat") {
			t.Fatal(err)
		}
		segment.Needs = 1
		s.check(s.remote("a").Forget(s.t.Context(), "c"))
	})
}

func TestAnOrdinaryRestartHandsNothingOver(t *testing.T) {
	withHistory(t, []string{"a", "b", "c"}, func(s *site) {
		s.kill("c")
		_, err := s.machines["a"].Cluster.Txn(s.t.Context(), nil, store.DeleteOp("model"))
		s.check(err)
		time.Sleep(time.Minute)
		s.start("c")
		time.Sleep(100 * time.Millisecond)
		s.check(s.unready())
		if time.Sleep(time.Minute); s.machines["a"].Store.Bytes()+s.machines["b"].Store.Bytes() > 0 {
			t.Error("a file that was deleted has come back")
		}
	})
}

func TestANewNodeServesWhileTheOnlyHolderIsAway(t *testing.T) {
	withHistory(t, []string{"a", "b"}, func(s *site) {
		s.kill("a")
		s.replace("b")
		s.await(s.unready)
		s.start("a")
		s.await(s.unready)
		s.replace("a")
		_, err := s.machines["b"].Store.Get(s.t.Context(), "model")
		s.check(err)
	})
}
