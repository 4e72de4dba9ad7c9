package analysis

import (
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

func TestLateSpansInALostWindowCountButChangeNoRate(t *testing.T) {
	s := newSite(t)
	var traces []querytest.Trace
	for i := range 90 { // the last 30 are late
		traces = append(traces, querytest.Call(uint64(i+1), "pay", at(3-i/60).Add(30*time.Second), time.Millisecond, span.StatusOK))
	}
	s.Deliver("r1", calls(t, 0, 60, 0))
	s.Deliver("r1", calls(t, 1, 60, 0))
	s.Lose("r1", calls(t, 2, 30, 0))
	s.Deliver("r1", spool.Window{Start: at(3), Model: querytest.Fit(t, time.Minute, traces...)})

	for _, from := range []int{0, -24 * 60} { // with a step for each window, and one for them all
		series := get[charts](s, route("series", from, 4, "service", "back"))
		drawn := 0
		for _, rate := range series.Total.Rate {
			if rate != nil {
				if drawn++; *rate != 1 {
					t.Errorf("from minute %d, a steady 1/s is drawn as %v", from, *rate)
				}
			}
		}
		if want := map[bool]int{true: 3, false: 1}[from == 0]; drawn != want {
			t.Errorf("from minute %d, %d points are drawn, not %d", from, drawn, want)
		}
	}
	if total := get[table](s, route("breakdown", 0, 4, "service", "back", "by", "region")).Total; total.Count != 210 || *total.Rate != 1 {
		t.Errorf("the table has %d spans at %v/s, not 210 at 1/s", total.Count, *total.Rate)
	}
}
