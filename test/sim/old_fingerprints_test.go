package sim

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"time"

	"tracefold/internal/edge/intake"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// crowdDisks leaves the edges almost no room for a while, so that the fingerprints that are past the horizon go.
func (w *world) crowdDisks(d time.Duration) {
	for _, m := range w.edges {
		free, total, _ := m.disk.Space()
		m.disk.SetCapacity(total - free + int64(m.cfg.DiskBytes)/100*10 + 1)
		defer m.disk.SetCapacity(total)
	}
	time.Sleep(d)
}

// awaitAdmission returns once every edge takes new data. Each looks at its disk once a second.
func (w *world) awaitAdmission() {
	deadline := time.Now().Add(time.Second)
	for _, m := range w.edges {
		for ; m.refusal() != nil; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				w.t.Fatal("a second after its disk got room, an edge says: ", m.refusal())
			}
		}
	}
}

// refusal returns why an edge would refuse new data now.
func (m *machine) refusal() error {
	var ticket intake.Ticket
	err := m.edge.Load().Admit(&ticket)
	return cmp.Or(err, ticket.Refusal)
}

func TestOldResendsCountOnceInAnyBatchAndWithAnyClock(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	simulateNow(t, 70, 3, minuteWindows, func(w *world) {
		w.oracle.finish()
		time.Sleep(2 * time.Minute)
		// The last is too early only at first.
		spans := append(w.oracle.newSpans(40), w.oracle.badClocks(year, -year, 35*time.Minute)...)
		w.oracle.resend(spans)
		time.Sleep(20 * time.Minute)
		crashAll(w.edges...)
		for _, m := range w.edges {
			m.start()
		}
		time.Sleep(20 * time.Minute)
		for batch := range slices.Chunk(spans, 7) {
			w.oracle.resend(append(w.oracle.newSpans(3), batch...))
		}
		if windows := w.settle(); marked(windows, "twice") > 0 {
			w.t.Error(windows)
		}
	})
}

func TestOneFullDiskMakesNoRegionForget(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	quietly(t, 71, func(w *world) {
		s := spanAt(1, time.Now())
		w.oracle.add(s)
		time.Sleep(spool.Horizon + 5*time.Minute)
		free, total, _ := w.edges[2].disk.Space()
		w.edges[2].disk.SetCapacity(total - free)
		time.Sleep(3 * time.Minute)
		w.edges[2].disk.SetCapacity(total)
		w.oracle.resend([]*sentSpan{s})
		time.Sleep(3 * time.Minute)
		w.requireOnce(s)
	})
}

// The disks hold about 25 minutes of these fingerprints. All spans go to one edge.
func TestOldFingerprintsGiveWayToNewData(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	simulateNow(t, 72, 3, func(c *config.Node) { c.DiskBytes, c.RecallBytes = 1<<20, 1 }, func(w *world) {
		w.oracle.finish()
		time.Sleep(time.Minute)
		for i := range 35 * 60 / 2 {
			if time.Sleep(2 * time.Second); !w.oracle.offer(w.t.Context(), w.edges[0], w.oracle.newSpans(90)) {
				w.t.Fatalf("it refuses after %d s", 2*i)
			}
		}
	})
}

func TestAResendCountsOnceAfterItsFingerprintHadToGo(t *testing.T) {
	t.Parallel()
	quietly(t, 73, func(w *world) {
		s := spanAt(1, time.Now())
		w.oracle.add(s)
		time.Sleep(spool.Horizon + 3*time.Minute)
		w.crowdDisks(3 * time.Minute)
		w.oracle.resend([]*sentSpan{s})
		time.Sleep(3 * time.Minute)
		w.requireOnce(s)
	})
}

func TestALateSpanCountsBesideOneThatARebuiltRegionForgot(t *testing.T) {
	t.Parallel()
	quietly(t, 74, func(w *world) {
		first, late := spanAt(1, time.Now()), spanAt(2, time.Now())
		w.oracle.add(first)
		time.Sleep(3 * time.Minute)
		w.loseEtcd()
		time.Sleep(3 * time.Minute)
		w.oracle.add(late)
		time.Sleep(5 * time.Minute)
		if win := w.windowAt(late.end); win.Spans != 2 {
			w.t.Errorf("two spans came once each for %+v", win)
		}
	})
}

// Old fingerprints come to take over a third of the disks, and young ones a sixth.
func TestOldFingerprintsDoNotStopAModelFromBeingHeld(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	simulateNow(t, 75, 3, func(c *config.Node) { c.Window, c.DiskBytes, c.RecallBytes = 20*time.Second, 1<<20, 1 }, func(w *world) {
		w.oracle.finish()
		time.Sleep(time.Minute)
		var sending sync.WaitGroup
		sending.Go(func() {
			for range 37 * 12 {
				w.oracle.offer(w.t.Context(), w.edges[0], w.oracle.newSpans(55))
				time.Sleep(5 * time.Second)
			}
		})
		time.Sleep(35 * time.Minute)
		spoiled := w.spoilNextModel()
		w.center.heal()
		sending.Wait()
		time.Sleep(5 * time.Minute)
		if win := w.windowAt(spoiled); win.Spans != 4*55 || !win.Coarsened {
			w.t.Errorf("%+v was not made again", win)
		}
	})
}

// The digests of 8,000 requests take more than the twentieth of these disks that is theirs.
func TestAResendCountsOnceOnDisksTooSmallForItsDigest(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	simulateNow(t, 76, 3, func(c *config.Node) { minuteWindows(c); c.DiskBytes, c.RecallBytes = 1<<20, 1 }, func(w *world) {
		w.oracle.lossy = true
		w.oracle.finish()
		time.Sleep(3 * time.Minute)
		s := spanAt(1, time.Now())
		w.oracle.add(s)
		time.Sleep(2 * time.Minute)
		for range 8000 {
			time.Sleep(100 * time.Millisecond)
			w.oracle.resend(w.oracle.newSpans(1))
		}
		time.Sleep(spool.Horizon + 3*time.Minute)
		w.crowdDisks(3 * time.Minute)
		w.oracle.resend([]*sentSpan{s})
		time.Sleep(3 * time.Minute)
		w.requireOnce(s)
	})
}
