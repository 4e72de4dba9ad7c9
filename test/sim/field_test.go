package sim

import (
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/edge/leader"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// These are situations that users of comparable systems have reported.

func minuteWindows(c *config.Node) { c.Window = time.Minute }

// add makes spans known to the oracle, and offers them until an edge takes them.
func (o *oracle) add(spans ...*sentSpan) {
	o.mu.Lock()
	o.spans = append(o.spans, spans...)
	o.mu.Unlock()
	o.resend(spans)
}

func (o *oracle) resend(spans []*sentSpan) {
	for batch := range slices.Chunk(spans, 50) {
		for try := 0; !o.offer(o.w.t.Context(), o.w.edges[try%len(o.w.edges)], batch); try++ {
			if time.Sleep(time.Second); try == 100 {
				o.w.t.Fatal("no edge takes a batch")
			}
		}
	}
}

// recent returns the spans that were acknowledged in the last d.
func (o *oracle) recent(d time.Duration) []*sentSpan {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(o.spans), func(s *sentSpan) bool { return s.acked.IsZero() || time.Since(s.acked) > d })
}

func TestOddSpansCountOnceInTheirOwnWindow(t *testing.T) {
	testenv.Long(t)
	simulate(t, 7, 3, minuteWindows, func(w *world) {
		time.Sleep(12 * time.Minute)
		var spans []*sentSpan
		add := func(name string, trace, id, parent uint64, late, duration time.Duration, odd func(ptrace.Span)) {
			end := time.Now().Add(-late)
			spans = append(spans, &sentSpan{trace: 1<<40 + trace, id: id, parent: parent, name: name, start: end.Add(-duration), end: end, odd: odd})
		}
		for _, kind := range []ptrace.SpanKind{ptrace.SpanKindClient, ptrace.SpanKindServer} {
			add("shares its id", 1, 1, 0, 0, time.Second, func(s ptrace.Span) { s.SetKind(kind) })
		}
		add("child of both", 1, 2, 1, 0, time.Second, nil)
		for i := range uint64(10) {
			add("sampled", 10+i, 1, 0, 0, time.Second, func(s ptrace.Span) { s.TraceState().FromRaw("ot=th:c") })
			add("sampled", 20+i, 1, 0, 0, time.Second, nil)
		}
		add("late", 2, 1, 0, 45*time.Second, time.Second, nil)
		add("late", 3, 1, 0, 10*time.Minute, time.Second, nil)
		add("root of a long trace", 4, 1, 0, 0, 4*time.Minute, nil)
		add("its early child", 4, 2, 1, 234*time.Second, time.Second, nil)
		add("ends before it starts", 5, 1, 0, 0, -1, nil)
		add("takes no time", 6, 1, 0, 0, 0, nil)
		add("in a cycle", 7, 1, 2, 0, time.Second, nil)
		add("in a cycle", 7, 2, 1, 0, time.Second, nil)
		add("its own parent", 8, 1, 1, 0, time.Second, nil)
		w.oracle.add(spans...)
		w.holder(leader.Role).crash()
		time.Sleep(3 * time.Minute)
		w.oracle.resend(spans)
		w.settle()
	})
}

func TestNodesAreAddedAndDrainedMidWindowWhileSendersRetry(t *testing.T) {
	testenv.Long(t)
	simulate(t, 8, 5, minuteWindows, func(w *world) {
		crashAll(w.edges[3:]...)
		time.Sleep(150 * time.Second)
		for _, change := range []func(){
			w.edges[3].start,
			w.edges[4].start,
			func() { w.must(w.edges[0].member.Load().SetDraining(w.t.Context(), w.edges[1].cfg.Name, true)) },
			w.edges[1].crash,
		} {
			change()
			for range 4 {
				w.oracle.resend(w.oracle.recent(90 * time.Second))
				time.Sleep(25 * time.Second)
			}
		}
		if windows := w.settle(); marked(windows[1:], "") > 0 {
			w.t.Error(windows)
		}
	})
}

// What they hold was also sent to the others, whose fingerprints of it would be gone by now.
func TestNodesReturnAfterLongerThanTheHorizon(t *testing.T) {
	testenv.Long(t)
	simulate(t, 9, 6, minuteWindows, func(w *world) {
		time.Sleep(150 * time.Second)
		w.oracle.pace.Store(int64(20 * time.Second))
		crashAll(w.edges[3:]...)
		w.oracle.resend(w.oracle.recent(10 * time.Second))
		time.Sleep(spool.Horizon + 5*time.Minute)
		w.settle()
	})
}

func TestARestartWithASmallerSpoolPushesBackAndDrains(t *testing.T) {
	simulate(t, 10, 3, nil, func(w *world) {
		time.Sleep(30 * time.Second)
		w.cutLink()
		time.Sleep(2 * time.Minute)
		bound := w.edges[0].edge.Load().Status().SpoolBytes / 2
		crashAll(w.edges...)
		w.cutLink()
		for _, m := range w.edges {
			m.cfg.SpoolBytes = config.Bytes(bound)
			m.start()
		}
		time.Sleep(20 * time.Second)
		if status := w.edges[0].edge.Load().Status(); status.Pushback == "" {
			w.t.Errorf("the region does not push back: %+v", status)
		}
		w.settle()
		if status := w.edges[0].edge.Load().Status(); status.Pushback != "" {
			w.t.Errorf("the region still pushes back: %+v", status)
		}
	})
}
