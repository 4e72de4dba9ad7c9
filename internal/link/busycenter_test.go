package link_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/link"
)

// D140: a model that has crossed, and only waits to be applied, has no claim on the link.
func TestTheLaneHasTheLinkWhileTheCenterAppliesAModel(t *testing.T) {
	for name, send := range map[string]func(*link.Lane, string, []byte) ([]byte, error){
		"call": (*link.Lane).Call, "keys": (*link.Lane).SendKeys, "bulk": (*link.Lane).Bulk,
	} {
		t.Run(name, func(t *testing.T) {
			var lane atomic.Pointer[link.Lane]
			run(t, farWAN(), link.Config{BitsPerSecond: 2e6, Lane: func(_ context.Context, l *link.Lane) { lane.Store(l) }}, func(t *testing.T, r *rig) {
				r.busy = 50 * time.Second
				r.seal(noise(t, 0, 600_000))
				time.Sleep(10 * time.Second)
				began := time.Now()
				if _, err := send(lane.Load(), "echo", make([]byte, 500_000)); err != nil || time.Since(began) > 5*time.Second {
					t.Errorf("two seconds of the link took %v: %v", time.Since(began), err)
				}
				r.Drain(2 * time.Minute)
			})
		})
	}
}

// D140
func TestACallDoesNotWaitBehindKeysWhileAModelIsSent(t *testing.T) {
	var slowest atomic.Int64
	cfg := link.Config{BitsPerSecond: 2e6, Lane: func(ctx context.Context, lane *link.Lane) {
		var keys sync.WaitGroup
		defer keys.Wait()
		for i := range byte(3) {
			keys.Go(func() {
				for ctx.Err() == nil {
					_, _ = lane.SendKeys("echo", bytes.Repeat([]byte{i}, 500_000))
				}
			})
		}
		for clock.Sleep(ctx, time.Second) {
			began := time.Now()
			_, _ = lane.Call("name", make([]byte, 1000))
			slowest.Store(max(slowest.Load(), int64(time.Since(began))))
		}
	}}
	run(t, farWAN(), cfg, func(t *testing.T, r *rig) {
		r.seal(noise(t, 0, 4_000_000))
		r.Drain(time.Minute)
		if took := time.Duration(slowest.Load()); took > 2*time.Second {
			t.Errorf("a call took %v", took)
		}
	})
}

// D142: the shipper gives up waiting, and the center later finishes the delivery and drops its upload.
func TestARegionStaysWithABusyCenterNodeButLeavesAStuckOne(t *testing.T) {
	for name, c := range map[string]struct {
		takes           time.Duration
		decoding, stays bool
	}{
		"late":          {90 * time.Second, false, true},
		"busy":          {4 * time.Minute, true, true},
		"stuck":         {4 * time.Minute, false, false},
		"busy for good": {10 * time.Minute, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := make(chan string, 100)
			cfg := link.Config{BitsPerSecond: 2e6, Lane: func(_ context.Context, lane *link.Lane) {
				if name, err := lane.Call("name", nil); err == nil {
					nodes <- string(name)
				}
			}}
			runEdges(t, 1, farWAN(), cfg, func(t *testing.T, r *rig) {
				r.busy = c.takes
				r.decoding.Store(c.decoding)
				r.seal(noise(t, 0, 2_000_000))
				r.Drain(c.takes + 3*time.Minute)
				used := map[string]bool{}
				for len(nodes) > 0 {
					used[<-nodes] = true
				}
				if (len(used) == 1) != c.stays {
					t.Errorf("the region used %v", used)
				}
			})
		})
	}
}
