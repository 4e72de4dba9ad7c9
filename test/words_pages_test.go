package test

import (
	"fmt"
	"testing"
	"time"

	"tracefold/internal/span"
)

func TestAServiceThatIsSlowByRetriesNamesTheFailingPeer(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		call := func(peer string, failing float64) flow {
			return flow{Service: "cart", Operation: "GET /price", Kind: span.KindClient, Takes: 20 * ms, Failing: failing, Attrs: map[string]string{"server.address": peer}}
		}
		bad, good := call("prices-b", 1), call("prices-a", 0)
		return []flow{{Service: "cart", Operation: "GET /", PerSecond: 5, Takes: ms, Calls: after(m, 10, []flow{bad, bad, good}, []flow{good})}}
	})
	s.visit("service?service=cart")
	s.lacks("#card-when", "error rate")
	s.sees("#card-value b", "prices-b")
}

// A parallel call loses the critical path to one that gets slower. Here a call loses time to the same effect.
func TestACardDoesNotGiveARequestMoreTimeThanItGained(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		call := func(service string, takes time.Duration) flow {
			return flow{Service: service, Operation: "GET /", Takes: takes}
		}
		calls := []flow{call("prices", after(m, 10, 110*ms, 10*ms)), call("stock", after(m, 10, ms, 41*ms))}
		return []flow{{Service: "cart", Operation: "GET /", PerSecond: 5, Takes: ms, Calls: calls}}
	})
	s.visit("service?service=cart")
	s.sees("#card-time", "prices", "on the critical path", "A whole request takes +")
	s.lacks("#card-time", "ms a request")
}

// outage has prices answer nothing between two minutes, while cart goes on calling it.
func outage(from, to float64) func(float64) []flow {
	return func(m float64) []flow {
		call := flow{Service: "cart", Operation: "GET /price", Kind: span.KindClient, Takes: ms, Attrs: map[string]string{"server.address": "prices"}}
		if call.Failing = 1; m < from || m >= to {
			call.Failing, call.Calls = 0, []flow{{Service: "prices", Operation: "GET /price", Takes: ms}}
		}
		return []flow{{Service: "cart", Operation: "GET /", PerSecond: 5, Takes: ms, Calls: []flow{call}}}
	}
}

func TestAServiceThatIsDeadForTheWholeRangeShowsItsCallers(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, outage(8, played))
	s.open(fmt.Sprintf("%s/service?service=prices&from=%d&to=%d", s.url, s.unix(12), s.unix(played)))
	s.sees("main", "No such spans")
	s.sees("#callers tbody", "cart", "100%")
}

func TestAnOutageThatIsOverDoesNotReadAsGoingOn(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, outage(6.4, 11))
	s.visit("?")
	s.sees("#changes tbody", "over at", "0/s before it ended")
}

func TestNoFigureIsOffAPhonesScreenAndNoNameIsCutOnALaptop(t *testing.T) {
	const database = "postgres-primary.db.kestrelway.internal"
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		flows := shop(12)(m)
		flows[0].Calls[0].Calls[0].Attrs = map[string]string{"db.system.name": "postgresql", "server.address": database}
		return flows
	})
	s.resize(1280, 800)
	s.visit("service?service=checkout")
	s.sees("#callees", database)
	s.expectsNone(".two-ends > *", "e.scrollWidth > e.clientWidth")
	s.resize(390, 800)
	for _, page := range []string{"?", "service?service=checkout", "trees?service=checkout", "traces?service=checkout"} {
		s.visit(page)
		s.text("tbody tr")
		s.expectsNone("html, .scroll", "e.scrollWidth > e.clientWidth")
	}
}

// expectsNone fails if a condition in JavaScript holds for any element e that a selector finds.
func (b *browser) expectsNone(selector, condition string) {
	b.t.Helper()
	if got := b.until(script(`"in " + [...document.querySelectorAll(%s)].filter((e) => `+condition+`).map((e) => e.textContent)`, selector)); got != "in " {
		b.t.Errorf("%s %s", condition, got)
	}
}

func TestTheCardsOfABadDeployANewServiceAndAStoppedOperation(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		return []flow{
			{Service: "cart", Operation: "GET /", PerSecond: 10, Takes: ms, Failing: after(m, 10, 0.3, 0.003), Attrs: map[string]string{span.DimVersion: after(m, 10, "2.0", "1.0")}},
			{Service: "newcomer", Operation: "GET /", PerSecond: after(m, 12, 5.0, 0), Takes: ms, Failing: 1},
			{Service: "shop", Operation: "GET /list", PerSecond: 7, Takes: ms},
			{Service: "shop", Operation: "POST /pay", PerSecond: after(m, 10, 0, 3.0), Takes: ms},
		}
	})
	s.visit("service?service=cart")
	s.sees("#card-value", "service.version = 2.0", "before it appeared")
	s.visit("service?service=newcomer")
	s.sees("#card-when", "error rate 100% since its first requests")
	s.visit("service?service=shop")
	s.sees("#card-operation", "POST /pay", "traffic 3/s → 0/s")
}

func TestNoPageGivesTheAllClearWhileEveryRegionIsCutOff(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, 12, shop(played))
	s.Play("r2", s.start, 0, 12, shop(played))
	s.visit("?")
	s.sees("#changes .empty", "Unknown in r1, r2")
	s.visit("service?service=checkout")
	s.sees("#card-when b", "Unknown in r1, r2")
	s.lacks("#diagnosis", "No clear change", "No value stands out")
}
