package supply

import (
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
)

func TestASearchWaitsForModelsOnceItHasHadItsFreeShare(t *testing.T) {
	background.Enable(0)
	synctest.Test(t, func(t *testing.T) {
		p, models := newPacer(), make([]background.Turn, background.Turns())
		for i := range models {
			models[i].Take(t.Context(), background.Ahead)
			defer models[i].Give()
		}
		waits := func(when string, want time.Duration) {
			began, waited := time.Now(), time.Duration(-1)
			if err := p.run(t.Context(), func() { waited = time.Since(began) }); err != nil || waited.Round(time.Second) != want {
				t.Errorf("%s it waits %s, want %s: %v", when, waited, want, err)
			}
		}
		owe := func() {
			p = newPacer()
			p.free.ReserveN(time.Now(), int(freeBurst.Microseconds()))
			p.free.ReserveN(time.Now(), int(freeBurst.Microseconds()))
		}
		waits("at first", 0)
		owe()
		waits("while models have every core", time.Duration(float64(freeBurst)/freeShare))
		owe()
		time.AfterFunc(time.Second, models[0].Give)
		waits("when a core comes free", time.Second)
	})
}

func TestAFetchThatIsTooLargeCutsOnlyItsLargestTraces(t *testing.T) {
	var pieces []exact.Piece
	for id, n := range []int{50, 1, 3, 40} {
		for range n {
			pieces = append(pieces, exact.Piece{Trace: span.TraceID{byte(id)}, OTLP: make([]byte, 10)})
		}
	}
	var bytes, cuts [4]int
	for _, p := range fitting(pieces, 440) {
		bytes[p.Trace[0]] += len(p.OTLP)
		cuts[p.Trace[0]] += int(p.Marks & exact.Truncated)
	}
	if bytes != [4]int{200, 10, 30, 200} || cuts != [4]int{1, 0, 0, 1} {
		t.Error(bytes, cuts)
	}
}
