package analysis

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/testenv"
)

func TestTroubleThatSpreadsHidesNoOtherService(t *testing.T) {
	testenv.Long(t)
	const services = 30
	s := newSite(t)
	for i, region := range drawnRegions {
		s.play(region, 24, func(m float64) []flow {
			flows := shop(1, ms, when(m, 10, never, 0.3, 0))
			for k := range services {
				flows = append(flows, flow{Service: fmt.Sprint("app-", k), Operation: "GET /", PerSecond: 1, Takes: ms, Failing: when(m, float64(6+4*i), never, 0.9, 0)})
			}
			return flows
		})
	}
	listed := map[string]int{}
	for _, c := range s.changes(0, 24) {
		listed[c.Service]++
	}
	if len(listed) != services+1 {
		t.Errorf("the overview lists %v", listed)
	}
}

func TestTroubleThatGrowsAlikeEverywhereIsOneChange(t *testing.T) {
	testenv.Long(t)
	const minutes, spans = 32, 80
	s, d, random := newSite(t), drawing{}, rand.New(rand.NewPCG(1, 1))
	for _, service := range []string{"steady", "a", "b", "c", "d", "e", "f", "g"} {
		d[service] = map[string][]sent{}
		for _, region := range drawnRegions {
			for minute := range minutes {
				d[service][region] = append(d[service][region], ramp(random, spans, minute))
			}
		}
	}
	d.play(s, 0, minutes)
	for service := range d {
		if found := s.changes(0, minutes, "service", service); len(found) != 1 || !slices.Equal(found[0].Regions, drawnRegions) {
			t.Errorf("%s has %q", service, told(found))
		}
	}
}

// ramp returns a window of errors that grow steadily from minute 11.
func ramp(random *rand.Rand, spans, minute int) sent {
	w := sent{spans: spans, weight: 1, takes: ms}
	for range spans {
		if random.Float64() < 0.01+0.025*float64(max(minute-10, 0)) {
			w.failed++
		}
	}
	return w
}
