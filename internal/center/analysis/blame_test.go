package analysis

import (
	"fmt"
	"testing"
	"time"

	"tracefold/internal/model/stitch"
)

func version(name string, rate, failing float64) flow {
	return flow{Service: "shop", Operation: "GET /", PerSecond: rate, Takes: ms, Failing: failing, Attrs: map[string]string{"service.version": name}}
}

func TestAFailingCanaryIsListed(t *testing.T) {
	for name, c := range map[string]struct {
		script func(minute float64) []flow
		want   string
	}{
		"it begins to fail": {func(m float64) []flow {
			return []flow{version("v1", 150, 0.002), version("v2", 1, when(m, 6, never, 0.4, 0.002))}
		}, "v2"},
		"it is new": {func(m float64) []flow {
			return []flow{version("v1", 150, 0.002), version("v2", when(m, 6, never, 1.0, 0), 0.4)}
		}, "v2"},
		"all versions fail a little more": {func(m float64) []flow {
			failing := when(m, 6, never, 0.0045, 0.002)
			return []flow{version("v1", 100, failing), version("v2", 50, failing)}
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.play("r1", 12, c.script)
			for _, found := range [][]change{s.changes(0, 12), s.changes(0, 12, "service", "shop")} {
				if c.want == "" && len(found) == 0 {
					continue
				}
				if len(found) != 1 || found[0].Cause.Value != c.want || !found[0].Start.Equal(at(6)) || !found[0].End.IsZero() || !near(found[0].Shifts[0].After, 0.4, 0.2) {
					t.Errorf("the changes are %+v", found)
				}
			}
		})
	}
}

func tenant(name string, rate, failing float64) flow {
	return flow{Service: "shop", Operation: "GET /", PerSecond: rate, Takes: ms, Failing: failing, Attrs: map[string]string{"tenant": name}}
}

// Chance hides the first minutes of a tenant's trouble in its service's errors, and all of it in the second region's.
func TestAFailingTenantDatesItsServicesChange(t *testing.T) {
	for name, rate := range map[string]float64{"a rise that matters": 6, "a slight rise": 2.2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			for region, until := range map[string]float64{"r1": 11, "r2": never} {
				s.play(region, 20, func(m float64) []flow {
					return []flow{tenant("large", 150, when(m, 8, until, 0.02-0.28*rate/150, 0.02)), tenant("small", rate, when(m, 8, never, 0.3, 0.02))}
				})
			}
			for _, found := range [][]change{s.changes(0, 20), s.changes(0, 20, "service", "shop")} {
				if len(found) != 1 || !found[0].Start.Equal(at(8)) || !found[0].End.IsZero() || len(found[0].Regions) != 2 || found[0].Base.To.After(at(8)) {
					t.Errorf("the changes are %+v", found)
				}
			}
		})
	}
}

func TestAllRegionsTogetherLeadToAFailingTenant(t *testing.T) {
	s := newSite(t)
	for region := range 8 {
		s.play(fmt.Sprint("r", region), 16, func(m float64) []flow {
			// The other tenant's errors vary more than the small one adds, but the regions' add up to a steady rate.
			swing := 0.008 * float64(1-2*((int(m)+region)%2))
			return []flow{tenant("large", 30, 0.02+swing), tenant("small", 0.4, when(m, 8, never, 0.3, 0.02))}
		})
	}
	if found := s.changes(0, 16); len(found) != 1 || found[0].Cause.Value != "small" || !found[0].Start.Equal(at(8)) {
		t.Errorf("the changes are %+v", found)
	}
}

// The worst region's first two minutes of trouble look usual, and each other region's rise is too slight to show alone.
func TestAllRegionsTogetherDateAChange(t *testing.T) {
	s := newSite(t)
	s.play("r0", 20, func(m float64) []flow { return shop(40, ms, when(m, 12, never, 0.06, 0.02)) })
	for region := range 11 {
		s.play(fmt.Sprint("r", region+1), 20, func(m float64) []flow { return shop(40, ms, when(m, 10, never, 0.0245, 0.02)) })
	}
	if found := s.changes(0, 20); len(found) != 1 || found[0].Region != "r0" || !found[0].Start.Equal(at(10)) || found[0].Base.To.After(at(10)) {
		t.Errorf("the changes are %+v", found)
	}
}

// From minute 10 the other version fails less, so the service as a whole looks as it did.
func TestACanaryIsOverOnlyWhenItStopsFailing(t *testing.T) {
	for name, c := range map[string]struct {
		failsUntil, runsUntil float64
		end                   time.Time
	}{
		"it goes on":    {never, never, time.Time{}},
		"it is mended":  {13, never, at(13)},
		"it is removed": {never, 13, at(13)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.play("r1", 19, func(m float64) []flow {
				return []flow{
					version("v1", 150, when(m, 10, min(c.failsUntil, c.runsUntil), 0.0014, 0.004)),
					version("v2", when(m, 0, c.runsUntil, 1.0, 0), when(m, 6, c.failsUntil, 0.4, 0.004)),
				}
			})
			if found := s.changes(0, 19); len(found) != 1 || found[0].Cause != (cause{"service.version", "v2"}) || !found[0].End.Equal(c.end) {
				t.Errorf("the changes are %+v", found)
			}
		})
	}
}

// The median of a quiet service with two kinds of request moves by chance, and among many services some move for minutes.
func TestAMedianThatWandersIsNoChange(t *testing.T) {
	s := newSite(t)
	s.play("r1", 16, func(m float64) (flows []flow) {
		for service := range 300 {
			for i := range 8 {
				// Each kind has about 10 requests a minute.
				luck := float64(stitch.Mix(uint64(service)<<16|uint64(i)<<8|uint64(m))%1000) / 1000
				flows = append(flows, flow{Service: fmt.Sprint("s", service), Operation: "GET /", PerSecond: (5 + 10*luck) / 60, Takes: time.Duration(2+i*i) * ms})
			}
		}
		return flows
	})
	if found := s.changes(0, 16); len(found) > 0 {
		t.Errorf("%d changes, the first of them %+v", len(found), found[0])
	}
}
