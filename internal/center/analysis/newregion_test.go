package analysis

import "testing"

// Q130
func TestAServiceThatFailsFromItsFirstRequestInANewRegion(t *testing.T) {
	t.Parallel()
	arrives := func(rate float64, then health) func(string, float64) []flow {
		return func(region string, m float64) []flow {
			if region != "r2" {
				return requests("1.0", 3, alike(healthy))
			}
			return requests("1.0", when(m, 12, never, rate, 0), alike(then))
		}
	}
	all := map[string]plot{
		"failing": {start: 12, regions: []string{"r2"}, flows: arrives(1, broken)},
		"small":   {start: 12, regions: []string{"r2"}, flows: arrives(0.5, health{0.9, healthy.takes})},
		"as-bad-everywhere": {flows: func(region string, m float64) []flow {
			return requests("1.0", when(m, 0, map[string]float64{"r2": 12}[region], 0.0, map[string]float64{"r1": 3, "r2": 1}[region]), alike(broken))
		}},
		"healthy": {flows: arrives(1, healthy)},
	}
	for range 2 { // first the region itself is new, and then it has long had another service
		s := newSite(t)
		s.stage(1, all)
		s.judgePlots(all, true)
		all["old"] = plot{flows: func(string, float64) []flow { return requests("1.0", 1, alike(healthy)) }}
	}
}
