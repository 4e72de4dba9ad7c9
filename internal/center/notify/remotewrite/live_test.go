package remotewrite

import (
	"fmt"
	"maps"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/notify"
	"tracefold/internal/center/notify/notifytest"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/live"
	"tracefold/internal/node/config"
	"tracefold/internal/span"
)

// report adds a tick of r1 in which some requests to pay failed after 100 ms, and returns the tick's end.
func (s *site) report(h live.Heading, failures uint64) time.Time {
	var table live.Table
	if failures > 0 {
		table.Add(table.Service([]byte("pay")), h.Tick, span.StatusError, live.BucketOf(int64(100*time.Millisecond)), failures)
	}
	end := live.StartOf(h.Tick + 1)
	s.live.Add("r1", end.UnixNano(), table.Report(h))
	return end
}

func (s *site) hasTick(end time.Time) error {
	if at := s.Query(`max(timestamp(tracefold_live_complete))`, end)["{}"]; at != float64(end.Unix()) {
		return fmt.Errorf("the last tick ends at %v, not at %d", at, end.Unix())
	}
	return nil
}

// join reports idle ticks until the sender has taken them up, and returns the next.
func (s *site) join(tick int64) int64 {
	began := live.StartOf(tick)
	notifytest.Await(s.t, func() error {
		end := s.report(live.Heading{Tick: tick}, 0)
		tick++
		for range 20 {
			if time.Sleep(livePause); s.hasTick(end) == nil {
				return nil
			}
		}
		return fmt.Errorf("no tick since %s was sent", began)
	})
	return tick
}

func TestLiveCountsArriveAndAMissingTickIsNoZero(t *testing.T) {
	s := newSite(t, config.RemoteWrite{Live: config.LiveDurations}, "")
	tick := s.join(live.TickOf(first.UnixNano()))
	end := func(n int64) time.Time { return live.StartOf(tick + n + 1) }
	s.report(live.Heading{Tick: tick}, 7)
	s.report(live.Heading{Tick: tick + 1, Silent: []string{"e2"}}, 2)
	for n := range int64(3) { // after one that never comes
		s.report(live.Heading{Tick: tick + 3 + n}, 1)
	}
	notifytest.Await(t, func() error { return s.hasTick(end(5)) })

	const failed = `sum(tracefold_live_requests_total{region="r1", service_name="pay", status_code="STATUS_CODE_ERROR"})`
	s.wants(failed, end(0).Add(-time.Second), just(0))
	for n, want := range []map[string]float64{just(7), just(9), {}, just(10), just(11), just(12)} {
		s.wants(failed, end(int64(n)), want)
		s.wants(`sum(tracefold_live_complete)`, end(int64(n)), just(bit(n != 1 && n != 2)))
	}
	s.wants(`sum by (le) (tracefold_live_request_seconds_bucket{le=~"0.0625|0.125"})`, end(5), map[string]float64{`{le="0.0625"}`: 0, `{le="0.125"}`: 12})

	// What was missed is not sent as a burst afterwards.
	s.misbehave(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusForbidden) })
	s.report(live.Heading{Tick: tick + 6}, 1000)
	s.await(func(h notify.Health) bool { return h.Error != "" })
	s.fault.Store(nil)
	last := s.report(live.Heading{Tick: s.join(tick + 7)}, 3)
	notifytest.Await(t, func() error { return s.hasTick(last) })
	s.wants(failed, last, just(3))
	s.wants(fmt.Sprintf(`sum(min_over_time(tracefold_live_complete[%s]))`, last.Sub(end(6))), last, just(0)) // W533
	s.await(func(h notify.Health) bool { return h.Error+h.Refusal == "" })
}

// W532: the center has started while r1 is cut off, or has dropped its last report.
func TestARegionWithoutReportsIsIncomplete(t *testing.T) {
	t.Parallel()
	var now atomic.Int64
	now.Store(first.Unix())
	c := querytest.New(t, ledger.Config{Regions: []string{"r1"}, Now: func() time.Time { return time.Unix(now.Load(), 0) }})
	s := siteOf(t, c, config.RemoteWrite{Live: config.LiveRequests}, "")
	notifytest.Await(t, func() error {
		time.Sleep(livePause)
		if got := s.Query(`sum(tracefold_live_complete{region="r1"})`, time.Unix(now.Add(5), 0)); !maps.Equal(got, just(0)) {
			return fmt.Errorf("the gauge is %v", got)
		}
		return nil
	})
}
