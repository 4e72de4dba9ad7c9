package center_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/linktest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// W216. Every clock of the center is wrong for a time, and the regions' are right. Each window comes 25 s after its end.
func TestWindowsAreDatedRightWhileTheCentersClocksAreWrong(t *testing.T) {
	const minutes, delay, sec = 8, 25 * time.Second, time.Second
	for name, c := range map[string]struct {
		nodes, regions int
		skew           time.Duration
		from, to       time.Duration
	}{
		"one node steps ahead":            {1, 1, 5 * time.Minute, 100 * sec, 200 * sec},
		"it steps back":                   {1, 1, -5 * time.Minute, 100 * sec, 200 * sec},
		"it steps a little, for good":     {1, 1, 20 * sec, 100 * sec, time.Hour},
		"three nodes step ahead":          {3, 1, 5 * time.Minute, 100 * sec, 200 * sec},
		"it is put right before a window": {1, 1, 5 * time.Minute, 0, 60 * sec},
		"two regions outvote it":          {1, 2, 5 * time.Minute, 0, 200 * sec},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w, start := linktest.NewWorld(t), time.Now().UTC()
				nodes := serveWithSteps(t, w, c.nodes, func(int) time.Duration {
					if at := time.Since(start); at >= c.from && at < c.to {
						return c.skew
					}
					return 0
				})
				var sealing sync.WaitGroup
				for i := range c.regions {
					region := w.NewRegion(fmt.Sprint("r", i), 1, time.Minute, new(linktest.WAN), link.Config{Centers: []string{"c0:link"}, BitsPerSecond: 20e6, Clock: time.Now})
					sealing.Go(func() {
						for m := range minutes {
							window := start.Add(time.Duration(m) * time.Minute)
							time.Sleep(time.Until(window.Add(time.Minute + delay)))
							region.Seal(spool.Window{Start: window, Model: querytest.Fit(t, time.Minute, querytest.Call(uint64(m), "get", window.Add(sec), time.Millisecond, span.StatusOK))})
						}
					})
				}
				sealing.Wait()
				time.Sleep(10 * sec)
				var answer struct {
					Windows []struct {
						End       time.Time
						AppliedAt time.Time `json:"applied_at"`
					}
				}
				body := nodes[0].get(fmt.Sprintf("/tracefold/v1/windows?from=%d&to=%d", start.Unix(), start.Unix()+minutes*60), http.StatusOK)
				if err := json.Unmarshal(body, &answer); err != nil || len(answer.Windows) != minutes*c.regions {
					t.Fatalf("%s: %v", body, err)
				}
				for _, window := range answer.Windows {
					if late := window.AppliedAt.Sub(window.End); (late - delay).Abs() > 3*sec {
						t.Errorf("the window that ends at %v is dated %v later", window.End.Sub(start), late)
					}
				}
			})
		})
	}
}
