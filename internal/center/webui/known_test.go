package webui

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// failing returns what Attributes says of a value of the service shop.
func (s *site) failing(value string, minutes int) values.Finding {
	s.t.Helper()
	found := get[struct{ Failing []values.Finding }](s, route("attributes", 0, minutes, "service", "shop")).Failing
	i := slices.IndexFunc(found, func(f values.Finding) bool { return f.Value == value })
	if i < 0 {
		s.t.Fatalf("%s is not among %+v", value, found)
	}
	return found[i]
}

func TestAttributesWeighSampledSpans(t *testing.T) {
	testenv.KnownBug(t, "I2")
	s := newSite(t)
	s.play("r1", 2, func(float64) []flow { // every failure is kept, and one in 16 successes
		kept := func(name string, rate float64) flow {
			f := tenant(name, rate, 0)
			f.Attrs[span.DimSampling] = "f"
			return f
		}
		return []flow{tenant("acme", 8, 1), kept("acme", 4), kept("birch", 20)}
	})
	want := 8.0 / (8 + 4*16)
	if got := s.failing("acme", 2).ErrorRate; !near(got, want, 0.05) {
		t.Errorf("%.3f of acme's requests fail, and Attributes says %.3f", want, got)
	}
}

func TestALongIncidentKeepsItsStart(t *testing.T) {
	testenv.KnownBug(t, "I5")
	s := newSite(t)
	script := func(m float64) []flow {
		return []flow{tenant("large", 8, 0.02), tenant("small", 0.4, when(m, 12, never, 0.3, 0.02))}
	}
	for minute := 0; minute < 130; minute++ {
		s.Play("r7", at(0), minute, minute+1, script) // the name seeds the chance; one in three draws shows it
		for _, c := range s.changes(minute+1-60, minute+1, "service", "shop") {
			if minute > 60 && c.Start.After(at(25)) && !c.Roughly {
				t.Fatalf("nothing changed after minute 12, and in minute %d the page has %+v", minute+1, c)
			}
		}
	}
}

func TestAnIncidentSoonAfterAServiceStartsIsListed(t *testing.T) {
	testenv.KnownBug(t, "I6")
	s := newSite(t)
	s.play("r1", 24, func(m float64) []flow {
		return shop(when(m, 10, never, 40.0, 0), ms, when(m, 12.2, never, 0.17, 0.002))
	})
	got := get[changesAnswer](s, route("changes", 0, 24, "service", "shop"))
	if got.Judged && !slices.ContainsFunc(got.Changes, func(c change) bool { return slices.Contains(measuresOf(c.Shifts), "errors") }) {
		t.Errorf("errors rose from 0.2%% to 17%%, and the answer is %+v", got)
	}
}

func TestLateSpansAreStillFillingAfterAnOutage(t *testing.T) {
	testenv.KnownBug(t, "I7")
	s := newSite(t)
	deliver := func(minute int) { // all spans come a window late
		var traces []querytest.Trace
		for i := range 300 {
			traces = append(traces, querytest.Call(uint64(minute<<20+i+1), "pay", at(minute-1).Add(time.Second), ms, span.StatusOK))
		}
		s.Deliver("r1", spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, traces...)})
	}
	for minute := range 10 {
		deliver(minute)
	}
	for _, now := range []int{10, 12} {
		if now > 10 {
			s.Outage("r1", at(0), 10, 11)
			deliver(11)
		}
		c := get[charts](s, route("series", 0, now, "service", "back")).Total
		if last := c.Rate[now-1]; last != nil && !c.Partial[now-1] {
			t.Errorf("in minute %d, the newest window's spans are yet to come, and it is drawn as a whole one at %v/s", now, *last)
		}
	}
}

func TestAttributesAndByValueGiveOneErrorRate(t *testing.T) {
	testenv.KnownBug(t, "I9")
	s := newSite(t)
	s.play("r1", 2, func(float64) []flow {
		acme, birch := tenant("acme", 20, 0.3), tenant("birch", 20, 0)
		for _, f := range []*flow{&acme, &birch} {
			f.Calls = []flow{{Service: "shop", Operation: "step", Kind: span.KindInternal, Takes: ms, Attrs: f.Attrs}}
		}
		return []flow{acme, birch}
	})
	if got := s.failing("acme", 2).ErrorRate; !near(got, 0.3, 0.15) {
		t.Errorf("0.3 of acme's requests fail, and Attributes says %.3f", got)
	}
}

func TestByValueHasARowForSpansWithoutTheKey(t *testing.T) {
	testenv.KnownBug(t, "I10")
	s := newSite(t)
	s.play("r1", 2, func(float64) []flow { return append(shop(5, ms, 1), tenant("acme", 10, 0), tenant("birch", 10, 0)) })
	var errors uint64
	for _, r := range get[byValue](s, route("values", 0, 2, "service", "shop", "key", "tenant")).Rows {
		errors += r.Errors
	}
	if errors != 600 {
		t.Errorf("the rows have %d of 600 errors", errors)
	}
}

func TestAStoppedServiceHasNoRate(t *testing.T) {
	testenv.KnownBug(t, "I12")
	s := newSite(t)
	s.play("r1", 24, func(m float64) []flow { return shop(when(m, 10.5, never, 0, 40.0), ms, 0) })
	found := s.changes(0, 24, "service", "shop")
	if len(found) != 1 || found[0].Shifts[0].After != 0 {
		t.Errorf("it stopped, and the changes are %+v", found)
	}
}

func TestASearchFindsAValueThatEndsInASpace(t *testing.T) {
	testenv.KnownBug(t, "I15")
	s := newSite(t)
	s.play("r1", 1, func(float64) []flow { return []flow{tenant("acme ", 5, 1), tenant("acme", 5, 0)} })
	found := get[struct{ Traces []summary }](s, route("traces", 0, 1, "service", "shop", "key", "tenant", "value", s.failing("acme ", 1).Value)).Traces
	if !slices.ContainsFunc(found, func(one summary) bool { return one.Errors > 0 }) {
		t.Errorf("all of that value's traces fail, and none of the %d that are found does", len(found))
	}
}

func TestASearchByTheDurationShownFindsItsSpans(t *testing.T) {
	testenv.KnownBug(t, "I17")
	s := newSite(t)
	s.Deliver("r1", spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, querytest.Call(1, "pay", at(0).Add(time.Second), 12*ms, span.StatusOK))})
	got := get[struct {
		Traces []summary
		Notes  []string
	}](s, route("traces", 0, 1, "service", "back", "min_duration", "12ms", "max_duration", "12ms"))
	if len(got.Traces)+len(got.Notes) == 0 {
		t.Error("a span took 12 ms, and a search from 12 ms to 12 ms says that none did")
	}
}
