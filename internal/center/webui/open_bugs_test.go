package webui

import (
	"math/rand/v2"
	"testing"

	"tracefold/internal/testenv"
)

func TestAQuietServicesFirstTroubleIsFoundInEveryDraw(t *testing.T) {
	testenv.KnownBug(t, "Q22", `is not listed`)
	load{errorShare, 80, true}.check(t, rand.New(rand.NewPCG(1, 2)))
}

// The tenant is far quicker than the others for most of the range.
func TestTheLeastSlowdownIsABound(t *testing.T) {
	testenv.KnownBug(t, "Q27", `is at least`)
	const minutes = 26
	s := newSite(t)
	s.playWindows(minutes, func(minute int) (flows []flow) {
		for id := range 5 {
			flows = append(flows, slowTenant(id, 40, id == 0 && minute < 6))
		}
		if minute >= 6 {
			flows[0].Takes /= 10
		}
		return flows
	})
	if _, slow := s.suspects(minutes); len(slow) > 0 && slow[0].AtLeast && slow[0].Value == slowTenant(0, 1, false).Attrs[slow[0].Key] && slow[0].Slowdown > 1 {
		t.Errorf("its slowdown is at least %.1f", slow[0].Slowdown)
	}
}
