package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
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
	today := time.Now().UTC().Format(time.DateOnly) + " " // the pages give any other date
	s.sees("#baseline", "Since "+strings.TrimPrefix(s.start.Add(8*time.Minute).UTC().Format(time.DateTime), today))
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

// The tenant is a little slow too, but the zone is why the service is.
func TestTheCardOfASlowServiceNamesItsSlowestValue(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		request := func(zone, tenant string, rate float64, takes time.Duration, failing float64) flow {
			return flow{Service: "shop", Operation: "GET /", PerSecond: rate, Takes: after(m, 10, takes, 5*ms), Failing: after(m, 10, failing, 0), Attrs: map[string]string{"zone": zone, "tenant": tenant}}
		}
		return []flow{request("a", "acme", 3, 60*ms, 0), request("a", "birch", 3, 60*ms, 0), request("b", "acme", 4, 5*ms, 0), request("b", "birch", 4, 5*ms, 0), request("c", "cobalt", 1, 40*ms, 0.4)}
	})
	s.visit("service?service=shop")
	s.sees("#card-when", "where ")
	s.sees("#card-value b", "zone = a")
}

func TestTheFailingSpanOfALongTraceCanBeReached(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, played-1, played, func(m float64) []flow {
		job := flow{Service: "batch", Operation: "run", PerSecond: after(m, played-0.99, 0, 1.0), Takes: ms}
		for range 1500 {
			job.Calls = append(job.Calls, flow{Service: "batch", Operation: "step", Kind: span.KindInternal, Takes: ms})
		}
		job.Calls[1450].Operation, job.Calls[1450].Failing = "save", 1
		return []flow{job}
	})
	s.resize(1024, 800)
	s.visit("traces?service=batch")
	s.click("#regenerated tbody a", "")
	s.click("#next-error", "")
	s.awaits("#span h2", "save")
	s.until(`[".span-row.selected", "#span h2"].every((selector) => {
		const part = document.querySelector(selector), { x, y } = part.getBoundingClientRect();
		return part.contains(document.elementFromPoint(x + 30, y + 8)) }) && "both in view"`)
	s.picture("long-trace")
	if rows := s.count(".span-row"); rows > 1001 { // all up to the failure would take seconds in a trace of 20,000
		t.Errorf("%d rows are drawn", rows)
	}
	s.click("#waterfall .more", "Show earlier")
	s.awaits("#waterfall .more", "(351 above)")
}

func TestBackShowsTheListOfTracesThatWasLeft(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played-4, shop(played))
	s.open(s.url + "/traces?service=checkout")
	list := s.text("#regenerated tbody")
	s.click("#regenerated tbody a", "")
	s.sees("#freshness", "min old")
	s.Play("r1", s.start, played-4, played, shop(played))
	s.until(`/: \d+ s old/.test(document.querySelector("#freshness").textContent) && "heard"`)
	act(s.browser, "back", chromedp.Evaluate[bool](`(history.back(), true)`))
	if got := s.text("#regenerated tbody"); got != list {
		t.Errorf("the list was %q, and is %q", list, got)
	}
}

func TestAChartDrawsAnOutageOf20SecondsAs20Seconds(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		failing := after(60*m, 12*60+19.9, after(60*m, 12*60+39.9, 0, 1.0), 0)
		return []flow{{Service: "shop", Operation: "GET /", PerSecond: 5, Takes: ms, Failing: failing}}
	})
	s.visit("service?service=shop")
	s.sees("#errors figcaption", "Every 5 s")
	s.picture("short-outage")
	s.mouse("mousemove", "#errors", 12) // the middle of that minute
	s.awaits("#errors .legend", "100%")
}

func TestACallerThatWasNotSeenIsNoService(t *testing.T) {
	s := newStage(t)
	trace := querytest.Call(1, "pay", s.start.Add(time.Second), ms, span.StatusError)
	trace.Spans = trace.Spans[1:]
	trace.Spans[0].Flags |= span.BadClock
	s.Deliver("r1", spool.Window{Start: s.start, Model: querytest.Fit(t, time.Minute, trace)})
	s.visit("service?service=back")
	s.sees("#callers tbody", "(caller not seen)")
	if s.count("#callers a") > 0 {
		t.Error("it has a link")
	}
	s.sees(".coverage summary", "bad-clock", "count at their arrival")
	s.visit("?")
	s.sees("#services tbody", "bad-clock")
}

func TestPagesSayWhenTheyAreNotOfTheChosenRole(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, played-2, played, shop(played))
	for _, page := range []string{"trees", "traces"} {
		s.visit(page + "?service=checkout&role=made")
		s.sees("main", "of the service's spans", "not only")
	}
}
