package center_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
)

// W175.
func TestLateFailuresReadAsSteadyAfterTheCallersWereCutOff(t *testing.T) {
	const rule = `sum by (server) (rate(traces_service_graph_request_failed_total{server="back"}[4m])) * 60`
	for _, delay := range []time.Duration{0, 50 * time.Second, 70 * time.Second, 100 * time.Second, 140 * time.Second, 200 * time.Second, 320 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) { lateEnds{"callee", 2, "r2", delay, 0}.try(t, map[string]float64{rule: 10}) })
	}
}

// W174.
func TestCallsWithALateEndReadAsSteadyAfterACut(t *testing.T) {
	const sec, calls = time.Second, `sum by (server) (%s(traces_service_graph_request_%s{server="back",client%s}[%dm])) * %d`
	rules := map[string]float64{
		`sum by (server) (increase(traces_service_graph_request_total{server="back"}[4m]))`: 120,
		fmt.Sprintf(calls, "increase", "total", `!="front"`, 4, 1):                          0,
		fmt.Sprintf(calls, "rate", "total", `="front"`, 1, 60):                              30,
		fmt.Sprintf(calls, "rate", "failed_total", `="front"`, 4, 60):                       10,
		fmt.Sprintf(calls, "rate", "server_seconds_count", `="front"`, 4, 60):               30,
	}
	for _, c := range []lateEnds{
		{"callee", 2, "r2", 70 * sec, 0}, {"callee", 3, "r2", 140 * sec, 21 * sec},
		{"caller", 1, "r1", 70 * sec, 0}, {"caller", 2, "r1", 320 * sec, 0}, {"caller", 3, "r1", 140 * sec, 21 * sec},
		{"caller", 2, "r2", 320 * sec, 0},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) { c.try(t, rules) })
	}
}

// lateEnds gives each window 30 calls from r2 to r1, of which ten fail in the callee.
type lateEnds struct {
	late         string        // the end that always comes late
	by           int           // so many windows
	cut          string        // the region whose window 5 is delayed
	delay, drain time.Duration // of that window, and of each that had to wait for it
}

// try checks each answer to some rules that has no warning.
func (c lateEnds) try(t *testing.T, want map[string]float64) {
	withSite(t, func(s *site) {
		const minutes = 18
		var shipping sync.WaitGroup
		defer shipping.Wait()
		began, due, windows := s.window, map[string][]querytest.Trace{}, map[string][]held{}
		for i := range minutes {
			by := map[string]int{c.late: c.by}
			caller, late := fmt.Sprint("front call client 30ms peer.service=back @r2/", i+by["caller"]), fmt.Sprint(" @r1/", i+by["callee"])
			s.send(20, caller, "back serve server 20ms"+late)
			s.send(10, caller, "back serve server 20ms failed"+late)
			for when, traces := range s.pending {
				due[when] = append(due[when], traces...)
			}
			for _, region := range []string{"r1", "r2"} {
				var w held
				s.pending[region] = due[fmt.Sprint(region, "/", i)]
				w.seal(s, region)
				windows[region] = append(windows[region], w)
			}
			clear(s.pending)
			s.window = s.window.Add(time.Minute)
		}
		for region, all := range windows {
			shipping.Go(func() {
				for i, w := range all {
					wait := time.Until(w[0].Start.Add(85 * time.Second))
					if time.Sleep(wait); wait < 0 {
						time.Sleep(c.drain)
					}
					if region == c.cut && i == 5 {
						time.Sleep(c.delay)
					}
					w.heal(s, region)
				}
			})
		}
		rules := slices.Sorted(maps.Keys(want))
		for i, readings := range (schedule{every: time.Minute, phase: 55 * time.Second, nodes: 1}).follow(s, began, minutes*time.Minute, rules...) {
			// The first ranges lack the ends that were late for windows before the first.
			for _, got := range readings[5+c.by:] {
				if n := got.values["back"]; !got.warned && math.Abs(n-want[rules[i]]) > 1e-6 {
					t.Errorf("%s read %.1f for %v at %s, with no warning", rules[i], n, want[rules[i]], got.at)
				}
			}
			if readings[len(readings)-2].warned {
				t.Errorf("%s still has a warning long after the cut", rules[i])
			}
		}
	})
}
