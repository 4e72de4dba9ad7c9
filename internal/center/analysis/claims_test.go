package analysis

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

type flow = querytest.Flow

const ms = time.Millisecond

// when returns then in the minutes [from, to), and else usually.
func when[T any](minute, from, to float64, then, usually T) T {
	if from <= minute && minute < to {
		return then
	}
	return usually
}

const never = 1e9

func shop(rate float64, takes time.Duration, failing float64) []flow {
	return []flow{{Service: "shop", Operation: "GET /", PerSecond: rate, Takes: takes, Failing: failing}}
}

func quiet(float64) []flow { return shop(10, 20*ms, 0.01) }

func (s *site) play(region string, minutes int, script querytest.Script) {
	s.Play(region, at(0), 0, minutes, script)
}

func (s *site) changes(from, to int, more ...any) []change {
	return get[changesAnswer](s, route("changes", from, to, more...)).Changes
}

// against is the route of a service's minutes [since, to), against those from 1 up to a minute before.
func against(name string, since, to int, more ...any) string {
	return route(name, since, to, append([]any{"service", "shop", "base_from", at(1).Unix(), "base_to", at(since - 1).Unix()}, more...)...)
}

func near(got, want, within float64) bool { return math.Abs(got/want-1) <= within }

func measuresOf(shifts []shift) (names []string) {
	for _, s := range shifts {
		names = append(names, s.Measure)
	}
	return names
}

func TestACutRegionIsUnknownNotGone(t *testing.T) {
	s := newSite(t)
	s.play("r1", 14, func(m float64) []flow { return shop(10, 20*ms, when(m, 8.5, 11, 0.3, 0.01)) })
	s.play("r2", 7, func(float64) []flow { return shop(10, 80*ms, 0.01) })

	regions := get[table](s, against("breakdown", 8, 14, "by", "region")).Rows
	if r2 := regions[1]; r2.Rate != nil || r2.Before != nil || len(r2.Shifts) > 0 {
		t.Errorf("the cut region's row is %+v", r2)
	}
	got := get[table](s, against("breakdown", 8, 14, "by", "operation"))
	if changed := measuresOf(got.Rows[0].Shifts); !slices.Equal(changed, []string{"errors"}) || !slices.Equal(got.Without, []string{"r2"}) {
		t.Errorf("what changed is %q, without %q", changed, got.Without)
	}
	found := s.changes(0, 14)
	if len(found) != 1 || !found[0].End.Equal(at(11)) || !slices.Equal(found[0].Regions, []string{"r1"}) || !slices.Equal(found[0].Unknown, []string{"r2"}) {
		t.Errorf("the changes are %+v", found)
	}
}

func TestTroubleIsNotOverWhenItsRegionFallsSilent(t *testing.T) {
	s := newSite(t)
	s.play("r1", 30, quiet)
	s.play("r2", 11, func(m float64) []flow { return shop(10, 20*ms, when(m, 8.5, never, 0.3, 0.01)) })
	for _, from := range []int{0, 25} {
		if found := s.changes(from, 30); len(found) != 1 || !found[0].End.IsZero() || !slices.Equal(found[0].Unknown, []string{"r2"}) {
			t.Errorf("from minute %d, the changes are %+v", from, found)
		}
	}
}

func TestARangeWithNothingDeliveredIsNotAsUsual(t *testing.T) {
	s := newSite(t)
	s.play("r1", 20, quiet)
	s.play("r2", 10, quiet)
	for _, service := range []string{"", "shop"} {
		if got := get[changesAnswer](s, route("changes", 15, 20, "region", "r2", "service", service)); got.Judged || !slices.Equal(got.Unknown, []string{"r2"}) {
			t.Errorf("the cut region alone: %+v", got)
		}
		if got := get[changesAnswer](s, route("changes", 15, 20, "service", service)); !got.Judged || !slices.Equal(got.Unknown, []string{"r2"}) {
			t.Errorf("both regions: %+v", got)
		}
	}
}

func TestAnOutageIsNotLessTraffic(t *testing.T) {
	s := newSite(t)
	s.play("r1", 8, quiet)
	s.Outage("r1", at(0), 8, 12)
	if found := s.changes(0, 12); len(found) > 0 {
		t.Errorf("during it, the changes are %+v", found)
	}
	s.Play("r1", at(0), 12, 14, quiet)
	if c := get[charts](s, route("series", 0, 14, "service", "shop")).Total; c.Rate[9] != nil || *c.Rate[12] != 10 {
		t.Errorf("the rates are %v and %v", c.Rate[9], *c.Rate[12])
	}
	for _, path := range []string{route("services", 0, 14), route("breakdown", 0, 14, "service", "shop", "by", "operation")} {
		if r := get[table](s, path).Rows[0]; *r.Rate != 10 || r.Count != 6000 {
			t.Errorf("%s: %d spans at %v", path, r.Count, *r.Rate)
		}
	}
	if r := get[table](s, route("services", 8, 12)); len(r.Rows) > 0 || !slices.Equal(r.Without, []string{"r1"}) {
		t.Errorf("of the outage alone: %+v", r)
	}
}

func TestAnIncompleteWindowGivesCountsButNoRate(t *testing.T) {
	s := newSite(t)
	s.play("r1", 3, quiet)
	w := querytest.Script(func(float64) []flow { return shop(1, ms, 0) }).Minute(t, "", at(0), 3)
	w.Notes = []spool.Note{{Reason: "refused", From: at(3), To: at(4)}}
	s.Deliver("r1", w)
	if r := get[table](s, route("services", 0, 4)).Rows[0]; *r.Rate != 10 || r.Count != 1860 {
		t.Errorf("%d spans at %v", r.Count, *r.Rate)
	}
	if c := get[charts](s, route("series", 0, 4, "service", "shop")).Regions[0]; !slices.Equal(c.Partial, []bool{false, false, false, true}) {
		t.Errorf("partial steps: %v", c.Partial)
	}
}

func TestAnIncidentIsListedWhileItLasts(t *testing.T) {
	s := newSite(t)
	script := func(m float64) []flow { return shop(2, 20*ms, when(m, 8.5, never, 0.2, 0.01)) }
	for _, played := range [][2]int{{0, 11}, {11, 24}, {24, 150}} {
		now := played[1]
		s.Play("r1", at(0), played[0], now, script)
		for _, last := range []int{5, 60, 24 * 60, 7 * 24 * 60} {
			overview, summary := s.changes(now-last, now), s.changes(now-last, now, "service", "shop")
			if len(overview) != 1 || len(summary) != 1 {
				t.Fatalf("in minute %d, the last %d have %+v and %+v", now, last, overview, summary)
			}
			if c := overview[0]; !c.End.IsZero() || c.Start.Before(at(8)) || c.Start.After(at(9)) || c.Base.To.After(at(8)) || !c.Start.Equal(summary[0].Start) {
				t.Errorf("in minute %d, the last %d have %+v and %+v", now, last, c, summary[0])
			}
		}
	}
}

func TestOneQuietWindowDoesNotEndASlightIncident(t *testing.T) {
	s := newSite(t)
	for minute := range 60 {
		s.Play("r1", at(0), minute, minute+1, func(m float64) []flow { return shop(25, ms, when(m, 12, never, 0.035, 0.02)) })
		if found := s.changes(0, minute+1); minute > 30 && (len(found) != 1 || !found[0].End.IsZero()) {
			t.Fatalf("in minute %d, the changes are %+v", minute, found)
		}
	}
}

func TestAnEarlierIncidentDoesNotHideThisOne(t *testing.T) {
	for name, script := range map[string]querytest.Script{
		"slow": func(m float64) []flow {
			return shop(20, when(m, 6, 8, 900*ms, 20*ms), when(m, 13.3, never, 0.14, 0.01))
		},
		"failing": func(m float64) []flow { return shop(20, 20*ms, when(m, 6, 8, 0.5, when(m, 13.3, never, 0.14, 0.01))) },
	} {
		s := newSite(t)
		s.play("r1", 16, script)
		found := s.changes(0, 16, "service", "shop")
		if len(found) != 2 || !found[0].Start.Equal(at(13)) || !found[0].End.IsZero() || found[0].Shifts[0].Measure != "errors" ||
			found[0].Base.From.Before(at(8)) || !found[1].Start.Equal(at(6)) || !found[1].End.Equal(at(8)) {
			t.Errorf("%s: the changes are %+v", name, found)
		}
	}
}

func TestThrottlingIsListed(t *testing.T) {
	s := newSite(t)
	s.play("r1", 11, func(m float64) []flow {
		throttled := when(m, 8.5, never, 4.0, 0)
		return []flow{
			{Service: "shop", Operation: "GET /", PerSecond: 21 - throttled, Takes: 20 * ms, Attrs: map[string]string{span.DimHTTPStatus: "200"}},
			{Service: "shop", Operation: "GET /", PerSecond: throttled, Takes: ms, Attrs: map[string]string{span.DimHTTPStatus: "429"}},
		}
	})
	if found := s.changes(0, 11); len(found) != 1 || !slices.Equal(measuresOf(found[0].Shifts), []string{"refused"}) {
		t.Errorf("the changes are %+v", found)
	}
}

func TestLongPollsDoNotHideASlowOperation(t *testing.T) {
	s := newSite(t)
	s.play("r1", 12, func(m float64) []flow {
		return []flow{
			{Service: "shop", Operation: "list", PerSecond: 47, Takes: 100 * ms},
			{Service: "shop", Operation: "poll", PerSecond: 2, Takes: time.Minute},
			{Service: "shop", Operation: "start", PerSecond: 1, Takes: when(m, 8.5, never, 75*ms, 10*ms)},
			{Service: "shop", Operation: "once", PerSecond: when(m, 10, 10.01, 1.0, 0), Takes: 290 * time.Second},
		}
	})
	if found := s.changes(0, 12, "service", "shop"); len(found) != 1 || found[0].Operation != "start" {
		t.Errorf("the changes are %+v", found)
	}
	for _, r := range get[table](s, against("breakdown", 9, 12, "by", "operation")).Rows {
		if (r.Harmed > 0) != (r.Name == "start") {
			t.Errorf("%s harmed %v requests", r.Name, r.Harmed)
		}
	}
	for _, p := range get[trees](s, against("trees", 9, 12)).Spots {
		if p.Operation != "" && p.Grew != (p.Operation == "start") {
			t.Errorf("the time of %s grew: %t", p.Operation, p.Grew)
		}
	}
}

func TestADriftDoesNotHideAFallToNothing(t *testing.T) {
	s := newSite(t)
	s.play("r1", 16, func(m float64) []flow { return shop(22, when(m, 5, 9, 1200*time.Microsecond, ms), 0) })
	s.play("r2", 16, func(m float64) []flow { return shop(when(m, 11.5, never, 0, 22.0), ms, 0) })
	found := s.changes(0, 16, "service", "shop")
	if len(found) != 1 || !found[0].End.IsZero() || found[0].Region != "r2" || found[0].Shifts[0].Measure != "rate" {
		t.Errorf("the changes are %+v", found)
	}
}

func TestNewInstrumentationIsNoChange(t *testing.T) {
	for _, kind := range []span.Kind{span.KindServer, span.KindInternal} {
		s := newSite(t)
		s.play("r1", 14, func(m float64) []flow {
			inner := flow{Service: "shop", Operation: "step", Kind: span.KindInternal, Takes: ms}
			return []flow{{
				Service: "shop", Operation: when(m, 8.5, never, "GET /cart", "GET"), Kind: kind, PerSecond: 40, Failing: 0.01,
				Takes: when(m, 8.5, never, 19*ms, 17*ms), Calls: when(m, 8.5, never, nil, []flow{inner, inner}),
			}}
		})
		if found := s.changes(0, 14, "service", "shop"); len(found) > 0 {
			t.Errorf("kind %v: the changes are %+v", kind, found)
		}
		for _, r := range get[table](s, against("breakdown", 9, 14, "by", "operation")).Rows {
			if r.Harmed > 0 || slices.ContainsFunc(r.Shifts, shift.isLatency) {
				t.Errorf("kind %v: %+v", kind, r)
			}
		}
	}
}

func TestCallsServedAndMadeAreApart(t *testing.T) {
	s := newSite(t)
	s.play("r1", 2, func(float64) []flow {
		return []flow{{Service: "shop", Operation: "Poll", PerSecond: 5, Takes: ms, Calls: []flow{{Service: "shop", Operation: "Poll", Kind: span.KindClient, Takes: 9 * ms, Failing: 1}}}}
	})
	rows := get[table](s, route("breakdown", 0, 2, "service", "shop", "by", "operation")).Rows
	if len(rows) != 2 || rows[0].Role != "made" || rows[0].ErrorShare != 1 || rows[1].Role != "served" || rows[1].Errors != 0 {
		t.Errorf("the operations are %+v", rows)
	}
	if r, c := get[table](s, route("services", 0, 2)).Rows[0], get[charts](s, route("series", 0, 2, "service", "shop")); r.Errors != 0 || *c.Total.Errors[0] != 0 {
		t.Errorf("the service is %+v, and its chart has %v", r, *c.Total.Errors[0])
	}
	if top := get[trees](s, route("trees", 0, 2, "service", "shop")).Spots[0]; !top.Waiting {
		t.Errorf("most time is in %+v", top)
	}
}

func TestSampledSpansGiveExactCountsAndEstimates(t *testing.T) {
	s := newSite(t)
	s.play("r1", 1, func(float64) []flow {
		return []flow{
			{Service: "shop", Operation: "GET /", PerSecond: 2, Takes: ms, Failing: 1},
			{Service: "shop", Operation: "GET /", PerSecond: 3, Takes: ms, Attrs: map[string]string{span.DimSampling: "f"}},
		}
	})
	if r := get[table](s, route("services", 0, 1)).Rows[0]; r.Count != 300 || r.Errors != 120 || r.ErrorShare != 0.04 || *r.Rate != 50 || !r.Estimated {
		t.Errorf("the row is %+v", r)
	}
	if c := get[charts](s, route("series", 0, 1, "service", "shop")); !c.Estimated || *c.Total.Rate[0] != 50 {
		t.Errorf("the chart is %+v", c)
	}
}

func TestAShapeThatBeginsLateInAWindowIsNew(t *testing.T) {
	s := newSite(t)
	s.play("r1", 12, func(m float64) []flow {
		fresh := when(m, 8.8, never, 4.0, 0)
		return append(shop(10-fresh, 20*ms, 0), flow{
			Service: "shop", Operation: "GET /", PerSecond: fresh, Takes: 20 * ms, Calls: []flow{{Service: "stock", Operation: "check", Takes: 50 * ms}},
		})
	})
	c := s.changes(0, 12, "service", "shop")[0]
	got := get[trees](s, route("trees", c.Start.Minute(), 12, "service", "shop", "base_from", c.Base.From.Unix(), "base_to", c.Base.To.Unix()))
	if !slices.ContainsFunc(got.Shapes, func(s shape) bool { return s.New && s.Spans == 2 }) {
		t.Errorf("since %s against %v, the shapes are %+v", c.Start, c.Base, got.Shapes)
	}
}

func TestAnInnerOperationHasCallTrees(t *testing.T) {
	s := newSite(t)
	s.play("r1", 1, func(float64) []flow {
		render := flow{Service: "shop", Operation: "render", Kind: span.KindInternal, Takes: ms, Calls: []flow{{Service: "stock", Operation: "check", Takes: ms}}}
		return []flow{{Service: "shop", Operation: "GET /", PerSecond: 1, Takes: ms, Calls: []flow{render, render}}}
	})
	if got := get[trees](s, route("trees", 0, 1, "service", "shop", "operation", "render")); got.Now.Trees != 120 || len(got.Paths) != 2 {
		t.Errorf("%d trees, with the paths %+v", got.Now.Trees, got.Paths)
	}
}

func TestASampleOfUnlikeRegionsShowsNoChange(t *testing.T) {
	s := newSite(t)
	s.play("r1", 16, func(float64) []flow { return shop(10, 50*ms, 0) })
	s.play("r2", 16, func(float64) []flow { return shop(10, 85*ms, 0) })
	for models := 1; models < 22; models++ {
		q := query.ShapeQuery{Filter: query.Filter{Service: "shop", From: at(1), To: at(12)}, Models: models, Timed: func(*query.Shapes) []int { return nil }}
		got, err := s.Shapes(t.Context(), q)
		if err != nil || !near(censusOf(got).Mean, 67.5e6, 0.02) {
			t.Fatalf("%d models give a mean of %v: %v", models, censusOf(got).Mean, err)
		}
	}
	if p := get[trees](s, against("trees", 13, 16)).Paths[0]; len(p.Shifts) > 0 {
		t.Errorf("the top path is %+v", p)
	}
}

func TestVersionsCompareByTheTimeThatEachRan(t *testing.T) {
	s := newSite(t)
	s.play("r1", 12, func(m float64) []flow {
		return []flow{{Service: "shop", Stack: "main;work", Version: when(m, 8.5, never, "v2", "v1"), Cores: when(m, 8.5, never, 2.0, 1)}}
	})
	if p := get[flame](s, route("profile", 0, 12, "service", "shop", "version", "v2", "base_version", "v1")); !near(p.Cores, 2, 0.01) || !near(p.CoresBefore, 1, 0.01) {
		t.Errorf("%v cores, against %v", p.Cores, p.CoresBefore)
	}
}

func TestWhichFunctionGotHot(t *testing.T) {
	type stacks = map[string]float64
	for name, c := range map[string]struct {
		before, after stacks
		want          string
	}{
		"ours, whose time is in a library": {
			stacks{"main;serve;shop.render": 0.62},
			stacks{"main;serve;shop.render": 0.62, "main;serve;shop.validate;regexp.Compile;regexp.parse": 0.2, "main;serve;shop.validate;regexp.Compile;regexp.emit": 0.18},
			"shop.validate",
		},
		"none, if it moved":            {stacks{"main;old.Sum": 0.5, "main;gc": 0.5}, stacks{"main;new.Sum": 0.5, "main;gc": 0.5}, ""},
		"none, if it was renamed":      {stacks{"main;shop.Sum": 0.5, "main;gc": 0.5}, stacks{"main;shop.Total": 0.5, "main;gc": 0.5}, ""},
		"none, if another got quicker": {stacks{"main;a": 0.3, "main;b": 0.7}, stacks{"main;a": 0.3, "main;b": 0.1}, ""},
		"none, on a few samples":       {stacks{"main;a": 0.0025}, stacks{"main;a": 0.0025, "main;b": 0.0003}, ""},
	} {
		s := newSite(t)
		s.play("r1", 8, func(m float64) []flow {
			flows := quiet(m)
			for stack, cores := range when(m, 5, never, c.after, c.before) {
				flows = append(flows, flow{Service: "shop", Stack: stack, Cores: cores})
			}
			return flows
		})
		if got := cmp.Or(get[flame](s, against("profile", 5, 8)).Hot, &function{}); got.Name != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestACallToAnotherRegionHasBothEnds(t *testing.T) {
	s := newSite(t)
	for minute := range 8 {
		var callers, callees []querytest.Trace
		for i := range 60 {
			trace := querytest.Call(uint64(minute<<20+i+1), "pay", at(minute).Add(time.Second), ms, span.StatusError)
			client := trace.Spans[0]
			client.ID, client.Parent, client.Op = 3, 1, span.NewOp("front", "POST", span.KindClient)
			trace.Spans[1].Parent = client.ID
			callers = append(callers, querytest.Trace{ID: trace.ID, Spans: []span.Span{trace.Spans[0], client}})
			callees = append(callees, querytest.Trace{ID: trace.ID, Spans: trace.Spans[1:]})
		}
		if s.Deliver("r1", spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, callers...)}); minute < 4 {
			s.Deliver("r2", spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, callees...)})
		}
	}
	callees := func(path string) []row {
		return slices.DeleteFunc(get[table](s, path).Rows, func(r row) bool { return r.Name != "back" })
	}
	path := route("breakdown", 0, 4, "service", "front", "by", "callee", "region", "r1")
	s.await(func() bool { return len(callees(path)) > 0 && callees(path)[0].Count == 240 })
	if rows := callees(path); len(rows) != 1 || rows[0].From != "r1" || rows[0].To != "r2" || rows[0].Errors != 240 || *rows[0].Rate != 1 {
		t.Errorf("the callees are %+v", rows)
	}
	if rows := get[table](s, route("breakdown", 0, 4, "service", "back", "by", "caller", "region", "r2")).Rows; len(rows) != 1 || rows[0].From != "r1" {
		t.Errorf("the callers are %+v", rows)
	}
	if rows := callees(route("breakdown", 0, 8, "service", "front", "by", "callee", "region", "r1")); len(rows) != 1 || rows[0].Rate == nil || !rows[0].Short {
		t.Errorf("with half of the calls delivered, the callees are %+v", rows)
	}
	// The callee's region is cut off, which says nothing of the calls.
	if rows := callees(against("breakdown", 4, 8, "service", "front", "by", "callee", "region", "r1")); len(rows) != 1 || rows[0].Rate != nil || len(rows[0].Shifts) > 0 {
		t.Errorf("during a cut, the callees are %+v", rows)
	}
}

func TestADimensionFiltersEveryAnswer(t *testing.T) {
	s := newSite(t)
	s.play("r1", 12, func(m float64) []flow {
		return []flow{
			{Service: "shop", Operation: "GET /", PerSecond: 8, Takes: ms, Attrs: map[string]string{span.DimMethod: "GET"}},
			{Service: "shop", Operation: "GET /", PerSecond: 2, Takes: ms, Attrs: map[string]string{span.DimMethod: "HEAD"}, Failing: when(m, 8.5, never, 0.5, 0)},
		}
	})
	for method, rate := range map[string]float64{"GET": 8, "HEAD": 2} {
		path := func(name string) string {
			return route(name, 0, 12, "service", "shop", "where", span.DimMethod+"="+method)
		}
		got := []float64{
			*get[table](s, path("services")).Rows[0].Rate, *get[table](s, path("breakdown")+"&by=operation").Total.Rate,
			float64(*get[charts](s, path("series")).Total.Rate[3]), float64(get[trees](s, path("trees")).Now.Trees) / 720,
		}
		if changes := get[changesAnswer](s, path("changes")).Changes; !slices.Equal(got, []float64{rate, rate, rate, rate}) || (len(changes) > 0) != (method == "HEAD") {
			t.Errorf("%s: the rates are %v, and the changes %+v", method, got, changes)
		}
	}
}

func TestWindowsThatAreStillFillingAreNoFall(t *testing.T) {
	s := newSite(t)
	for minute := range 20 { // a fifth of the spans are on time, and the rest four windows late
		var traces []querytest.Trace
		for i := range 300 {
			end := at(minute - when(float64(i), 0, 60, 0, 4)).Add(time.Second)
			traces = append(traces, querytest.Call(uint64(minute<<20+i+1), "pay", end, ms, span.StatusOK))
		}
		s.Deliver("r1", spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, traces...)})
	}
	for _, service := range []string{"", "back"} {
		if got := get[changesAnswer](s, route("changes", 0, 20, "service", service)); len(got.Changes)+len(got.Unknown) > 0 {
			t.Errorf("service %q: %+v", service, got)
		}
	}
	for _, path := range []string{route("services", 0, 20), route("breakdown", 0, 20, "service", "back", "by", "operation")} {
		if r := get[table](s, path).Rows[0]; *r.Rate != 5 {
			t.Errorf("%s: the rate is %v", path, *r.Rate)
		}
	}
	if c := get[charts](s, route("series", 0, 20, "service", "back")).Total; slices.Index(c.Partial, true) != 16 {
		t.Errorf("partial steps: %v", c.Partial)
	}
}

func TestEachRareValueIsFoundOrSaidToBeUnknown(t *testing.T) {
	s := newSite(t)
	s.play("r1", 1, func(m float64) []flow {
		second := int(math.Round(60 * m))
		request := func(rate float64, tenant string, n int) flow {
			return flow{Service: "shop", Operation: "GET /", PerSecond: rate, Takes: ms, Attrs: map[string]string{"tenant": tenant, "cart": fmt.Sprint("c", n)}}
		}
		flows := []flow{request(3, "big", -1), request(when(float64(second), 0, 20, 1.0, 0), fmt.Sprint("t", second), -1)}
		for i := range 300 {
			flows = append(flows, request(1, "big", 300*second+i))
		}
		return flows
	})
	type answer struct {
		Traces []summary
		Notes  []string
	}
	search := func(key, value string) answer {
		return get[answer](s, route("traces", 0, 1, "service", "shop", "key", key, "value", value))
	}
	for i := range 21 {
		if got := search("tenant", fmt.Sprint("t", i)); len(got.Traces) != when(float64(i), 0, 20, 1, 0) || len(got.Notes) > 0 {
			t.Errorf("tenant %d: %+v", i, got)
		}
	}
	if got := search("cart", "c9000"); len(got.Traces) == 0 && len(got.Notes) == 0 {
		t.Error("a value that was sent is said to match nothing")
	}
}

func TestAWindowWithoutItsModelIsAGapInAnAttributesChart(t *testing.T) {
	s := siteOf(t, querytest.New(t, querytest.Within(ledger.Limits{RetainModels: 10 * time.Minute})))
	start := time.Now().Truncate(time.Minute).Add(-20 * time.Minute)
	s.Play("r1", start, 0, 20, func(float64) []flow {
		return []flow{{Service: "shop", Operation: "GET /", PerSecond: 1, Takes: ms, Attrs: map[string]string{"tenant": "a"}}}
	})
	s.await(func() bool {
		return get[struct{ Regions []query.Region }](s, "/ui/api/status").Regions[0].ModelsFrom.After(start)
	})
	got := get[byValue](s, fmt.Sprintf("/ui/api/values?service=shop&key=tenant&from=%d&to=%d", start.Unix(), start.Add(20*time.Minute).Unix()))
	if rates := got.Curves[0].Rate; rates[0] != nil || *rates[19] != 1 || *got.Rows[0].Rate != 1 {
		t.Errorf("the chart goes from %v to %v, and the table has %v", rates[0], *rates[19], *got.Rows[0].Rate)
	}
}
