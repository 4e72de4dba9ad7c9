package exact_test

import (
	"testing"
	"time"

	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/testenv"
)

func TestAnExemplarHasWorkThatEndedAfterItWasFetchedOrSaysSo(t *testing.T) {
	testenv.KnownBug(t, "G7")
	withoutSample(t, func(w *world, id span.TraceID) {
		w.send("r1", "front", exacttest.Span{Trace: id, ID: 1, End: time.Now()})
		w.failed("r1", id)
		time.Sleep(2 * time.Minute)
		w.wantStored(id, 1, 1)
		w.send("r2", "mail", exacttest.Span{Trace: id, ID: 2, Parent: 1, End: time.Now()})
		time.Sleep(2 * time.Minute)
		w.stored([]span.TraceID{id}) // its judge demands the span or a note
	})
}
