package test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/span"
)

func (s *stage) unix(minute int) int64 {
	return s.start.Add(time.Duration(minute) * time.Minute).Unix()
}

func TestAPageWarnsOfCallsIntoACutRegion(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played+1, func(float64) []flow {
		call := flow{Service: "api", Operation: "GET", Kind: span.KindClient, Takes: time.Millisecond, Attrs: map[string]string{"peer.service": "stock"}}
		return []flow{{Service: "api", Operation: "GET /", PerSecond: 5, Takes: time.Millisecond, Calls: []flow{call}}}
	})
	s.Play("r2", s.start, 0, 10, func(float64) []flow {
		return []flow{{Service: "stock", Operation: "GET /", PerSecond: 5, Takes: time.Millisecond}}
	})
	s.visit("service?service=api&region=r1")
	s.sees("main", "may lack callers and callees")
	s.lacks("main", "This range is complete")
}

func TestCardsClaimNothingOfAGap(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, shop(played))
	s.Play("r2", s.start, 0, 12, shop(8))
	s.open(fmt.Sprintf("%s/service?service=checkout&from=%d&to=%d", s.url, s.unix(14), s.unix(18)))
	s.sees("#card-when", "r2")
	s.lacks("#diagnosis", "None by itself clearly fails more")
	s.sees("#card-operation", "Unknown in r2")
}

func TestPagesFetchAgainWhenAGapFills(t *testing.T) {
	for page, want := range map[string][2]string{"service": {"#card-operation", "POST /pay"}, "trees": {"main", "A request takes"}} {
		t.Run(page, func(t *testing.T) {
			s := newStage(t)
			s.Play("r1", s.start, 0, played, shop(played))
			s.Play("r2", s.start, 0, 12, shop(8))
			s.open(fmt.Sprintf("%s/%s?service=checkout&from=%d&to=%d", s.url, page, s.unix(14), s.unix(18)))
			s.lacks(want[0], want[1])
			s.Play("r2", s.start, 12, played, shop(8))
			s.awaits(want[0], want[1])
		})
	}
}

func TestCardsFollowAFixedRangeThatFillsOnTime(t *testing.T) {
	const next = played + 3 // the region is ahead of the clock, so it never seems late
	s := newStage(t)
	s.Play("r1", s.start, 0, next, shop(next))
	beat := func() { _, _ = s.Ledger.Heard(t.Context(), "r1", link.Status{}) } // it fails only once the test has ended
	beat()
	go func() {
		for clock.Sleep(t.Context(), time.Second) {
			beat()
		}
	}()
	s.open(fmt.Sprintf("%s/service?service=checkout&from=%d&to=%d&since=%d", s.url, s.unix(10), s.unix(next+2), s.unix(next-1)))
	s.sees("#card-operation", "None by itself")
	s.Play("r1", s.start, next, next+2, shop(next))
	s.awaits("#card-operation", "POST /pay")
}

func TestALivePageSaysWhenAnAnswerHangs(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, played-4, played-1, shop(played))
	s.open(s.url)
	s.sees("#services", "checkout")
	s.hangs(func() { s.Play("r1", s.start, played-1, played, shop(played)) }) // the page refreshes by itself
}

func TestAPageSaysWhenItsFirstAnswerHangs(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, played-3, played, shop(played))
	s.hangs(func() { s.open(s.url) })
}

// hangs holds back the list of services that ask leads to. The page must say so, until it has the list.
func (s *stage) hangs(ask func()) {
	wait := make(chan struct{})
	release := sync.OnceFunc(func() { close(wait) })
	defer release()
	s.slow.Store(&wait)
	ask()
	s.awaits("main", "has not answered a request")
	release()
	s.sees("#services", "checkout")
	s.until(`!document.querySelector("main").textContent.includes("has not answered") && "gone"`)
}

func TestPagesKeepAChangeUnderAnEmptyBaseline(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, shop(12.6))
	s.visit("service?service=checkout&vs=7d")
	s.sees("#card-when", s.clock(12))
	s.awaits("main", "has no such spans of this service to compare with")
}

func TestPagesLinkToWhatWasClicked(t *testing.T) {
	s := newStage(t)
	tenants := func(failsFrom float64) querytest.Script {
		return func(m float64) []flow {
			return []flow{
				{Service: "cart", Operation: "GET /", PerSecond: 10, Takes: time.Millisecond, Failing: after(m, failsFrom, 0.5, 0), Attrs: map[string]string{"tenant": "acme "}},
				{Service: "cart", Operation: "GET /", PerSecond: 20, Takes: time.Millisecond, Attrs: map[string]string{"tenant": "acme", span.DimHTTPStatus: "200"}},
				{Service: "cart", Operation: "GET /old", PerSecond: 1, Takes: time.Millisecond, Attrs: map[string]string{"tenant": "acme", span.DimHTTPStatus: "200"}},
				{Service: "prices", Operation: "GET /", PerSecond: 1, Takes: time.Millisecond},
			}
		}
	}
	s.Play("r1", s.start, 0, played, tenants(played))
	s.Play("r2", s.start, 0, played, tenants(12))
	s.visit("attributes?service=cart")
	s.click("#failing a", "tenant")
	s.sees("#regenerated tbody tr", "GET /")
	s.sees("#region-menu", "r2")

	s.visit("service?service=cart&operation=GET+/old&where=http.status_code%3D200")
	s.click("#where button", "Filter")
	s.sees("#where .popup", "200 2,400")
	s.search("pric", "prices")
}

func TestPagesCountAllNewShapes(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		flows := []flow{{Service: "cart", Operation: "GET /", PerSecond: 20, Takes: time.Millisecond}}
		for i := range after(m, 15, 31, 0) {
			step := flow{Service: "cart", Operation: fmt.Sprintf("step %c%c", 'a'+i/26, 'a'+i%26), Kind: span.KindInternal, Takes: time.Millisecond}
			flows = append(flows, flow{Service: "cart", Operation: "GET /", PerSecond: 1, Takes: time.Millisecond, Calls: []flow{step}})
		}
		return flows
	})
	s.visit(fmt.Sprint("trees?service=cart&since=", s.unix(15)))
	s.sees("#shapes .panel-head", "New (31)", "of the 31 new ones")
}

func TestAProfileNamesOnlyABaselineThatItUses(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, rollout)
	s.visit("profile?service=cart&version=v2")
	if named, used := s.text("#baseline"), strings.Contains(s.text("#functions"), "Self change"); strings.Contains(named, ", against ") && !used {
		s.t.Errorf("nothing is compared, under the heading %q", named)
	}
}

func TestAPastedTraceIDThatLacksItsLeadingZeroIsLookedUp(t *testing.T) {
	s := newStage(t)
	const id = "feed0af7651916cd43dd8448eb211c8"
	s.Play("r1", s.start, played-1, played, shop(played))
	s.visit("?")
	s.text("main")
	s.search("trace_id="+id+" span_id=feed6b7169203331", "Trace")
	s.sees("[role=alert]", id)
}

func TestAClickOpensASpanThatSharesItsID(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, played-1, played, shop(played))
	s.visit("traces?service=gateway")
	// Only real traces have Zipkin's shared ids, and the stage has none, so a regenerated one is given them.
	s.until(`(window.fetch = new Proxy(fetch, { apply: async (get, on, args) => {
			const answer = await get.apply(on, args);
			if (!String(args[0]).includes("/trace?")) return answer;
			const trace = await answer.json();
			trace.spans[1].id = trace.spans[0].id;
			return Response.json(trace) } })) && "shared"`)
	s.click("#regenerated tbody a", "")
	s.click(".span-row", "POST /pay")
	s.until(`location.search.includes("span=") && new Promise((done) => setTimeout(() => done("drawn"), 500))`)
	s.sees("#span h2", "POST /pay")
}
