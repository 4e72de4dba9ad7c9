package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tracefold/internal/span"
)

// The overview lists only some of a service's changes, so a start alone does not tell which of them a row is.
func TestARowOfTheOverviewOpensItsOwnIncident(t *testing.T) {
	s := newStage(t)
	request := func(takes time.Duration, failing float64) []flow {
		return []flow{{Service: "cart", Operation: "GET /", PerSecond: 5, Takes: takes, Failing: failing}}
	}
	s.Play("r1", s.start, 0, played, func(m float64) []flow { return request(10*ms, after(m, 8, 0.1, 0)) })
	s.Play("r2", s.start, 0, played, func(m float64) []flow { return request(after(m, 8, 50*ms, 10*ms), after(m, 14, 0.9, 0)) })
	s.visit("?")
	s.sees("#changes tbody", "r1", "r2")
	for row := range s.count("#changes tbody tr") {
		cell := fmt.Sprintf("#changes tbody tr:nth-child(%d) ", row+1)
		start, regions := s.text(cell+"time"), s.text(cell+"td:nth-child(3)")
		s.click(cell+"a", "cart")
		s.sees("#card-when > span", start, "in "+regions)
		s.click("#operations tbody a", "GET /")
		s.text(".chip")
		s.sees("#card-when > span", start, "in "+regions)
		s.visit("?")
	}
}

// manyRoutes is a service with more routes than any list has room for. One request in fifty is slow.
func manyRoutes(m float64) (flows []flow) {
	second := int(m*60 + 0.5)
	for i := range 10 {
		n := (10*second + i) % 600
		route := fmt.Sprintf("/r%03d", n)
		flows = append(flows, flow{
			Service: "api", Operation: "GET " + route, PerSecond: 1, Takes: after(float64(n%50), 1, 10*ms, 250*ms),
			Attrs: map[string]string{span.DimRoute: route},
		})
	}
	return append(flows, flow{Service: "api", Stack: "main" + strings.Repeat(";walk", 600), Cores: 1})
}

func TestEveryListThatIsCutSaysSo(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, played-3, played, manyRoutes)
	s.visit("trees?service=api")
	s.sees("#by-operation", "Not listed: 500 more operations")
	s.sees("#paths", "Not listed: 200 more operations")
	s.lacks("#by-service", "Not listed")

	s.click("#where button", "Filter")
	s.awaits("#where", "Not listed: 100 more values")
	act(s.browser, "find", chromedp.SendKeys(chromedp.CSS("#where input"), "r077"))
	s.until(`document.querySelectorAll("#where a").length === 1 && "filtered"`)

	s.visit("profile?service=api")
	s.sees("#flame", "below depth 500")

	s.visit("traces?service=api")
	s.sees("#regenerated", "The list stops at 20 recent traces")
	s.click("#regenerated a", "slower than p99")
	s.until(`location.search.includes("min_duration") && "narrowed"`)
	s.until(settled + ` && [...document.querySelectorAll("#regenerated tbody .meter")].map((cell) => parseFloat(cell.textContent) > 200).sort()[0] && "all slow"`)
	s.visit("traces?service=api&operation=GET+/r001")
	s.lacks("#regenerated", "The list stops")

	s.visit("?find=nothing")
	s.sees("#services", "Nothing matches")
}

func TestBackReturnsToAPageAsItWasLeft(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, played-3, played, manyRoutes)
	s.visit("service?service=api")
	s.click("#operations th button", "p99")
	s.click("#operations .more", "")
	s.awaits("#operations .more", "48 of 600")
	s.until(`(scrollTo(0, 700), scrollY === 700) && "scrolled"`)
	s.click("nav a", "Attributes")
	s.text("#failing")
	s.until(`(history.back(), "back")`)
	s.sees("#operations [aria-sort]", "p99")
	s.sees("#operations .more", "48 of 600")
	s.until(`scrollY === 700 && "returned"`)
}

func TestAFlameGraphFollowsTheKeyboardItsURLAndItsData(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, rollout)
	s.visit("profile?service=cart&vs=none")
	s.awaits("#flame svg", "cart.validate")
	s.until(`[...document.querySelectorAll("#flame g.frame")].filter((g) => g.textContent.includes("cart.render"))
		.map((g) => g.dispatchEvent(new MouseEvent("mouseover", { bubbles: true })) && "hovered")[0]`)
	s.awaits("#flame .cut", "cart.render: 38%")

	// The frame's share is of the profile that is shown now.
	s.until(`((menu) => (menu.value = "v2", menu.dispatchEvent(new Event("change")), "chosen"))(document.querySelector("[name=version]"))`)
	s.awaits("#flame .cut", "cart.render: 25%")

	act(s.browser, "go two frames right", chromedp.SendKeys(chromedp.CSS(".flame"), kb.ArrowRight+kb.ArrowRight))
	s.awaits("#flame .cut", "cart.walk: 25%")
	act(s.browser, "go to its caller, and that one's widest callee", chromedp.SendKeys(chromedp.CSS(".flame"), kb.ArrowUp+kb.ArrowDown))
	s.awaits("#flame .cut", "cart.validate: 50%")
	act(s.browser, "zoom", chromedp.SendKeys(chromedp.CSS(".flame"), kb.Enter))
	s.open(s.until(`location.search.includes("zoom") && location.href`))
	s.until(`((text) => text?.includes("regexp.Compile") && !text.includes("cart.render") && "zoomed")(document.querySelector("#flame svg")?.textContent)`)
}

func TestAVersionIsComparedWithOneThatRanBeforeTheRange(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, rollout)
	s.open(fmt.Sprintf("%s/profile?service=cart&base_version=v1&from=%d&to=%d", s.url, s.unix(16), s.unix(played)))
	s.lacks("main", "has no profiles")
	s.sees("#flame", "about 2 cores, against 1", "v1 since")

	// Nothing was delivered an hour earlier.
	s.visit("profile?service=cart&version=v2&base_version=v1&vs=1h")
	s.sees("main", "The baseline has no profiles of version v1")
	s.lacks("#functions", "Self change")
}

func TestAGapThatBeganBeforeTheRangeHasItsOwnStart(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, shop(played))
	s.Play("r2", s.start, 0, 5, shop(played))
	s.open(fmt.Sprintf("%s/?from=%d&to=%d", s.url, s.unix(12), s.unix(played)))
	s.sees(".coverage summary", "pending in r2", s.clock(5))
}
