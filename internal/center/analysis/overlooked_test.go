package analysis

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/span"
)

func (s *site) followed(from, to int) (got []string) {
	for _, c := range s.page(from, to).Changes {
		got = append(got, c.Service+"<"+c.Follows)
	}
	return got
}

func TestTheOverviewListsADeadOrHangingServiceBeforeItsCallers(t *testing.T) {
	answered := flow{Service: "bank", Operation: "pay", Takes: 10 * ms}
	call := func(service string, failing float64, takes time.Duration, server ...flow) flow {
		client := flow{Service: service, Operation: "pay", Kind: span.KindClient, Takes: takes, Failing: failing, Attrs: map[string]string{"peer.service": "bank"}, Calls: server}
		return flow{Service: service, Operation: "GET /", PerSecond: 4, Takes: ms, Failing: failing, Calls: []flow{client}}
	}
	for name, c := range map[string]struct {
		then func(service string) flow
		want []string
	}{
		"its other caller is served well": {func(s string) flow {
			f := call(s, 1, 10*ms)
			if s == "till" {
				f = call(s, 0, ms, answered)
			}
			return f
		}, []string{"cart<", "bank<"}},
		"its other caller does not wait for an answer": {func(s string) flow { return call(s, map[string]float64{"cart": 1}[s], 11*ms) }, []string{"bank<", "cart<bank"}},
		"refused":   {func(s string) flow { return call(s, 1, 10*ms) }, []string{"bank<", "cart<bank", "till<bank"}},
		"timed out": {func(s string) flow { return call(s, 1, 900*ms) }, []string{"bank<", "cart<bank", "till<bank"}},
		"hanging": {func(s string) flow { return call(s, 1, ms, flow{Service: "bank", Operation: "pay", Takes: 900 * ms}) },
			[]string{"bank<", "cart<bank", "till<bank"}},
		"not called, as its callers fail first": {func(s string) flow {
			return flow{Service: s, Operation: "GET /", PerSecond: 4, Takes: 12 * ms, Failing: 1}
		},
			[]string{"cart<", "till<", "bank<"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.play("r1", 16, func(m float64) (all []flow) {
				for _, service := range []string{"cart", "till"} {
					all = append(all, when(m, 8, never, c.then(service), call(service, 0, ms, answered)))
				}
				return all
			})
			if got := s.followed(0, 16); !slices.Equal(got, c.want) {
				t.Errorf("the overview has %q, want %q", got, c.want)
			}
		})
	}
}

func TestAServiceThatIsDeadInOneRegionIsTheCulpritThoughItServesInAnother(t *testing.T) {
	s := newSite(t)
	for _, at := range []struct {
		region, caller string
		dies           float64
	}{{"r1", "cart", 8}, {"r2", "till", never}} {
		s.play(at.region, 16, func(m float64) []flow {
			failing, server := when(m, at.dies, never, 1.0, 0), when(m, at.dies, never, nil, []flow{{Service: "bank", Operation: "pay", Takes: 10 * ms}})
			client := flow{Service: at.caller, Operation: "pay", Kind: span.KindClient, Takes: ms, Failing: failing, Attrs: map[string]string{"peer.service": "bank"}, Calls: server}
			return []flow{{Service: at.caller, Operation: "GET /", PerSecond: 4, Takes: ms, Failing: failing, Calls: []flow{client}}}
		})
	}
	if got := s.followed(0, 16); !slices.Equal(got, []string{"bank<", "cart<bank"}) {
		t.Errorf("the overview has %q", got)
	}
}

func TestAWorkerThatOnceServedARequestIsStillJudgedByItsJobs(t *testing.T) {
	for name, then := range map[string]flow{"fails": {PerSecond: 5, Failing: 0.8}, "stops": {}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.play("r1", 24, func(m float64) []flow {
				job := when(m, 14, never, then, flow{PerSecond: 5})
				job.Service, job.Operation, job.Kind, job.Takes = "worker", "job", span.KindInternal, ms
				return append(quiet(m), job, flow{Service: "worker", Operation: "GET /healthz", PerSecond: when(m, 2, 2.01, 1.0, 0), Takes: ms})
			})
			for _, found := range [][]change{s.changes(8, 24), s.changes(8, 24, "service", "worker")} {
				if len(found) != 1 || minuteOf(found[0].Start) != 14 || found[0].Served {
					t.Errorf("the changes are %q", told(found))
				}
			}
		})
	}
}

func TestAWorkersJobsAreJudgedAfterItsHealthChecksHaveStopped(t *testing.T) {
	s := newSite(t)
	s.play("r1", 30, func(m float64) []flow {
		job := flow{Service: "shop", Operation: "job", Kind: span.KindInternal, PerSecond: 5, Takes: ms, Failing: when(m, 22, never, 0.8, 0)}
		return append(shop(when(m, 12, never, 0, 10.0), ms, 0), job)
	})
	for _, found := range [][]change{s.changes(17, 30), s.changes(17, 30, "service", "shop")} {
		if len(found) == 0 || found[0].Served || minuteOf(found[0].Start) != 22 {
			t.Errorf("the changes are %q", told(found))
		}
	}
}

func TestAServiceThatStoppedServingBeforeTheRangeIsListedOnce(t *testing.T) {
	for _, jobs := range []float64{0, 5} {
		s := newSite(t)
		s.play("r1", 24, func(m float64) []flow {
			job := flow{Service: "shop", Operation: "job", Kind: span.KindInternal, PerSecond: when(m, 10, never, jobs, 5), Takes: ms}
			return append(shop(when(m, 10, never, 0, 10.0), ms, 0), job, flow{Service: "calm", Operation: "GET /", PerSecond: 1, Takes: ms})
		})
		if found := s.changes(16, 24, "service", "shop"); len(found) != 1 || !found[0].Served || minuteOf(found[0].Start) != 10 {
			t.Errorf("with %v jobs a second, the changes are %q", jobs, told(found))
		}
	}
}

// A clock of milliseconds gives most quick requests no duration, and the others one.
func TestRequestsThatTookNoTimeCanGetSlow(t *testing.T) {
	for _, ticks := range []float64{0, 0.02, 0.25, 0.5} {
		t.Run(fmt.Sprint(ticks), func(t *testing.T) {
			s := newSite(t)
			s.play("r1", 40, func(m float64) []flow {
				return when(m, 32, never, shop(10, 50*ms, 0), append(shop(10*(1-ticks), 0, 0), shop(10*ticks, ms, 0)...))
			})
			if found := s.changes(0, 40); len(found) != 1 || minuteOf(found[0].Start) != 32 {
				t.Errorf("the changes are %q", told(found))
			}
		})
	}
}

// Q63
func TestTheOverviewKeepsTheCulpritOfMoreCallersThanItLists(t *testing.T) {
	for name, then := range map[string][]flow{"dead": nil, "failing": {{Service: "bank", Operation: "pay", Takes: 10 * ms, Failing: 1}}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.playWindows(14, func(minute int) (all []flow) {
				failing, server := 0.0, []flow{{Service: "bank", Operation: "pay", Takes: 10 * ms}}
				if minute >= 8 {
					failing, server = 1, then
				}
				for i := range 2*maxChanges + 10 {
					service := fmt.Sprint("app", i)
					client := flow{Service: service, Operation: "pay", Kind: span.KindClient, Takes: ms, Failing: failing, Attrs: map[string]string{"peer.service": "bank"}, Calls: server}
					all = append(all, flow{Service: service, Operation: "GET /", PerSecond: 20, Takes: ms, Failing: failing, Calls: []flow{client}})
				}
				return all
			})
			got := s.followed(0, 14)
			if len(got) != maxChanges || got[0] != "bank<" || slices.ContainsFunc(got[1:], func(c string) bool { return !strings.HasSuffix(c, "<bank") }) {
				t.Errorf("the overview has %q", got)
			}
		})
	}
}

// routeFlows returns requests that state only their paths, each with an id of its own.
func routeFlows(routes, minute int, change func(route int, f *flow)) (all []flow) {
	for route := range routes {
		for id := range 4 {
			f := flow{Service: "shop", Operation: "GET", PerSecond: 10, Takes: 10 * ms, Attrs: map[string]string{"url.path": fmt.Sprintf("/r%c/%d", 'a'+route, 1000+4*minute+id)}}
			change(route, &f)
			all = append(all, f)
		}
	}
	return all
}

// Q64
func TestARouteThatIsDerivedFromPathsIsBlamed(t *testing.T) {
	s := newSite(t)
	s.playWindows(24, func(minute int) []flow {
		return routeFlows(26, minute, func(route int, f *flow) {
			if f.Failing = 0.15; route == 2 && minute >= 14 {
				f.Failing = 1
			}
		})
	})
	if found := s.changes(0, 24); len(found) != 1 || minuteOf(found[0].Start) != 14 || found[0].Cause != (cause{span.DimRoute, "/rc/{id}"}) {
		t.Errorf("the changes are %q", told(found))
	}
}

// Q64
func TestDerivedRoutesAreRanked(t *testing.T) {
	for _, requests := range []float64{10, 1000} {
		s := newSite(t)
		s.playWindows(3, func(minute int) []flow {
			return routeFlows(4, minute, func(route int, f *flow) {
				if f.PerSecond = requests; route == 1 {
					f.Failing = 1
				} else if route == 2 {
					f.Takes *= 10
				}
			})
		})
		failing, slow := s.suspects(3)
		for want, got := range map[string][]suspect{"/rb/{id}": failing, "/rc/{id}": slow} {
			got = slices.DeleteFunc(got, func(s suspect) bool { return s.Key != span.DimRoute })
			if len(got) != 1 || got[0].Value != want || float64(got[0].Spans) != 12*requests {
				t.Errorf("with %v requests, the routes are %+v, want %s", requests, got, want)
			}
		}
	}
}
