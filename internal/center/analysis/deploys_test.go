package analysis

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"tracefold/internal/span"
)

var (
	broken   = health{0.3, healthy.takes}
	sluggish = health{usualFailing, 70 * ms}
)

// Q120
func TestADeployIsNotBlamedForTroubleThatItDidNotBring(t *testing.T) {
	t.Parallel()
	all := map[string]plot{}
	for name, then := range map[string]health{"failing": broken, "slow": sluggish} {
		trouble := func(deployed float64, regions ...string) plot {
			return plot{start: 12, slow: then == sluggish, flows: func(region string, m float64) []flow {
				h := when(m, 12, never, then, healthy)
				if !slices.Contains(regions, region) {
					m = 0
				}
				return rollout(2, m, deployed, deployed+0.001, h, h)
			}}
		}
		all[name+"-then-deployed"] = trouble(13, plotRegions...)
		all["deployed-then-"+name] = trouble(11, plotRegions...)
		all[name+"-where-it-does-not-run-too"] = trouble(12, "r1")
	}
	s := newSite(t)
	s.stage(1, all)
	s.judgePlots(all, true)
}

// Q120
func TestTheCauseThatSaysMostIsNamedDuringDeploys(t *testing.T) {
	t.Parallel()
	version := cause{span.DimVersion, "2.0"}
	all := map[string]plot{
		"one-tenant": {start: 12, cause: cause{"tenant", "b"}, flows: func(_ string, m float64) []flow {
			return requests(when(m, 12, never, "2.0", "1.0"), 3, func(tenant string) health {
				return map[bool]health{true: {0.7, healthy.takes}, false: healthy}[m >= 12 && tenant == "b"]
			})
		}},
		"the-next-is-no-better": {start: 12, cause: version, flows: func(_ string, m float64) []flow {
			return requests(when(m, 0, 12, "1.0", when(m, 12, 16, "2.0", "2.1")), 3, alike(when(m, 12, never, broken, healthy)))
		}},
	}
	s := newSite(t)
	s.stage(1, all)
	s.judgePlots(all, true)
}

// Q120. A quiet region's median shows a rollout later than the errors do, and both changes are then dated from the version's arrival.
func TestARolloutThatFailsAndIsSlowIsOneChange(t *testing.T) {
	failing, slow := shift{errorShare, 0.005, 0.2}, shift{"p50", 12e6, 33e6}
	of := func(regions []string, shifts ...shift) *change {
		return &change{Service: "shop", Start: at(10), seen: at(20), Cause: cause{span.DimVersion, "2.0"}, Regions: regions, Shifts: shifts}
	}
	if kept := joined([]*change{of(plotRegions, failing, slow), of([]string{"r2"}, slow)}); len(kept) != 1 {
		t.Errorf("it is %d changes", len(kept))
	}
	if kept := joined([]*change{of([]string{"r1"}, failing, slow), of([]string{"r2"}, slow)}); len(kept) != 2 {
		t.Errorf("a region that is only slow is said to fail too")
	}
}

// Q121
func TestACallerThatWasJustDeployedStillFollowsItsCallee(t *testing.T) {
	for _, how := range []string{"failing", "dead"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.play("r1", 20, func(m float64) []flow {
				failing, version := when(m, 10, never, 1.0, 0), map[string]string{span.DimVersion: when(m, 10, never, "2.0", "1.0")}
				server := []flow{{Service: "pay", Operation: "pay", Takes: ms, Failing: failing}}
				if how == "dead" && m >= 10 {
					server = nil
				}
				client := flow{Service: "shop", Operation: "pay", Kind: span.KindClient, Takes: ms, Failing: failing, Attrs: map[string]string{"peer.service": "pay"}, Calls: server}
				return []flow{{Service: "shop", Operation: "GET /", PerSecond: 2, Takes: ms, Failing: failing, Attrs: version, Calls: []flow{client}}}
			})
			if found := s.changes(0, 20); len(found) != 2 || found[0].Service != "pay" || found[1].Follows != "pay" {
				t.Errorf("the changes are %+v", found)
			}
		})
	}
}

// Q122
func TestACrowdedOverviewListsEachCause(t *testing.T) {
	t.Parallel()
	version := cause{span.DimVersion, "2.0"}
	deploy := func(minutes float64, next health) plot {
		return plot{start: 10, cause: version, slow: next == sluggish, flows: func(_ string, m float64) []flow {
			return rollout(3, m, 10, 10+minutes, healthy, next)
		}}
	}
	judged := map[string]plot{"rolling": deploy(9, broken), "slow": deploy(3, sluggish)}
	judged["between-two-windows"] = plot{start: 10, cause: version, flows: func(_ string, m float64) []flow {
		return requests(when(m, 10, never, "2.0", "1.0"), 3, alike(when(m, 10, never, broken, healthy)))
	}}
	all := maps.Clone(judged)
	for i := range maxSettled {
		all[fmt.Sprint("worse-", i)] = plot{flows: func(_ string, m float64) []flow { return shop(1, ms, when(m, 10, never, 1.0, 0)) }}
	}
	s := newSite(t)
	s.stage(1, all)
	s.judgePlots(judged, true)
}
