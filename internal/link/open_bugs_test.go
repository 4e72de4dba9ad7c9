package link_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/testenv"
)

func TestTheLaneHasTheLinkWhileTheCenterAppliesAModel(t *testing.T) {
	testenv.KnownBug(t, "D140", `two seconds of the link took .*: <nil>`)
	var lane atomic.Pointer[link.Lane]
	run(t, farWAN(), link.Config{BitsPerSecond: 2e6, Lane: func(_ context.Context, l *link.Lane) { lane.Store(l) }}, func(t *testing.T, r *rig) {
		r.busy = 50 * time.Second
		r.seal(noise(t, 0, 600_000))
		time.Sleep(10 * time.Second)
		began := time.Now()
		if _, err := lane.Load().Call("echo", make([]byte, 500_000)); err != nil || time.Since(began) > 5*time.Second {
			t.Errorf("two seconds of the link took %v: %v", time.Since(began), err)
		}
		r.Drain(2 * time.Minute)
	})
}
