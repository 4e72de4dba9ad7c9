package analysis

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/span"
)

// Q90
func TestANewServiceThatFailsFromItsFirstRequestIsListed(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.play("r1", 22, func(m float64) []flow {
		serve := func(service string, from, failing float64) flow {
			return flow{Service: service, Operation: "GET /", PerSecond: when(m, from, never, 2.0, 0), Takes: ms, Failing: failing}
		}
		return []flow{serve("always", 0, 1), serve("broken", 8.5, 1), serve("sound", 8.5, 0.05), serve("mended", 8.5, when(m, 0, 14, 1.0, 0))}
	})
	found := s.changes(0, 22)
	if len(found) != 2 || found[0].Service != "broken" || !found[0].End.IsZero() || found[1].Service != "mended" || minuteOf(found[1].End) != 14 {
		t.Fatalf("the changes are %+v", found)
	}
	for _, c := range slices.Concat(found, s.changes(16, 22, "service", "broken")) {
		if !c.New || minuteOf(c.Start) != 8 || c.Shifts[0].Measure != errorShare || c.Shifts[0].After != 1 {
			t.Errorf("the change is %+v", c)
		}
	}
}

// operations returns a service's three, of which the last has 30% of its requests and is changed as a test wants.
func operations(change func(last *flow)) []flow {
	flows := slices.Concat(shop(4, ms, 0), shop(3, ms, 0), shop(3, ms, 0))
	for i, name := range []string{"GET /", "GET /cart", "POST /pay"} {
		flows[i].Operation = name
	}
	change(&flows[2])
	return flows
}

// Q91
func TestAnOperationThatStopsIsAChangeUnlessItsRequestsMoved(t *testing.T) {
	for name, c := range map[string]struct {
		then   func(*flow)
		listed bool
	}{
		"it stops":                 {func(f *flow) { f.PerSecond = 0 }, true},
		"it is renamed":            {then: func(f *flow) { f.Operation = "POST /v2/pay" }},
		"another takes it over":    {then: func(f *flow) { f.Operation = "GET /" }},
		"it gets a bit less to do": {then: func(f *flow) { f.PerSecond = 2 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.play("r1", 20, func(m float64) []flow { return operations(when(m, 10, never, c.then, func(*flow) {})) })
			for _, from := range []int{0, 15} {
				found := s.changes(from, 20, "service", "shop")
				if c.listed != (len(found) > 0) || c.listed && (found[0].Operation != "POST /pay" || minuteOf(found[0].Start) != 10 || found[0].Shifts[0].After != 0) {
					t.Errorf("from minute %d, the changes are %+v", from, found)
				}
			}
		})
	}
}

// Q91
func TestAnOperationThatRefusesRequestsIsHitHardest(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.play("r1", 16, func(m float64) []flow {
		refused := when(m, 8, never, 2.1, 0)
		flows := operations(func(f *flow) { f.PerSecond -= refused })
		return append(flows, flow{Service: "shop", Operation: "POST /pay", PerSecond: refused, Takes: ms, Attrs: map[string]string{span.DimHTTPStatus: "429"}})
	})
	rows := slices.DeleteFunc(get[table](s, against("breakdown", 8, 16, "by", "operation")).Rows, func(r row) bool { return r.Harmed == 0 })
	if len(rows) != 1 || rows[0].Name != "POST /pay" || len(rows[0].Shifts) != 1 || rows[0].Shifts[0].Measure != refusedShare || !near(rows[0].Shifts[0].After, 0.7, 0.05) {
		t.Errorf("the operations that were harmed are %+v", rows)
	}
}

// Q92
func TestTroubleThatSpreadsIsComparedWithTheTimeBeforeItBeganAnywhere(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	for region, start := range map[string]float64{"r1": 8, "r2": 14, "r3": 20} {
		s.play(region, 26, func(m float64) []flow { return shop(5, ms, when(m, start, never, 0.2, 0.005)) })
	}
	found := s.changes(0, 26, "service", "shop")
	if len(found) != 3 || slices.ContainsFunc(found, func(c change) bool { return c.Base.To.After(at(8)) }) {
		t.Errorf("the changes are %q", told(found))
	}
}

// Q73. The regions have no heartbeats here, as when those come but the models do not.
func TestRegionsThatAreAllOverdueAreUnknown(t *testing.T) {
	t.Parallel()
	for now, want := range map[int][]string{11: {}, 12: {}, 13: {"r1", "r2"}} {
		s := siteOf(t, querytest.New(t, ledger.Config{Now: func() time.Time { return at(now) }}))
		s.play("r1", 10, quiet)
		s.play("r2", 10, quiet)
		if got := get[changesAnswer](s, route("changes", 0, now)); !slices.Equal(got.Unknown, want) {
			t.Errorf("in minute %d, the unknown regions are %q", now, got.Unknown)
		}
		if got := get[changesAnswer](s, route("changes", 0, 10)); len(got.Unknown) > 0 {
			t.Errorf("in minute %d, a range that they delivered is unknown in %q", now, got.Unknown)
		}
	}
}

// Q70, Q71
func TestAValueIsComparedWithTheOthers(t *testing.T) {
	for _, c := range []struct{ failing, passing, minutes float64 }{{7243, 350, 10}, {42, 122, 14}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.play("r1", int(c.minutes), func(float64) []flow {
				return []flow{tenant("bad", c.failing/c.minutes/60, 1), tenant("good", c.passing/c.minutes/60, 0)}
			})
			if failing, _ := s.suspects(int(c.minutes)); len(failing) != 1 || failing[0].Value != "bad" || failing[0].Evidence < 25 || failing[0].UsualErrorRate != 0 {
				t.Errorf("the failing values are %+v", failing)
			}
		})
	}
}

// Q70. The service states no version, so only the models can tell that the value is new.
func TestAValueThatReachesEveryRequestIsComparedWithTheTimeBefore(t *testing.T) {
	for name, c := range map[string]struct {
		comes  float64
		blamed bool
	}{"it brings the failures": {8, true}, "it had run well": {5, false}, "the failures came first": {11, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.play("r1", 18, func(m float64) []flow {
				flows := shop(4, ms, when(m, 8, never, 0.3, 0.003))
				flows[0].Attrs = map[string]string{"container.image.tag": when(m, c.comes, never, "new", "old")}
				return flows
			})
			failing := get[causes](s, against("attributes", 8, 18)).Failing
			if c.blamed != (len(failing) > 0) || c.blamed && (failing[0].Value != "new" || !failing[0].New || failing[0].UsualErrorRate > 0.01) {
				t.Errorf("the failing values are %+v", failing)
			}
		})
	}
}

// Q70
func TestABadCanaryIsNewsWhenItIsRolledOut(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.play("r1", 18, func(m float64) []flow {
		rolled := when(m, 8, never, 9.0, 0)
		return []flow{version("v1", 9.7-rolled, 0.003), version("v2", 0.3+rolled, 0.3)}
	})
	if found := s.changes(0, 18); len(found) != 1 || found[0].Cause.Value != "v2" || found[0].Shifts[0].Before > 0.02 {
		t.Errorf("the changes are %+v", found)
	}
	if failing := get[causes](s, against("attributes", 8, 18)).Failing; len(failing) != 1 || failing[0].Value != "v2" || failing[0].Standing {
		t.Errorf("the failing values are %+v", failing)
	}
}

// Q93. A service may be quicker while a callee is dead, and is no worse off when that one is back.
func TestLatencyThatReturnsToWhatItWasIsNoChange(t *testing.T) {
	for _, dip := range [][2]float64{{6.4, 11}, {10, 14}, {8.2, 12.7}} {
		t.Run(fmt.Sprint(dip), func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.play("r1", 22, func(m float64) []flow { return shop(5, when(m, dip[0], dip[1], 1900*time.Microsecond, 3*ms), 0) })
			for _, to := range []int{16, 22} {
				if found := s.changes(0, to); len(found) > 0 {
					t.Errorf("up to minute %d, the changes are %q", to, told(found))
				}
			}
		})
	}
}
