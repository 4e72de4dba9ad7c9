package sim

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/leader"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// A window's chunks and bodies are several times what these nodes keep of them in memory.
func TestWhatWaitsForACommitGoesToTheDisk(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, fails := range map[string]vfs.Op{"it works": "", "it cannot be written": vfs.OpWrite, "it cannot be read back": vfs.OpRead} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 79, 3, func(c *config.Node) { c.Window, c.MemoryBytes = time.Minute, 8<<20 }, func(w *world) {
				var writes, failures atomic.Int64
				for _, m := range w.edges {
					m.disk.SetFault(func(op vfs.Op, name string) error {
						if !strings.HasPrefix(name, "scratch/") {
							return nil
						}
						if op == vfs.OpWrite {
							writes.Add(1)
						}
						if op == fails {
							failures.Add(1)
						}
						return errIf(op == fails, syscall.EIO)
					})
				}
				w.oracle.finish()
				time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(2 * time.Minute)))
				for range 50 {
					w.oracle.resend(w.oracle.newSpans(1200))
					time.Sleep(time.Second)
				}
				if windows := w.settle(); marked(windows[1:], "") > 0 || writes.Load() == 0 || fails != "" && failures.Load() == 0 {
					w.t.Errorf("after %d writes and %d failures: %v", writes.Load(), failures.Load(), windows)
				}
				for _, m := range w.edges {
					if files, _ := m.disk.List("scratch"); len(files) > 0 { // there may be no such directory
						w.t.Errorf("%s still has %v", m.cfg.Name, files)
					}
				}
			})
		})
	}
}

func TestHungReadsOfWhatWaitsForACommitStopNoRegion(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, leads := range map[string]bool{"at the leader": true, "at another node": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 79, 3, func(c *config.Node) { c.Window, c.MemoryBytes = time.Minute, 8<<20 }, func(w *world) {
				w.oracle.finish()
				time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(2 * time.Minute)))
				holder, _ := w.edges[0].member.Load().Holder(leader.Role)
				// Placement decides which nodes have data on their disks. So the first of the right kind to read any gets the fault.
				var faulty atomic.Pointer[machine]
				var hung atomic.Int64
				mended := make(chan struct{})
				for _, m := range w.edges {
					m.disk.SetFault(func(op vfs.Op, name string) error {
						if op == vfs.OpRead && strings.HasPrefix(name, "scratch/") && (m.cfg.Name == holder.Name) == leads {
							if faulty.CompareAndSwap(nil, m); faulty.Load() == m {
								hung.Add(1)
								<-mended
							}
						}
						return nil
					})
				}
				for round := 0; round < 3 && hung.Load() == 0; round++ {
					for range 50 {
						w.oracle.resend(w.oracle.newSpans(1200))
						time.Sleep(time.Second)
					}
					time.Sleep(100 * time.Second)
					w.requireFresh(time.Minute)
				}
				close(mended)
				if windows := w.settle(); marked(windows[1:], "") > 0 || hung.Load() == 0 {
					w.t.Errorf("after %d hung reads: %v", hung.Load(), windows)
				}
			})
		})
	}
}
