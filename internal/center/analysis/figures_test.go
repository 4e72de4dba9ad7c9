package analysis

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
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

func TestAnIncidentSoonAfterAServiceStartsIsListed(t *testing.T) {
	s := newSite(t)
	s.play("r1", 24, func(m float64) []flow {
		return shop(when(m, 10, never, 40.0, 0), ms, when(m, 12.2, never, 0.17, 0.002))
	})
	got := get[changesAnswer](s, route("changes", 0, 24, "service", "shop"))
	if !slices.ContainsFunc(got.Changes, func(c change) bool { return slices.Contains(measuresOf(c.Shifts), "errors") }) {
		t.Errorf("errors rose from 0.2%% to 17%%, and the answer is %+v", got)
	}
}

func TestLateSpansAreStillFillingAfterAnOutage(t *testing.T) {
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
	s := newSite(t)
	s.play("r1", 24, func(m float64) []flow { return shop(when(m, 10.5, never, 0, 40.0), ms, 0) })
	found := s.changes(0, 24, "service", "shop")
	if len(found) != 1 || found[0].Shifts[0].After != 0 {
		t.Errorf("it stopped, and the changes are %+v", found)
	}
}

func TestASearchFindsAValueThatEndsInASpace(t *testing.T) {
	s := newSite(t)
	s.play("r1", 1, func(float64) []flow { return []flow{tenant("acme ", 5, 1), tenant("acme", 5, 0)} })
	found := get[struct{ Traces []summary }](s, route("traces", 0, 1, "service", "shop", "key", "tenant", "value", s.failing("acme ", 1).Value)).Traces
	if !slices.ContainsFunc(found, func(one summary) bool { return one.Errors > 0 }) {
		t.Errorf("all of that value's traces fail, and none of the %d that are found does", len(found))
	}
}

func TestCallTreesWeighSampledTrees(t *testing.T) {
	for th, weight := range map[string]float64{"f": 16, "4": 4.0 / 3} {
		s := newSite(t)
		s.play("r1", 2, func(float64) []flow {
			return []flow{
				{Service: "shop", Operation: "GET /", PerSecond: 8, Takes: 250 * ms, Failing: 1},
				{Service: "shop", Operation: "GET /", PerSecond: 4, Takes: 10 * ms, Attrs: map[string]string{span.DimSampling: th}},
			}
		})
		got := get[trees](s, route("trees", 0, 2, "service", "shop"))
		total := get[table](s, route("breakdown", 0, 2, "service", "shop", "by", "region")).Total
		failing, top := 8/(8+4*weight), got.Paths[0].Now
		if mean := (failing*250 + (1-failing)*10) * float64(ms); !near(got.Now.Mean, mean, 0.1) || !near(top.Critical, got.Now.Mean, 0.01) || !got.Now.Estimated {
			t.Errorf("th %s: a request takes %.0f ns, and the answer is %+v with %+v", th, mean, got.Now, top)
		}
		failed := got.Shapes[slices.IndexFunc(got.Shapes, func(s shape) bool { return s.Paths[0].Now.Errors > 0 })]
		if !near(share(top.Errors, top.Count), failing, 0.01) || !near(failed.Share, failing, 0.01) || got.Now.Trees != total.Count {
			t.Errorf("th %s: %.3f of %d trees fail, and the answer is %+v, %+v and a share of %.3f", th, failing, total.Count, got.Now, top, failed.Share)
		}
	}
}

func TestAValueThatIsOnlySampledOtherwiseIsNoCause(t *testing.T) {
	s := newSite(t)
	s.play("r1", 2, func(float64) []flow { // a ninth of each tenant's requests fail
		kept := tenant("acme", 4, 0)
		kept.Attrs[span.DimSampling] = "f"
		return []flow{tenant("acme", 8, 1), kept, tenant("birch", 8, 1), tenant("birch", 64, 0)}
	})
	if got := get[struct{ Failing []suspect }](s, route("attributes", 0, 2, "service", "shop")).Failing; slices.ContainsFunc(got, func(f suspect) bool { return f.Key == "tenant" }) {
		t.Errorf("the causes are %+v", got)
	}
}

func TestAValueOfTheCallsMadeIsStillACause(t *testing.T) {
	s := newSite(t)
	s.play("r1", 2, func(float64) (flows []flow) {
		for shard, failing := range []float64{0, 0.5} {
			call := flow{Service: "shop", Operation: "SELECT", Kind: span.KindClient, Takes: ms, Failing: failing, Attrs: map[string]string{"shard": fmt.Sprint("s", shard)}}
			flows = append(flows, flow{Service: "shop", Operation: "GET /", PerSecond: 10, Takes: ms, Calls: []flow{call}})
		}
		return flows
	})
	if got := get[struct{ Failing []suspect }](s, route("attributes", 0, 2, "service", "shop", "role", "served")).Failing; len(got) != 1 || got[0].Value != "s1" || !got[0].AllSpans {
		t.Errorf("the causes are %+v", got)
	}
}

func TestAProfileHasAllItsFunctions(t *testing.T) {
	const functions = 400
	s := newSite(t)
	s.play("r1", 1, func(float64) (flows []flow) {
		for i := range functions {
			flows = append(flows, flow{Service: "shop", Stack: fmt.Sprint("work", i), Cores: 0.1})
		}
		return flows
	})
	if got := len(get[flame](s, route("profile", 0, 1, "service", "shop")).Functions); got != functions {
		t.Errorf("it has %d of %d", got, functions)
	}
}

// The tenant is far quicker than the others for most of the range, which no model records.
func TestAValueThatIsSlowAtTimesHasTheSlowdownOfThoseTimes(t *testing.T) {
	const minutes = 26
	s := newSite(t)
	s.playWindows(minutes, func(minute int) (flows []flow) {
		for id := range 5 {
			flows = append(flows, slowTenant(id, 40, id == 0 && minute < 6))
		}
		if minute >= 6 {
			flows[0].Takes /= 10
		}
		return flows
	})
	if _, slow := s.suspects(minutes); len(slow) == 0 || slow[0].Value != "t0" || !near(slow[0].WhenSlow, 10, 0.1) || !near(slow[0].SlowShare, 6.0/minutes, 1e-9) {
		t.Errorf("the slow values are %+v", slow)
	}
}

func TestCallsThatNoSpanAnsweredHaveTheirCallersDurations(t *testing.T) {
	s := newSite(t)
	s.play("r1", 8, func(m float64) []flow {
		call := flow{Service: "shop", Operation: "charge", Kind: span.KindClient, Takes: 400 * ms, Failing: 1, Attrs: map[string]string{"peer.service": "pay"}}
		if m < 4 {
			call.Takes, call.Failing, call.Calls = ms, 0, []flow{{Service: "pay", Operation: "charge", Takes: 20 * ms}}
		}
		return []flow{{Service: "shop", Operation: "GET /", PerSecond: 2, Takes: ms, Calls: []flow{call}}}
	})
	if r := get[table](s, against("breakdown", 4, 8, "by", "callee")).Rows[0]; r.Name != "pay" || r.Role != "" || !near(float64(*r.P50), 400e6, 0.1) {
		t.Errorf("timeouts of 400 ms read as %+v", r)
	}
	if r := get[table](s, route("breakdown", 0, 8, "service", "shop", "by", "callee")).Rows[0]; r.Untimed != 0.5 {
		t.Errorf("half of the calls were answered: %+v", r)
	}
}
