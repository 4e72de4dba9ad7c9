package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/leader"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// mergeCore returns a node.Env's Merged for a process that merges one slot at a time.
func (w *world) mergeCore(life context.Context) func() {
	core := make(chan struct{}, 1)
	return func() {
		if w.slotTime.Load() > 0 {
			core <- struct{}{}
			clock.Sleep(life, time.Duration(w.slotTime.Load()))
			<-core
		}
	}
}

// D15: each restart used to end the attempt, so the commit came only once every edge had restarted.
func TestAMergeOutlastsEdgesThatRestartDuringIt(t *testing.T) {
	testenv.Long(t)
	const every = 3 * time.Second
	simulate(t, 71, 12, minuteWindows, func(w *world) {
		window := time.Now().Truncate(time.Minute).Add(2 * time.Minute)
		time.Sleep(time.Until(window.Add(time.Minute + w.cfg.Grace - time.Second/2)))
		w.slotTime.Store(int64(time.Second)) // so a merge takes two or three restarts
		leading := w.holder(leader.Role)
		others := slices.DeleteFunc(slices.Clone(w.edges[len(w.voters()):]), func(m *machine) bool { return m == leading })
		restarts := 0
		for ; w.records().State.Next == window.UnixNano(); restarts++ {
			if restarts == 7 {
				w.t.Fatalf("no commit in %v", 7*every)
			}
			m := others[restarts%len(others)]
			time.Sleep(time.Second)
			m.crash()
			time.Sleep(time.Second)
			m.start()
			time.Sleep(every - 2*time.Second)
		}
		if restarts < 3 || !w.records().State.Interrupted {
			w.t.Errorf("after %d restarts, the shards would not store the next window at its seal", restarts)
		}
		w.slotTime.Store(0)
		for _, win := range w.settle() {
			if len(win.Incomplete) > 0 && win.Start.Equal(window) || win.Coarsened {
				w.t.Errorf("%+v is flagged", win)
			}
		}
		if w.records().State.Interrupted {
			w.t.Error("the shards still store every window")
		}
	})
}

// Elsewhere a merge takes no time, so hardly any fault meets one. Here a restart first has the shards store checkpoints.
func TestRandomFaultsDuringAMerge(t *testing.T) {
	t.Parallel()
	names := slices.Sorted(maps.Keys(faults))
	for _, seed := range someSeeds(*seeds / 32) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, seed, 5, func(c *config.Node) { c.Window = 20 * time.Second }, func(w *world) {
				w.slotTime.Store(int64(600 * time.Millisecond))
				time.Sleep(30 * time.Second)
				for range 3 {
					w.awaitSeal()
					for range 1 + w.rng.IntN(2) {
						m := w.holder("any")
						m.crash()
						time.Sleep(time.Second)
						m.start()
						time.Sleep(time.Second)
						w.pause(4 * time.Second)
					}
					name, role := names[w.rng.IntN(len(names))], []string{leader.Role, "any", "any"}[w.rng.IntN(3)]
					m := w.holder(role)
					w.t.Log(time.Now().UTC().Format(time.TimeOnly), name, "on", role, m.cfg.Name)
					faults[name](w, m)
					w.pause(15 * time.Second)
				}
				w.settle()
			})
		})
	}
}

// D682: the first edges that stopped during a long merge left no checkpoint, so their partitions were replayed and the merge began again.
func TestEdgesThatAreToldToStopLeaveNothingSealedToReplay(t *testing.T) {
	testenv.Long(t)
	simulate(t, 82, 6, func(c *config.Node) { c.Window = 30 * time.Second }, func(w *world) {
		time.Sleep(time.Until(time.Now().Truncate(w.cfg.Window).Add(3*w.cfg.Window + w.cfg.Grace - time.Second)))
		w.slotTime.Store(int64(20 * time.Second))
		time.Sleep(2 * time.Second)
		before := w.records()
		for _, m := range w.followers()[:2] {
			m.edge.Load().PrepareToStop()
			time.Sleep(7 * time.Second)
			m.crash()
			m.start()
		}
		time.Sleep(2 * time.Second)
		snap := w.records()
		if !before.State.SameWork(snap.State) || snap.State.StandIns() != 2 || len(snap.Checkpoints) != 2 {
			w.t.Errorf("the shards are %v, were %v; %d stand in, of %d checkpoints", tenures(snap.State), tenures(before.State), snap.State.StandIns(), len(snap.Checkpoints))
		}
		w.slotTime.Store(0)
		if replaced := w.awaitCommit(snap, 30*time.Second); len(replaced) > 0 || w.records().State.Interrupted {
			w.t.Errorf("the tenures %v were replayed, or all shards store the next window", replaced)
		}
		w.settle()
	})
}
