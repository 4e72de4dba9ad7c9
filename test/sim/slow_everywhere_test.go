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

// timeOutEverywhere sends to so many of three edges.
func timeOutEverywhere(t *testing.T, used int) {
	simulateNow(t, 76, 3, nil, func(w *world) {
		w.oracle.abort()
		time.Sleep(time.Minute)
		for _, m := range w.edges {
			m.disk.SetFault(func(op vfs.Op, _ string) error {
				if op == vfs.OpSync {
					time.Sleep(700 * time.Millisecond)
				}
				return nil
			})
		}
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
