package center_test

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

func TestARangeIsDoubtedOnlyIfItCutsAmongAWindowsSpans(t *testing.T) {
	withSite(t, func(s *site) {
		var traces []querytest.Trace
		for i := range 20 {
			traces = append(traces, querytest.Call(uint64(i+1), "pay", s.window.Add(time.Duration(20+i)*time.Second), time.Millisecond, span.StatusOK))
		}
		s.Deliver("r1", spool.Window{Start: s.window, Model: querytest.Fit(s.t, time.Minute, traces...)})
		for seconds, want := range map[[2]time.Duration]bool{{0, 60}: false, {10, 50}: false, {-90, 45}: false, {30, 60}: true, {0, 30}: true, {45, 50}: true} {
			q := query.TraceQuery{Filter: query.Filter{From: s.window.Add(seconds[0] * time.Second), To: s.window.Add(seconds[1] * time.Second)}}
			found, err := s.Search(s.t.Context(), q)
			if err != nil {
				s.t.Fatal(err)
			}
			var marked bool
			if err := s.Export(s.t.Context(), q, func(c query.Coverage) { marked = len(c.Incomplete) > 0 }, func(*regen.Trace) error { return nil }); err != nil {
				s.t.Fatal(err)
			}
			// An export has whole windows. A search leaves out what is over 5 s from its range, which in the last case is everything.
			if doubted := slices.Contains(found.Unknown, mark.PartOfWindow.Sentence()); doubted != (want && seconds[0] < 45) || marked != want {
				t.Errorf("seconds %d: a search warns: %v, and an export: %v", seconds, doubted, marked)
			}
		}
	})
}
