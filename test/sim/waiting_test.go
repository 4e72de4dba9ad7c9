package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/position"
)

// L310: segments that wait for the center are cut again in every window, and no shard reads them.
func TestRecordsDoNotPileUpWhileRecoveredSegmentsWaitForTheLink(t *testing.T) {
	exactly(t, 3, nil, func(w *world) {
		w.mixed(30 * time.Second)
		w.cutLink()
		w.loseEtcd()
		w.cutLink()
		w.mixed(4 * time.Minute)
		if snap := w.records(); !snap.Waiting() || len(snap.Consumed) > 5 {
			w.t.Errorf("the region has %d records of what its commits took, and segments wait: %v", len(snap.Consumed), snap.Waiting())
		}
		w.center.heal()
	})
}

// L310: records that cannot be checked, and have no room to be set aside, are read again in every window.
func TestRecordsDoNotPileUpWhileSpansWaitInTheirSegments(t *testing.T) {
	exactly(t, 6, nil, func(w *world) {
		stay, gone := w.edges[:3], w.edges[3:]
		refuseWrites("store/", stay...)
		time.Sleep(40 * time.Second)
		first := spanAt(1, time.Now())
		w.oracle.add(first)
		time.Sleep(time.Minute)
		crashAll(gone...)
		for _, m := range stay {
			m.disk.SetFault(func(op vfs.Op, name string) error {
				return errIf(op == vfs.OpSync && strings.HasPrefix(readCopy(m.disk.Peek(name)).name, position.AsideDir), syscall.ENOSPC)
			})
		}
		time.Sleep(time.Minute)
		late := spanAt(1, first.end)
		late.id = 2
		w.oracle.add(late, spanAt(2, time.Now()))
		w.everyFewSeconds(2 * time.Minute)
		if snap := w.records(); len(snap.State.Skipped) == 0 || len(snap.State.Deferred) > 0 || len(snap.Consumed) > 5 {
			w.t.Errorf("the region has %d records of what its commits took, %d segments wait, and %d files are set aside", len(snap.Consumed), len(snap.State.Skipped), len(snap.State.Deferred))
		}
		mendDisks(stay...)
	})
}
