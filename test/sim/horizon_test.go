package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/leader"
	"tracefold/internal/link/spool"
	"tracefold/internal/testenv"
)

// refuseWrites keeps the files of one directory off some machines.
func refuseWrites(dir string, machines ...*machine) {
	for _, m := range machines {
		m.disk.SetFault(func(op vfs.Op, name string) error {
			return errIf(op == vfs.OpWrite && strings.HasPrefix(name, dir), syscall.ENOSPC)
		})
	}
}

// takeAwayEveryFingerprint has the last three of six edges store all files, crashes them, and
// sends everything again. It returns well past the horizon, when new data must no longer wait.
func (w *world) takeAwayEveryFingerprint() {
	stay, gone := w.edges[:3], w.edges[3:]
	refuseWrites("store/", stay...)
	time.Sleep(3 * time.Minute)
	w.awaitSeal()
	time.Sleep(20 * time.Second) // the spool is empty
	w.oracle.pace.Store(int64(5 * time.Second))
	crashAll(gone...)
	w.oracle.destroyed = time.Now() // if their disks never return
	for _, m := range stay {
		m.disk.SetFault(nil)
	}
	counted := w.oracle.recent(time.Hour)
	for range 2 {
		w.oracle.resend(counted)
		time.Sleep(11 * time.Minute)
	}

	doubts := func() int { return stay[0].edge.Load().Status().Awaited }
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
	testenv.Long(t)
	simulate(t, 11, 6, minuteWindows, func(w *world) {
		w.takeAwayEveryFingerprint()
		w.settle()
	})
}

func TestDeclaringFingerprintsLostEndsTheWait(t *testing.T) {
	testenv.Long(t)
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

// Two groups of nodes each take the same span and crash before it is read.
func TestCopiesOfASpanReturnAHorizonApart(t *testing.T) {
	testenv.Long(t)
	simulate(t, 13, 7, minuteWindows, func(w *world) {
		time.Sleep(2 * time.Minute)
		w.oracle.finish()
		w.oracle.senders.Wait()
		s := &sentSpan{trace: 1 << 40, id: 1, name: "twice", start: time.Now(), end: time.Now()}
		w.oracle.mu.Lock()
		w.oracle.spans = append(w.oracle.spans, s)
		w.oracle.mu.Unlock()
		for _, pair := range [][]*machine{w.edges[3:5], w.edges[5:]} {
			refuseWrites("segments/", w.edges...)
			for _, m := range pair {
				m.disk.SetFault(nil)
			}
			for try := 0; !w.oracle.offer(w.t.Context(), pair[0], []*sentSpan{s}); try++ {
				if time.Sleep(time.Second); try == 100 {
					w.t.Fatal("the pair does not take the span")
				}
			}
			crashAll(pair...)
		}
		for _, m := range w.edges {
			m.disk.SetFault(nil)
		}
		time.Sleep(spool.Horizon + 7*time.Minute)
		w.edges[3].start()
		w.edges[4].start()
		time.Sleep(spool.Horizon + 5*time.Minute)
		w.settle()
	})
}

// The writer alone has the first copy, which its segment gains on being closed, some time after its holders are back.
func TestAnUnacknowledgedCopyTurnsUpAfterTheHorizon(t *testing.T) {
	testenv.Long(t)
	simulate(t, 14, 5, minuteWindows, func(w *world) {
		holders := w.edges[3:]
		refuseWrites("segments/", w.edges[1:3]...)
		time.Sleep(2 * time.Minute)
		w.oracle.finish()
		w.oracle.senders.Wait()
		for trace := range uint64(2) {
			spans := []*sentSpan{{trace: 1<<40 + trace, id: 1, name: "once", start: time.Now(), end: time.Now()}}
			if trace == 1 {
				for _, m := range holders {
					m.isolate()
				}
				w.oracle.offer(w.t.Context(), w.edges[0], spans)
				crashAll(holders...)
				w.edges[1].disk.SetFault(nil)
				w.edges[2].disk.SetFault(nil)
			}
			w.oracle.add(spans...)
		}
		time.Sleep(spool.Horizon + 5*time.Minute)
		refuseWrites("segments/", w.edges...)
		for _, m := range holders {
			m.start()
		}
		time.Sleep(10 * time.Second)
		for _, m := range w.edges {
			m.disk.SetFault(nil)
		}
		w.settle()
	})
}

// Each minute, every earlier window gets a late span, and two bad clocks run on. The audit sends such traffic.
func TestLateSpansAndRunningBadClocksMarkNothing(t *testing.T) {
	testenv.Long(t)
	simulate(t, 15, 3, minuteWindows, func(w *world) {
		w.oracle.lossy = true
		w.oracle.finish()
		began := time.Now().Truncate(time.Minute).Add(90 * time.Second)
		var last time.Time
		for minute := range 23 {
			last = began.Add(time.Duration(minute) * time.Minute)
			time.Sleep(time.Until(last))
			w.oracle.resend(w.oracle.badClocks(-48*time.Hour, 3*time.Hour))
			for late := range minute + 1 {
				w.oracle.add(spanAt(1000*(minute+1)+late, last.Add(-time.Duration(late)*time.Minute)))
			}
		}
		for _, win := range w.settle()[1:] {
			if win.marked("") {
				t.Errorf("%v took spans up to %v late", win, last.Sub(win.Start))
			}
		}
	})
}
