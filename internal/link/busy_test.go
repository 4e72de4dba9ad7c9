package link_test

import (
	"context"
	"fmt"
	"slices"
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

// D563: the shipper's call timed out, another node answered its next heartbeat sooner, and both applied the model.
func TestARegionWaitsForTheHeartbeatOfTheNodeThatHasItsModel(t *testing.T) {
	runEdges(t, 1, farWAN(), link.Config{BitsPerSecond: 2e6}, func(t *testing.T, r *rig) {
		r.mu.Lock()
		r.busy, r.beat = 2*time.Minute, 2500*time.Millisecond
		r.mu.Unlock()
		r.decoding.Store(true)
		r.seal(noise(t, 0, 1000))
		r.Drain(5 * time.Minute)
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(slices.Compact(slices.Clone(r.takers))) != 1 {
			t.Errorf("the model went to %v", r.takers)
		}
	})
}

// D563: advice was taken only with an empty spool, which a region at an overloaded node never has.
func TestARegionWithABacklogGoesStraightHomeFromABusyNode(t *testing.T) {
	for further := 1; further <= 2; further++ {
		t.Run(fmt.Sprint(further), func(t *testing.T) {
			runEdges(t, 1, farWAN(), link.Config{BitsPerSecond: 2e6}, func(t *testing.T, r *rig) {
				r.busy = 30 * time.Second
				r.decoding.Store(true)
				r.seal(noise(t, 0, 300_000), noise(t, 1, 300_000), noise(t, 2, 300_000))
				time.Sleep(10 * time.Second)
				r.mu.Lock()
				first := r.takers[0]
				home := r.centers.Names[(slices.Index(r.centers.Names, first)+further)%3]
				r.home = home
				r.mu.Unlock()
				r.Drain(5 * time.Minute)
				r.mu.Lock()
				defer r.mu.Unlock()
				if !slices.Equal(slices.Compact(slices.Clone(r.takers)), []string{first, home}) || slices.Index(r.takers, home) != 1 {
					t.Errorf("the models went to %v, and the region's home is %s", r.takers, home)
				}
			})
		})
	}
}

// D660: all regions of a node that died went to the next one, and stayed there.
func TestTheRegionOfADeadNodeDeliversOnlyToItsNewHome(t *testing.T) {
	runEdges(t, 1, farWAN(), link.Config{BitsPerSecond: 2e6}, func(t *testing.T, r *rig) {
		r.busy = 30 * time.Second
		r.seal(noise(t, 0, 300_000), noise(t, 1, 300_000), noise(t, 2, 300_000))
		time.Sleep(10 * time.Second)
		r.mu.Lock()
		first := r.takers[0]
		home := r.centers.Names[(slices.Index(r.centers.Names, first)+2)%3]
		r.home = home
		r.mu.Unlock()
		r.centers.Crash(first, 0)
		r.Drain(5 * time.Minute)
		r.mu.Lock()
		defer r.mu.Unlock()
		if !slices.Equal(slices.Compact(slices.Clone(r.takers)), []string{first, home}) {
			t.Errorf("the models went to %v, and the region's home is %s", r.takers, home)
		}
	})
}

// D1550: an overloaded home refused the lane, and the region then overloaded the next node for half an hour.
func TestARegionThatLeftItsHomeGoesBackOnceTheNextNodeKeepsItWaiting(t *testing.T) {
	for name, takes := range map[string]time.Duration{"keeps up": 5 * time.Second, "busy": 40 * time.Second, "past the call's limit": 100 * time.Second} {
		t.Run(name, func(t *testing.T) {
			var c refused
			runEdges(t, 1, farWAN(), c.config(2e6), func(t *testing.T, r *rig) {
				time.Sleep(10 * time.Second)
				home := c.at.Load().(string)
				r.mu.Lock()
				r.home, r.busy = home, takes
				r.mu.Unlock()
				r.decoding.Store(true)
				c.by.Store(home)
				time.Sleep(30 * time.Second)
				c.by.Store("")
				next := c.at.Load().(string)
				r.seal(noise(t, 0, 300_000), noise(t, 1, 300_000), noise(t, 2, 300_000), noise(t, 3, 300_000))
				r.Drain(20 * time.Minute)
				r.mu.Lock()
				defer r.mu.Unlock()
				// The retry of a call that timed out may get its turn at the node that the region has left.
				if stays := name == "keeps up"; next == home || r.takers[0] != next || slices.Contains(r.takers, home) == stays || !stays && r.takers[len(r.takers)-1] != home {
					t.Errorf("the models went to %v, and the region's home is %s", r.takers, home)
				}
			})
		})
	}
}

func TestARegionThatFindsNoHomeStillDelivers(t *testing.T) {
	runEdges(t, 1, farWAN(), link.Config{BitsPerSecond: 2e6}, func(t *testing.T, r *rig) {
		r.advises.Store(true)
		r.seal(noise(t, 0, 2_000_000), noise(t, 1, 2_000_000), noise(t, 2, 2_000_000))
		r.Drain(time.Minute)
	})
}
