package sim

import (
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/link/spool"
	"tracefold/internal/testenv"
)

// badClocks returns spans that the oracle expects to count now, each sent with a clock that is off by so much.
func (o *oracle) badClocks(offs ...time.Duration) (spans []*sentSpan) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, off := range offs {
		s := spanAt(len(o.spans), time.Now())
		s.odd = func(out ptrace.Span) {
			out.SetStartTimestamp(pcommon.NewTimestampFromTime(s.start.Add(off)))
			out.SetEndTimestamp(pcommon.NewTimestampFromTime(s.end.Add(off)))
		}
		spans, o.spans = append(spans, s), append(o.spans, s)
	}
	return spans
}

const year = 365 * 24 * time.Hour

// The spans are acknowledged after the last cut before an outage, so the cut that has them is made much later.
func TestBadClocksCountAtTheirArrivalAcrossAnOutage(t *testing.T) {
	t.Parallel()
	outages := map[string]func(*world){
		"partition":  func(w *world) { w.isolateAll(2 * time.Minute) },
		"power loss": func(w *world) { crashAll(w.edges...); time.Sleep(2 * time.Minute) },
	}
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			simulate(t, 40, 3, nil, func(w *world) {
				time.Sleep(time.Until(time.Now().Truncate(w.cfg.Window).Add(3*w.cfg.Window + 4500*time.Millisecond)))
				w.edges[1].skew.Store(int64(-time.Hour))
				// The last is no longer too early when the outage ends.
				if !w.oracle.offer(w.t.Context(), w.edges[1], w.oracle.badClocks(year, -year, 11*time.Minute)) {
					w.t.Fatal("the spans were refused")
				}
				outage(w)
				w.settle()
			})
		})
	}
}

func TestABadClockThatIsResentAfterItsFingerprintMarksItsWindow(t *testing.T) {
	testenv.Long(t)
	simulate(t, 43, 3, minuteWindows, func(w *world) {
		w.oracle.lossy = true
		w.oracle.finish()
		var first []*sentSpan
		for range (spool.Horizon + 5*time.Minute) / (20 * time.Second) { // two clocks run on, which marks nothing
			time.Sleep(20 * time.Second)
			spans := w.oracle.badClocks(year, -year)
			if w.oracle.resend(spans); first == nil {
				first = spans
			}
		}
		w.crowdDisks(3 * time.Minute)
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(90 * time.Second)))
		w.oracle.resend(first[:1]) // the same request would count once
		w.oracle.resend(first[1:])
		again := w.oracle.badClocks(0, 0) // stand for the second copies
		if windows := w.settle(); !w.windowAt(again[0].end).marked("twice") || marked(windows[1:], "") != 1 {
			w.t.Error(windows)
		}
	})
}

// When machines wake, their wall clocks have jumped and their monotonic ones have not. They take data before the next cut.
func TestGoodClocksAreNotTakenForBadOnesAfterASleep(t *testing.T) { withEachWitness(t, sleepAndWake) }

func sleepAndWake(t *testing.T, center witness) {
	simulate(t, 44, 3, minuteWindows, func(w *world) {
		const slept = 11 * time.Minute
		time.Sleep(150 * time.Second)
		w.oracle.finish()
		center.during(w, w.edges, func(machines []*machine) {
			for _, m := range machines {
				if m.skew.Store(int64(slept)); center == cutOff || center == down { // only the boot clock tells this from a jump
					m.slept.Store(int64(slept))
				}
			}
			for n := range 15 {
				if center == denies { // nobody slept, so these clocks are bad, and their spans count on arrival
					w.oracle.resend(w.oracle.badClocks(slept))
				} else {
					w.oracle.add(spanAt(n, time.Now().Add(slept)))
				}
				time.Sleep(time.Second)
			}
			stepClocks(machines, slept, 3*time.Minute)
		})
		time.Sleep(4 * slept) // the oracle's clock did not jump
		w.settle()
	})
}

// The span comes again through another Collector, which adds to its resource.
func TestABadClockThatIsResentWithAnotherResourceMarksItsWindow(t *testing.T) {
	testenv.Long(t)
	simulate(t, 45, 1, minuteWindows, func(w *world) {
		w.oracle.lossy = true
		w.oracle.finish()
		time.Sleep(time.Minute)
		first := w.oracle.badClocks(-year)
		w.oracle.resend(first)
		time.Sleep(spool.Horizon + 5*time.Minute)
		w.crowdDisks(3 * time.Minute)
		w.untilSecond(30)
		first[0].collector = "other"
		w.oracle.resend(append(w.oracle.newSpans(1), first...))
		again := w.oracle.badClocks(0) // stands for the second copy
		if w.settle(); !w.windowAt(again[0].end).marked("twice") {
			w.t.Error(w.windowAt(again[0].end))
		}
	})
}

// W20: the span counts in one window, and travels with its trace in the model of the window before.
func TestABadClockIsNamedInTheWindowThatCountsIt(t *testing.T) {
	simulate(t, 46, 1, minuteWindows, func(w *world) {
		w.oracle.finish()
		time.Sleep(time.Minute)
		w.untilSecond(58)
		root := spanAt(1<<20, time.Now())
		w.oracle.add(root)
		time.Sleep(4 * time.Second)
		child := w.oracle.badClocks(2 * time.Hour)
		child[0].trace, child[0].id, child[0].parent = root.trace, 2, root.id
		w.oracle.resend(child)
		time.Sleep(3 * time.Minute)
		if first, second := w.windowAt(root.end), w.windowAt(child[0].end); len(first.BadClocks) != 0 || len(second.BadClocks) != 1 || second.Spans != 1 {
			w.t.Errorf("%+v is followed by %+v", first, second)
		}
	})
}

func TestARegionThatStartsUnderASlowCenterClockCatchesUpWithIt(t *testing.T) {
	simulate(t, 47, 3, minuteWindows, func(w *world) {
		time.Sleep(2 * time.Minute)
		crashAll(w.edges...)
		w.center.skew.Store(int64(-5 * time.Minute))
		time.Sleep(8 * time.Minute)
		down := time.Now().Add(-2 * time.Minute)
		for _, m := range w.edges {
			m.start()
		}
		time.Sleep(7 * time.Minute)
		w.center.skew.Store(0)
		time.Sleep(4 * time.Minute)
		if off := time.Since(w.edges[0].edge.Load().Status().Time); off.Abs() > 15*time.Second || !w.windowAt(down).marked("") {
			w.t.Errorf("the region is %v behind, and a window of its outage is %+v", off, w.windowAt(down))
		}
		w.settle()
	})
}
