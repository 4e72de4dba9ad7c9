package sim

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
)

// requireCountedInTime watches the center until it has applied a window that begins two windows from now. A span that is
// due may be missing only while its window says that data is away, and none may say so in the end.
func (w *world) requireCountedInTime() {
	w.t.Helper()
	var latest window
	for last := time.Now().Add(2 * w.cfg.Window); latest.Start.Before(last); time.Sleep(time.Second) {
		windows, err := w.oracle.windows()
		w.must(err)
		windows = slices.DeleteFunc(windows, func(win window) bool { return win.State == "pending" })
		if latest = windows[len(windows)-1]; time.Since(last) > recovery {
			w.t.Fatalf("the latest window is %+v", latest)
		}
		due := func(s *sentSpan) bool { return !s.acked.IsZero() && s.acked.Before(latest.Start.Add(w.cfg.Window)) }
		for _, win := range windows {
			if _, acked := w.oracle.tally(win.Start, due); win.Spans < acked && !win.awaitsData() {
				w.t.Fatalf("%d spans were acknowledged in time for %+v", acked, win)
			}
		}
	}
	if latest.awaitsData() {
		w.t.Errorf("%+v: every node is back", latest)
	}
}

// losingEtcd has crash stop the edges of a busy region, and start bring them back with an empty etcd.
// The windows are short, so that the region's recovery takes several of them.
func losingEtcd(t *testing.T, crash func(*world), start func(*world, *coord.Mem)) {
	simulate(t, 85, 3, func(c *config.Node) { c.Window, c.Grace = 5*time.Second, 10*time.Second }, func(w *world) {
		w.oracle.lossy = true
		w.oracle.pace.Store(int64(200 * time.Millisecond))
		time.Sleep(28 * time.Second)
		crash(w)
		time.Sleep(10 * time.Second)
		empty := coord.NewMem(len(w.edges))
		empty.Epoch = time.Now().Unix()
		for _, m := range w.edges {
			m.etcd = empty
		}
		start(w, empty)
		for w.edges[0].member.Load() == nil {
			time.Sleep(time.Second)
		}
		w.requireCountedInTime()
		w.requireAllCounted()
	})
}

func (w *world) startEdges() {
	for _, m := range w.edges {
		m.start()
	}
}

// The leader registers a segment while a list that lacks it is on its way.
func TestSegmentsAreRecoveredThroughASlowEtcd(t *testing.T) {
	losingEtcd(t, func(w *world) { crashAll(w.edges...) }, func(w *world, etcd *coord.Mem) {
		etcd.ReadDelay = 300 * time.Millisecond
		etcd.SetFault(func(string, bool) error { time.Sleep(100 * time.Millisecond); return nil })
		w.startEdges()
	})
}

// The first edge to return has short copies of the others' segments.
func TestEdgesThatReturnInTurnWithoutEtcdDelayNoSpan(t *testing.T) {
	t.Parallel()
	for _, alone := range []time.Duration{4 * time.Second, 7 * time.Second} { // the others are back before the first cut, and after it
		t.Run(fmt.Sprint(alone), func(t *testing.T) {
			losingEtcd(t, func(w *world) {
				w.edges[0].crash()
				time.Sleep(time.Second)
				crashAll(w.edges...)
			}, func(w *world, _ *coord.Mem) {
				w.edges[0].start()
				time.Sleep(alone)
				w.startEdges()
			})
		})
	}
}

// The other edge still runs in the group's former epoch when the voter begins to lead by its old records.
func TestAVoterWithAnOldDiskHasNoOtherEdgeDeleteItsSegments(t *testing.T) {
	returnWithOldDisk(t, 43*time.Second, (*machine).replaceDisk)
}

// The old records list segments as spares that were filled since, and nobody has noticed that the disk is old.
func TestSegmentsThatAnOldVoterKnowsAsEmptyAreCounted(t *testing.T) {
	returnWithOldDisk(t, 23*time.Second, func(m *machine, disk *vfs.Mem) { m.disk = disk })
}

func returnWithOldDisk(t *testing.T, age time.Duration, swap func(*machine, *vfs.Mem)) {
	simulate(t, 86, 2, nil, func(w *world) {
		w.oracle.lossy = true
		time.Sleep(25 * time.Second)
		voter, other := w.edges[0], w.edges[1]
		synctest.Wait()
		records, err := voter.member.Load().List(w.t.Context(), "")
		w.must(err)
		backup := voter.disk.Clone()
		time.Sleep(age)
		voter.crash()

		old := coord.NewMem(len(w.edges))
		old.Epoch = time.Now().Unix()
		old.Restore(records)
		voter.etcd = old
		swap(voter, backup)
		voter.start()
		time.Sleep(8 * time.Second)
		other.crash()
		other.etcd = old
		other.start()
		time.Sleep(2 * time.Minute)
		w.requireAllCounted()
	})
}
