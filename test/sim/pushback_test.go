package sim

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/leader"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/config"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
)

// newSpans returns n spans that end now, and that the oracle knows.
func (o *oracle) newSpans(n int) []*sentSpan {
	o.mu.Lock()
	defer o.mu.Unlock()
	for range n {
		o.spans = append(o.spans, spanAt(len(o.spans), time.Now()))
	}
	return o.spans[len(o.spans)-n : len(o.spans) : len(o.spans)]
}

// fillDisks sends spans until no edge has taken any for 45 s.
func (w *world) fillDisks() {
	for i, taken := 0, time.Now(); time.Since(taken) < 45*time.Second; i++ {
		if w.oracle.offer(w.t.Context(), w.edges[i%len(w.edges)], w.oracle.newSpans(1)) {
			w.oracle.offer(w.t.Context(), w.edges[i%len(w.edges)], w.oracle.newSpans(1000))
			taken = time.Now()
		}
		time.Sleep(time.Second)
	}
}

// retryUntilTaken fails the test unless some edge takes the batch within d.
func (w *world) retryUntilTaken(what string, d time.Duration, batch func() []*sentSpan) {
	w.t.Helper()
	for i, began := 0, time.Now(); !w.oracle.offer(w.t.Context(), w.edges[i%len(w.edges)], batch()); i++ {
		if time.Sleep(5 * time.Second); time.Since(began) > d {
			w.t.Fatalf("%s is still refused after %s: %+v", what, d, w.edges[0].edge.Load().Status())
		}
	}
}

func TestFingerprintsThatFillTheDisksExpireAndAResendIsTakenMeanwhile(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const size = 1 << 20
	for name, budget := range map[string]config.Bytes{"the budget": size, "the free space": 2 * size} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 50, 3, func(c *config.Node) { c.DiskBytes, c.RecallBytes = budget, 1 }, func(w *world) {
				w.oracle.finish()
				for _, m := range w.edges {
					m.disk.SetCapacity(size)
				}
				time.Sleep(time.Minute)
				unanswered := w.oracle.newSpans(100)
				w.oracle.resend(unanswered)
				w.fillDisks()
				for _, m := range w.edges { // intake leaves room, so the disks must shrink
					free, _, _ := m.disk.Space()
					if budget == size {
						m.cfg.DiskBytes = config.Bytes(size-free) / 2
						m.crash()
						m.start()
					} else {
						m.disk.SetCapacity(size - free + int64(budget)/10 - 20<<10)
					}
				}
				if time.Sleep(recovery); w.oracle.offer(w.t.Context(), w.edges[0], w.oracle.newSpans(1)) {
					w.t.Fatal("the disks are not full")
				}
				w.retryUntilTaken("a resend", time.Minute, func() []*sentSpan { return unanswered })
				w.retryUntilTaken("new data", spool.Horizon+2*time.Minute, func() []*sentSpan { return w.oracle.newSpans(1) })
				time.Sleep(5 * time.Minute)
				w.oracle.resend(w.oracle.newSpans(1))
				w.settle()
			})
		})
	}
}

func TestPushBackEndsSoonAfterABurstHasFilledTheDisks(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	simulateNow(t, 50, 3, func(c *config.Node) { c.DiskBytes, c.RecallBytes = 1<<20, 1 }, func(w *world) {
		w.oracle.finish()
		time.Sleep(time.Minute)
		for i := range 300 {
			w.oracle.offer(w.t.Context(), w.edges[i%len(w.edges)], w.oracle.newSpans(1000))
			time.Sleep(time.Second)
		}
		time.Sleep(recovery)
		for i := range 300 { // the disks have room for this rate
			if time.Sleep(time.Second); !w.oracle.offer(w.t.Context(), w.edges[i%len(w.edges)], w.oracle.newSpans(50)) {
				w.t.Fatalf("it refuses %d s past the time for recovery", i)
			}
		}
	})
}

func TestARequestThatHasWaitedPastTheHorizonIsNotStored(t *testing.T) {
	testenv.Long(t)
	simulate(t, 51, 3, minuteWindows, func(w *world) {
		time.Sleep(2 * time.Minute)
		w.oracle.finish()
		spans, paused, ticket := w.oracle.newSpans(10), w.edges[0].edge.Load(), new(intake.Ticket)
		w.must(paused.Admit(ticket))
		w.oracle.resend(spans)
		time.Sleep(spool.Horizon + 5*time.Minute)
		batch, err := record.NewParser(nil).Traces(marshal(spans))
		w.must(err)
		if paused.Append(w.t.Context(), ticket, batch) == nil {
			w.t.Error("it was stored")
		}
		w.oracle.resend(w.oracle.newSpans(1))
		w.settle()
	})
}

func TestALeaderThatIsCutOffFromTwoEdgesGivesWay(t *testing.T) {
	testenv.Long(t)
	simulate(t, 53, 5, minuteWindows, func(w *world) {
		time.Sleep(3 * time.Minute)
		for w.holder(leader.Role).cfg.Name > w.edges[2].cfg.Name {
			w.holder(leader.Role).rejoin()
			time.Sleep(30 * time.Second)
		}
		first := w.holder(leader.Role)
		for _, m := range w.edges[3:] {
			w.network.Cut(first.cfg.Name, m.cfg.Name)
			w.network.Cut(m.cfg.Name, first.cfg.Name)
		}
		time.Sleep(recovery)
		if w.holder(leader.Role) == first {
			w.t.Error("it still leads")
		}
		w.requireFresh(recovery)
		w.network.Heal()
		w.settle()
	})
}

// whileTheDisksAreFull has some spans counted, as if their sender missed the answer, and then fills every disk.
func whileTheDisksAreFull(t *testing.T, spans int, then func(w *world, unanswered []*sentSpan)) {
	simulateNow(t, 50, 3, func(c *config.Node) { c.DiskBytes, c.RecallBytes = 2<<20, 1 }, func(w *world) {
		w.oracle.finish()
		time.Sleep(time.Minute)
		unanswered := w.oracle.newSpans(spans)
		w.oracle.resend(unanswered)
		time.Sleep(time.Minute)
		for _, m := range w.edges {
			free, size, _ := m.disk.Space()
			m.disk.SetCapacity(size - free + int64(m.cfg.DiskBytes)/10 - 20<<10)
		}
		time.Sleep(10 * time.Second)
		w.retryUntilTaken("a resend by itself", time.Minute, func() []*sentSpan { return unanswered })
		then(w, unanswered)
	})
}

// The horizon runs while the disks are full, so such a resend must be taken before its fingerprint goes.
func TestAResendAmongNewSpansIsTakenWhileTheDisksAreFull(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	whileTheDisksAreFull(t, 1, func(w *world, unanswered []*sentSpan) {
		batch := append(w.oracle.newSpans(9), unanswered...)
		w.retryUntilTaken("a resend among new spans", time.Minute, func() []*sentSpan { return batch })
		batch = slices.Insert(w.oracle.newSpans(7), 3, unanswered...) // each try finds it one time in three
		w.retryUntilTaken("a resend between new spans", 5*time.Minute, func() []*sentSpan { return batch })
	})
}

func TestASenderThatRepeatsOneSpanCannotOverfillTheDisks(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	whileTheDisksAreFull(t, 1, func(w *world, unanswered []*sentSpan) {
		taken := 0
		for range 30 {
			if w.oracle.offer(w.t.Context(), w.edges[0], append(w.oracle.newSpans(9), unanswered...)) {
				taken++
			}
		}
		if taken == 0 || taken > 6 {
			w.t.Errorf("%d of its requests were taken", taken)
		}
	})
}

func TestManyResendsAmongNewSpansAreTakenWhileTheDisksAreFull(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	testenv.KnownBug(t, "C7+", "a resend among new spans is still refused")
	whileTheDisksAreFull(t, 30, func(w *world, unanswered []*sentSpan) {
		for _, s := range unanswered {
			batch := append(w.oracle.newSpans(9), s)
			w.retryUntilTaken("a resend among new spans", 20*time.Second, func() []*sentSpan { return batch })
		}
	})
}
