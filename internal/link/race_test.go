package link_test

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
)

func TestAShipperOnASlowPathGivesWay(t *testing.T) {
	for name, sound := range map[string]int{"the next": 1, "the last": 2} {
		t.Run(name, func(t *testing.T) {
			run(t, &linktest.WAN{Delay: 75 * time.Millisecond}, link.Config{BitsPerSecond: 20e6}, func(t *testing.T, r *rig) {
				able := r.Names[(slices.Index(r.Names, r.Shipper())+sound)%3]
				for _, edge := range r.Names {
					if edge != able {
						r.wan.Throttle(edge, 12_000)
					}
				}
				r.seal(noise(t, 1, 5_000_000))
				if r.Drain(90 * time.Second); r.Shipper() != able {
					t.Errorf("%s ships, and only %s is fast", r.Shipper(), able)
				}
			})
		})
	}
}

func TestALinkThatIsSlowForAllMovesNoRole(t *testing.T) {
	for name, wan := range map[string]*linktest.WAN{"in all": {LinkBytes: 12_000}, "for each connection": {StreamBytes: 12_000}} {
		t.Run(name, func(t *testing.T) {
			run(t, wan, link.Config{BitsPerSecond: 20e6}, keepsItsShipper)
		})
	}
}

func keepsItsShipper(t *testing.T, r *rig) {
	before := r.Shipper()
	r.seal(noise(t, 1, 5_000_000))
	if r.Drain(8 * time.Minute); r.Shipper() != before {
		t.Errorf("the role went from %s to %s", before, r.Shipper())
	}
}

// givesWayAt requires that a shipper whose own path carries so many percent of the link is replaced.
func givesWayAt(t *testing.T, percent int) {
	run(t, &linktest.WAN{Delay: 75 * time.Millisecond}, link.Config{BitsPerSecond: 800e3}, func(t *testing.T, r *rig) {
		before := r.Shipper()
		r.wan.Throttle(before, percent*1000)
		r.seal(noise(t, 1, 5_000_000))
		if r.Drain(8 * time.Minute); r.Shipper() == before {
			t.Error("it keeps its role")
		}
	})
}

func TestAShipperWithAThirdOfTheLinkGivesWayUnlessAllHaveThat(t *testing.T) {
	for name, percent := range map[string]int{"a quarter": 25, "a third": 33} {
		t.Run(name, func(t *testing.T) { givesWayAt(t, percent) })
		t.Run(name+" for all", func(t *testing.T) {
			run(t, &linktest.WAN{LinkBytes: percent * 1000}, link.Config{BitsPerSecond: 800e3}, keepsItsShipper)
		})
	}
}

func TestAShipperWithUnderHalfOfTheLinkGivesWay(t *testing.T) {
	t.Run("48 percent", func(t *testing.T) { givesWayAt(t, 48) })
	t.Run("48 percent for all", func(t *testing.T) {
		run(t, &linktest.WAN{LinkBytes: 48_000}, link.Config{BitsPerSecond: 800e3}, keepsItsShipper)
	})
	t.Run("48 percent for each", func(t *testing.T) {
		run(t, &linktest.WAN{Delay: 75 * time.Millisecond}, link.Config{BitsPerSecond: 800e3}, func(t *testing.T, r *rig) {
			for _, edge := range r.Names {
				r.wan.Throttle(edge, 48_000)
			}
			keepsItsShipper(t, r)
		})
	})
}
