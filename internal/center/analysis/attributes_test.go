package analysis

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/span"
)

// playWindows delivers each minute's flows at once, so that a flow's rate is its number of requests.
func (s *site) playWindows(minutes int, flows func(minute int) []flow) {
	for minute := range minutes {
		all := flows(minute)
		s.Play("r1", at(0), minute, minute+1, func(m float64) []flow { return when(m, float64(minute), float64(minute)+0.01, all, nil) })
	}
}

func slowTenant(id int, requests float64, slow bool) flow {
	f := tenant(fmt.Sprint("t", id), requests, 0)
	f.Takes = map[bool]time.Duration{false: 10 * ms, true: 100 * ms}[slow]
	return f
}

func (s *site) suspects(minutes int) (failing, slow []suspect) {
	got := get[struct{ Failing, Slow []suspect }](s, route("attributes", 0, minutes, "service", "shop"))
	return got.Failing, got.Slow
}

func TestASlowdownIsOfAllAValuesSpans(t *testing.T) {
	s := newSite(t)
	s.playWindows(12, func(minute int) (flows []flow) {
		for id := range 10 {
			flows = append(flows, slowTenant(id, 20, id == 0 && minute%4 == 0))
		}
		return flows
	})
	if _, slow := s.suspects(12); len(slow) != 1 || slow[0].Spans != 240 || !near(slow[0].Slowdown, 1.78, 0.05) || !near(float64(slow[0].P99), 115e6, 0.2) {
		t.Errorf("the slow values are %+v", slow)
	}
}

func TestLikeTenantsAreNotBlamed(t *testing.T) {
	const minutes = 30
	random := rand.New(rand.NewPCG(1, 1))
	for name, flows := range map[string]func(int) []flow{
		"each has bad luck": func(minute int) (flows []flow) {
			for id := range 40 {
				flows = append(flows, slowTenant(id, 3, (id+minute)%15 == 0))
			}
			return flows
		},
		"quiet": func(int) (flows []flow) {
			for range 6 {
				f := slowTenant(random.IntN(8), 1, random.IntN(4) == 0)
				f.Failing = 0.2
				flows = append(flows, f)
			}
			return flows
		},
		"one at a time, with an outage": func(minute int) []flow {
			f := slowTenant(minute/2%8, 6, minute/2 == 9)
			f.Failing = when(float64(minute), 10, 12, 1.0, 0)
			return []flow{f}
		},
	} {
		s := newSite(t)
		s.playWindows(minutes, flows)
		if failing, slow := s.suspects(minutes); len(failing)+len(slow) > 0 {
			t.Errorf("%s: %d values are blamed, such as %+v", name, len(failing)+len(slow), slices.Concat(failing, slow)[0])
		}
	}
}

func TestTenantsThatAreSlowTogetherAreEachBlamed(t *testing.T) {
	const minutes = 26
	for tenants, culprits := range map[int]int{4: 2, 10: 3} {
		s := newSite(t)
		s.playWindows(minutes, func(minute int) (flows []flow) {
			for id := range tenants {
				flows = append(flows, slowTenant(id, 40, id < culprits && 12 <= minute && minute < 18))
			}
			return flows
		})
		if _, slow := s.suspects(minutes); len(slow) != culprits {
			t.Errorf("%d of %d tenants are slow, and these are blamed: %+v", culprits, tenants, slow)
		}
	}
}

func TestAQuietServicesCulpritIsFound(t *testing.T) {
	s, random := newSite(t), rand.New(rand.NewPCG(1, 1))
	s.playWindows(40, func(int) (flows []flow) {
		for range 6 {
			id := random.IntN(4)
			flows = append(flows, slowTenant(id, 1, id == 0))
		}
		return flows
	})
	if _, slow := s.suspects(40); len(slow) != 1 || slow[0].Value != "t0" || !near(slow[0].Slowdown, 10, 0.1) || slow[0].Evidence < 25 {
		t.Errorf("the slow values are %+v", slow)
	}
	s = newSite(t)
	s.playWindows(40, func(minute int) []flow {
		return []flow{tenant(fmt.Sprint("t", minute%4), 6, when(float64(minute%4), 0, 1, 1.0, 0))}
	})
	if failing, _ := s.suspects(40); len(failing) != 1 || failing[0].Value != "t0" || failing[0].UsualErrorRate != 0 {
		t.Errorf("the failing values are %+v", failing)
	}
}

func TestTheUsualErrorRateIsOfTheWholeRange(t *testing.T) {
	s := newSite(t)
	s.playWindows(10, func(minute int) []flow {
		// The other tenant fails a little, but not in the window that has the bad one.
		return []flow{tenant("good", 200, 0), tenant("good", when(float64(minute), 0, 2, 10.0, 0), 1), tenant("bad", when(float64(minute), 5, 6, 50.0, 0), 1)}
	})
	if failing, _ := s.suspects(10); len(failing) != 1 || !near(failing[0].UsualErrorRate, 20.0/2020, 1e-9) {
		t.Errorf("the failing values are %+v", failing)
	}
}

func TestAttributesCountARequestOnce(t *testing.T) {
	for inner, spans := range map[string]uint64{"GET /cart": 200, "GET /": 400} {
		s := newSite(t)
		s.playWindows(4, func(int) []flow {
			flows := []flow{tenant("good", 150, 0), tenant("bad", 50, 1)}
			for i, f := range flows {
				f.Operation = inner
				flows[i].Calls = []flow{f}
			}
			return flows
		})
		if failing, _ := s.suspects(4); len(failing) != 1 || failing[0].Spans != spans || failing[0].AllSpans != (spans == 400) {
			t.Errorf("with %q inside, the failing values are %+v", inner, failing)
		}
	}
}

func TestByValueOffersEveryKeyAndSaysWhatItLeavesOut(t *testing.T) {
	s := newSite(t)
	s.playWindows(8, func(minute int) (flows []flow) {
		for id := range 75 {
			flows = append(flows, tenant(fmt.Sprint(minute, "-", id), 4, 0))
		}
		if minute == 3 {
			flows[0].Attrs["throttle.reason"] = "quota"
		}
		return flows
	})
	if keys := get[struct{ Attributes []string }](s, route("keys", 0, 8, "service", "shop")).Attributes; !slices.Contains(keys, "throttle.reason") {
		t.Errorf("the keys are %q", keys)
	}
	if v := get[struct{ Omitted int }](s, route("values", 0, 8, "service", "shop", "key", "tenant")); v.Omitted != 600-maxValues {
		t.Errorf("%d values are said to be left out", v.Omitted)
	}
}

func TestASampledValuesErrorRateIsWeightedAndRoundedOnce(t *testing.T) {
	sampled := func(threshold string, flows ...flow) []flow {
		for _, f := range flows {
			f.Attrs[span.DimSampling] = threshold
		}
		return flows
	}
	s := newSite(t)
	s.playWindows(12, func(int) []flow { return sampled("4", tenant("a", 2, 0), tenant("a", 1, 1)) })
	if r := get[byValue](s, route("values", 0, 12, "service", "shop", "key", "tenant")).Rows[0]; !near(r.ErrorShare, 1.0/3, 1e-9) {
		t.Errorf("the row is %+v", r)
	}
	s = newSite(t)
	s.playWindows(20, func(minute int) []flow {
		m := float64(minute)
		failed := when(m, 10, never, when(m, 15, never, 16.0, 24), 0)
		return append(sampled(when(m, 15, never, "c", "0"), tenant("a", 40-failed, 0), tenant("a", failed, 1)), tenant("large", 600, 0))
	})
	found := s.changes(0, 20, "service", "shop")
	if i := slices.IndexFunc(found, func(c change) bool { return c.Cause.Value == "a" }); i < 0 || !near(found[i].Shifts[0].After, (24+4*16)/200.0, 1e-6) {
		t.Errorf("the changes are %q", told(found))
	}
}
