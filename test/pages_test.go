package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/recent"
	"tracefold/internal/center/webui"
	"tracefold/internal/link"
	"tracefold/internal/span"
)

// stage is the UI of a center in this process, to which a test delivers 60 s windows of prepared traffic.
type stage struct {
	*querytest.Center
	*browser
	live  *recent.Store
	url   string
	start time.Time // of minute 0; the minute `played` is the present one

	stopped atomic.Bool
	slow    atomic.Pointer[chan struct{}] // the list of services waits for it
	// These count requests: for a real trace, for any trace, and for the status.
	recalls, traces, polls atomic.Int32
	// regenerateReal has regenerated traces stand in for real ones, which need running regions.
	regenerateReal atomic.Bool
}

const played = 20

// refusedTrace is an id for which the stage answers as a center answers a viewer.
const refusedTrace = "dead0af7651916cd43dd8448eb211c80"

func newStage(t *testing.T) *stage { return stageWith(t, ledger.Config{}) }

func stageWith(t *testing.T, cfg ledger.Config) *stage {
	t.Parallel()
	s := &stage{browser: newBrowser(t), Center: querytest.New(t, cfg), start: time.Now().Truncate(time.Minute).Add(-played * time.Minute)}
	mux := http.NewServeMux()
	s.live = recent.New(1 << 24)
	webui.MountLive(mux, s.Engine, nil, s.live)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if wait := s.slow.Load(); wait != nil && r.URL.Path == "/ui/api/services" {
			<-*wait
		}
		if count := map[string]*atomic.Int32{"/ui/api/trace": &s.traces, "/ui/api/status": &s.polls}[r.URL.Path]; count != nil {
			count.Add(1)
		}
		switch {
		case s.stopped.Load():
			panic(http.ErrAbortHandler)
		case r.URL.Path == "/ui/api/real" && s.regenerateReal.Load():
			r.URL.Path = "/ui/api/traces"
			mux.ServeHTTP(w, r)
		case r.URL.Path == "/ui/api/real":
			api.WriteJSON(w, http.StatusOK, map[string][]string{"traces": {}, "notes": {}})
		case r.URL.Path == "/tracefold/v1/search":
			api.WriteJSON(w, http.StatusOK, map[string]any{"traces": []any{}, "regions": []any{}, "notes": []any{}, "done": true})
		case r.URL.Path == "/ui/api/trace" && strings.Contains(r.FormValue("id"), "feed"):
			s.recalls.Add(1)
			api.WriteJSON(w, http.StatusNotFound, api.Failure{Error: "asked for " + strings.ReplaceAll(r.FormValue("id"), ",", " then ")})
		case r.URL.Path == "/ui/api/trace" && r.FormValue("id") == refusedTrace:
			api.WriteJSON(w, http.StatusForbidden, api.Failure{Error: "only an investigator may see real traces"})
		default:
			mux.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

// visit opens a page, about all the minutes that were played.
func (s *stage) visit(page string) {
	s.open(fmt.Sprintf("%s/%s&from=%d&to=%d", s.url, page, s.start.Unix(), s.start.Add(played*time.Minute).Unix()))
}

func (s *stage) clock(minute int) string {
	return s.start.Add(time.Duration(minute) * time.Minute).UTC().Format(time.TimeOnly)
}

type flow = querytest.Flow

// after returns then from a minute on, and before that usually.
func after[T any](minute, from float64, then, usually T) T {
	if minute >= from {
		return then
	}
	return usually
}

// shop has the service checkout between a gateway and a database. From the minute given, a seventh of its requests fail.
func shop(failsFrom float64) querytest.Script {
	return func(m float64) []flow {
		query := flow{Service: "checkout", Operation: "SELECT orders", Kind: span.KindClient, Takes: 4 * time.Millisecond, Attrs: map[string]string{"db.namespace": "orders"}}
		pay := flow{Service: "checkout", Operation: "POST /pay", Takes: 10 * time.Millisecond, Failing: after(m, failsFrom, 0.14, 0.002), Calls: []flow{query}}
		return []flow{{Service: "gateway", Operation: "POST /checkout", PerSecond: 10, Takes: time.Millisecond, Calls: []flow{pay}}}
	}
}

func TestPagesWithTroubleACutLinkAndARestartedRegion(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, shop(12.6))
	s.Play("r2", s.start, 0, 10, shop(played))
	s.Play("r3", s.start, 0, 6, shop(played))
	s.Outage("r3", s.start, 6, 8)
	s.Play("r3", s.start, 8, played, shop(played))

	for _, last := range []string{"5m", "1h", "7d"} {
		s.open(s.url + "/?last=" + last)
		s.sees("#changes tbody", "checkout", s.clock(12), "r1", "unknown in r2", "error rate")
		s.lacks("#changes tbody", "gateway", "over at", "traffic")
	}
	s.visit("?region=r1,r2,r3,r9")
	s.sees("main", "no region named r9", "pending in r2", "incomplete in r3", "In each of 2 windows: the region was down for 60 s")
	s.sees("#services tbody tr", "30/s")
	s.picture("trouble-overview")

	s.visit("service?service=checkout")
	s.sees("#card-when", s.clock(12), "in r1", "unknown in r2")
	s.sees("#card-operation", "POST /pay", "error rate")
	s.sees("#regions", "r2not delivered––")
	s.lacks("main", "gone", "→ 0/s", "→ 0 ", "over at")
	s.picture("trouble-service")
	s.click("#callers a", "gateway")
	s.sees("h1", "gateway")
	s.sees("#region-menu", "All regions")

	s.visit(fmt.Sprintf("service?service=gateway&since=%d", s.start.Add(15*time.Minute).Unix()))
	s.sees("#callees", "checkout", "without r2")
	s.lacks("#operations tbody", "→")

	s.visit("service?service=absent")
	s.sees("main", "No such spans")
	s.lacks("main", "✓")
}

func TestPagesAgeWhenTheCenterStops(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, played-2, played, shop(played))
	if _, err := s.Ledger.Heard(t.Context(), "r1", link.Status{}); err != nil {
		t.Fatal(err)
	}
	s.open(s.url)
	before := s.text("#freshness.fresh")
	s.stopped.Store(true)
	s.awaits("[role=alert]", "does not answer")
	s.until(script(`(document.querySelector("#freshness.late")?.textContent ?? %[1]s) !== %[1]s && "older"`, before))
}

// rollout replaces v1 by v2, which makes a new call and burns CPU, in the middle of a window.
func rollout(m float64) []flow {
	version := after(m, 13.7, "v2", "v1")
	cart := flow{
		Service: "cart", Operation: "GET /cart", PerSecond: 10, Takes: 10 * time.Millisecond, Attrs: map[string]string{span.DimHTTPStatus: "200"},
		Calls: after(m, 13.7, []flow{{Service: "prices", Operation: "GET /price", Takes: 40 * time.Millisecond}}, nil),
	}
	deep := "main" + strings.Repeat(";cart.walk", 60)
	return []flow{
		cart, {Service: "cart", Version: version, Stack: deep, Cores: 0.5}, {Service: "cart", Version: version, Stack: "main;cart.render", Cores: 0.5},
		{Service: "cart", Version: version, Stack: "main;cart.validate;regexp.Compile", Cores: after(m, 13.7, 1.0, 0)},
	}
}

func TestPagesOfARollout(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, rollout)
	s.visit("service?service=cart")
	s.sees("#card-time", "prices", "GET /price")
	s.sees("#card-stacks", "cart.validate")
	// A chart draws its labels on a canvas, so they are counted as a resize draws them again.
	s.until(`(window.times = new Map(), CanvasRenderingContext2D.prototype.fillText = new Proxy(CanvasRenderingContext2D.prototype.fillText, {
		apply: (draw, on, args) => (/^\d\d:\d\d/.test(args[0]) && times.set(on, (times.get(on) ?? new Set()).add(args[0])), draw.apply(on, args)) })) && "counting"`)
	s.resize(1280, 1000)
	if fewest := s.until(`times.size >= 4 && String(Math.min(9, ...[...times.values()].map((labels) => labels.size)))`); fewest < "3" {
		t.Errorf("a chart has %s labels of times", fewest)
	}
	s.picture("rollout-service")
	s.visit("service?service=cart&operation=GET+/cart")
	s.sees("#card-stacks", "cart.validate", "In the whole service")

	s.click("nav a", "Call trees")
	s.click("#shapes .choice a", "New (1)")
	s.sees("#shapes tbody tr", "prices GET /price")
	s.picture("rollout-trees")
	s.click("#shapes h3 a", "Show traces")
	s.click("#regenerated tbody a", "")
	s.sees("#waterfall", "GET /price")

	s.visit("profile?service=cart&version=v2&base_version=v1")
	s.sees("#flame", "about 2 cores, against 1")
	// Zooming makes the page too short for its scrollbar.
	s.until(`document.documentElement.scrollHeight > innerHeight && document.querySelector("#flame svg") && "long"`)
	s.until(`[...document.querySelectorAll("#flame g.frame")].filter((g) => g.textContent.includes("cart.render"))
		.map((g) => g.dispatchEvent(new MouseEvent("click", { bubbles: true })) && "clicked")[0]`)
	s.until(`document.documentElement.scrollHeight <= innerHeight && "short"`)
	s.until(`new Promise((done) => setTimeout(() => done("drawn"), 500))`)
	s.lacks("#flame svg", "cart.walk")
	act(s.browser, "find", chromedp.SendKeys(chromedp.CSS("input[type=search]"), "regexp"))
	s.until(`document.querySelectorAll("#functions tbody tr").length === 1 && "filtered"`)
}

func TestPagesThatSearch(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		step := flow{Service: "cart", Operation: "step", Kind: span.KindInternal, Takes: time.Millisecond}
		old := flow{Service: "cart", Operation: "GET /old", PerSecond: after(m, 2, 0, 1.0), Takes: time.Second, Attrs: map[string]string{"tenant": "acme"}}
		for range 80 {
			old.Calls = append(old.Calls, step)
		}
		old.Calls[70].Takes = 300 * time.Millisecond
		return append(rollout(m), old)
	})

	// It was there only before the change.
	s.visit("traces?service=cart")
	for name, text := range map[string]string{"key": "tenant ", "value": " acme ", "min_duration": "100 ms"} {
		act(s.browser, "type", chromedp.SendKeys(chromedp.CSS("[name="+name+"]"), text))
	}
	s.click("#real .choice a", "Errors")
	s.click("#filters button", "Search")
	s.awaits("#regenerated tbody tr", "GET /old")
	s.sees("#regenerated [role=status]", "the rest of the trace often has other values")
	s.visit("traces?service=cart&key=tenant")
	s.sees("#regenerated tbody tr", "GET /old")
	s.visit("traces?service=cart&value=acme")
	s.sees("#regenerated [role=alert]", "name the attribute")

	s.visit("traces?service=cart&operation=step&max_duration=2ms")
	s.click("#regenerated tbody a", "")
	s.sees("#span dl", "duration1.")
	s.until(`(scrollTo(0, 1e4), true) && [...document.querySelectorAll(".badge.regenerated")].some((badge) => {
		const { x, y } = badge.getBoundingClientRect(); return scrollY > 500 && document.elementFromPoint(x + 9, y + 5) === badge }) && "in view"`)
	s.resize(390, 800)
	s.until(`document.querySelector(".lane").offsetWidth > 100 && "wide enough"`)
	s.picture("phone-trace")
	s.open(s.url + "/?last=3h")
	s.until(`document.querySelector(".strip .applied")?.clientWidth >= 0 && getComputedStyle(document.querySelector(".strip .applied")).borderRightWidth === "0px" && "filled"`)
	s.picture("phone-overview")
	s.resize(1440, 1000)

	s.click("#services th button", "Service")
	act(s.browser, "find", chromedp.SendKeys(chromedp.CSS("#services input"), "pri"))
	s.open(s.until(`location.search.includes("pri") && location.href`))
	s.sees("#services [aria-sort]", "Service")
	s.lacks("#services tbody", "cart")

	const id, other = "feed0af7651916cd43dd8448eb211c80", "00feed00111111112222222233333333"
	for line, want := range map[string]string{
		"request=" + other + " trace_id=" + id:                                      id,
		"request=" + other + " linked=" + id:                                        other + " then " + id,
		"GET /x?h=" + url.QueryEscape("traceparent: 00-"+id+"-b7ad6b7169203331-01"): id,
		"X-Amzn-Trace-Id: Root=1-feed0af7-651916cd43dd8448eb211c80;Sampled=1":       "1-feed0af7-651916cd43dd8448eb211c80",
		`{"span_id":"00f067aa0ba902b7","traceId":"feed6b7169203331"}`:               "feed6b7169203331",
		`{"req":"` + other + `","trace":{"id":"` + id + `"}}`:                       id,
		"failed, trace feed0af7-6519-16cd-43dd-8448eb211c80.":                       "feed0af7-6519-16cd-43dd-8448eb211c80",
	} {
		s.search(line, "Trace")
		s.awaits("[role=alert]", "for "+want)
	}
	s.search("trace_id="+other+" linked="+id, "Trace")
	s.awaits("[role=alert]", "for "+other)
	s.lacks("[role=alert]", id)
	s.search(id, "Trace")
	s.awaits("[role=alert]", "for "+id)
	asked := s.recalls.Load()
	s.search(id, "Trace")
	within(t, patience, 50*time.Millisecond, "pasting it again asks again", func() bool { return s.recalls.Load() != asked })

	wait := make(chan struct{})
	s.slow.Store(&wait)
	s.visit("traces?")
	s.text("main")
	act(s.browser, "type", chromedp.SendKeys(chromedp.CSS("#search"), "pric\r"))
	close(wait)
	s.until(`document.querySelector("h1")?.textContent === "prices" && "opened"`)
}

func TestPagesFindAThrottledTenant(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) (flows []flow) {
		for i, tenant := range []string{"acme", "birch", "cobalt", "delta", "ember"} {
			status := "200"
			if tenant == "delta" && m >= 12.5 {
				status = "429"
			}
			flows = append(flows, flow{
				Service: "gateway", Operation: "GET /quote", PerSecond: float64(7 - i), Takes: 5 * time.Millisecond,
				Attrs: map[string]string{span.DimHTTPStatus: status, "tenant.id": tenant, span.DimSampling: "8"},
			})
		}
		return flows
	})
	s.visit("?")
	s.sees("#services tbody tr", "30,000", "≈ 50/s")
	s.sees("#changes tbody", "gateway", s.clock(12), "turned away")
	s.click("#changes a", "gateway")
	s.sees("#rate h2", "estimated")
	s.click("#card-when a", "Whose")
	s.sees("#values tbody", "200", "429new")
	s.picture("by-status")
	s.click("#values a", "429")
	s.click("#keys a", "tenant.id")
	s.awaits("#values h2", "tenant.id")
	s.sees("#values tbody", "delta", "≈ 0/s → 7.5/s")
	s.lacks("#values tbody", "acme", "ember")
	s.sees("#rate .legend", "delta")
	s.picture("by-tenant")

	s.click(".chip", "429")
	s.click("#where button", "Filter")
	s.picture("filter")
	s.click("#where a", "200")
	s.click("nav a", "Traces")
	s.sees(".chip", span.DimHTTPStatus+" = 200")
	s.visit("traces?service=gateway&key=tenant.id&value=acme&where=http.status_code%3D429")
	s.sees("#regenerated", "No span matches")
}

// M24: at full load, a healthy region's data gets 114 s old in each minute.
func TestTheHeaderIsRedOnlyForARegionThatIsLate(t *testing.T) {
	var now atomic.Pointer[time.Time]
	now.Store(new(time.Now()))
	s := stageWith(t, ledger.Config{Now: func() time.Time { return *now.Load() }})
	s.Play("r1", s.start, 0, 1, shop(played))
	for age, want := range map[time.Duration]string{115 * time.Second: "fresh", 140 * time.Second: "late"} {
		now.Store(new(s.start.Add(time.Minute + age)))
		if _, err := s.Ledger.Heard(t.Context(), "r1", link.Status{}); err != nil {
			t.Fatal(err)
		}
		s.open(s.url)
		s.text("#freshness." + want)
	}
}
