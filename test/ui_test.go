package test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/dustin/go-humanize"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/edge"
	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
)

// awaitWindows returns once every region has delivered the window that holds t.
func (s *system) awaitWindows(t time.Time) {
	s.t.Helper()
	within(s.t, patience, 200*time.Millisecond, fmt.Sprintf("the window of %s is delivered", t), func() bool {
		var answer struct{ Windows []ledger.Window }
		s.get(fmt.Sprintf("/tracefold/v1/windows?from=%d&to=%d", t.Unix(), t.Unix()+1), &answer)
		return len(slices.DeleteFunc(answer.Windows, func(w ledger.Window) bool { return w.State != ledger.Applied })) == len(s.regions)
	})
}

func TestOperatorFindsThePlantedCause(t *testing.T) {
	b := newBrowser(t)
	local := cluster.Local{Regions: 2, Edges: 1, Centers: 1}
	local.Settings.SampleOneIn = 16
	s := up(t, local)
	const half = 8 * window
	onset := time.Now().Add(half + window).Truncate(window)
	cfg := workload.Config{Seed: 2, Variant: workload.Incident, Onset: onset, SpansPerSecond: 5000, Regions: 2, Services: workload.SmallServices}
	causes := workload.New(cfg).Causes()
	canary, zone, tenant := causes[0], causes[1], causes[2]
	s.send(load.Config{Workload: cfg, Duration: time.Until(onset.Add(half))})
	s.awaitWindows(onset.Add(half))
	span := fmt.Sprintf("from=%d&to=%d", onset.Add(-half).Unix(), onset.Add(half).Unix())

	b.open(s.center + "/?" + span)
	b.sees(".coverage", "complete in 2 regions")
	b.sees("#changes", zone.Service)
	b.picture("overview")

	// The page is about one service. Its summary has every answer.
	b.search(tenant.Service, tenant.Service)
	began, err := time.Parse(time.RFC3339, b.until(`document.querySelector("#card-when time")?.dateTime`))
	if err != nil || began.Sub(onset).Abs() > window {
		t.Errorf("it began at %s, not %s: %v", onset, began, err)
	}
	b.sees("#card-value", tenant.Key+" = "+tenant.Value)
	b.sees("#card-stacks", "got hot", tenant.HotFunction)
	b.sees("#card-operation", "error rate")
	b.picture("service")

	var answer api.Operations
	s.get("/tracefold/v1/operations?"+span+"&service="+tenant.Service, &answer)
	var spans, errors int64
	for _, o := range answer.Operations {
		spans, errors = spans+int64(o.Count), errors+int64(o.Errors)
	}
	b.click(".choice a", "All spans")
	b.sees("#totals", humanize.Comma(spans)+" spans and "+humanize.Comma(errors)+" errors")

	b.click("#card-trace", "real")
	b.sees("#origin", "A real trace")
	b.sees("#span", tenant.Service, tenant.Key+tenant.Value)
	b.picture("real-trace")

	b.click("#span a", tenant.Service)
	b.click("nav a", "Profile")
	b.sees("#functions tbody tr", tenant.HotFunction)
	b.awaits("#flame svg", "RebuildTenantIndex")
	b.picture("profile")

	b.click("nav a", "Attributes")
	b.sees("#failing tbody tr", tenant.Key, tenant.Value)
	b.picture("attributes")
	b.click("#failing tbody a", tenant.Value)
	b.sees("#real tbody tr", "real")
	b.picture("traces")
	b.click("#regenerated tbody a", "")
	b.sees("#origin", "A regenerated trace")
	b.sees("#span", tenant.Service, tenant.Key+tenant.Value)
	b.picture("regenerated-trace")

	// A slow zone shows in the call tree, and a link leads straight there.
	b.open(fmt.Sprintf("%s/trees?%s&service=%s", s.center, span, zone.Service))
	b.sees("#by-service tbody tr", zone.Service, "+")
	b.picture("trees")
	b.click("nav a", "Summary")
	b.sees("#card-value", zone.Key+" = "+zone.Value)
	b.sees("#card-time", "This service itself")

	// A canary with 1% of the traffic need not move the service's own figures.
	b.open(fmt.Sprintf("%s/attributes?%s&service=%s&since=%d", s.center, span, canary.Service, onset.Unix()))
	b.sees("#failing tbody", canary.Key+" = "+canary.Value)
}

// post sends one failed span, with text in every place that takes it.
func (s *system) post(region int, id pcommon.TraceID, text string) {
	td := ptrace.NewTraces()
	rs := td.ResourceSpans().AppendEmpty()
	rs.Resource().Attributes().PutStr("service.name", text)
	sp := rs.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	sp.SetTraceID(id)
	sp.SetSpanID(pcommon.SpanID{7: 1})
	sp.SetName(text)
	sp.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Now().Add(-time.Second)))
	sp.SetEndTimestamp(pcommon.NewTimestampFromTime(time.Now()))
	sp.Status().SetCode(ptrace.StatusCodeError)
	sp.Status().SetMessage("message-of-" + text)
	sp.Attributes().PutStr(text, text)
	sp.Events().AppendEmpty().SetName(text)
	exception := sp.Events().AppendEmpty()
	exception.SetName("exception")
	exception.Attributes().PutStr("exception.type", "ExceptionOf"+text)
	rs.Resource().Attributes().PutStr("k8s.pod.name", "pod-of-"+text)
	body, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td) // it cannot fail
	edge := "http://" + s.regions[region].Nodes[0].HTTP
	s.accepted(http.Post(edge+"/v1/traces", "application/x-protobuf", bytes.NewReader(body)))
}

func (s *system) accepted(resp *http.Response, err error) {
	if err != nil {
		s.t.Fatal(err)
	}
	if resp.Body.Close(); resp.StatusCode != http.StatusOK {
		s.t.Fatal(resp.Status)
	}
}

func TestPagesWithNoDataOddNamesAndAGap(t *testing.T) {
	b := newBrowser(t)
	s := up(t, cluster.Local{Regions: 2, Edges: 1, Centers: 1})
	const name = `<u id="markup">a&amp;b</u> "q" 100% #?+/é`
	pages := []string{"service", "attributes", "values", "trees", "profile", "traces"}
	visit := func(state string, check func(page string)) {
		for _, page := range pages {
			b.open(s.center + "/" + page + "?service=" + url.QueryEscape(name))
			b.sees("h1", name)
			if check(page); b.count("[role=alert], #markup") > 0 {
				t.Errorf("%s, %s: an error or markup in %s", state, page, b.text("main"))
			}
			b.picture(state + "-" + page)
		}
	}
	b.open(s.center)
	b.sees("#services", "No spans")
	b.picture("empty-overview")
	visit("empty", func(string) { b.sees("main", "No such spans") })

	// The span begins a second before it is sent, and is known to be whole only if every region was running by then.
	for _, n := range s.Select(pki.Edge, "") {
		eventually(t, n.Name+" can recall the last two seconds", func() bool {
			return anySays([]cluster.Process{n}, edge.StatusPath, func(status edge.Status) bool { return status.Real.RecallSeconds >= 2 })
		})
	}
	id := pcommon.TraceID{1: 0x8e, 15: 0xab}
	s.post(0, id, name)
	s.accepted(http.Post("http://"+s.regions[0].Nodes[0].HTTP+"/ingest?format=folded&name="+url.QueryEscape(name)+fmt.Sprint("&until=", time.Now().Unix()), "text/plain",
		strings.NewReader(`main;<u id="markup">f</u> 10`)))
	s.awaitWindows(time.Now())

	// A log line's id may have lost its zeros, and be in upper case.
	b.open(s.center)
	b.search(strings.ToUpper(strings.TrimLeft(id.String(), "0")), "Trace")
	b.sees("#trace-id", id.String())
	b.sees("#origin", "A real trace", "complete through")
	b.sees("#span", name+name)
	if b.count("#markup") > 0 {
		t.Error("a span's text became markup")
	}
	for text, rows := range map[string]int{"message-of": 1, "ExceptionOf": 1, "pod-of": 1, "nothing-of": 0} {
		b.open(s.center + "/trace?id=" + id.String())
		b.text("#waterfall .span-row:not(.head)")
		act(b, "find", chromedp.SendKeys(chromedp.CSS("main input[type=search]"), text+"\t"))
		b.until(fmt.Sprintf(`new Promise((done) => setTimeout(() => done(document.querySelectorAll("#waterfall .span-row:not(.head)").length === %d && "found"), 100))`, rows))
	}
	b.open(s.center + "/trace?id=abc123")
	b.sees("[role=alert]", "r1", "r2")
	b.picture("missing-trace")

	s.link("r2", "cut")
	b.open(s.center)
	b.awaits("#regions", "link silent")
	b.awaits(".coverage summary", "pending in r2")
	b.sees("#freshness", "r2 late")
	b.picture("gappy-overview")
	b.click("#services a", name)
	b.sees("#rate", "some missing")
	b.sees("#others", name)
	visit("gappy", func(page string) {
		if b.sees(".coverage summary", "pending in r2"); page == "profile" {
			b.awaits("#flame svg", `<u id="markup">f</u>`)
		}
	})

	s.link("r2", "heal")
	b.open(s.center)
	b.awaits(".coverage", "complete in 2 regions")
}
