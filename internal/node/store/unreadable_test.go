package store

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
)

func TestOnlyALastingErrorOnAWorkingDiskIsABadSector(t *testing.T) {
	for wholeDisk, want := range map[bool]error{false: ErrLost, true: ErrAway} {
		simulate(t, "a", func(g *sim) {
			n, ref := g.nodes[0], g.put(0, "f", 100)
			n.disk.SetFault(func(op vfs.Op, name string) error {
				if op == vfs.OpRead && (wholeDisk || name == path(ref.ID)) {
					return syscall.EIO
				}
				return nil
			})
			for began := time.Now(); time.Since(began) < badAfter-time.Second; time.Sleep(5 * time.Second) {
				if _, err := n.Get(g.t.Context(), "f"); !errors.Is(err, ErrAway) {
					g.t.Fatalf("after %v: %v", time.Since(began), err)
				}
			}
			time.Sleep(5 * time.Second)
			if _, err := n.Get(g.t.Context(), "f"); !errors.Is(err, want) {
				g.t.Errorf("got %v, and want %v", err, want)
			}
			n.disk.SetFault(nil)
			g.verify(1)
		})
	}
}

func TestADeletedDirectoryIsFilledAgain(t *testing.T) {
	simulate(t, "abc", func(g *sim) {
		g.fill(10)
		time.Sleep(scrubFirst + 5*time.Second)
		disk := g.nodes[1].disk
		for _, name := range disk.Files() {
			if err := disk.Remove(name); err != nil {
				g.t.Fatal(err)
			}
		}
		var made atomic.Bool
		disk.SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpMkdir {
				made.Store(true)
			} else if op == vfs.OpCreate && !made.Load() {
				return fs.ErrNotExist
			}
			return nil
		})
		g.put(0, "new", 100)
		time.Sleep(15 * time.Second)
		g.verify(3)
	})
}

func TestAFileThatWasGivenUpIsOfferedAgainOnceItReads(t *testing.T) {
	simulate(t, "a", func(g *sim) {
		n, ctx := g.nodes[0], g.t.Context()
		ref := must(n.StageLabelled(ctx, "f", content(100), []byte("label")))
		g.commit(0, ref.Op())
		n.disk.SetFault(func(op vfs.Op, name string) error {
			if op == vfs.OpRead && name == path(ref.ID) {
				return syscall.EIO
			}
			return nil
		})
		for _, err := n.Get(ctx, "f"); errors.Is(err, ErrAway); _, err = n.Get(ctx, "f") {
			time.Sleep(5 * time.Second)
		}
		g.commit(0, DeleteOp("f"))
		time.Sleep(time.Hour)
		n.disk.SetFault(nil)
		time.Sleep(2 * gatherFor)
		found := must(n.OwnOrphans(ctx, "f"))
		if len(found) != 1 || len(must(n.ReadOrphan(ctx, found[0]))) != 100 {
			g.t.Errorf("the orphans are %v", found)
		}
	})
}
