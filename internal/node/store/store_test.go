package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
)

func TestCopiesFollowGroupSize(t *testing.T) {
	for size := 1; size <= 4; size++ {
		simulate(t, strings.Repeat("a", size), func(g *sim) {
			g.fill(12)
			g.verify(min(size, 3))
			if stats := g.nodes[0].Stats(); stats.Files != 12 || stats.Short+stats.Lost != 0 {
				g.t.Fatalf("%+v", stats)
			}
		})
	}
}

func TestReadAt(t *testing.T) {
	simulate(t, "aaaa", func(g *sim) {
		const size = 3*blockSize + 5
		g.put(0, "f", size)
		edges := []int64{0, 1, blockSize - 1, blockSize, 3 * blockSize, size - 1, size, size + blockSize}
		for _, n := range g.nodes {
			for _, offset := range edges {
				for _, length := range edges {
					want := g.files["f"][min(offset, size):min(offset+length, size)]
					if got := must(n.ReadAt(g.t.Context(), "f", offset, length)); !bytes.Equal(got, want) {
						g.t.Fatalf("%d bytes at %d differ", length, offset)
					}
				}
			}
		}
		if _, err := g.nodes[0].Get(g.t.Context(), "absent"); !errors.Is(err, ErrNotFound) {
			g.t.Fatal(err)
		}
	})
}

func TestCopiesSpreadOverZones(t *testing.T) {
	simulate(t, "aaaabbcc", func(g *sim) {
		g.fill(24)
		g.crash(7, 0)
		time.Sleep(2 * awayGrace)
		g.verify(3)
		for name := range g.files {
			zones := map[string]bool{}
			for _, i := range g.holders(must(g.nodes[0].lookup(g.t.Context(), name)).Object) {
				zones[g.nodes[i].member.Zone] = true
			}
			if len(zones) != 3 {
				g.t.Fatalf("%s is in zones %v", name, zones)
			}
		}
	})
}

func TestPowerLossOnAllAndOneDiskLost(t *testing.T) {
	for lost := range 3 {
		simulate(t, "abc", func(g *sim) {
			g.nodes[2].disk.SetFault(func(op vfs.Op, _ string) error {
				if op == vfs.OpSync {
					return syscall.EIO
				}
				return nil
			})
			g.put(0, "f", 50000)
			for i := range g.nodes {
				g.crash(i, 0)
			}
			g.nodes[2].disk.SetFault(nil)
			for i := range g.nodes {
				g.start(i)
			}
			g.replace(lost, vfs.NewMem())
			time.Sleep(10 * time.Second)
			g.verify(3)
		})
	}
}

func TestScrubReplacesDamagedCopies(t *testing.T) {
	simulate(t, "abc", func(g *sim) {
		for i, offset := range []int64{0, 7, headerSize + 1, 2 * scrubChunk} {
			ref := g.put(0, fmt.Sprint("f", i), 2*scrubChunk+i)
			time.Sleep(time.Second)
			g.nodes[0].disk.Flip(path(ref.ID), offset)
			_ = g.nodes[1].disk.Remove(path(ref.ID))
		}
		time.Sleep(time.Minute)
		g.verify(3)
	})
}

func TestUnreadableCopyIsReplacedUnlessItIsTheLast(t *testing.T) {
	simulate(t, "abc", func(g *sim) {
		ref := g.put(0, "f", 100)
		time.Sleep(time.Second)
		var rewritten atomic.Bool
		g.nodes[0].disk.SetFault(func(op vfs.Op, _ string) error {
			if rewritten.CompareAndSwap(false, op == vfs.OpCreate); op == vfs.OpRead && !rewritten.Load() {
				return syscall.EIO
			}
			return nil
		})
		g.network.Isolate("n0")
		time.Sleep(scrubRest)
		if !g.nodes[0].copies.has(ref.ID) {
			g.t.Fatal("the copy was deleted while no other could be read")
		}
		g.network.Heal()
		time.Sleep(2 * scrubRest)
		g.verify(3)
	})
}

func TestAwayIsNotLost(t *testing.T) {
	simulate(t, "aaaaa", func(g *sim) {
		ref := g.put(0, "f", 100)
		time.Sleep(5 * time.Second)
		holders, reader := g.holders(ref.Object), 0
		for slices.Contains(holders, reader) {
			reader++
		}
		expect := func(want error) {
			g.t.Helper()
			if _, err := g.nodes[reader].Get(g.t.Context(), "f"); !errors.Is(err, want) {
				g.t.Fatalf("got %v, want %v", err, want)
			}
		}
		for _, i := range holders {
			g.crash(i, 0)
		}
		expect(ErrAway)
		backup := g.nodes[holders[0]].disk.Clone()
		g.replace(holders[0], vfs.NewMem())
		g.replace(holders[1], vfs.NewMem())
		time.Sleep(time.Hour)
		expect(ErrAway)
		if err := g.nodes[reader].cluster.Forget(g.t.Context(), g.nodes[holders[2]].member.Name); err != nil {
			g.t.Fatal(err)
		}
		expect(ErrLost)
		g.replace(holders[0], backup) // an old disk is still good for what it holds
		expect(nil)
		time.Sleep(time.Minute)
		g.verify(3)
	})
}

func TestPausedPeersDoNotStall(t *testing.T) {
	simulate(t, "aaaaaa", func(g *sim) {
		g.fill(20)
		g.network.Isolate("n1")
		g.network.Isolate("n2")
		for name := range g.files {
			began := time.Now()
			must(g.nodes[0].Get(g.t.Context(), name))
			must(g.nodes[0].Stage(g.t.Context(), name+"x", content(10)))
			if took := time.Since(began); took > time.Second {
				g.t.Fatalf("a read and a write took %v of simulated time", took)
			}
		}
	})
}

func TestFullDisks(t *testing.T) {
	simulate(t, "aaaa", func(g *sim) {
		g.nodes[0].disk.SetCapacity(0)
		g.fill(20)
		time.Sleep(time.Minute)
		g.verify(3)
		g.nodes[1].disk.SetCapacity(0)
		g.nodes[2].disk.SetCapacity(0)
		if _, err := g.nodes[3].Stage(g.t.Context(), "x", content(10)); !errors.Is(err, syscall.ENOSPC) {
			g.t.Fatalf("with room for one copy: %v", err)
		}
	})
}

func TestUnnamedFilesAreCollected(t *testing.T) {
	simulate(t, "abc", func(g *sim) {
		g.fill(3)
		for range 4 { // at every phase of the tickets
			slow, late := must(g.nodes[0].Stage(g.t.Context(), "slow", content(9))), must(g.nodes[0].Stage(g.t.Context(), "late", content(8)))
			g.crash(1, 0)
			g.start(1)
			time.Sleep(10*time.Minute - time.Second)
			if !g.commit(0, slow.Op()) || len(g.holders(slow.Object)) < 2 {
				g.t.Fatal("a file could not be named within 10 minutes")
			}
			time.Sleep(7 * time.Minute)
			g.commit(0, DeleteOp("slow"))
			time.Sleep(2 * time.Second)
			if g.commit(0, late.Op()) || g.copiesOnDisk() != 9 {
				g.t.Fatalf("a collected file was named, or %d copies remain", g.copiesOnDisk())
			}
		}
		g.verify(3)
		g.crash(2, 0)
		g.commit(0, DeleteOp("f0"), DeleteOp("f1"), DeleteOp("f2"))
		g.start(2)
		time.Sleep(16 * time.Minute)
		if g.copiesOnDisk() != 0 || g.nodes[2].Bytes() != 0 {
			g.t.Fatalf("%d copies of deleted files remain", g.copiesOnDisk())
		}
	})
}

func TestDrainAndReturn(t *testing.T) {
	simulate(t, "aaaaa", func(g *sim) {
		g.fill(30)
		g.crash(1, 0)
		time.Sleep(2 * awayGrace)
		g.verify(3)
		g.start(1) // its copies are now surplus
		if err := g.nodes[1].cluster.SetDraining(g.t.Context(), "n0", true); err != nil {
			g.t.Fatal(err)
		}
		time.Sleep(time.Minute)
		g.put(0, "new", 10)
		time.Sleep(5 * time.Second)
		g.verify(3)
		if n := g.nodes[0]; n.Stats().Held != 0 || n.Bytes() != 0 {
			g.t.Fatalf("the drained node holds %d bytes", n.Bytes())
		}
	})
}

// Nodes crash and are cut off at any time. One copy is destroyed at a time.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, "aabbc"[:3+seed%3], func(g *sim) {
				rng := rand.New(rand.NewPCG(seed, 0))
				for range 4 {
					backup := g.nodes[0].disk.Clone()
					for range 25 {
						g.randomStep(rng)
					}
					g.mend()
					g.replace(0, []*vfs.Mem{backup, vfs.NewMem()}[rng.IntN(2)])
					time.Sleep(30 * time.Second)
					g.verify(3)
				}
			})
		})
	}
}

func (g *sim) randomStep(rng *rand.Rand) {
	time.Sleep(time.Duration(rng.ExpFloat64() * float64(3*time.Second)))
	i := rng.IntN(len(g.nodes))
	n, ctx := g.nodes[i], g.t.Context()
	if n.stop == nil {
		g.etcd.Heal(n.member.Name)
		g.start(i)
	}
	switch rng.IntN(12) {
	case 0:
		g.crash(i, rng.Uint64())
	case 1:
		g.network.Cut(n.member.Name, fmt.Sprint("n", rng.IntN(len(g.nodes))))
	case 2:
		g.etcd.Cut(n.member.Name)
	case 3:
		g.network.Heal(n.member.Name)
		g.etcd.Heal(n.member.Name)
	case 4:
		n.disk.SetCapacity(0)
	case 5:
		for name, want := range g.files {
			if got, err := n.Get(ctx, name); errors.Is(err, ErrLost) || errors.Is(err, ErrNotFound) || err == nil && !bytes.Equal(got, want) {
				g.t.Fatalf("%s is wrong or reported gone: %v", name, err)
			}
		}
	default:
		name, data := fmt.Sprint(rng.Uint64()), content(rng.IntN(20000))
		if ref, err := n.Stage(ctx, name, data); err == nil {
			if ok, _ := n.cluster.Txn(ctx, nil, ref.Op()); ok {
				g.files[name] = data
			}
		}
	}
}

func (g *sim) mend() {
	g.network.Heal()
	for i, n := range g.nodes {
		g.etcd.Heal(n.member.Name)
		if n.disk.SetCapacity(1 << 30); n.stop == nil {
			g.start(i)
		}
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(must(recordFormat.Unwrap(record{Object: Object{1, 2, 3, 1}, holders: []string{"a", "b"}}.encode())))
	f.Fuzz(func(t *testing.T, body []byte) {
		r, err := decodeRecord(coord.Entry{Value: recordFormat.Wrap(nil, body)})
		if err != nil {
			return
		}
		if again := must(decodeRecord(coord.Entry{Value: r.encode()})); again.Object != r.Object || !slices.Equal(again.holders, r.holders) {
			t.Fatalf("%+v became %+v", r, again)
		}
	})
}

func FuzzDamagedCopy(f *testing.F) {
	f.Add(uint16(20000), uint16(3), []byte{1})
	f.Add(uint16(20000), uint16(headerSize+4), []byte{0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, size, offset uint16, damage []byte) {
		disk, o, want := vfs.NewMem(), Object{ID: 7, Size: int64(size)}, content(int(size))
		o.Sum = xxh3.Hash(want)
		if err := errors.Join(disk.MkdirAll(dir), writeCopy(disk, o, bytes.NewReader(want))); err != nil {
			t.Fatal(err)
		}
		must(must(disk.Append(path(o.ID))).WriteAt(damage, int64(offset)))
		if got, err := readCopy(disk, o, 0, o.Size); !ruined(err) && !bytes.Equal(got, want) {
			t.Fatalf("wrong content, with error %v", err)
		}
	})
}
