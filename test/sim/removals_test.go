package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/coord"
)

// custodian fails the test when a node removes or renames data that is neither counted nor on another disk.
// The link must be cut, so that every spooled model is still needed.
type custodian struct {
	*world
	disks     sync.Map             // each edge's present one
	committed map[segment.ID]int64 // the offset up to which models have it
	removed   sync.Map             // the removals since the last look at the commits
	failEvery atomic.Int64         // so many reads, unless it is 0
}

type removal struct {
	id    segment.ID
	acked int64
}

// watch must be called again after a machine's crash.
func (w *custodian) watch(m *machine) {
	var reads atomic.Int64
	disk := m.disk
	w.disks.Store(m, disk)
	disk.SetFault(func(op vfs.Op, name string) error {
		if (op == vfs.OpRemove || op == vfs.OpRename) && !strings.HasSuffix(name, vfs.TempSuffix) {
			w.judge(disk, name)
		}
		nth := w.failEvery.Load()
		return errIf(op == vfs.OpRead && nth > 0 && reads.Add(1)%nth == 0, syscall.EIO)
	})
}

func (w *custodian) judge(from *vfs.Mem, name string) {
	var own []byte
	var others [][]byte
	for _, disk := range w.disks.Range {
		if b, _ := vfs.ReadFile(disk.(*vfs.Mem).Clone(), name); disk == from { // a clone has no faults
			own = b
		} else {
			others = append(others, b)
		}
	}
	isModel := bytes.Contains(own, []byte("spool/r1-")) || bytes.Contains(own, []byte("model/r1-"))
	if isModel && !slices.ContainsFunc(others, func(b []byte) bool { return bytes.Equal(b, own) }) {
		w.t.Errorf("%s is the last copy of a model", name)
	}
	id, isSegment := strings.CutSuffix(path.Base(name), ".seg")
	if !isSegment {
		return
	}
	acked := syncedOf(own)
	if len(others) > 0 { // a frame takes two copies
		acked = min(acked, syncedOf(slices.MaxFunc(others, func(a, b []byte) int { return int(syncedOf(a) - syncedOf(b)) })))
	}
	w.removed.Store(removal{segment.ID(id), acked}, true)
}

// syncedOf returns the length in a segment's header.
func syncedOf(file []byte) int64 {
	if len(file) < 13 {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(file[5:]))
}

// sleep follows the commits meanwhile.
func (w *custodian) sleep(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second) {
		synctest.Wait()
		if st := w.records().State; st != nil {
			maps.Copy(w.committed, st.Base)
			for key := range w.removed.Range {
				if r := key.(removal); w.committed[r.id] < r.acked {
					w.t.Errorf("%s had %d acknowledged bytes, of which %d are committed", r.id, r.acked, w.committed[r.id])
				}
				w.removed.Delete(key)
			}
		}
	}
}

func (w *custodian) strike(m *machine) {
	switch fault := w.rng.IntN(3); {
	case len(w.edges) == 1: // which has no copy to spare
	case fault == 0:
		w.must(m.member.Load().SetDraining(w.t.Context(), m.cfg.Name, true))
		w.sleep(30 * time.Second)
		w.must(m.member.Load().SetDraining(w.t.Context(), m.cfg.Name, false))
	case fault == 1:
		m.disk.RemoveAll("store")
		m.disk.RemoveAll("segments")
	default:
		backup := m.disk.Clone()
		w.sleep(20 * time.Second)
		m.crash()
		w.cutLink() // which the crash has healed
		m.replaceDisk(backup)
		w.watch(m)
		m.start()
	}
}

func TestNoEdgeRemovesDataThatIsNeitherCountedNorElsewhere(t *testing.T) {
	t.Parallel()
	for _, seed := range someSeeds(*seeds / 6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, seed, 1+int(seed%4), nil, func(world *world) {
				w := &custodian{world: world, committed: map[segment.ID]int64{}}
				w.oracle.lossy = true // so marks are allowed, but not a missing span
				w.sleep(30 * time.Second)
				w.cutLink()
				w.sleep(5 * time.Second)
				for _, m := range w.machines() {
					w.watch(m)
				}
				for range 3 {
					w.failEvery.Store(5 + w.rng.Int64N(20))
					w.strike(w.edges[w.rng.IntN(len(w.edges))])
					w.sleep(30 * time.Second)
					w.failEvery.Store(0)
					w.sleep(50 * time.Second)
				}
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
