package store

import (
	"fmt"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
)

func TestScrubReadsTheDiskAndNotTheCache(t *testing.T) {
	simulate(t, "abc", func(g *sim) {
		ref := g.put(0, "f", 100)
		time.Sleep(time.Second)
		disk := g.nodes[0].disk
		disk.Rot(path(ref.ID), ref.contentOffset())
		time.Sleep(time.Minute)
		if err := vfs.Evict(disk, path(ref.ID)); err != nil {
			g.t.Fatal(err)
		}
		if _, err := readCopy(disk, ref.Object, 0, ref.Size); err != nil {
			g.t.Fatal(err)
		}
	})
}

func TestAHungDiskDoesNotHoldUpItsNodesReads(t *testing.T) {
	simulate(t, "abc", func(g *sim) {
		g.put(0, "f", 100)
		time.Sleep(time.Second)
		mended := make(chan struct{})
		defer close(mended)
		g.nodes[0].disk.SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpRead {
				<-mended
			}
			return nil
		})
		began := time.Now()
		if _, err := g.nodes[0].Get(g.t.Context(), "f"); err != nil || time.Since(began) > time.Second {
			g.t.Fatal(err, time.Since(began))
		}
	})
}

func TestOneDamagedCopyHasTheWholeDiskCheckedAtOnce(t *testing.T) {
	simulate(t, "abc", func(g *sim) {
		time.Sleep(time.Minute) // the first pass is over, and the next is minutes away
		disk := g.nodes[0].disk
		var refs []Ref
		for i := range 40 {
			refs = append(refs, g.put(0, fmt.Sprint("f", i), 100))
		}
		time.Sleep(time.Second)
		for _, ref := range refs {
			disk.Flip(path(ref.ID), ref.contentOffset())
		}
		if _, err := g.nodes[0].Get(g.t.Context(), "f0"); err != nil {
			g.t.Fatal(err)
		}
		time.Sleep(15 * time.Second)
		for i, ref := range refs {
			if _, err := readCopy(disk, ref.Object, 0, ref.Size); err != nil {
				g.t.Fatalf("file %d: %v", i, err)
			}
		}
	})
}

func TestATerabyteIsScrubbedWithinHalfADay(t *testing.T) {
	s := &Store{copies: newCopies(vfs.NewMem())}
	s.copies.bytes = 1 << 40
	if pass := s.scrubPause(scrubChunk, false) * (1 << 40 / scrubChunk); pass > 12*time.Hour {
		t.Errorf("a pass rests for %v", pass)
	}
}
