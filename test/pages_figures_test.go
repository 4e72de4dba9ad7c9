package test

import (
	"fmt"
	"testing"
	"time"

	"tracefold/internal/span"
)

func TestPagesListEachRegionOfAnIncidentThatSpreads(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, shop(8))
	s.Play("r2", s.start, 0, played, shop(14))
	s.Play("r3", s.start, 0, 10, shop(played))
	s.visit("?region=r1,r2")
	s.sees("#changes tbody", s.clock(8)+" r1", s.clock(14)+" r2")

	s.visit(fmt.Sprintf("service?service=checkout&region=r3&since=%d", s.unix(12)))
	s.sees("#card-operation", "Unknown in r3")
	s.lacks("#diagnosis", "None by itself", "No one place")
	s.visit("service?service=gateway&region=r1&vs=1d")
	s.sees("#card-operation", "Unknown in r1")
	s.lacks("#diagnosis", "None by itself", "No one place")
}

// figures has a service that stops, one with a tenant that is slow for a while, and one whose new version is slower.
func figures(m float64) []flow {
	const ms = time.Millisecond
	get := func(service string, rate float64, takes time.Duration, key, value string, calls ...flow) flow {
		return flow{Service: service, Operation: "GET /", PerSecond: rate, Takes: takes, Attrs: map[string]string{key: value}, Calls: calls}
	}
	call := func(name string, takes time.Duration) flow {
		return flow{Service: "cart", Operation: name, Kind: span.KindClient, Takes: takes, Attrs: map[string]string{"http.method": "POST"}}
	}
	return []flow{
		get("billing", after(m, 10, 0, 5.0), ms, "tenant", "a"),
		get("billing-ui", 4, 10*ms, "tenant", "a"), get("billing-ui", 1, after(m, 8, after(m, 13, 10*ms, 300*ms), 10*ms), "tenant", "b"),
		get("cart", 3, after(m, 12, 60*ms, 10*ms), "http.method", "GET", call("grew", after(m, 12, 41*ms, ms)), call("shrank", after(m, 12, ms, 43*ms))),
		{Service: "cart", Version: after(m, 12, "v2", "v1"), Stack: "main;cart.render", Cores: 0.5},
	}
}

func TestPagesSayWhatTheirFiguresAreOf(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, figures)

	s.open(fmt.Sprintf("%s/?from=%d&to=%d", s.url, s.unix(14), s.unix(played)))
	s.search("billing", "billing")
	s.sees("#card-when", "traffic 5/s → 0")
	s.lacks("h1", "billing-ui")

	s.visit("service?service=cart")
	s.sees("#card-time", "This service itself")
	s.lacks("#card-time", "waiting")

	s.visit("attributes?service=billing-ui&vs=none")
	s.click("#slow a", "tenant")
	s.sees("#regenerated tbody tr", "GET /")
	if quick := s.until(`String([...document.querySelectorAll("#regenerated tbody tr")].filter((r) => ![...r.cells].some((c) => /^\d{3} ms/.test(c.textContent))).length)`); quick != "0" {
		t.Errorf("a slow value's link shows %s quick traces", quick)
	}

	s.visit(fmt.Sprintf("profile?service=cart&version=v2&vs=%d-%d", s.unix(2), s.unix(8)))
	s.sees("main", "no profiles of version v2", "Shares of the time of version v2")

	s.visit("traces?service=cart&role=all&where=" + span.DimMethod + "%3DGET")
	s.click("#regenerated tbody a", "")
	s.sees(".selected", "GET /")
	if n := s.count(".sought"); n != 0 {
		t.Errorf("%d spans with another method are highlighted", n)
	}
}

func TestPagesOpenEachOfTwoTroublesThatBeganTogether(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		return []flow{{Service: "cart", Operation: "GET /", PerSecond: 5, Takes: time.Millisecond, Failing: after(m, 10, 0.8, 0)}}
	})
	s.Play("r2", s.start, 0, played, func(m float64) []flow {
		return []flow{{Service: "cart", Operation: "GET /", PerSecond: 5, Takes: after(m, 10, 9*time.Millisecond, time.Millisecond)}}
	})
	for page, link := range map[string]string{"?region=r1,r2": "#changes tbody tr:nth-child(2) a", "service?service=cart": "#card-when a"} {
		s.visit(page)
		s.click(link, "")
		s.sees("#card-when > span", s.clock(10), "in r2")
	}
}
