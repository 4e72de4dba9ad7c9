package analysis

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// The drawings of truth_test.go are of whole services. These have causes: deploys, tenants, and services in other regions.

const plotMinutes = 26

var plotRegions = []string{"r1", "r2"}

// plot is a service's traffic, and the truth about it.
type plot struct {
	flows   func(region string, minute float64) []flow
	start   float64 // the minute in which its trouble begins, or 0 if it has none
	cause   cause
	regions []string // if not all
	slow    bool     // its trouble is latency, and not errors
	follows string
	// unlisted means that it has too few requests for a change, so that only its page must name the cause.
	unlisted bool
}

const usualFailing = 0.003

// health is how some requests fare.
type health struct {
	failing float64
	takes   time.Duration
}

var healthy = health{usualFailing, 20 * ms}

// requests returns those of one version. It has two pods, and three tenants of which one sends few.
func requests(version string, rate float64, of func(tenant string) health) (flows []flow) {
	for i, tenant := range []string{"a", "b", "c"} {
		for pod := range 2 {
			attrs := map[string]string{span.DimVersion: version, "k8s.pod.name": fmt.Sprint(version, "-", pod), "tenant": tenant, "plan": when(float64(i), 0, 2, "paid", "free")}
			h := of(tenant)
			flows = append(flows, flow{Operation: "GET /", PerSecond: rate * []float64{0.62, 0.33, 0.05}[i] / 2, Takes: h.takes, Failing: h.failing, Attrs: attrs})
		}
	}
	return flows
}

func alike(h health) func(string) health { return func(string) health { return h } }

// rollout returns the requests of a service that goes from version 1.0 to 2.0 in the minutes [from, to).
func rollout(rate, minute, from, to float64, old, next health) []flow {
	done := min(max((minute-from)/(to-from), 0), 1)
	return append(requests("1.0", rate*(1-done), alike(old)), requests("2.0", rate*done, alike(next))...)
}

// plots draws an incident of each kind, by service.
func plots(random *rand.Rand) map[string]plot {
	between := func(lo, hi float64) float64 { return lo + (hi-lo)*random.Float64() }
	rate, bad := between(2, 5), health{between(0.2, 0.6), 20 * ms}
	version := cause{span.DimVersion, "2.0"}
	deploy := func(minutes float64, next health, regions ...string) plot {
		start := between(9, 13)
		return plot{start: start, cause: version, regions: regions, slow: next.takes > healthy.takes, flows: func(region string, m float64) []flow {
			if regions != nil && !slices.Contains(regions, region) {
				m = 0
			}
			return rollout(rate, m, start, start+minutes, healthy, next)
		}}
	}
	// An outage fails both versions alike, and a deploy that does no harm comes so many minutes after it began.
	outage := func(deployed float64) plot {
		start := between(11, 13)
		return plot{start: start, flows: func(_ string, m float64) []flow {
			h := when(m, start, never, bad, healthy)
			return rollout(rate, m, start+deployed, start+deployed+1, h, h)
		}}
	}
	tenants := func(c cause, rate float64, then health, failing ...string) plot {
		start := between(9, 13)
		return plot{start: start, cause: c, slow: then.takes > healthy.takes, flows: func(_ string, m float64) []flow {
			return requests("1.0", rate, func(tenant string) health {
				return map[bool]health{true: then, false: healthy}[m >= start && slices.Contains(failing, tenant)]
			})
		}}
	}
	quiet, harmless := tenants(cause{"tenant", "b"}, 0.08, health{1, 20 * ms}, "b"), deploy(1, healthy)
	quiet.unlisted, harmless.start, harmless.cause = true, 0, cause{}
	return map[string]plot{
		"steady":              {flows: func(string, float64) []flow { return requests("1.0", rate, alike(healthy)) }},
		"steady-and-failing":  {flows: func(string, float64) []flow { return requests("1.0", rate, alike(bad)) }},
		"harmless-deploy":     harmless,
		"deploy-at-once":      deploy(0.001, bad),
		"rolling-deploy":      deploy(between(0.5, 1.7), bad),
		"slow-rollout":        deploy(between(4, 9), bad),
		"deploy-in-a-region":  deploy(between(0.5, 1.7), bad, "r2"),
		"deploy-that-is-slow": deploy(between(0.5, 1.7), health{usualFailing, 70 * ms}),
		"outage-after-deploy": outage(-between(4, 7)),
		"deploy-in-an-outage": outage(between(3, 6)),
		"most-requests":       tenants(cause{"plan", "paid"}, rate, health{between(0.3, 1), 20 * ms}, "a", "b"),
		"most-are-slow":       tenants(cause{"plan", "paid"}, rate, health{usualFailing, 70 * ms}, "a", "b"),
		"a-third":             tenants(cause{"tenant", "b"}, rate, bad, "b"),
		"a-few":               tenants(cause{"tenant", "c"}, rate, health{between(0.6, 1), 20 * ms}, "c"),
		"a-quiet-service":     quiet,
	}
}

// withCallsAbroad adds, for each way in which a service can break, one in r2 that does so and one in r1 that calls it.
func withCallsAbroad(random *rand.Rand, all map[string]plot) map[string]plot {
	for _, how := range []string{"failing", "dead", "hanging"} {
		callee, start := how+"-abroad", 9+4*random.Float64()
		all[callee] = plot{start: start, regions: []string{"r2"}, flows: func(string, float64) []flow { return nil }}
		all["calls-"+callee] = plot{start: start, regions: []string{"r1"}, follows: callee, flows: func(region string, m float64) []flow {
			failing, server := when(m, start, never, 1.0, 0), []flow{{Service: callee, Region: "r2", Operation: "pay", Takes: 10 * ms}}
			switch {
			case m < start:
			case how == "failing":
				server[0].Failing = 1
			case how == "dead":
				server = nil
			default:
				server[0].Takes = 400 * ms
			}
			client := flow{Service: "calls-" + callee, Operation: "pay", Kind: span.KindClient, Takes: ms, Failing: failing, Attrs: map[string]string{"peer.service": callee}, Calls: server}
			return map[string][]flow{"r1": {{Operation: "GET /", PerSecond: 2, Takes: ms, Failing: failing, Calls: []flow{client}}}}[region]
		}}
	}
	return all
}

// stage delivers the plots' minutes in all regions.
func (s *site) stage(seed uint64, all map[string]plot) {
	script := querytest.Script(func(m float64) (flows []flow) {
		for _, service := range slices.Sorted(maps.Keys(all)) {
			for _, region := range plotRegions {
				for _, f := range all[service].flows(region, m) {
					f.Service, f.Region = service, region
					flows = append(flows, f)
				}
			}
		}
		return flows
	})
	for minute := range plotMinutes {
		for _, region := range plotRegions {
			s.Deliver(region, script.MinuteIn(s.t, region, fmt.Sprint(seed), at(0), minute))
		}
	}
}

// card returns a service's changes, and the value that its summary names, which is chosen as in ui/src/pages/attributes.tsx.
func (s *site) card(service string, slow bool) (changes []change, named suspect) {
	page := get[struct {
		Changes    []change
		Comparison comparison
	}](s, route("changes", 0, plotMinutes, "service", service))
	more, c := []any{"service", service}, page.Comparison
	if c.Base != nil {
		more = append(more, "from", c.Focus.From.Unix(), "to", c.Focus.To.Unix(), "base_from", c.Base.From.Unix(), "base_to", c.Base.To.Unix())
	}
	if len(c.Regions) == 1 {
		more = append(more, "region", c.Regions[0])
	}
	answer := get[causes](s, route("attributes", 0, plotMinutes, more...))
	found := map[bool][]suspect{true: answer.Slow, false: answer.Failing}[slow]
	if c.Base == nil {
		found = slices.Concat(answer.Failing, answer.Slow)
	}
	i := slices.IndexFunc(found, func(f suspect) bool { return len(page.Changes) > 0 && page.Changes[0].Cause == cause{f.Key, f.Value} })
	if i < 0 {
		i = slices.IndexFunc(found, func(f suspect) bool { return !f.Symptom && !f.Standing && f.Evidence >= 25 })
	}
	if i >= 0 {
		named = found[i]
	}
	return page.Changes, named
}

// marksTheSame reports whether a value is the cause, or one that is on just the same requests.
func (p plot) marksTheSame(c cause) bool {
	return c == p.cause || p.cause == cause{"tenant", "c"} && c == cause{"plan", "free"}
}

// wrong says what is wrong with a service's changes, if anything.
func (p plot) wrong(found []change, overview bool) string {
	if len(found) == 0 && (p.start == 0 || p.unlisted) {
		return ""
	}
	if p.start == 0 || len(found) != 1 {
		return "these are not its changes"
	}
	c, regions := found[0], plotRegions
	if p.regions != nil {
		regions = p.regions
	}
	// Its first window may have only a moment of it.
	late := float64(minuteOf(c.Start)) - math.Floor(p.start)
	switch {
	case !p.unlisted && (late < 0 || late > 1) || !c.End.IsZero():
		return fmt.Sprintf("it lasts from minute %.1f", p.start)
	case !p.unlisted && !slices.Equal(c.Regions, regions):
		return fmt.Sprint("it is in ", regions)
	case !p.unlisted && float64(minuteOf(c.Base.To)) > p.start:
		return "the baseline has some of it"
	case !p.marksTheSame(c.Cause) && (c.Cause != cause{} || p.cause.Key == span.DimVersion):
		return fmt.Sprint("its cause is not ", c.Cause)
	case overview && c.Follows != p.follows:
		return fmt.Sprintf("it is not due to %q", c.Follows)
	}
	return ""
}

// judgePlots checks the overview, and each service's changes. If the models are all there, it checks the value that its page names too.
func (s *site) judgePlots(all map[string]plot, withModels bool) {
	s.t.Helper()
	overview := s.changes(0, plotMinutes)
	for service, p := range all {
		own, named := s.card(service, p.slow)
		listed := slices.DeleteFunc(slices.Clone(overview), func(c change) bool { return c.Service != service })
		if wrong := p.wrong(own, false); wrong != "" {
			s.t.Errorf("%s (models: %t) has %q: %s", service, withModels, told(own), wrong)
		} else if wrong := p.wrong(listed, true); wrong != "" {
			s.t.Errorf("%s (models: %t) has %q on the overview: %s", service, withModels, told(listed), wrong)
		}
		if got := (cause{named.Key, named.Value}); !p.marksTheSame(got) && (withModels || got != cause{} || p.cause.Key == span.DimVersion) {
			s.t.Errorf("%s (models: %t) is blamed on %+v, and not on %v", service, withModels, named.Finding, p.cause)
		} else if got != (cause{}) && named.UsualErrorRate > 0.05 {
			s.t.Errorf("%s (models: %t): the other spans are said to fail %.3f", service, withModels, named.UsualErrorRate)
		}
	}
}

func (s *site) awaitRegions(done func(query.Region) bool) {
	s.t.Helper()
	s.await(func() bool {
		return !slices.ContainsFunc(get[struct{ Regions []query.Region }](s, "/ui/api/status").Regions, func(r query.Region) bool { return !done(r) })
	})
}

// Q70, Q71, Q72, Q73, Q75
func TestADrawnIncidentHasItsCauseAndItsStart(t *testing.T) {
	testenv.Long(t)
	for seed := *firstSeed; seed < *firstSeed+*truthSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var retain, minutesCut atomic.Int64
			s := siteOf(t, querytest.New(t, ledger.Config{
				Now: func() time.Time { return at(plotMinutes + int(minutesCut.Load())).Add(30 * time.Second) },
				Limits: func(context.Context) (ledger.Limits, error) {
					return ledger.Limits{RetainModels: time.Duration(retain.Load())}, nil
				},
			}))
			random := rand.New(rand.NewPCG(seed, 0))
			all := withCallsAbroad(random, plots(random))
			s.stage(seed, all)
			s.judgePlots(all, true)

			// The models of every incident's start expire. A restart empties the caches.
			kept := 4 + random.IntN(6)
			retain.Store(int64(time.Duration(kept) * time.Minute))
			s = siteOf(t, s.Restart())
			s.awaitRegions(func(r query.Region) bool { return !r.ModelsFrom.Before(at(plotMinutes - kept)) })
			s.judgePlots(all, false)

			// Then every link is cut.
			for _, region := range plotRegions {
				if _, err := s.Ledger.Heard(t.Context(), region, link.Status{}); err != nil {
					t.Fatal(err)
				}
			}
			s.awaitRegions(func(r query.Region) bool { return r.Heartbeat != nil })
			for minutes, want := range [][]string{{}, plotRegions} {
				minutesCut.Store(int64(minutes))
				for _, service := range []string{"", "steady"} {
					if got := get[changesAnswer](s, route("changes", 0, plotMinutes+1+minutes, "service", service)); !slices.Equal(got.Unknown, want) {
						t.Errorf("after a cut of %d minutes, the unknown regions of %q are %q", minutes, service, got.Unknown)
					}
				}
			}
		})
	}
}
