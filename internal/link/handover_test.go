package link_test

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
)

func TestAShipperThatAloneIsCutOffGivesWay(t *testing.T) {
	runEdges(t, 5, new(linktest.WAN), link.Config{BitsPerSecond: 20e6}, func(t *testing.T, r *rig) {
		able := r.Names[(slices.Index(r.Names, r.Shipper())+3)%5]
		for _, edge := range r.Names {
			for _, center := range r.centers.Names {
				if edge != able {
					r.Net.Cut(edge, center)
				}
			}
		}
		r.seal(noise(t, 1, 100_000))
		r.Drain(time.Minute)
		if time.Sleep(5 * time.Minute); r.Shipper() != able {
			t.Errorf("%s ships, and only %s can", r.Shipper(), able)
		}
	})
}

func TestACutOfTheWholeLinkMovesNoRole(t *testing.T) {
	run(t, new(linktest.WAN), link.Config{BitsPerSecond: 20e6}, func(t *testing.T, r *rig) {
		before := r.Shipper()
		for i := range 10 {
			for _, center := range r.centers.Names {
				r.Net.Isolate(center)
			}
			r.seal(noise(t, byte(i), 100_000))
			time.Sleep(3*time.Minute + time.Duration(i)*time.Second)
			r.Net.Heal()
			if r.Drain(20 * time.Second); r.Shipper() != before {
				t.Fatalf("the role went from %s to %s", before, r.Shipper())
			}
		}
	})
}
