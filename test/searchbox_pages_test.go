package test

import (
	"testing"
	"time"
)

func TestTheSearchBoxReadsEachFormOfAnID(t *testing.T) {
	s := newStage(t)
	const (
		id, other = "feed0af7651916cd43dd8448eb211c80", "00feed00111111112222222233333333"
		uuids     = "1111feed-0000-4000-8000-000000000001 1111feed-0000-4000-8000-000000000002 " +
			"1111feed-0000-4000-8000-000000000003 1111feed-0000-4000-8000-000000000004 "
		decimal, half = "18369456589953315633", "feed6b7169203331"
	)
	s.open(s.url)
	for line, want := range map[string]string{
		"original_trace_id=" + other + " trace_id=" + id:                 id,
		`{"parentTraceId":"` + other + `","traceId":"` + id + `"}`:       id,
		"linked trace id: " + other + ", trace id: " + id:                id,
		uuids + "Trace ID: " + id:                                        id,
		uuids + "failed in trace " + id:                                  id,
		uuids + `"trace_id": "0x` + id + `"`:                             id,
		uuids + "[36mtrace_id=[0m" + id:                                  id,
		"trace_id=00000000000000000000000000000000 request=" + id:        id,
		"[dd.trace_id=" + decimal + " dd.span_id=7453829174635281923]":   half + " then " + decimal,
		"x-datadog-trace-id: " + decimal + " _dd.p.tid=0af7651916cd43dd": "0af7651916cd43dd" + half + " then " + decimal,
		"dd.trace_id=338854707709581880221505932151436156032":            id,
		decimal:                                decimal + " then " + half,
		`"traceId":"/u0K92UZFs1D3YRI6yEcgA=="`: id,
		"uber-trace-id: " + half + ":b7ad6b7169203331:0:1": half,
	} {
		s.click("header a", "Overview")
		s.text("#services")
		s.search(line, "Trace")
		if got := s.text("[role=alert]"); got != "Asked for "+want {
			t.Errorf("%s: %s, want %s", line, got, want)
		}
	}

	s.search("original_trace_id="+other+" trace_id="+id, "Trace")
	s.click("[role=status] a", other)
	s.awaits("[role=alert]", "for "+other)
	s.search(uuids+"feed0af7-6519-16cd-43dd-8448eb211c80", "Trace")
	s.click("[role=status] a", "feed0af7-6519")
	s.awaits("[role=alert]", "for feed0af7-6519")
}

func TestAnIDThatIsNoTracesIsSearchedForAsItWasPasted(t *testing.T) {
	s := newStage(t)
	const uuid = "1111feed-26fe-45c4-91ec-4f5f2e29376f"
	for pasted, value := range map[string]string{
		"order-" + uuid: "order-" + uuid, "order.id=" + uuid: uuid, "ORD-4484730612781571": "ORD-4484730612781571",
	} {
		s.open(s.url)
		s.search(pasted, "Trace")
		s.text("[role=alert]")
		s.sees("main", "Spans with the value "+value)
	}

	// A viewer is not told whether a trace exists.
	s.open(s.url)
	s.search(refusedTrace, "Trace")
	s.sees("[role=alert]", "investigator")
	s.lacks("main", "No trace was found")
}

// A real trace can gain spans at any moment, as when a link heals.
func TestPastingAnIDAgainAsksAgain(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, played-2, played, shop(played))
	s.visit("traces?service=checkout")
	s.click("#regenerated tbody a", "")
	id := s.text("#trace-id")
	for _, before := range []func(){func() {}, func() {}, func() { s.until(`(history.back(), "back")`) }} {
		before()
		s.text("#waterfall")
		asked := s.traces.Load()
		s.search(id, "Trace")
		within(t, patience, 50*time.Millisecond, "the center is asked", func() bool { return s.traces.Load() > asked })
	}
}

// The cards that read whole models do not follow each window of an open page, but a page that is opened anew must not have the old ones.
func TestAPageThatIsOpenedAgainHasNewCards(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, shop(12))
	s.visit("service?service=checkout")
	s.sees("#card-trace", "The center holds none")
	s.regenerateReal.Store(true)
	s.click("nav a", "Attributes")
	s.text("#failing")
	polled := s.polls.Load()
	within(t, patience, 50*time.Millisecond, "the page has heard a later time from the center", func() bool { return s.polls.Load() > polled+1 })
	s.click("nav a", "Summary")
	s.sees("#card-trace", "POST /checkout")
}

func TestTheSearchBoxOffersTheServiceThatIsMeant(t *testing.T) {
	s := newStage(t)
	serve := func(name string, perSecond float64) flow {
		return flow{Service: name, Operation: "GET /", PerSecond: perSecond, Takes: ms}
	}
	s.Play("r1", s.start, played-2, played, func(float64) []flow {
		return []flow{serve("legacy-paymentservice-adapter", 9), serve("PaymentService", 1)}
	})
	s.Play("r2", s.start, played-2, played, func(float64) []flow { return []flow{serve("ledger", 1)} })
	for _, typed := range []string{"paymentservice", "payment-service", "pay"} {
		s.visit("?")
		s.search(typed, "")
		s.sees("h1", "PaymentService")
	}
	s.visit("?region=r1")
	s.search("ledger", "ledger (not in r1)")
	s.sees("#totals", "120 spans")
}
