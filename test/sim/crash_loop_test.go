package sim

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/config"
	"tracefold/internal/node/store"
	"tracefold/internal/testenv"
)

// Each start of two edges ends before a replay could.
func TestEdgesThatKeepCrashingDoNotStopCommits(t *testing.T) {
	testenv.Long(t)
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

// killInTurn kills an edge every 8 s, for 6 s.
func (w *world) killInTurn(kills int, each func()) {
	for i := range kills {
		m := w.edges[i%len(w.edges)]
		m.crash()
		time.Sleep(6 * time.Second)
		m.start()
		time.Sleep(2 * time.Second)
		each()
	}
}

// records returns the region's records as the first edge sees them.
func (w *world) records() *position.Snapshot {
	ctx, stop := context.WithTimeout(w.t.Context(), time.Minute)
	defer stop()
	view := position.NewView()
	go view.Follow(ctx, w.edges[0].member.Load()) //nolint:errcheck // then Await fails
	snap, err := view.Await(ctx, func(*position.Snapshot) bool { return true })
	w.must(err)
	return snap
}

// The shards can read four times what the senders offer, and five of the six edges are always up.
func TestEdgesThatAreKilledInTurnStopNoCommit(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	offered := offeredBytes(t, 63)
	simulateNow(t, 63, 6, func(c *config.Node) { minuteWindows(c); c.ShardRate = config.Bytes(4 * offered) }, func(w *world) {
		time.Sleep(3 * time.Minute)
		w.killInTurn(40, func() { w.requireFresh(3*time.Minute - w.cfg.Window) })
		w.settle()
		if left := w.records().Checkpoints; len(left) > 0 {
			w.t.Errorf("%+v outlasted its window", left[0])
		}
	})
}

// The shards can read 1.2 times what the senders offer, so each replay leaves a backlog that takes minutes to read.
func TestARegionWithLittleToSpareRecoversFromKillsInTurn(t *testing.T) {
	t.Parallel()
	offered := offeredBytes(t, 63)
	simulateNow(t, 63, 6, func(c *config.Node) { minuteWindows(c); c.ShardRate = config.Bytes(1.2 * offered) }, func(w *world) {
		time.Sleep(4 * time.Minute)
		w.requireFresh(3*time.Minute - w.cfg.Window)
		w.killInTurn(12, func() {})
		time.Sleep(180 * time.Second)
		for range 12 {
			w.requireFresh(3*time.Minute - w.cfg.Window)
			if why := w.edges[0].edge.Load().Status().Pushback; why != "" {
				w.t.Fatal(why)
			}
			time.Sleep(5 * time.Second)
		}
	})
}

// Each edge lives for 42 s, and a replay takes 55 s.
func TestCommitsGoOnThoughNoEdgeLivesThroughAReplay(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	testenv.KnownBug(t, "D15", `is not applied after`)
	offered := offeredBytes(t, 63)
	simulateNow(t, 63, 6, func(c *config.Node) { minuteWindows(c); c.ShardRate = config.Bytes(1.2 * offered) }, func(w *world) {
		time.Sleep(2 * time.Minute)
		w.killInTurn(24, func() {})
		w.requireFresh(3*time.Minute - w.cfg.Window)
	})
}

func TestACheckpointThatCannotBeReadIsReplayed(t *testing.T) {
	simulate(t, 68, 4, func(c *config.Node) { c.ShardRate = 4000 }, func(w *world) {
		time.Sleep(30 * time.Second)
		ctx, stop := context.WithCancel(w.t.Context())
		defer stop()
		var stoodIn atomic.Bool
		view, etcd := position.NewView(), w.edges[0].member.Load()
		go view.Follow(ctx, etcd)                            //nolint:errcheck // then nothing stands in
		go view.Await(ctx, func(s *position.Snapshot) bool { //nolint:errcheck // only ctx ends it
			for _, c := range s.Checkpoints {
				_, _ = etcd.Txn(ctx, nil, store.DeleteOp(c.Name))
			}
			if slices.ContainsFunc(s.State.Assignments, func(t position.Assignment) bool { return t.Session == position.FromCheckpoint }) {
				stoodIn.Store(true)
			}
			return false
		})
		for i := 0; i < 60 && !stoodIn.Load(); i++ {
			m := w.edges[1+i%3]
			m.crash()
			time.Sleep(2 * time.Second)
			m.start()
			time.Sleep(time.Second)
		}
		if !stoodIn.Load() {
			w.t.Fatal("no checkpoint stood in")
		}
		w.settle()
	})
}

// The death that calls for checkpoints may be that of etcd's leader.
func TestCheckpointsAreMadeThoughEtcdFailsAtFirst(t *testing.T) {
	simulate(t, 70, 4, func(c *config.Node) { minuteWindows(c); c.ShardRate = 2000 }, func(w *world) {
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(2*time.Minute + w.cfg.Grace - time.Second)))
		leading := w.holder(leader.Role)
		others := slices.DeleteFunc(slices.Clone(w.edges[1:]), func(m *machine) bool { return m == leading })
		others[0].crash()
		leading.etcd.SetFault(func(name string, _ bool) error {
			if name != leading.cfg.Name {
				return errors.New("no quorum")
			}
			return nil
		})
		for i := 0; i < 100 && !w.records().State.Interrupted; i++ {
			time.Sleep(time.Second / 5)
		}
		time.Sleep(time.Second)
		leading.etcd.SetFault(nil)
		time.Sleep(3 * time.Second)
		if made := len(w.records().Checkpoints); made != 3 {
			w.t.Errorf("three tenures had sealed, and %d have checkpoints", made)
		}
	})
}
