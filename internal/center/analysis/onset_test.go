package analysis

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/testenv"
)

// pageAnswer is the route of changes as a page reads it.
type pageAnswer struct {
	Changes []struct {
		Service, Follows string
		Start, End       time.Time
		Roughly          bool
		Base             interval
		Cause            cause
		Regions          []string
		Shifts           []shift
	}
	Comparison struct {
		Focus, Base interval
		Since       time.Time
		Regions     []string
	}
}

func (s *site) page(from, to int, more ...any) pageAnswer {
	return get[pageAnswer](s, route("changes", from, to, more...))
}

func TestAChangeBeginsAtOneTimeInEveryRange(t *testing.T) {
	testenv.Long(t)
	const onset, over, now = 37, 171, 330
	for name, script := range map[string]func(bad bool) []flow{
		"slower":  func(bad bool) []flow { return shop(2, map[bool]time.Duration{false: 20 * ms, true: 60 * ms}[bad], 0) },
		"failing": func(bad bool) []flow { return shop(2, ms, map[bool]float64{false: 0.01, true: 0.2}[bad]) },
		"a tenant fails": func(bad bool) []flow {
			return []flow{tenant("large", 4, 0.03), tenant("small", 0.3, map[bool]float64{false: 0.03, true: 0.5}[bad])}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.play("r1", now, func(m float64) []flow { return script(onset <= m && m < over) })
			for _, r := range [][2]int{{onset - 2, onset + 1}, {onset, onset + 2}, {0, 60}, {60, 120}, {100, 160}, {150, 155}, {0, now}, {-5000, now}} {
				for _, service := range []string{"", "shop"} {
					found, end := s.page(r[0], r[1], "service", service).Changes, time.Time{}
					if r[1] > over {
						end = at(over)
					}
					if len(found) != 1 || !found[0].Start.Equal(at(onset)) || found[0].Roughly || !found[0].End.Equal(end) {
						t.Errorf("minutes %v of service %q have %+v", r, service, found)
					}
				}
			}
			if found := s.page(onset-10, onset).Changes; len(found) > 0 {
				t.Errorf("a range that ends before it has %+v", found)
			}
		})
	}
}

func TestABaselineLiesWithinItsServicesLife(t *testing.T) {
	testenv.Long(t)
	const born, onset, now = 49.5, 62, 160
	s := newSite(t)
	s.play("r1", now, func(m float64) []flow {
		other := flow{Service: "other", Operation: "GET /", PerSecond: 0.1, Takes: ms}
		return append(shop(when(m, born, never, 2.0, 0), when(m, onset, never, 80*ms, 20*ms), 0), other)
	})
	steady := func(base interval, more ...any) {
		t.Helper()
		path := route("breakdown", onset, now, "service", "shop", "by", "operation", "base_from", base.From.Unix(), "base_to", base.To.Unix())
		if r := get[table](s, path).Rows[0]; r.Before == nil || *r.Before.Rate != 2 || *r.Rate != 2 {
			t.Errorf("%v: the baseline is %v, and the row %+v", more, base, r)
		}
	}
	for _, service := range []string{"", "shop"} {
		found := s.page(now-60, now, "service", service).Changes
		if len(found) != 1 || !found[0].Start.Equal(at(onset)) || !found[0].Shifts[0].isLatency() {
			t.Fatalf("service %q has %+v", service, found)
		}
		steady(found[0].Base)
	}
	for _, wish := range [][]any{{"since", at(onset + 9).Unix()}, {"base_from", at(20).Unix(), "base_to", at(60).Unix()}} {
		if base := s.page(20, now, append(wish, "service", "shop")...).Comparison.Base; !base.From.Equal(at(50)) {
			t.Errorf("%v: the baseline is %v", wish, base)
		} else {
			steady(base, wish...)
		}
	}
}

// calling returns a request to front, which calls back for so many of them.
func calling(perSecond float64, back flow) flow {
	return flow{Service: "front", Operation: "GET /", PerSecond: perSecond, Takes: ms, Calls: []flow{back}}
}

func TestEachServiceHasItsOwnOnset(t *testing.T) {
	s := newSite(t)
	s.play("r1", 30, func(m float64) []flow {
		back := flow{Service: "back", Operation: "read", Takes: when(m, 18, never, 90*ms, 5*ms), Failing: when(m, 10, never, 0.3, 0)}
		return []flow{calling(3, back), {Service: "calm", Operation: "GET /", PerSecond: 1, Takes: ms}}
	})
	for _, c := range []struct {
		service       string
		around, since int
	}{{"back", 11, 10}, {"back", 9, 10}, {"back", 19, 18}, {"calm", 18, 18}} {
		got := s.page(0, 30, "service", c.service, "around", at(c.around).Unix()).Comparison
		if !got.Since.Equal(at(c.since)) || !got.Focus.From.Equal(at(c.since)) || !got.Base.To.Before(at(c.since)) {
			t.Errorf("%s, reached from a change in minute %d, compares %+v", c.service, c.around, got)
		}
	}
}

func TestAChangeHasTheFiguresOfItsTables(t *testing.T) {
	s := newSite(t)
	for _, region := range []string{"r1", "r2"} {
		s.play(region, 40, func(m float64) []flow { // it gets worse, so that each range has other figures
			return shop(3, when(m, 15.5, never, time.Duration(m)*ms, 7*ms), when(m, 15.5, never, m/100, 0.01))
		})
	}
	for _, r := range [][2]int{{0, 60}, {12, 22}, {25, 30}} {
		for _, filter := range [][]any{{}, {"region", "r1", "operation", "GET /"}} {
			filter = append(filter, "service", "shop")
			page := s.page(r[0], r[1], filter...)
			if len(page.Changes) == 0 {
				t.Fatalf("minutes %v, %v: no change", r, filter)
			}
			c := page.Changes[0]
			path := route("breakdown", max(c.Start.Minute(), r[0]), min(r[1], 40), append(filter, "by", "operation", "base_from", c.Base.From.Unix(), "base_to", c.Base.To.Unix())...)
			inTable := get[table](s, path).Rows[0].Shifts
			if slices.ContainsFunc(c.Shifts, func(s shift) bool { return !slices.Contains(inTable, s) }) {
				t.Errorf("minutes %v, %v: the change has %v, and the table %v", r, filter, c.Shifts, inTable)
			}
		}
	}
}

func TestTheOverviewListsACulpritBeforeItsCallers(t *testing.T) {
	s := newSite(t)
	s.play("r1", 16, func(m float64) []flow {
		// All of front's requests wait for the operation that is slow, which is a fifth of back's.
		slow := flow{Service: "back", Operation: "read", Takes: when(m, 8, never, 80*ms, 10*ms)}
		middle := flow{Service: "middle", Operation: "GET /", Takes: ms, Calls: []flow{slow}}
		return []flow{
			calling(4, middle), {Service: "back", Operation: "read", PerSecond: 16, Takes: 10 * ms},
			{Service: "apart", Operation: "GET /", PerSecond: 8, Takes: when(m, 8, never, 16*ms, 8*ms)},
		}
	})
	if got, want := s.followed(0, 16), []string{"apart<", "back<", "front<back", "middle<back"}; !slices.Equal(got, want) {
		t.Errorf("the overview has %q, want %q", got, want)
	}
}

func TestTheOverviewDatesNoVictimBeforeItsCulprit(t *testing.T) {
	s := newSite(t)
	s.play("r1", 16, func(m float64) []flow {
		front := calling(4, flow{Service: "back", Operation: "read", Takes: ms, Failing: when(m, 8, never, 0.3, 0)})
		front.Failing = when(m, 7, never, 0.2, 0) // a minute early, as chance can have it
		return []flow{front}
	})
	if got := s.page(0, 16).Changes; len(got) != 2 || got[1].Follows != "back" || !got[1].Start.Equal(at(8)) || !got[1].Roughly || got[0].Roughly {
		t.Errorf("the overview has %+v", got)
	}
}

// The tenant's failures hardly show in its service's own errors, whose evidence comes and goes.
func TestASlightChangeStaysListedAsItWas(t *testing.T) {
	testenv.Long(t)
	const onset = 12
	s, listed := newSite(t), ""
	for minute := range 110 {
		for _, region := range []string{"r1", "r2"} {
			s.Play(region, at(0), minute, minute+1, func(m float64) []flow {
				return []flow{tenant("large", 3, 0.04), tenant("small", 0.12, when(m, onset, never, 0.33, 0.04))}
			})
		}
		var now string
		for _, c := range s.page(minute+1-60, minute+1).Changes {
			if now += fmt.Sprint(c.Cause, c.Start, c.End, c.Regions); c.Start.Before(at(onset)) || len(c.Regions) != 2 {
				t.Fatalf("minute %d has %+v", minute, c)
			}
		}
		if minute > onset+20 && (now == "" || now != listed) {
			t.Fatalf("minute %d has %q, and the one before had %q", minute, now, listed)
		}
		listed = now
	}
}
