package test

import (
	"fmt"
	"net/url"
	"strconv"
	"testing"

	"github.com/chromedp/chromedp"

	"tracefold/internal/span"
)

// mouse sends a mouse event to a chart, at the middle of one of the minutes that were played.
func (s *stage) mouse(event, chart string, minute int) {
	s.t.Helper()
	s.until(script(`[...document.querySelectorAll(%s)].map((over) => {
		const { x, y, width, height } = over.getBoundingClientRect();
		over.dispatchEvent(new MouseEvent(%s, { bubbles: true, clientX: x + width * Number(%s), clientY: y + height / 2, movementX: 1 }));
		return "sent" })[0]`, chart+" .u-over", event, fmt.Sprint((float64(minute)+0.5)/played)))
}

func TestAPageKeepsOutagesApartAndDrawsNoZeroInThem(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, 4, shop(played))
	s.Outage("r1", s.start, 4, 6)
	s.Play("r1", s.start, 6, 12, shop(played))
	s.Outage("r1", s.start, 12, 14)
	s.Play("r1", s.start, 14, played, shop(played))
	s.visit("service?service=checkout")
	s.sees(".coverage summary", s.clock(4), s.clock(6), s.clock(12), s.clock(14))
	s.mouse("mousemove", "#heat", 9)
	s.awaits("#heat .legend", "spans of")
	s.mouse("mousemove", "#heat", 5)
	s.awaits("#heat .legend", "no data")
}

func TestADragOutlastsARefresh(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, shop(played))
	s.Play("r2", s.start, 0, 12, shop(played))
	s.visit("service?service=checkout")
	s.sees("main", "pending in r2")
	s.mouse("mousemove", "#rate", 4)
	s.mouse("mousedown", "#rate", 4)
	s.mouse("mousemove", "#rate", 9)
	s.Play("r2", s.start, 12, played, shop(played))
	s.awaits("main", "24,000 spans")
	s.mouse("mousemove", "#rate", 14)
	s.mouse("mouseup", "#rate", 14)
	s.until(script(`new URLSearchParams(location.search).get("to") !== %s && "zoomed"`, fmt.Sprint(s.unix(played))))
	chosen, _ := url.ParseQuery(s.until(`location.search.slice(1)`)) // the browser has encoded it
	from, _ := strconv.ParseInt(chosen.Get("from"), 10, 64)
	to, _ := strconv.ParseInt(chosen.Get("to"), 10, 64)
	if from < s.unix(4) || from > s.unix(5) || to < s.unix(14) || to > s.unix(15) {
		t.Errorf("a drag from minute 4 to minute 14 chose %v, where minute 0 is %d", chosen, s.unix(0))
	}
}

func TestACallTreeWithOtherPathsForgetsItsFolds(t *testing.T) {
	s := newStage(t)
	request := func(name string) func(float64) []flow {
		step := flow{Service: "cart", Operation: "step of " + name, Kind: span.KindInternal, Takes: ms}
		return func(float64) []flow {
			return []flow{{Service: "cart", Operation: name, PerSecond: 5, Takes: ms, Calls: []flow{step}}}
		}
	}
	s.Play("r1", s.start, 0, played, request("old"))
	s.Play("r2", s.start, 0, 1, request("old"))
	s.visit("trees?service=cart")
	s.click("#paths button.fold", "")
	s.awaits("#paths button.fold", "▸")
	s.Play("r2", s.start, 1, played, request("new"))
	s.awaits("#paths tbody", "new")
	s.sees("#paths tbody", "step of new", "step of old")
}

func TestAFindBoxStaysWhileItFilters(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) (flows []flow) {
		for i := range after(m, 10, 2, 14) {
			flows = append(flows, flow{Service: "cart", Operation: fmt.Sprintf("GET /%c", 'a'+i), PerSecond: 1, Takes: ms})
		}
		return flows
	})
	s.open(fmt.Sprintf("%s/service?service=cart&from=%d&to=%d&vs=7d", s.url, s.unix(0), s.unix(played)))
	s.sees("#operations tbody", "GET /a")
	act(s.browser, "find", chromedp.SendKeys(chromedp.CSS("#operations input"), "/b"))
	s.until(`document.querySelectorAll("#operations tbody tr").length === 1 && "filtered"`)
	for _, step := range []struct {
		event  string
		minute int
	}{{"mousemove", 12}, {"mousedown", 12}, {"mousemove", 18}, {"mouseup", 18}} {
		s.mouse(step.event, "#rate", step.minute)
	}
	s.awaits("#operations .panel-head", s.clock(12)[:len("15:04")])
	if s.count("#operations input") == 0 && s.count("#operations tbody tr") != 2 {
		t.Errorf("there is no box, and the table has %q", s.text("#operations tbody"))
	}
}

func TestRealTracesSayThatAShapeDoesNotSelectThem(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, rollout)
	s.visit("trees?service=cart")
	s.click("#shapes h3 a", "Show traces")
	s.awaits("#real", "These may have any shape")
}
