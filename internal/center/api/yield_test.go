package api_test

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/api"
)

// D563
func TestANodeThatIsBehindLetsInAFewRequestsAndRefusesTheRestQuickly(t *testing.T) {
	const requests, places = 100, 2
	for name, c := range map[string]struct {
		behind, takes  time.Duration
		most, answered int32
	}{
		"fresh":         {0, 400 * time.Millisecond, requests, requests},
		"behind":        {time.Second, 400 * time.Millisecond, places, 8 * places},
		"far behind":    {12 * time.Second, 400 * time.Millisecond, places, 2 * places},
		"quick queries": {time.Second, 10 * time.Millisecond, places, requests},
		"long polls":    {time.Second, time.Minute, 2 * places, 2 * places},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var running, answered atomic.Int32
				h := api.Yielding(func() time.Duration { return c.behind }, places, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
					if n := running.Add(1); n > c.most {
						t.Errorf("%d requests run at once", n)
					}
					time.Sleep(c.takes)
					running.Add(-1)
				}))
				var all sync.WaitGroup
				for range requests {
					all.Go(func() {
						w, began := httptest.NewRecorder(), time.Now()
						if h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil)); w.Code == http.StatusOK {
							answered.Add(1)
						} else if w.Code != http.StatusServiceUnavailable || w.Header().Get("Retry-After") == "" || time.Since(began) > 3*time.Second {
							t.Errorf("after %v: %d %s", time.Since(began), w.Code, w.Body)
						}
					})
				}
				if all.Wait(); answered.Load() != c.answered {
					t.Errorf("%d requests were answered, not %d", answered.Load(), c.answered)
				}
			})
		})
	}
}

func TestAClientWhoAsksAloneIsNeverRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, takes := range []time.Duration{time.Millisecond, time.Second, time.Minute} {
			h := api.Yielding(func() time.Duration { return time.Hour }, 1, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(takes) }))
			for range 3 {
				w := httptest.NewRecorder()
				if h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil)); w.Code != http.StatusOK {
					t.Errorf("a request of %v: %s", takes, w.Body)
				}
			}
		}
	})
}
