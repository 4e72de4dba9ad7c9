package sim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// littleMemory has owners store even a slot of a few hundred bytes.
func littleMemory(c *config.Node) { c.MemoryBytes = 8 << 20 }

// bulk has spans acknowledged whose durations differ so much that their slot is stored.
func (w *world) bulk(rng *rand.Rand) {
	spans := w.oracle.newSpans(400)
	w.oracle.mu.Lock()
	for _, s := range spans {
		s.start = s.end.Add(-(time.Duration(1000+rng.IntN(1000)) << rng.IntN(20)))
	}
	w.oracle.mu.Unlock()
	w.oracle.retry(w.t.Context(), rng, 0, 1000, func(m *machine) bool { return w.oracle.offer(w.t.Context(), m, spans) })
}

// slotFiles counts the files of spooled models that owners have stored.
func (w *world) slotFiles() int {
	files, err := w.edges[0].member.Load().List(w.t.Context(), "store/file/slot/")
	w.must(err)
	return len(files)
}

// spoolInParts leaves some models in the spool behind a cut link.
func (w *world) spoolInParts(windows int) {
	time.Sleep(20 * time.Second)
	w.cutLink()
	for range windows {
		w.bulk(w.rng)
		time.Sleep(w.cfg.Window)
	}
	if time.Sleep(w.cfg.Grace + 2*time.Second); w.slotFiles() < windows {
		w.t.Fatalf("%d windows have %d files of slots", windows, w.slotFiles())
	}
}

func TestRandomFaultsWhileOwnersStoreTheirSlots(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, seed := range someSeeds(max(*seeds/6, 1)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, 500+seed, 3+int(seed%3), littleMemory, func(w *world) {
				w.spoolInParts(2)
				w.center.heal()
				var sending sync.WaitGroup
				sending.Go(func() {
					for rng, end := rand.New(rand.NewPCG(seed, 1)), time.Now().Add(70*time.Second); time.Now().Before(end); time.Sleep(w.cfg.Window / 2) {
						w.bulk(rng)
					}
				})
				defer sending.Wait()
				w.randomFaults()
			})
		})
	}
}

func TestModelsInPartsOutliveTheLossOfEtcdOrOfAnyDisk(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, fault := range map[string]func(*world){
		"etcd": func(w *world) {
			w.oracle.lossy = true // an empty window is only in etcd
			w.loseEtcd()
		},
		"all power and one disk": func(w *world) {
			crashAll(w.edges...)
			w.edges[4].replaceDisk(vfs.NewMem())
			for _, m := range w.edges {
				m.start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 91, 5, littleMemory, func(w *world) {
				w.oracle.finish()
				w.spoolInParts(6) // the segments of the first few are gone, since the owners have decoded their models
				fault(w)
				time.Sleep(time.Minute)
				w.center.heal()
				if w.requireAllCounted(); w.slotFiles() > 0 {
					w.t.Errorf("%d files of slots are left", w.slotFiles())
				}
			})
		})
	}
}
