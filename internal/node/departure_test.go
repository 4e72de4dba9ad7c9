package node

import (
	"context"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
)

// L181
func TestForgetCountsNoCopyOnANodeThatWasToldToGo(t *testing.T) {
	for _, stopped := range []bool{true, false} {
		withHistory(t, []string{"a", "b", "c"}, func(s *site) {
			ctx, disk := s.t.Context(), fullDisk() // so that d is slow to make its copy
			s.install("d", disk)
			s.start("d")
			s.await(func() error { return s.mayGo("d", "a") })
			if stopped {
				s.kill("a")
			}
			s.kill("b")
			s.await(func() error { return s.remote("d").Forget(ctx, "b") })
			s.kill("c")
			if time.Sleep(time.Minute); s.remote("d").Forget(ctx, "c") == nil {
				t.Fatal("the last holder that was to stay is forgotten")
			}

			disk.SetFault(nil)
			s.start("c")
			time.Sleep(5 * time.Minute)
			s.kill("c")
			s.await(func() error { return s.remote("d").Forget(ctx, "c") })
			s.kill("a")
			_, err := s.machines["d"].Store.Get(ctx, "model")
			s.check(err)
		})
	}
}

// L182
func TestANewDiskCountsNoCopyOnANodeThatWasToldToGo(t *testing.T) {
	for _, names := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
		withHistory(t, names, func(s *site) {
			s.loseVoter("a", vfs.NewMem())
			for _, name := range names {
				s.start(name)
			}
			s.await(s.unready)
			s.await(func() error { return s.mayGo("b", "b") })

			disk, name := fullDisk(), names[len(names)-1]
			if name == "b" {
				name = "a"
			}
			s.install(name, disk)
			s.start(name)
			if time.Sleep(time.Minute); s.unready() == nil {
				t.Errorf("in a group of %d, all are ready though %s lacks the file", len(names), name)
			}
			disk.SetFault(nil)
			s.await(s.unready)
			s.kill("b")
			s.requireHistory(name)
		})
	}
}

// L183: nobody waits for a node that was drained and stopped, so its absence does not make the others ready.
func TestANewDiskCatchesUpThoughADrainedNodeIsStillAMember(t *testing.T) {
	withHistory(t, []string{"a", "b", "c"}, func(s *site) {
		s.await(func() error { return s.mayGo("a", "c") })
		time.Sleep(time.Minute)
		s.kill("c")
		disk := fullDisk()
		s.install("b", disk)
		s.start("b")
		if time.Sleep(time.Minute); s.machines["b"].custody.Ready() == nil {
			t.Error("b is ready, though it lacks the file")
		}
		disk.SetFault(nil)
		s.await(s.unready)
	})
}

// Scripts stop a node and call forget once.
func TestForgetWaitsForOpenSegmentsToClose(t *testing.T) {
	withHistory(t, []string{"a", "b", "c"}, func(s *site) {
		s.kill("c")
		time.Sleep(time.Minute)
		closes := time.Now().Add(10 * time.Second)
		segment := coord.Holding{Holders: []string{s.machines["c"].id, s.machines["a"].id, s.machines["b"].id}, Needs: 2}
		s.machines["a"].custody.Holdings = func(context.Context, coord.KV) ([]coord.Holding, error) {
			if time.Now().After(closes) {
				segment.Needs = 1
			}
			return []coord.Holding{segment}, nil
		}
		if s.check(s.remote("a").Forget(s.t.Context(), "c")); time.Now().Before(closes) {
			t.Error("the node was forgotten while its segment was open")
		}
	})
}
