package center_test

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/model/regen"
)

// sendAt is send for another window than the open one.
func (s *site) sendAt(offset time.Duration, n int, chain ...string) {
	s.window = s.window.Add(offset)
	s.send(n, chain...)
	s.window = s.window.Add(-offset)
}

func (s *site) search(q query.TraceQuery) *query.Traces {
	s.t.Helper()
	found, err := s.Search(s.t.Context(), q)
	if err != nil {
		s.t.Fatal(err)
	}
	return found
}

func TestATraceWhoseRootHasAFastClockCanBeOpened(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(5, "shop GET server 9ms", "cart GET server 2ms")
		for _, trace := range s.pending["r1"] {
			trace.Spans[0].Start, trace.Spans[0].End = trace.Spans[0].Start+int64(3*time.Minute), trace.Spans[0].End+int64(3*time.Minute)
		}
		s.deliver("r1")
		s.deliver("r1")
		found := s.search(query.TraceQuery{Filter: query.Filter{Service: "cart"}})
		if len(found.Traces) != 5 {
			t.Fatalf("%d traces were found", len(found.Traces))
		}
		if _, err := s.Lookup(s.t.Context(), found.Traces[0].ID); err != nil {
			t.Error(err)
		}
	})
}

func TestTheIDOfAFragmentOpensItsTraceOnceTheParentHasCome(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(5, "shop GET client 9ms @late", "cart GET server 2ms")
		late := s.pending["late"]
		s.deliver("r1")
		id := s.search(query.TraceQuery{}).Traces[0].ID
		s.pending["r1"] = late
		s.deliver("r1")
		if got, err := s.Lookup(s.t.Context(), id); err != nil || len(got.Spans) != 2 || got.Fragment || got.ID != id {
			t.Errorf("%+v, %v", got, err)
		}
	})
}

func TestAFilteredExportNamesTheGapsThatMayHoldWhatSelectsItsTraces(t *testing.T) {
	withSite(t, func(s *site) {
		s.deliver("r1", "r2")
		q := query.TraceQuery{Filter: query.Filter{From: s.window, To: s.window.Add(time.Minute), Regions: []string{"r1"}}}
		gaps := func() (regions []string) {
			begin := func(c query.Coverage) {
				for _, gap := range c.Gaps {
					regions = append(regions, gap.Region)
				}
			}
			if err := s.Export(s.t.Context(), q, begin, func(*regen.Trace) error { return nil }); err != nil {
				t.Fatal(err)
			}
			return regions
		}
		s.send(5, "shop GET server 9ms @late", "shop GET client 5ms", "cart GET server 2ms failed @r2")
		s.deliver("r1")
		if got := gaps(); got != nil {
			t.Errorf("without a filter it lacks %v", got)
		}
		if q.Errors = true; !slices.Equal(gaps(), []string{"r1", "r2"}) {
			t.Errorf("while r2 and the next window are pending, it lacks %v", gaps())
		}
		if s.deliver("r1", "r2"); gaps() != nil {
			t.Errorf("once all has come, it lacks %v", gaps())
		}
	})
}

func TestASearchByAValueKeepsToItsWindowWhenMostSpansAreLate(t *testing.T) {
	withSite(t, func(s *site) {
		s.deliver("r1")
		s.sendAt(-time.Minute, 20, "shop GET server 2ms tenant=acme")
		s.sendAt(-time.Minute, 380, "shop GET server 2ms tenant=other")
		s.send(300, "shop GET server 2ms tenant=other")
		q := query.TraceQuery{Filter: query.Filter{From: s.window, To: s.window.Add(time.Minute), Service: "shop"}, Tags: map[string]string{"tenant": "acme"}}
		s.deliver("r1")
		if found := s.search(q); len(found.Traces) > 0 || len(found.Unknown) > 0 {
			t.Errorf("%d traces in a window that had none, with %q", len(found.Traces), found.Unknown)
		}
		q.From, q.To, q.Limit = q.From.Add(-time.Minute), q.From, 100
		if found := s.search(q); len(found.Traces) != 20 || len(found.Unknown) > 0 {
			t.Errorf("%d traces in the window that had 20, with %q", len(found.Traces), found.Unknown)
		}
	})
}

func TestValuesCountBesideAnotherServicesBacklogAndOncePerRequest(t *testing.T) {
	withSite(t, func(s *site) {
		s.deliver("r1")
		s.sendAt(-time.Minute, 500, "batch drain server 2ms")
		s.send(40, "shop proxy server 9ms", "shop GET server 2ms key=k0")
		s.send(7, "shop proxy server 9ms", "shop GET server 2ms")
		f := query.Filter{From: s.window, To: s.window.Add(time.Minute), Service: "shop", Kind: query.Served}
		s.deliver("r1")
		counts, err := s.ValueCounts(s.t.Context(), f, "", "key")
		if err != nil || len(counts.Models) != 1 {
			t.Fatalf("%+v, %v", counts, err)
		}
		if m := counts.Models[0]; m.Values["k0"].Spans != 40 || m.Absent.Spans != 7 {
			t.Errorf("40 requests had the key and 7 had none: %+v", m)
		}
	})
}
