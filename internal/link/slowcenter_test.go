package link_test

import (
	"fmt"
	"testing"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
)

func TestARegionLeavesACenterNodeWithASlowPath(t *testing.T) {
	for _, edges := range []int{1, 3} {
		for sound := range 3 {
			t.Run(fmt.Sprint(edges, " edges, center ", sound), func(t *testing.T) {
				runEdges(t, edges, &linktest.WAN{Delay: 75 * time.Millisecond}, link.Config{BitsPerSecond: 20e6}, func(t *testing.T, r *rig) {
					for i, center := range r.cfg.Centers {
						if i != sound {
							r.wan.Throttle(center, 8_000)
						}
					}
					before := r.Shipper()
					r.seal(noise(t, 1, 2_000_000))
					if r.Drain(2 * time.Minute); r.Shipper() != before {
						t.Errorf("the role went from %s to %s", before, r.Shipper())
					}
				})
			})
		}
	}
}

func TestAdviceDoesNotLeadBackToASlowCenterNode(t *testing.T) {
	runEdges(t, 1, new(linktest.WAN), link.Config{BitsPerSecond: 20e6}, func(t *testing.T, r *rig) {
		for _, center := range r.cfg.Centers[1:] {
			r.wan.Throttle(center, 8_000)
		}
		r.seal(noise(t, 0, 600_000))
		if r.Drain(time.Minute) < 20*time.Second {
			t.Fatal("the region did not begin at a slow node")
		}
		r.advises.Store(true)
		time.Sleep(6 * time.Minute)
		r.seal(noise(t, 1, 600_000))
		r.Drain(5 * time.Second)
	})
}
