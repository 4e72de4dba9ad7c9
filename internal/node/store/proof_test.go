package store

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
)

// failReads makes every nth read of a disk fail.
func failReads(disk *vfs.Mem, nth int64) {
	var reads atomic.Int64
	disk.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpRead && reads.Add(1)%nth == 0 {
			return syscall.EIO
		}
		return nil
	})
}

func (g *sim) restartAll() {
	for i := range g.nodes {
		g.crash(i, 1)
	}
	for i := range g.nodes {
		g.start(i)
	}
	time.Sleep(time.Minute)
}

func TestPassingReadErrorsLoseNothing(t *testing.T) {
	for size := 1; size <= 3; size++ {
		simulate(t, "abc"[:size], func(g *sim) {
			g.fill(20)
			for _, n := range g.nodes {
				failReads(n.disk, 5)
			}
			time.Sleep(7 * time.Minute)
			for _, n := range g.nodes {
				n.disk.SetFault(nil)
			}
			g.restartAll()
			g.verify(size)
		})
	}
}

func TestTheOnlyCopyOutlivesAWrongChecksum(t *testing.T) {
	simulate(t, "a", func(g *sim) {
		n, ref := g.nodes[0], g.put(0, "f", 3*blockSize)
		n.disk.Flip(path(ref.ID), ref.contentOffset())
		time.Sleep(time.Hour)
		if _, err := n.ReadAt(g.t.Context(), "f", blockSize, blockSize); err != nil {
			g.t.Errorf("a sound block: %v", err)
		}
		n.disk.Flip(path(ref.ID), ref.contentOffset())
		time.Sleep(2 * scrubRest)
		g.verify(1)
	})
}

func TestCopiesThatAreDamagedInDifferentBlocksMendEachOther(t *testing.T) {
	simulate(t, "abc", func(g *sim) {
		ref := g.put(0, "f", 5*blockSize+1)
		time.Sleep(5 * time.Second)
		for i, n := range g.nodes {
			n.disk.Flip(path(ref.ID), ref.contentOffset()+int64(i)*2*blockSize)
		}
		must(g.nodes[0].Get(g.t.Context(), "f"))
		time.Sleep(time.Minute)
		g.verify(3)
	})
}

func TestASurplusCopyStaysUntilTheOthersHaveReadTheirs(t *testing.T) {
	simulate(t, "aaaa", func(g *sim) {
		ref := g.put(0, "f", 100)
		time.Sleep(5 * time.Second)
		surplus := g.holders(ref.Object)[0]
		g.crash(surplus, 0)
		time.Sleep(awayGrace + 25*time.Second) // just after a scrub
		for _, i := range g.holders(ref.Object) {
			g.nodes[i].disk.Rot(path(ref.ID), ref.contentOffset())
		}
		g.replace(surplus, g.nodes[surplus].disk)
		time.Sleep(2 * scrubRest)
		g.verify(3)
	})
}

func TestAnOrphanIsFoundOnceItsLabelReads(t *testing.T) {
	simulate(t, "a", func(g *sim) {
		n := g.nodes[0]
		must(n.StageLabelled(g.t.Context(), "f", content(100), []byte("label")))
		g.crash(0, 0)
		failReads(n.disk, 1)
		g.start(0)
		time.Sleep(time.Hour)
		n.disk.SetFault(nil)
		time.Sleep(2 * gatherFor)
		if found := must(n.OwnOrphans(g.t.Context(), "f")); len(found) != 1 {
			g.t.Errorf("the orphans are %v", found)
		}
	})
}

// Faults come that destroy nothing, or one disk's copies at a time. At no moment may a file lack a sound copy.
func TestNoNodeRemovesTheLastSoundCopy(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			size := 1 + int(seed%4)
			simulate(t, "abcd"[:size], func(g *sim) {
				rng := rand.New(rand.NewPCG(seed, 0))
				g.fill(8)
				for step := range 6 {
					i := rng.IntN(size)
					n, backup := g.nodes[i], g.nodes[i].disk.Clone()
					g.put(i, fmt.Sprint("step", step), 20000)
					for _, other := range g.nodes {
						failReads(other.disk, 3+rng.Int64N(5))
					}
					switch fault := rng.IntN(3); {
					case fault == 0 || size == 1:
						must(0, n.cluster.SetDraining(g.t.Context(), n.member.Name, true))
					case fault == 1:
						g.replace(i, backup)
					default:
						n.disk.RemoveAll(dir)
					}
					time.Sleep(90 * time.Second)
					for _, other := range g.nodes {
						other.disk.SetFault(nil)
					}
					must(0, n.cluster.SetDraining(g.t.Context(), n.member.Name, false))
					time.Sleep(3 * time.Minute)
				}
				g.restartAll()
				g.verify(min(size, 3))
			})
		})
	}
}

// watchedDisk fails the test if its node removes the last sound copy of a named file.
type watchedDisk struct {
	*vfs.Mem
	g    *sim
	node func() *Store
}

func (d watchedDisk) Remove(file string) error {
	s := d.node()
	s.mu.RLock()
	defer s.mu.RUnlock()
	for name, r := range s.records {
		if path(r.ID) != file {
			continue
		}
		var sound []*vfs.Mem
		for _, disk := range d.g.disks.Range {
			disk := disk.(*vfs.Mem)
			if _, err := readCopy(disk.Clone(), r.Object, 0, r.Size); err == nil { // a clone has no faults
				sound = append(sound, disk)
			}
		}
		if len(sound) == 1 && sound[0] == d.Mem {
			d.g.t.Errorf("the last sound copy of %s is removed", name)
		}
	}
	return d.Mem.Remove(file)
}
