package sim

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
)

// failingReads is a world in which one of every so many reads fails, unless that is 0.
type failingReads struct {
	*world
	every atomic.Int64
}

// afflict must be called again after a machine's crash.
func (w *failingReads) afflict(m *machine) {
	var reads atomic.Int64
	m.disk.SetFault(func(op vfs.Op, _ string) error {
		nth := w.every.Load()
		return errIf(op == vfs.OpRead && nth > 0 && reads.Add(1)%nth == 0, syscall.EIO)
	})
}

func (w *failingReads) strike(m *machine) {
	switch fault := w.rng.IntN(3); {
	case len(w.edges) == 1: // which has no copy to spare
	case fault == 0:
		w.must(m.member.Load().SetDraining(w.t.Context(), m.cfg.Name, true))
		time.Sleep(30 * time.Second)
		w.must(m.member.Load().SetDraining(w.t.Context(), m.cfg.Name, false))
	case fault == 1:
		m.disk.RemoveAll("store")
		m.disk.RemoveAll("segments")
	default:
		backup := m.disk.Clone()
		time.Sleep(20 * time.Second)
		m.crash()
		w.cutLink() // which the crash has healed
		m.replaceDisk(backup)
		w.afflict(m)
		m.start()
	}
}

func TestNoEdgeRemovesDataThatIsNeitherCountedNorElsewhere(t *testing.T) {
	t.Parallel()
	for _, seed := range someSeeds(*seeds / 6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, seed, 1+int(seed%4), nil, func(world *world) {
				w := &failingReads{world: world}
				w.oracle.lossy = true // so marks are allowed, but not a missing span
				time.Sleep(30 * time.Second)
				w.cutLink()
				time.Sleep(5 * time.Second)
				for _, m := range w.machines() {
					w.afflict(m)
				}
				w.custodian.strict.Store(true)
				for range 3 {
					w.every.Store(5 + w.rng.Int64N(20))
					w.strike(w.edges[w.rng.IntN(len(w.edges))])
					time.Sleep(30 * time.Second)
					w.every.Store(0)
					time.Sleep(50 * time.Second)
				}
				w.custodian.strict.Store(false)
				crashAll(append(w.edges, w.center)...)
				w.center.start()
				w.startEdges()
				w.requireAllCounted()
			})
		})
	}
}

func TestSegmentsThatCannotBeReadAtFirstOutliveTheRegionsEtcd(t *testing.T) {
	t.Parallel()
	quietly(t, 87, func(w *world) {
		s := spanAt(1, time.Now())
		w.oracle.add(s)
		crashAll(w.edges...)
		empty := coord.NewMem(len(w.edges))
		empty.Epoch = time.Now().Unix()
		mended := time.Now().Add(500 * time.Millisecond)
		for _, m := range w.edges {
			m.etcd = empty
			m.disk.SetFault(func(op vfs.Op, _ string) error {
				return errIf(op == vfs.OpRead && time.Now().Before(mended), syscall.EIO)
			})
			m.start()
		}
		time.Sleep(5 * time.Minute)
		w.requireOnce(s)
	})
}
