package center_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
)

// held is a region's windows while its link is cut.
type held []spool.Window

func (h *held) seal(s *site, region string) {
	*h = append(*h, spool.Window{Start: s.window, Model: querytest.Fit(s.t, time.Minute, s.pending[region]...)})
}

func (h *held) heal(s *site, region string) {
	for _, w := range *h {
		s.Deliver(region, w)
	}
	*h = nil
}

// steady reports whether every run read a value, or else nothing, and the last one read it.
func steady(runs []float64, want float64) bool {
	off := func(got float64) bool { return math.Abs(got-want) > 1e-6 }
	return !off(runs[len(runs)-1]) && !slices.ContainsFunc(runs, func(got float64) bool { return got != 0 && off(got) })
}

func TestAnEstimateStaysSteadyAfterACutInWhichTheSamplingChanged(t *testing.T) {
	withSite(t, func(s *site) {
		var cut held
		var runs []float64
		for minute := range 8 {
			s.send(16>>(minute%3), "shop GET server 2ms sampling.threshold="+[]string{"0", "8", "c"}[minute%3])
			cut.seal(s, "r1")
			if s.deliver(); minute < 2 || minute > 4 {
				cut.heal(s, "r1")
			}
			runs = append(runs, s.rule("sum(increase(traces_estimated_span_metrics_calls_total[1m]))", 0))
		}
		if !steady(runs, 16) {
			t.Errorf("16 requests a window read as %v", runs)
		}
	})
}

const callsToAuth = `sum(%s(traces_service_graph_request_total{server="auth"}[1m]))`

func TestCallsStaySteadyAfterACut(t *testing.T) {
	for _, region := range []string{"r1", "r2"} {
		withSite(t, func(s *site) {
			var cut held
			var increases, rates []float64
			for minute := range 12 {
				s.send(60, "depot get client 30ms server.address=gateway @r2", "auth check server 20ms")
				cut.seal(s, region)
				if s.deliver(map[string]string{"r1": "r2", "r2": "r1"}[region]); minute < 2 || minute > 6 {
					cut.heal(s, region)
				}
				time.Sleep(10 * time.Second)
				increases, rates = append(increases, s.rule(fmt.Sprintf(callsToAuth, "increase"), 0)), append(rates, s.rule(fmt.Sprintf(callsToAuth, "rate"), 0))
			}
			if !steady(increases[7:], 60) || !steady(rates[7:], 1) || increases[7] == 0 {
				t.Errorf("after a cut of %s, 60 calls a window read as %v, and as %v a second", region, increases, rates)
			}
		})
	}
}

// The last window before the heal has no joins, so the last run knows of no time at which any were filed.
func TestAHealRepeatsNoJoinThatARuleReadDuringTheCut(t *testing.T) {
	withSite(t, func(s *site) {
		var cut held
		var late []querytest.Trace
		var failed float64
		for minute := range 11 {
			s.send(2, "depot get client 30ms @r2", "auth check server 20ms")
			switch minute {
			case 4:
				s.send(3, "api post client 30ms failed @late", "auth check server 20ms")
				late = s.pending["late"]
			case 5:
				s.pending["r1"] = append(s.pending["r1"], late...)
			}
			cut.seal(s, "r2")
			if s.deliver("r1"); minute < 2 || minute > 8 {
				cut.heal(s, "r2")
			}
			time.Sleep(10 * time.Second)
			failed += s.rule(failedCalls, 0)
		}
		if failed != 3 {
			t.Errorf("the runs saw %v of 3 failed calls", failed)
		}
	})
}

// lateCallee checks a ruler with a delay. The regions deliver 5 s apart, in the order that is given for each window.
func lateCallee(t *testing.T, order func(minute int) [2]string) {
	withSite(t, func(s *site) {
		var late [12][]querytest.Trace
		var runs []float64
		for minute := range 10 {
			s.send(30, "depot get client 30ms peer.service=auth @r2", "auth check server 20ms @late")
			s.send(30, "depot get client 30ms peer.service=auth @r2", "auth check server 20ms @later")
			late[minute+1], late[minute+2] = append(late[minute+1], s.pending["late"]...), s.pending["later"]
			s.pending["r1"] = late[minute]
			time.Sleep(time.Until(s.window.Add(80 * time.Second)))
			var first held
			first.seal(s, order(minute)[0])
			first.heal(s, order(minute)[0])
			s.deliver(order(minute)[1])
			runs = append(runs, s.rule(fmt.Sprintf(callsToAuth, "increase"), 90*time.Second))
		}
		if !steady(runs[5:], 60) {
			s.t.Errorf("60 calls a window read as %v", runs)
		}
	})
}

var orders = [][2]string{{"r1", "r2"}, {"r2", "r1"}}

func TestCallsToALateCalleeAreSteadyForARulerWithADelay(t *testing.T) {
	for _, order := range orders {
		lateCallee(t, func(int) [2]string { return order })
	}
}

func TestCallsToALateCalleeAreSteadyWhicheverRegionDeliversFirst(t *testing.T) {
	lateCallee(t, func(minute int) [2]string { return orders[minute%2] })
}

func TestARuleCountsACallOnceWhileItsCallerIsLate(t *testing.T) {
	withSite(t, func(s *site) {
		var late [][]querytest.Trace
		for minute := range 6 {
			s.send(20, "web call client 9ms failed peer.service=bank @late", "bank serve server 5ms failed")
			if late = append(late, s.pending["late"]); minute >= 2 {
				s.pending["r1"] = append(s.pending["r1"], late[minute-2]...)
			}
			s.deliver("r1")
			for _, metric := range []string{"total", "failed_total"} {
				if got := s.rule("sum(sum by (client) (increase(traces_service_graph_request_"+metric+"[1m])))", 0); got != 20 {
					t.Errorf("in minute %d, %s is %v for 20", minute, metric, got)
				}
			}
		}
	})
}

// W162
func TestACallersBacklogHidesNoNewCalls(t *testing.T) { requireNewCallsBesideBacklog(t, 70) }

func TestACallersBacklogThatComesInPartsHidesNoNewCalls(t *testing.T) {
	requireNewCallsBesideBacklog(t, 40)
}

// requireNewCallsBesideBacklog holds a caller's spans for six minutes, and then sends at most so many a minute.
func requireNewCallsBesideBacklog(t *testing.T, most int) {
	withSite(t, func(s *site) {
		var held []querytest.Trace
		for minute := range 10 {
			s.send(10, "web call client 9ms failed peer.service=bank @late", "bank serve server 5ms failed")
			if held, s.pending["late"] = append(held, s.pending["late"]...), nil; minute >= 6 {
				n := min(most, len(held))
				s.pending["r1"], held = append(s.pending["r1"], held[:n]...), held[n:]
			}
			s.send(5, "browser call client 9ms @nowhere", "bank serve server 5ms failed")
			s.deliver("r1")
			for _, windows := range []int{1, 3} {
				got := s.rule(fmt.Sprintf(`sum(increase(traces_service_graph_request_failed_total{client="(caller not seen)"}[%dm]))`, windows), 0)
				if minute >= 6 && (got < float64(5*windows) || got > float64(5*windows) && len(held) == 0) {
					t.Errorf("in minute %d, %d windows of 5 failures read as %v", minute, windows, got)
				}
			}
		}
	})
}

func TestAQuietServicesGraphDoesNotDip(t *testing.T) {
	withSite(t, func(s *site) {
		began := s.window
		for range 12 { // half of each window's spans come with the next
			s.send(10, "shop GET server 5ms")
			all := s.pending["r1"]
			s.pending["r1"] = all[:len(all)-5]
			s.deliver("r1")
			s.pending["r1"] = all[len(all)-5:]
		}
		if values, warnings := s.graph(`sum(increase(`+spans+`[1m]))`, began); slices.Min(values) < 10 && len(warnings) == 0 {
			t.Errorf("steady traffic is drawn as %v, with no warning", values)
		}
	})
}

// requireMarked has so many spans of each window come so many windows late, and 100 in time. The region is down in windows 9 and 10.
func requireMarked(t *testing.T, spans, late int, want ...int) {
	withSite(t, func(s *site) {
		began := s.window
		var queue [][]querytest.Trace
		for minute := range 13 {
			s.send(100, "web GET server 5ms")
			s.send(spans, "shop GET server 5ms @late")
			if queue = append(queue, s.pending["late"]); minute == 9 || minute == 10 {
				s.deliver()
				s.Outage("r1", began, minute, minute+1)
				continue
			}
			if minute >= late {
				s.pending["r1"] = append(s.pending["r1"], queue[minute-late]...)
			}
			s.deliver("r1")
		}
		var marked []int
		for minute, w := range s.Ledger.Cached().Region("r1").Windows(began, s.window, time.Now()) {
			if len(w.Incomplete) > 0 {
				marked = append(marked, minute)
			}
		}
		if !slices.Equal(marked, want) {
			t.Errorf("with %d spans %d windows late, %v are marked, not %v", spans, late, marked, want)
		}
	})
}

func TestAnOutageMarksTheWindowsWhoseLateSpansItTurnedAway(t *testing.T) {
	requireMarked(t, 40, 0, 9, 10)
	requireMarked(t, 40, 1, 8, 9, 10)
	requireMarked(t, 12, 1, 8, 9, 10)
	requireMarked(t, 40, 4, 5, 6, 9, 10)
}

func TestAnOutageMarksTheWindowsOfAQuietLateService(t *testing.T) {
	requireMarked(t, 12, 4, 5, 6, 9, 10)
}

func TestAnOutageMarksTheWindowsOfAFewSpansThatAreAlwaysLate(t *testing.T) {
	requireMarked(t, 5, 1, 8, 9, 10)
}
