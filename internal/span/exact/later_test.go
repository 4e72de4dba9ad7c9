package exact_test

import (
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/supply"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/span/record"
)

// fetchedExemplar makes a trace of one span an exemplar, and waits until the center has it whole.
func (w *world) fetchedExemplar(id span.TraceID) {
	w.send("r1", "front", exacttest.Span{Trace: id, ID: 1, End: time.Now()})
	w.failed("r1", id)
	time.Sleep(2 * time.Minute)
	w.wantStored(id, 1, 1)
}

func TestAnExemplarHasWorkThatEndedAfterItWasFetched(t *testing.T) {
	withoutSample(t, func(w *world, id span.TraceID) {
		w.fetchedExemplar(id)
		for i, region := range []string{"r2", "r1", "r2"} {
			w.send(region, "mail", exacttest.Span{Trace: id, ID: uint64(2 + i), Parent: 1, End: time.Now()})
			for range 2 {
				time.Sleep(2 * time.Minute)
				w.wantStored(id, 1, 1)
			}
		}
	})
}

func TestAnExemplarHasARequestThatWasBeingStoredDuringItsSearch(t *testing.T) {
	withoutSample(t, func(w *world, id span.TraceID) {
		node := w.regions["r2"].Up("r2-1").Value.(*supply.Node)
		request := exacttest.Request("mail", exacttest.Span{Trace: id, ID: 2, Parent: 1, End: time.Now()})
		b, err := record.NewParser(nil).Traces(request)
		if err != nil || !b.Detach(node.Sampled) { // as intake does before it appends
			w.t.Fatal("the batch is not detached:", err)
		}
		w.fetchedExemplar(id)
		w.sent.Add("r2", request)
		node.OnStored(intake.Request{Body: request}, b)
		time.Sleep(2 * time.Minute)
		w.wantStored(id, 1, 1)
	})
}

func TestAnExemplarSaysThatANodeRestartedDuringIt(t *testing.T) {
	withoutSample(t, func(w *world, id span.TraceID) {
		w.sendTo("r2-1", ptrace.SpanKindServer, exacttest.Span{Trace: w.randomID(), ID: 1, End: time.Now()}) // so that it has a ring
		w.fetchedExemplar(id)
		w.restart(w.regions["r2"], "r2-1")
		time.Sleep(2 * time.Minute)
		for i, node := range []string{"r2-0", "r2-1"} {
			w.sendTo(node, ptrace.SpanKindServer, exacttest.Span{Trace: id, ID: uint64(2 + i), Parent: 1, End: time.Now()})
		}
		time.Sleep(2 * time.Minute)
		w.wantStored(id, 1, 0)
	})
}

func TestAResendGivesAFetchedExemplarNoNote(t *testing.T) {
	withoutSample(t, func(w *world, id span.TraceID) {
		sent := exacttest.Span{Trace: id, ID: 1, End: time.Now()}
		w.fetchedExemplar(id)
		w.send("r1", "front", sent)
		time.Sleep(2 * time.Minute)
		w.wantStored(id, 1, 1)
	})
}

func TestAnExemplarSaysThatItsLaterWorkWasTooLarge(t *testing.T) {
	withoutSample(t, func(w *world, id span.TraceID) {
		w.fetchedExemplar(id)
		before := w.regions["r2"].bundle.Load()
		for i := range 20 {
			w.send("r2", "mail", exacttest.Span{Trace: id, ID: uint64(2 + i), Parent: 1, End: time.Now(), Payload: w.noise(1 << 20)})
		}
		time.Sleep(2 * time.Minute)
		w.wantStored(id, 0, 0) // its judge demands a note
		if sent, share := w.regions["r2"].bundle.Load()-before, 120*usual.bits/8/100; sent > share {
			t.Errorf("%d bytes crossed the link, where exemplars have %d", sent, share)
		}
	})
}

// completeThrough returns how many spans the center holds of a trace, and for how long after a time it says that they are all.
func (w *world) completeThrough(id span.TraceID, after time.Time) (spans int, through time.Duration) {
	w.t.Helper()
	t, err := w.archive().Stored(w.t.Context(), id)
	if err != nil {
		w.t.Fatal(err)
	}
	return t.Spans, t.CompleteThrough.Sub(after)
}

func TestAnExemplarSaysThroughWhenItIsComplete(t *testing.T) {
	withoutSample(t, func(w *world, id span.TraceID) {
		began := time.Now()
		w.fetchedExemplar(id)
		if _, through := w.completeThrough(id, began); through < 90*time.Second || through > 2*time.Minute {
			w.t.Errorf("after two minutes it is complete for %s", through)
		}
		time.Sleep(20 * time.Minute)
		w.send("r2", "mail", exacttest.Span{Trace: id, ID: 2, Parent: 1, End: time.Now()})
		time.Sleep(2 * time.Minute)
		if spans, through := w.completeThrough(id, began); spans != 1 || through < exact.FollowFor || through > exact.FollowFor+time.Minute {
			w.t.Errorf("when it is no longer followed, it has %d spans and is complete for %s", spans, through)
		}
		asked := time.Now()
		w.recall(id)
		time.Sleep(time.Minute)
		if spans, through := w.completeThrough(id, asked); spans != 2 || through != 0 {
			w.t.Errorf("after a recall, it has %d spans and is complete for %s past that", spans, through)
		}
	})
}

func TestASampledTraceIsCompleteUpToTheRegionThatIsFurthestBehind(t *testing.T) {
	simulate(t, usual, func(w *world) {
		id := kept(w.play(time.Minute, 1, 0, w.randomID), exact.LevelOf(usual.oneIn))[0]
		time.Sleep(time.Minute)
		cut := time.Now()
		w.regions["r2"].wan.Cut()
		time.Sleep(5 * time.Minute)
		if _, through := w.completeThrough(id, cut); through > 0 || through < -20*time.Second {
			w.t.Errorf("it is complete for %s after the cut", through)
		}
		w.regions["r2"].wan.Heal()
		time.Sleep(2 * time.Minute)
		if _, through := w.completeThrough(id, time.Now()); through < -20*time.Second {
			w.t.Errorf("after the cut, it is complete up to %s from now", through)
		}
	})
}

func TestAnExemplarHasWorkThatOnlyARestartedNodeGot(t *testing.T) {
	for _, nodes := range [][]string{{"r2-1"}, {"r2-0", "r2-1", "r2-2"}} {
		t.Run(strings.Join(nodes, " "), func(t *testing.T) {
			withoutSample(t, func(w *world, id span.TraceID) {
				for _, node := range nodes {
					w.sendTo(node, ptrace.SpanKindServer, exacttest.Span{Trace: w.randomID(), ID: 1, End: time.Now()}) // so that it has a ring
				}
				w.fetchedExemplar(id)
				for _, node := range nodes {
					w.restart(w.regions["r2"], node)
				}
				time.Sleep(2 * time.Minute)
				w.sendTo("r2-1", ptrace.SpanKindServer, exacttest.Span{Trace: id, ID: 2, Parent: 1, End: time.Now()})
				time.Sleep(2 * time.Minute)
				if whole, _ := w.stored([]span.TraceID{id}); whole != 1 {
					w.t.Error("the later span is missing")
				}
			})
		})
	}
}
