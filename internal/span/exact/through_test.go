package exact_test

import (
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
)

func TestATraceWhoseStartMayBeOnADeadNodeIsCompleteThroughNoTime(t *testing.T) {
	withoutSample(t, func(w *world, id span.TraceID) {
		began := time.Now()
		w.sendTo("r2-1", ptrace.SpanKindProducer, exacttest.Span{Trace: id, ID: 1, End: began})
		_ = w.regions["r2"].Kill("r2-1") // always an error
		time.Sleep(2 * time.Minute)
		w.sendTo("r2-0", ptrace.SpanKindConsumer, exacttest.Span{Trace: id, ID: 2, Parent: 1, End: time.Now()})
		time.Sleep(time.Minute)
		if got, missing, _ := w.recall(id); missing != 1 || !got.CompleteThrough.IsZero() {
			w.t.Errorf("it lacks %d spans, and is complete through %s", missing, got.CompleteThrough)
		}
	})
}

func TestAnExemplarIsNotCompleteOnANodeThatNeverHeardOfIt(t *testing.T) {
	withoutSample(t, func(w *world, id span.TraceID) {
		_ = w.regions["r2"].Kill("r2-1") // always an error
		time.Sleep(2 * time.Minute)
		began := time.Now()
		w.send("r1", "front", exacttest.Span{Trace: id, ID: 1, End: began})
		w.failed("r1", id)
		time.Sleep(5 * time.Minute)
		// The others cannot tell this node from one that is cut off, and returns with no restart.
		if _, through := w.completeThrough(id, began); through <= 0 || through > 2*time.Minute {
			w.t.Errorf("it is complete for %s", through)
		}
	})
}
