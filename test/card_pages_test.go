package test

import (
	"fmt"
	"testing"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/link"
)

func TestAnEmptyValueLeadsToItsOwnTraces(t *testing.T) {
	s := newStage(t)
	s.regenerateReal.Store(true)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		coupon := func(value string, rate, failing float64) flow {
			return flow{Service: "shop", Operation: "GET /" + value, PerSecond: rate, Takes: ms, Failing: failing, Attrs: map[string]string{"coupon": value}}
		}
		return []flow{coupon("", 2, after(m, 10, 0.5, 0)), coupon("VIP", 4, 0.05), {Service: "shop", Operation: "GET /", PerSecond: 4, Takes: ms}}
	})
	s.visit("service?service=shop")
	s.sees("#card-value", "coupon = (empty)")
	s.click("#card-trace", "with that value")
	s.sees("#span", "coupon(empty)")
	s.visit("values?service=shop&key=coupon")
	s.sees("#values tbody", "(none)", "VIP")
	s.click("#values a", "(empty)")
	s.lacks("#regenerated tbody", "VIP")
	s.click("#filters button", "Search")
	s.lacks("#regenerated tbody", "VIP")
}

func TestTheExampleTraceShowsTheChange(t *testing.T) {
	for name, c := range map[string]struct {
		takes   time.Duration
		failing float64
		want    string
	}{"failing": {5 * ms, 0.33, "1 error"}, "slow": {80 * ms, 0, "0 errors"}} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.regenerateReal.Store(true)
			s.Play("r1", s.start, 0, played, func(m float64) []flow {
				return []flow{
					{Service: "pay", Operation: "POST /charge", PerSecond: 3, Takes: after(m, 12, c.takes, 5*ms), Failing: after(m, 12, c.failing, 0)},
					{Service: "pay", Operation: "GET /status", PerSecond: 3, Takes: 800 * ms},
				}
			})
			for _, split := range []string{"", fmt.Sprint("&since=", s.unix(11))} {
				s.visit("service?service=pay" + split)
				s.sees("#card-trace", "POST /charge", c.want)
			}
		})
	}
}

func TestACalleesPageHasItsOwnOnset(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		back := flow{Service: "back", Operation: "read", Takes: ms, Failing: after(m, 8, 0.3, 0)}
		return []flow{{Service: "front", Operation: "GET /", PerSecond: 5, Takes: ms, Failing: after(m, 13, 0.3, 0), Calls: []flow{back}}}
	})
	s.visit("service?service=front")
	s.sees("#card-when", s.clock(13))
	s.click("#callees a", "back")
	s.awaits("h1", "back")
	s.lacks("#card-when", "Split at")
	s.sees("#baseline", "Since "+s.clock(8))
	s.sees("#card-operation", "error rate 0% →")
}

func TestAPageKeepsItsGapsUntilItIsReadAgain(t *testing.T) {
	const next = played + 3 // the regions are then ahead of the clock, so neither seems late
	s := newStage(t)
	s.Play("r1", s.start, 0, next, shop(next))
	s.Play("r2", s.start, 0, played-4, shop(next))
	s.open(s.url + "/traces?service=checkout")
	s.sees(".coverage", "pending in r2")

	s.Play("r2", s.start, played-4, next, shop(next))
	go func() {
		for clock.Sleep(t.Context(), 200*ms) {
			for _, region := range []string{"r1", "r2"} {
				_, _ = s.Ledger.Heard(t.Context(), region, link.Status{}) // it fails only once the test has ended
			}
		}
	}()
	s.text("#freshness.fresh")
	s.sees(".coverage", "pending in r2")
	s.click("#refresh", "")
	s.awaits(".coverage", "complete in 2 regions")
}
