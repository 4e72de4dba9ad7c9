package center_test

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/testenv"
)

// W175.
func TestLateFailuresReadAsSteadyAfterTheCallersWereCutOff(t *testing.T) {
	const rule = `sum by (server) (rate(traces_service_graph_request_failed_total{server="back"}[4m])) * 60`
	for _, delay := range []time.Duration{0, 50 * time.Second, 70 * time.Second, 100 * time.Second, 140 * time.Second, 200 * time.Second, 320 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) { cutOffCallers(t, delay, rule, 10) })
	}
}

func TestCallsToLateCalleesReadAsSteadyAfterTheCallersWereCutOff(t *testing.T) {
	testenv.KnownBug(t, "W174", `for 120 at .*, with no warning`)
	cutOffCallers(t, 70*time.Second, `sum by (server) (increase(traces_service_graph_request_total{server="back"}[4m]))`, 120)
}

// cutOffCallers gives each window 30 calls from r2 to r1, whose callees come two windows late. Ten of those fail.
// It delays r2's window 5, and checks each answer to a rule that has no warning.
func cutOffCallers(t *testing.T, delay time.Duration, rule string, want float64) {
	withSite(t, func(s *site) {
		const minutes = 18
		var shipping sync.WaitGroup
		defer shipping.Wait()
		began, due, windows := s.window, map[string][]querytest.Trace{}, map[string][]held{}
		for i := range minutes {
			caller, late := fmt.Sprint("front call client 30ms peer.service=back @r2/", i), fmt.Sprint(" @r1/", i+2)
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
					time.Sleep(time.Until(w[0].Start.Add(85 * time.Second)))
					if region == "r2" && i == 5 {
						time.Sleep(delay)
					}
					w.heal(s, region)
				}
			})
		}
		for _, got := range (schedule{every: time.Minute, phase: 55 * time.Second, nodes: 1}).follow(s, began, minutes*time.Minute, rule)[0] {
			if n := got.values["back"]; got.at > 7*time.Minute && !got.warned && math.Abs(n-want) > 1e-6 {
				t.Errorf("read %.1f for %v at %s, with no warning", n, want, got.at)
			}
		}
	})
}
