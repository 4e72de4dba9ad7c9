package edge

import (
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/edge/position"
)

func TestRequestsFromBeforeAndDuringALongPauseAreStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, before := &pauses{view: position.NewView()}, time.Now()
		p.stale(before)
		if time.Sleep(time.Minute); p.stale(before) {
			t.Error("a short pause costs a request")
		}
		time.Sleep(17 * time.Minute)
		waited := time.Now() // in its socket, so that the node begins it only now
		if !p.stale(waited) || !p.stale(before) {
			t.Error("a request outlasts a long pause")
		}
		if time.Sleep(flushFor); p.stale(time.Now()) || !p.stale(waited) {
			t.Error("the node does not tell new requests from those that waited")
		}
	})
}
