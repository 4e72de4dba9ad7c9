package sim

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
)

// Every disk is so slow that appends still complete, but only after their senders have given up.
func TestAWindowInWhichEveryRequestTimedOutIsMarked(t *testing.T) {
	t.Parallel()
	timeOutEverywhere(t, 3)
}

// The idle edges' probes complete, but a sender would not have waited for those either.
func TestAWindowInWhichEveryRequestTimedOutAtOneOfManySlowEdgesIsMarked(t *testing.T) {
	t.Parallel()
	timeOutEverywhere(t, 1)
}

// slowSyncs has every sync of some machines take 700 ms.
func slowSyncs(machines ...*machine) {
	for _, m := range machines {
		m.disk.SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpSync {
				time.Sleep(700 * time.Millisecond)
			}
			return nil
		})
	}
}

// timeOutEverywhere sends to so many of three edges.
func timeOutEverywhere(t *testing.T, used int) {
	simulateNow(t, 76, 3, nil, func(w *world) {
		w.oracle.abort()
		time.Sleep(time.Minute)
		slowSyncs(w.edges...)
		start := time.Now().Truncate(w.cfg.Window).Add(2 * w.cfg.Window)
		time.Sleep(time.Until(start))
		var senders sync.WaitGroup
		var acked atomic.Int32
		for i := 1; time.Since(start) < w.cfg.Window; i++ {
			senders.Go(func() {
				ctx, cancel := context.WithTimeout(w.t.Context(), 500*time.Millisecond)
				defer cancel()
				if w.oracle.offer(ctx, w.edges[i%used], []*sentSpan{spanAt(i, time.Now())}) {
					acked.Add(1)
				}
			})
			time.Sleep(200 * time.Millisecond)
		}
		senders.Wait()
		mendDisks(w.edges...)
		time.Sleep(2 * time.Minute)
		if win := w.windowAt(start); acked.Load() == 0 && len(win.Incomplete) == 0 {
			w.t.Errorf("every request timed out, and the window has no mark: %+v", win)
		}
	})
}

// W250: all disks become slow four seconds before a window ends. That one was slow long before marks nothing more.
func TestTheFirstSecondsInWhichEveryRequestTimedOutAreMarked(t *testing.T) {
	t.Parallel()
	for _, oneSlowBefore := range []bool{false, true} {
		simulateNow(t, 76, 3, nil, func(w *world) {
			w.oracle.abort()
			time.Sleep(time.Minute)
			before := time.Now().Truncate(w.cfg.Window).Add(w.cfg.Window)
			start := before.Add(w.cfg.Window)
			var senders sync.WaitGroup
			var sent int
			sendUntil := func(end time.Time, to []*machine) {
				for ; time.Now().Before(end); time.Sleep(time.Second) {
					sent++
					edge, spans := to[sent%len(to)], []*sentSpan{spanAt(sent, time.Now())}
					senders.Go(func() {
						ctx, cancel := context.WithTimeout(w.t.Context(), 1200*time.Millisecond)
						defer cancel()
						if w.oracle.offer(ctx, edge, spans) && len(to) > 1 {
							w.t.Error("a request was acknowledged, though all disks are slow")
						}
					})
				}
			}
			allSlow := start.Add(w.cfg.Window - 4*time.Second)
			if time.Sleep(time.Until(before)); oneSlowBefore {
				slowSyncs(w.edges[0])
				sendUntil(allSlow, w.edges[:1])
			}
			time.Sleep(time.Until(allSlow))
			slowSyncs(w.edges...)
			sendUntil(allSlow.Add(20*time.Second), w.edges)
			senders.Wait()
			mendDisks(w.edges...)
			time.Sleep(2 * time.Minute)
			if sound, first := w.windowAt(before), w.windowAt(start); len(sound.Incomplete) > 0 || len(first.Incomplete) == 0 {
				w.t.Errorf("the window before has the marks %q, and the first has %q", sound.Incomplete, first.Incomplete)
			}
		})
	}
}
