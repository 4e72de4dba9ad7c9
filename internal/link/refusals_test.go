package link_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
)

// refused calls two routes every second, of which some center nodes refuse one.
type refused struct {
	by, at   atomic.Value // the names of those nodes, and of the one in use
	sessions atomic.Int64
}

func (c *refused) config(bitsPerSecond int64) link.Config {
	c.by.Store("")
	return link.Config{BitsPerSecond: bitsPerSecond, Lane: func(ctx context.Context, lane *link.Lane) {
		for c.sessions.Add(1); clock.Sleep(ctx, time.Second); {
			if name, err := lane.Call("name", nil); err == nil {
				c.at.Store(string(name))
			}
			_, _ = lane.Call("refuse", []byte(c.by.Load().(string)))
		}
	}}
}

func TestARegionLeavesACenterNodeThatKeepsRefusingItsLane(t *testing.T) {
	for name, windows := range map[string]int{"idle": 0, "catching up": 8} {
		t.Run(name, func(t *testing.T) {
			var c refused
			runEdges(t, 1, new(linktest.WAN), c.config(400_000), func(t *testing.T, r *rig) {
				for i := range windows {
					r.seal(noise(t, byte(i), 300_000))
				}
				first := c.at.Load()
				c.by.Store(first)
				if time.Sleep(30 * time.Second); c.at.Load() == first || windows > 0 && r.Spooled() == 0 {
					t.Errorf("the region went from %s to %s, with %d windows left", first, c.at.Load(), r.Spooled())
				}
				r.advises.Store(true)
				if time.Sleep(10 * time.Minute); c.sessions.Load() != 2 {
					t.Errorf("%d sessions", c.sessions.Load())
				}
			})
		})
	}
}

// D1550: answers took a busy node over a minute, and its regions went to nodes that had two of their own.
func TestCallsThatTimeOutMoveARegionOnlyFromANodeThatIsNotBusy(t *testing.T) {
	for name, busy := range map[string]bool{"stuck": false, "busy": true} {
		t.Run(name, func(t *testing.T) {
			var sessions atomic.Int64
			cfg := link.Config{BitsPerSecond: 400_000, Lane: func(ctx context.Context, lane *link.Lane) {
				for sessions.Add(1); clock.Sleep(ctx, time.Second); {
					_, _ = lane.Call("outlast", nil)
				}
			}}
			runEdges(t, 1, new(linktest.WAN), cfg, func(t *testing.T, r *rig) {
				for range 10 { // a model takes a third of each minute
					r.decoding.Store(busy)
					time.Sleep(20 * time.Second)
					r.decoding.Store(false)
					time.Sleep(40 * time.Second)
				}
				if (sessions.Load() == 1) != busy {
					t.Errorf("the region had %d sessions; its node was busy: %t", sessions.Load(), busy)
				}
			})
		})
	}
}

func TestBriefRefusalsMoveNoRegion(t *testing.T) {
	var c refused
	runEdges(t, 1, new(linktest.WAN), c.config(20e6), func(t *testing.T, _ *rig) {
		for range 5 {
			c.by.Store(c.at.Load())
			time.Sleep(10 * time.Second)
			c.by.Store("")
			time.Sleep(10 * time.Second)
		}
		if n := c.sessions.Load(); n != 1 {
			t.Errorf("%d sessions", n)
		}
	})
}

func TestWindowsCrossWhileEveryCenterNodeRefusesTheLane(t *testing.T) {
	var c refused
	runEdges(t, 1, new(linktest.WAN), c.config(400_000), func(t *testing.T, r *rig) {
		c.by.Store("center-0 center-1 center-2")
		r.seal(noise(t, 0, 2_000_000), noise(t, 1, 2_000_000)) // 45 s each
		r.Drain(2 * time.Minute)
		if time.Sleep(10 * time.Minute); c.sessions.Load() > 12 {
			t.Errorf("%d sessions", c.sessions.Load())
		}
	})
}
