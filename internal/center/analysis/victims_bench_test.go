package analysis

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// When all regions' traffic falls at once, nearly every service has a change in every region.
func BenchmarkLeadsAmongManyChanges(b *testing.B) {
	const services, changed, calls = 2100, 300, 4
	rng, callees := rand.New(rand.NewPCG(1, 2)), map[string][]string{}
	var regions []string
	for r := range 12 {
		regions = append(regions, fmt.Sprint("r", r))
	}
	for _, region := range regions {
		for s := range services * calls {
			caller := located(fmt.Sprint("service-", s/calls), region)
			callees[caller] = append(callees[caller], located(fmt.Sprint("service-", rng.IntN(services)), region))
		}
	}
	changes := make([]*change, changed)
	for i := range changes {
		changes[i] = new(change)
		changes[i].Service, changes[i].Regions = fmt.Sprint("service-", i), regions
	}
	for b.Loop() {
		g, led := newCallGraph(), 0
		g.callees = callees
		for _, from := range changes {
			for _, to := range changes {
				if g.leads(from, to) {
					led++
				}
			}
		}
		b.ReportMetric(float64(led), "pairs")
	}
}
