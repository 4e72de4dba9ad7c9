package link_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/link"
)

func TestTheLaneHasTheLinkWhileTheCenterAppliesAModel(t *testing.T) {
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
			edges := 1
			if c.decoding { // no other edge may take over either
				edges = 3
			}
			runEdges(t, edges, farWAN(), cfg, func(t *testing.T, r *rig) {
				r.busy = c.takes
				r.decoding.Store(c.decoding)
				r.seal(fragments(t, 60_000))
				r.Drain(c.takes + 3*time.Minute)
				time.Sleep(5 * time.Second) // for the last session to say where it is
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
