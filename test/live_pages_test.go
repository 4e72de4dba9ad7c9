package test

import (
	"testing"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/link/live"
	"tracefold/internal/span"
)

// reportLive gives the stage a region's live counts of the last five minutes, and goes on until the test ends.
// From some time on, half of checkout's requests fail, and so do all those of a service that is new.
func (s *stage) reportLive(region string, failsFrom time.Time) {
	next := live.TickOf(time.Now().Add(-5 * time.Minute).UnixNano())
	report := func() {
		for now := time.Now().UnixNano(); next < live.TickOf(now); next++ {
			table := new(live.Table)
			add := func(service string, status span.Status, n uint64) {
				table.Add(table.Service([]byte(service)), next, status, live.BucketOf(int64(14*time.Millisecond)), n)
			}
			add("gateway", span.StatusUnset, 50)
			add("checkout", span.StatusUnset, 25)
			if live.StartOf(next).Before(failsFrom) {
				add("checkout", span.StatusUnset, 25)
			} else {
				add("checkout", span.StatusError, 25)
				add("<b>new</b>", span.StatusError, 10)
			}
			s.live.Add(region, now, table.Report(live.Heading{Tick: next}))
		}
	}
	report()
	go func() {
		for clock.Sleep(s.t.Context(), 100*time.Millisecond) {
			report()
		}
	}()
}

func TestPagesShowAFailureThatNoWindowHasYet(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played-1, shop(played))
	s.Play("r2", s.start, 0, played-1, shop(played))
	s.reportLive("r1", time.Now().Add(-30*time.Second))

	s.open(s.url + "/?last=15m")
	s.awaits("#failing", "checkout")
	s.sees("#failing", "provisional", "0% → 50%", "r1", "unknown in r2", "<b>new</b>")
	s.lacks("#failing", "gateway")
	s.lacks("#changes", "checkout")
	s.picture("live-overview")

	s.click("#failing a", "checkout")
	s.awaits("#errors .live", "50%")
	s.sees("#rate .live", "live, provisional", "10/s", "lacks counts of r2")
	s.picture("live-service")
	s.resize(390, 800)
	s.picture("live-service-phone")

	s.open(s.url + "/service?last=15m&service=%3Cb%3Enew%3C/b%3E")
	s.awaits("#errors .live", "100%")

	// The live counts are not about one operation, nor about the past.
	for _, page := range []string{"/service?last=15m&service=checkout&operation=POST+/pay", "/service?service=checkout&from=" + s.start.UTC().Format("2006-01-02T15:04:05Z") + "&to=" + s.start.Add(10*time.Minute).UTC().Format("2006-01-02T15:04:05Z")} {
		s.open(s.url + page)
		s.sees("#rate", "Rate")
		for polls := s.polls.Load(); s.polls.Load() == polls; {
			time.Sleep(50 * time.Millisecond)
		}
		s.lacks("main", "provisional")
	}
}
