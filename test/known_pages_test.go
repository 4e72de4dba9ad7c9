package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// onStage is for a test that has called t.Parallel, which newStage does too.
func onStage(t *testing.T, test func(*stage)) {
	t.Run("page", func(t *testing.T) { test(newStage(t)) })
}

func (s *stage) unix(minute int) int64 {
	return s.start.Add(time.Duration(minute) * time.Minute).Unix()
}

func TestAPageWarnsOfCallsIntoACutRegion(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, "I3")
	onStage(t, func(s *stage) {
		s.Play("r1", s.start, 0, played+1, func(float64) []flow {
			call := flow{Service: "api", Operation: "GET", Kind: span.KindClient, Takes: time.Millisecond, Attrs: map[string]string{"peer.service": "stock"}}
			return []flow{{Service: "api", Operation: "GET /", PerSecond: 5, Takes: time.Millisecond, Calls: []flow{call}}}
		})
		s.Play("r2", s.start, 0, 10, func(float64) []flow {
			return []flow{{Service: "stock", Operation: "GET /", PerSecond: 5, Takes: time.Millisecond}}
		})
		s.visit("service?service=api&region=r1")
		if page := s.text("main"); strings.Contains(page, "This range is complete") && !strings.Contains(page, "r2") && !strings.Contains(page, "not joined") {
			s.t.Errorf("r2 is cut off, and the page says: %s", page)
		}
	})
}

func TestCardsClaimNothingOfAGap(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, "I4")
	onStage(t, func(s *stage) {
		s.Play("r1", s.start, 0, played, shop(played))
		s.Play("r2", s.start, 0, 12, shop(8))
		s.open(fmt.Sprintf("%s/service?service=checkout&from=%d&to=%d", s.url, s.unix(14), s.unix(18)))
		s.sees("#card-when", "r2")
		s.lacks("#diagnosis", "None by itself clearly fails more")
	})
}

func TestALivePageSaysWhenAnAnswerHangs(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, "I8")
	onStage(t, func(s *stage) {
		s.Play("r1", s.start, played-3, played-1, shop(played))
		s.open(s.url)
		s.sees("#services", "checkout")
		wait := make(chan struct{})
		defer close(wait)
		s.slow.Store(&wait)
		s.Play("r1", s.start, played-1, played, shop(played)) // so that the page asks again
		if _, err := s.Ledger.Heard(s.t.Context(), "r1", link.Status{}); err != nil {
			s.t.Fatal(err)
		}
		s.until(`document.querySelector("#services[aria-busy=true], #services [aria-busy=true]") && "asking"`)
		if s.until(`new Promise((done) => setTimeout(() => done(document.querySelector("[role=alert], .notice[role=status]") ? "told" : "silent"), 45000))`) != "told" {
			s.t.Error("the list of services has waited 45 s, and the page has no notice")
		}
	})
}

func TestPagesCountAllNewShapes(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, "I11")
	onStage(t, func(s *stage) {
		s.Play("r1", s.start, 0, played, func(m float64) []flow {
			flows := []flow{{Service: "cart", Operation: "GET /", PerSecond: 20, Takes: time.Millisecond}}
			for i := range after(m, 15, 31, 0) {
				step := flow{Service: "cart", Operation: fmt.Sprintf("step %c%c", 'a'+i/26, 'a'+i%26), Kind: span.KindInternal, Takes: time.Millisecond}
				flows = append(flows, flow{Service: "cart", Operation: "GET /", PerSecond: 1, Takes: time.Millisecond, Calls: []flow{step}})
			}
			return flows
		})
		s.visit(fmt.Sprint("trees?service=cart&since=", s.unix(15)))
		s.lacks("#shapes .choice", "New (20)")
	})
}

func TestAProfileNamesOnlyABaselineThatItUses(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, "I13")
	onStage(t, func(s *stage) {
		s.Play("r1", s.start, 0, played, rollout)
		s.visit("profile?service=cart&version=v2")
		if named, used := s.text("#baseline"), strings.Contains(s.text("#functions"), "Self change"); strings.Contains(named, ", against ") && !used {
			s.t.Errorf("nothing is compared, under the heading %q", named)
		}
	})
}

func TestAPastedTraceIDThatLacksItsLeadingZeroIsLookedUp(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, "I14")
	onStage(t, func(s *stage) {
		const id = "feed0af7651916cd43dd8448eb211c8"
		s.Play("r1", s.start, played-1, played, shop(played))
		s.visit("?")
		s.text("main")
		s.search("trace_id="+id+" span_id=feed6b7169203331", "Trace")
		s.sees("[role=alert]", id)
	})
}

func TestAClickOpensASpanThatSharesItsID(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, "I16")
	onStage(t, func(s *stage) {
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
	})
}
