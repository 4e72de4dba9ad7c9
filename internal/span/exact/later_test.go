package exact_test

import (
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/supply"
	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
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

func TestAnExemplarSaysThatANodeForgotToFollowIt(t *testing.T) {
	withoutSample(t, func(w *world, id span.TraceID) {
		w.sendTo("r2-1", ptrace.SpanKindServer, exacttest.Span{Trace: w.randomID(), ID: 1, End: time.Now()}) // so that it has a ring
		w.fetchedExemplar(id)
		w.restart(w.regions["r2"], "r2-1")
		time.Sleep(2 * time.Minute)
		for i, node := range []string{"r2-0", "r2-1"} {
			w.sendTo(node, ptrace.SpanKindServer, exacttest.Span{Trace: id, ID: uint64(2 + i), Parent: 1, End: time.Now()})
		}
		time.Sleep(2 * time.Minute)
		w.wantStored(id, 0, 0)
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

func TestAnExemplarHasMuchLaterWorkOrSaysSo(t *testing.T) {
	testenv.KnownBug(t, "G7")
	withoutSample(t, func(w *world, id span.TraceID) {
		w.fetchedExemplar(id)
		time.Sleep(20 * time.Minute)
		w.send("r2", "mail", exacttest.Span{Trace: id, ID: 2, Parent: 1, End: time.Now()})
		time.Sleep(2 * time.Minute)
		w.stored([]span.TraceID{id}) // its judge demands the span or a note
	})
}

func TestAnExemplarHasWorkThatOnlyARestartedNodeGotOrSaysSo(t *testing.T) {
	testenv.KnownBug(t, "G7")
	withoutSample(t, func(w *world, id span.TraceID) {
		w.sendTo("r2-1", ptrace.SpanKindServer, exacttest.Span{Trace: w.randomID(), ID: 1, End: time.Now()}) // so that it has a ring
		w.fetchedExemplar(id)
		w.restart(w.regions["r2"], "r2-1")
		time.Sleep(2 * time.Minute)
		w.sendTo("r2-1", ptrace.SpanKindServer, exacttest.Span{Trace: id, ID: 2, Parent: 1, End: time.Now()})
		time.Sleep(2 * time.Minute)
		w.stored([]span.TraceID{id}) // its judge demands the span or a note
	})
}
