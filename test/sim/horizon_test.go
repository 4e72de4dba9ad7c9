package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/leader"
)

// takeAwayEveryFingerprint has the last three of six edges store all files, crashes them, and
// sends everything again. It returns well past the horizon, when new data must no longer wait.
func (w *world) takeAwayEveryFingerprint() {
	stay, gone := w.edges[:3], w.edges[3:]
	for _, m := range stay {
		m.disk.SetFault(func(op vfs.Op, name string) error {
			return errIf(op == vfs.OpWrite && strings.HasPrefix(name, "store/"), syscall.ENOSPC)
		})
	}
	time.Sleep(3 * time.Minute)
	w.awaitSeal()
	time.Sleep(20 * time.Second) // the spool is empty
	w.oracle.pace.Store(int64(5 * time.Second))
	crashAll(gone...)
	for _, m := range stay {
		m.disk.SetFault(nil)
	}
	counted := w.oracle.recent(time.Hour)
	for range 2 {
		w.oracle.resend(counted)
		time.Sleep(11 * time.Minute)
	}

	doubts := func() int { return stay[0].edge.Load().Status().Doubts }
	before := doubts()
	time.Sleep(5 * time.Minute)
	w.oracle.finish()
	w.oracle.senders.Wait()
	time.Sleep(2 * time.Minute)
	if doubts() != before {
		w.t.Errorf("past the horizon, %d waiting segments became %d", before, doubts())
	}
	for _, win := range w.windowsNow() {
		if win.State == "applied" && time.Since(win.Start) < 10*time.Minute {
			w.oracle.checkSamples(win, false) // any file could hold a profile, but for its age
		}
	}
}

func TestResendsWaitForTheirFingerprintsWithoutLimit(t *testing.T) {
	simulate(t, 11, 6, minuteWindows, func(w *world) {
		w.takeAwayEveryFingerprint()
		w.settle()
	})
}

func TestDeclaringFingerprintsLostEndsTheWait(t *testing.T) {
	simulate(t, 12, 6, minuteWindows, func(w *world) {
		w.takeAwayEveryFingerprint()
		w.oracle.lossy = true
		_, err := leader.DeclareLost(w.t.Context(), w.edges[0].peer, w.holder(leader.Role).cfg.Peer)
		w.must(err)
		time.Sleep(4 * time.Minute)
		if windows := w.windowsNow(); marked(windows, "away") > 0 || marked(windows, "twice") == 0 {
			w.t.Error(windows)
		}
		for _, m := range w.edges[3:] {
			m.replaceDisk(vfs.NewMem())
		}
		w.settle()
	})
}
