package analysis

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

func TestIncident(t *testing.T) {
	const onset, end = 4, 7
	g := workload.New(workload.Config{Seed: 1, Variant: workload.Incident, SpansPerSecond: 1200, Services: workload.SmallServices, Onset: at(onset)})
	zone, tenant := g.Causes()[1], g.Causes()[2]
	s := newSite(t)
	for minute := range end {
		s.Deliver("r1", fit(t, g, 0, minute, tenant.Service))
	}
	since := func(name string, c workload.Cause, more ...any) string {
		return route(name, onset, end, append(more, "service", c.Service, "base_from", at(0).Unix(), "base_to", at(onset).Unix())...)
	}

	if quiet := get[changesAnswer](s, route("changes", 0, onset)).Changes; len(quiet) > 0 {
		t.Errorf("changes before the incident: %+v", quiet)
	}
	if changes := get[changesAnswer](s, route("changes", 0, end)).Changes; len(changes) == 0 || changes[0].Service != zone.Service {
		t.Errorf("the changes are %+v, want %s first", changes, zone.Service)
	}
	if found := s.changes(0, end, "service", zone.Service); len(found) == 0 || !found[0].Start.Equal(at(onset)) {
		t.Errorf("its changes are %+v", found)
	}

	type findings struct{ Failing, Slow []values.Finding }
	if f := get[findings](s, since("attributes", zone)).Slow[0]; f.Key != zone.Key || f.Value != zone.Value {
		t.Errorf("slow: %+v, want %+v", f, zone)
	}
	if f := get[findings](s, since("attributes", tenant)).Failing[0]; f.Key != tenant.Key || f.Value != tenant.Value {
		t.Errorf("failing: %+v, want %+v", f, tenant)
	}

	calls := get[trees](s, since("trees", zone))
	grown := slices.MaxFunc(calls.Spots, func(a, b *spot) int { return cmp.Compare(a.Now-a.Before, b.Now-b.Before) })
	if grown.Service != zone.Service {
		t.Errorf("the time went to %+v, want %s", grown, zone.Service)
	}

	profile := get[flame](s, since("profile", tenant))
	if f := profile.Functions[0]; profile.Hot == nil || *profile.Hot != *f || f.Name != tenant.HotFunction || f.SelfBefore != 0 || math.Abs(f.Self-0.3/1.3) > 0.01 {
		t.Errorf("the first function is %+v", f)
	}

	found := get[struct{ Traces []summary }](s, since("traces", tenant, "key", tenant.Key, "value", tenant.Value, "errors", 1, "limit", 3)).Traces
	if len(found) != 3 {
		t.Fatalf("found %d traces", len(found))
	}
	for _, one := range found {
		w := get[waterfall](s, "/ui/api/trace?id="+one.ID)
		if w.Real || w.SpanCount != one.SpanCount || !slices.ContainsFunc(w.Spans, func(b bar) bool {
			return b.Service == tenant.Service && b.Failed && slices.Contains(b.Attributes, detail{tenant.Key, tenant.Value})
		}) {
			t.Errorf("trace %+v lacks the span that was searched for", w.summary)
		}
	}

	t.Run("a sample of blocks gives nearly the critical paths of all", func(t *testing.T) {
		want, all := criticalShares(s, zone.Service, math.MaxInt)
		got, some := criticalShares(s, zone.Service, 100_000)
		if d := shortfall(want, got); some > all/2 || d > 0.1 {
			t.Errorf("%d of %d trees are off by %.3f", some, all, d)
		}
	})
}

// criticalShares returns each operation's share of a service's critical paths, and how many trees were dealt.
func criticalShares(s *site, service string, dealt int) (map[[2]string]float64, int) {
	q := query.ShapeQuery{Filter: query.Filter{Service: service}, Dealt: dealt, Timed: func(*query.Shapes) []int { return nil }}
	answer, err := s.Shapes(s.t.Context(), q)
	if err != nil {
		s.t.Fatal(err)
	}
	shares := map[[2]string]float64{}
	for _, spot := range spots(sides{&side{Shapes: answer}, &side{Shapes: &query.Shapes{Paths: &query.Path{}}}}) {
		if spot.Operation != "" {
			shares[[2]string{spot.Service, spot.Operation}] = spot.Now / censusOf(answer).Mean
		}
	}
	return shares, answer.Dealt
}

// shortfall is the share that got puts on the wrong operations.
func shortfall(want, got map[[2]string]float64) (d float64) {
	for key, share := range want {
		d += max(share-got[key], 0)
	}
	return d
}

func TestCallTreesOfKnownTraffic(t *testing.T) {
	s := newSite(t)
	// front takes twice as long as the back that it calls.
	deliver := func(minute int, counts map[string]int) {
		var traces []querytest.Trace
		for operation, n := range counts {
			for range n {
				traces = append(traces, querytest.Call(uint64(minute<<20+len(traces)+1), operation, at(minute).Add(time.Second), 10*time.Millisecond, span.StatusOK))
			}
		}
		s.Deliver("r1", spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, traces...)})
	}
	deliver(0, map[string]int{"old": 100})
	deliver(1, map[string]int{"old": 59, "fresh": 40, "rare": 1})
	got := get[trees](s, route("trees", 1, 2, "service", "front", "base_from", at(0).Unix(), "base_to", at(1).Unix()))

	near := func(got float64, want time.Duration) bool { return math.Abs(got/float64(want)-1) < 0.04 }
	if top := got.Paths[0].Now; got.Now.Trees != 100 || top.Count != 100 || !near(top.Critical, 20*time.Millisecond) || !near(top.Own, 10*time.Millisecond) {
		t.Errorf("the census is %+v, and the top path %+v", got.Now, top)
	}
	for _, p := range got.Paths[1:] {
		if p.Operation == "fresh" && (p.Before != nil || p.Now.Calls != 0.4 || !near(p.Now.Own, 4*time.Millisecond)) ||
			p.Operation == "old" && (p.Before == nil || p.Before.Calls != 1) {
			t.Errorf("path %+v", p)
		}
	}
	if len(got.Paths) != 4 || len(got.Shapes) != 3 {
		t.Fatalf("%d paths and %d shapes", len(got.Paths), len(got.Shapes))
	}
	for i, want := range []shape{{Share: 0.59, ShareBefore: 1}, {Share: 0.4, novelty: novelty{New: true}}, {Share: 0.01}} {
		one := got.Shapes[i]
		if one.Share != want.Share || one.ShareBefore != want.ShareBefore || one.New != want.New ||
			!near(float64(*one.Paths[0].Now.P50), 20*time.Millisecond) || !near(one.Paths[1].Now.Own, 10*time.Millisecond) {
			t.Errorf("shape %d is %+v, want %+v", i, one, want)
		}
	}
}
