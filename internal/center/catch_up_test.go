package center_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
)

// W210. In each window a caller of its own fails at r2, and ends a window or two after its callee.
// r2 is cut off for seven windows, and its backlog then crosses between several runs of a rule.
func TestARuleSeesEachFailedCallToARegionThatCatchesUp(t *testing.T) {
	const minutes, rule = 22, `sum by (client) (increase(traces_service_graph_request_failed_total{server="back"}[1m])) > 0`
	for _, late := range []int{1, 2} {
		for _, drain := range []time.Duration{0, 11 * time.Second, 23 * time.Second} {
			t.Run(fmt.Sprint(late, "/", drain), func(t *testing.T) {
				withSite(t, func(s *site) {
					var running sync.WaitGroup
					defer running.Wait()
					began, due, windows := s.window, map[string][]querytest.Trace{}, map[string][]held{}
					for i := range minutes {
						s.send(1, fmt.Sprintf("front-%d call client 30ms peer.service=back @r1/%d", i, i+late), fmt.Sprint("back serve server 20ms failed @r2/", i))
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
						running.Go(func() {
							for i, w := range all {
								wait := time.Until(w[0].Start.Add(85 * time.Second))
								if time.Sleep(wait); wait < 0 {
									time.Sleep(drain)
								}
								if region == "r2" && i == 4 {
									time.Sleep(7 * time.Minute)
								}
								w.heal(s, region)
							}
						})
					}
					for _, phase := range []time.Duration{5 * time.Second, 30 * time.Second, 50 * time.Second} {
						running.Go(func() {
							seen := map[string]bool{}
							for _, got := range (schedule{every: time.Minute, phase: phase, nodes: 1}).follow(s, began, (minutes+1)*time.Minute, rule)[0] {
								for client := range got.values {
									seen[client] = true
								}
							}
							for i := range minutes - late - 1 {
								if !seen[fmt.Sprint("front-", i)] {
									t.Errorf("no run at %v into the minute saw the failed call of window %d", phase, i)
								}
							}
						})
					}
				})
			})
		}
	}
}
