package test

import (
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
)

var openUIBugs = flag.Bool("open-ui-bugs", false, "run the tests named TestOpenUI…, which show open bugs of the UI in a browser")

// onlyIfAsked keeps a test of an open bug out of the full run.
func onlyIfAsked(t *testing.T) {
	if !*openUIBugs {
		t.Skip("it runs only with -open-ui-bugs")
	}
}

func TestOpenUIATraceWithoutOneRegionSaysThatSpansMayBeMissing(t *testing.T) {
	onlyIfAsked(t)
	testenv.KnownBug(t, "Q1182", `main shows .*1 span.*, want "missing"`)
	b := newBrowser(t)
	s := up(t, cluster.Local{Regions: 2, Edges: 1, Centers: 1, Settings: config.Node{SampleOneIn: -1}})
	s.awaitWindows(time.Now())
	id := span.TraceID{1, 15: 1}
	s.postTo(0, exacttest.Request("shop", exacttest.Span{Trace: id, ID: 1, Name: "order", End: time.Now(), Duration: time.Second}))
	s.postTo(1, exacttest.Request("bank", exacttest.Span{Trace: id, ID: 2, Parent: 1, Name: "pay", End: time.Now(), Duration: ms}))

	// A deleted ring stands in for an overwritten one. It goes at once, before the center can keep its span as an exemplar.
	edges, lost := s.Select(pki.Edge, "r2"), time.Now()
	s.kill(edges...)
	s.must(os.RemoveAll(filepath.Join(edges[0].DataDir, "ring")))
	s.restart(edges...)
	s.await("r2 searches a ring that begins after the trace", func() bool {
		var found archive.RingResults
		s.get(archive.SearchPath+"?value=none&region=r2", &found)
		return len(found.Regions) == 1 && found.Regions[0].State == archive.Finished && found.Regions[0].HeldFrom.After(lost)
	})
	b.open(fmt.Sprintf("%s/trace?id=%x", s.center, id[:]))
	b.sees("#waterfall", "1 span")
	b.sees("main", "missing")
}

// acrossRegions has the service front in r1 call stock in r2, at a steady rate.
var acrossRegions querytest.Script = func(float64) []flow {
	call := flow{Service: "front", Operation: "GET", Kind: span.KindClient, Takes: ms, Attrs: map[string]string{"server.address": "stock", "http.request.method": "GET"},
		Calls: []flow{{Service: "stock", Operation: "GET /item", Takes: 5 * ms, Region: "r2"}}}
	return []flow{{Service: "front", Operation: "GET /", PerSecond: 5, Takes: ms, Region: "r1", Calls: []flow{call}}}
}

// cutOffCallee plays acrossRegions, of which r2 delivers only the first 12 minutes, and opens the caller's page.
func cutOffCallee(t *testing.T) *stage {
	const delivered = 12
	s := newStage(t)
	for minute := range played {
		s.Deliver("r1", acrossRegions.MinuteIn(t, "r1", "all", s.start, minute))
		if minute < delivered {
			s.Deliver("r2", acrossRegions.MinuteIn(t, "r2", "all", s.start, minute))
		}
	}
	s.awaitJoined(delivered)
	s.visit(fmt.Sprintf("service?service=front&since=%d", s.unix(delivered)))
	return s
}

func (s *stage) awaitJoined(minute int) {
	eventually(s.t, "the calls are joined", func() bool {
		v, err := s.Ledger.View(s.t.Context())
		return err == nil && v.Joined(v.Region("r1")).Unix() >= s.unix(minute)
	})
}

func TestOpenUIACallIntoACutRegionIsNotNew(t *testing.T) {
	onlyIfAsked(t)
	testenv.KnownBug(t, "Q1184", `#callees tbody shows "0/s → "`)
	cutOffCallee(t).lacks("#callees tbody", "0/s → ", "unanswered")
}

func TestOpenUISentAndReceivedNamesACutRegion(t *testing.T) {
	onlyIfAsked(t)
	testenv.KnownBug(t, "Q1188", `#ends shows ".*in all regions.*", want "r2"`)
	cutOffCallee(t).sees("#ends", "front → stock", "r2")
}

// withExpiredModels plays a script, and waits until only the last five minutes have their models.
func withExpiredModels(t *testing.T, minutes int, script querytest.Script) *stage {
	s := stageWith(t, querytest.Within(ledger.Limits{RetainModels: 5 * time.Minute}))
	s.start = s.start.Add(time.Duration(played-minutes) * time.Minute)
	s.Play("r1", s.start, 0, minutes, script)
	eventually(t, "the models have expired", func() bool {
		regions, err := s.Regions(t.Context())
		return err == nil && regions[0].ModelsFrom.Unix() >= s.unix(minutes-6)
	})
	return s
}

func TestOpenUIAFewFailuresOfATenantKeepTheirStart(t *testing.T) {
	onlyIfAsked(t)
	testenv.KnownBug(t, "Q1186", `#card-when shows "When it beganNo clear change"`)
	const minutes = 40
	s := withExpiredModels(t, minutes, func(m float64) []flow {
		tenant := func(name string, rate, failing float64) flow {
			return flow{Service: "shop", Operation: "GET /", PerSecond: rate, Takes: ms, Failing: failing, Attrs: map[string]string{"tenant": name}}
		}
		return []flow{tenant("large", 20, 0.05), tenant("small", 0.2, after(m, 15, 0.27, 0.05))}
	})
	s.open(fmt.Sprintf("%s/service?service=shop&from=%d&to=%d", s.url, s.unix(0), s.unix(minutes)))
	s.sees("#card-when", s.clock(15))
}

func TestOpenUIACardSaysThatItsBaselineHasExpired(t *testing.T) {
	onlyIfAsked(t)
	testenv.KnownBug(t, "Q1187", `#card-time shows "No one place clearly`)
	s := withExpiredModels(t, played, func(m float64) []flow {
		return []flow{{Service: "cart", Operation: "GET /", PerSecond: 10, Takes: after(m, 10, 20*ms, 10*ms)}}
	})
	s.visit("service?service=cart")
	s.sees("#card-when", s.clock(10), "p50")
	s.lacks("#card-time", "No one place clearly takes longer")
}

func TestOpenUIAnOldOutageIsListed(t *testing.T) {
	onlyIfAsked(t)
	testenv.KnownBug(t, "Q1189", `#card-when shows "No clear change"`)
	const minutes = 360 // as many windows as 30 minutes have at 5 s
	s := newStage(t)
	s.start = s.start.Add((played - minutes) * time.Minute)
	s.Play("r1", s.start, 0, minutes, func(m float64) []flow {
		return []flow{{Service: "cart", Operation: "GET /", PerSecond: after(m, 100, after(m, 126, 2.0, 0), 2), Takes: ms}}
	})
	s.open(fmt.Sprintf("%s/service?service=cart&from=%d&to=%d", s.url, s.unix(80), s.unix(140)))
	s.sees("#card-when", s.clock(100), "traffic")
	s.open(fmt.Sprintf("%s/service?service=cart&from=%d&to=%d", s.url, s.unix(0), s.unix(minutes)))
	s.lacks("#card-when", "No clear change")
}

func TestOpenUIACallersHarmlessRolloutIsNotBlamed(t *testing.T) {
	onlyIfAsked(t)
	testenv.KnownBug(t, "Q1190", `want "probably due to stock"`)
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		request := func(front, stock string, perSecond, failing float64) flow {
			version := func(v string) map[string]string { return map[string]string{span.DimVersion: v} }
			callee := flow{Service: "stock", Operation: "GET /item", Takes: ms, Failing: failing, Attrs: version(stock)}
			call := flow{Service: "front", Operation: "GET", Kind: span.KindClient, Takes: ms, Failing: failing, Attrs: version(front), Calls: []flow{callee}}
			return flow{Service: "front", Operation: "GET /", PerSecond: perSecond, Takes: ms, Failing: failing, Attrs: version(front), Calls: []flow{call}}
		}
		// The new versions of both take over a tenth of the requests each minute.
		moved := min(max(m-8, 0), 10)
		return []flow{request("1.0", "7.0", 10-moved, 0), request("1.1", "8.0", 0.6*moved, 0), request("1.1", "8.0", 0.4*moved, 1)}
	})
	s.visit("?")
	s.sees("#changes tbody", "probably due to stock")
}

func TestOpenUIAttributesListsAVersionThatTurnsRequestsAway(t *testing.T) {
	onlyIfAsked(t)
	testenv.KnownBug(t, "Q1191", `main shows .*, want "2\.0"`)
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		serve := func(version, status string, perSecond float64) flow {
			return flow{Service: "cart", Operation: "GET /", PerSecond: perSecond, Takes: ms, Attrs: map[string]string{span.DimVersion: version, span.DimHTTPStatus: status}}
		}
		return []flow{serve("1.0", "200", after(m, 10, 5.0, 10)), serve("2.0", "401", after(m, 10, 5.0, 0))}
	})
	s.visit("service?service=cart")
	s.sees("#card-value", "2.0")
	s.click("#card-value", "")
	s.text("#failing")
	s.sees("main", "2.0", "401")
}

// The victim's failures begin a window before its culprit's, as chance can have it when they are few.
func TestOpenUIAVictimHasOneStart(t *testing.T) {
	onlyIfAsked(t)
	testenv.KnownBug(t, "Q1192", `#card-when time shows`)
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		callee := flow{Service: "stock", Operation: "GET /item", Takes: ms, Failing: after(m, 11, 0.3, 0.002)}
		return []flow{{Service: "front", Operation: "GET /", PerSecond: 10, Takes: ms, Failing: after(m, 10, 0.05, 0.002), Calls: []flow{callee}}}
	})
	s.visit("?")
	const victim = "#changes tbody tr:nth-child(2)"
	s.sees(victim, "front", "probably due to stock")
	start := s.text(victim + " time")
	s.visit("service?service=front")
	s.sees("#card-when time", start)
}

func TestOpenUISentAndReceivedSaysWhatCameThroughATopic(t *testing.T) {
	onlyIfAsked(t)
	testenv.KnownBug(t, "Q1194", `#ends shows .*1,200.*2,400.*, want "orders"`)
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(float64) []flow {
		topic := map[string]string{"messaging.system": "kafka", "messaging.destination.name": "orders"}
		return []flow{{Service: "shop", Operation: "home", PerSecond: 1, Takes: ms, Calls: []flow{
			{Service: "shop", Operation: "pay", Kind: span.KindClient, Takes: ms, Attrs: map[string]string{"server.address": "bank"},
				Calls: []flow{{Service: "bank", Operation: "pay", Takes: ms}}},
			{Service: "shop", Operation: "publish", Kind: span.KindProducer, Takes: ms, Attrs: topic,
				Calls: []flow{{Service: "bank", Operation: "process", Kind: span.KindConsumer, Takes: ms, Attrs: topic}}},
		}}}
	})
	s.awaitJoined(played)
	s.visit("service?service=bank")
	s.sees("#ends", "shop → bank", "orders")
}

func TestOpenUIProfileOffersTheVersionFromBeforeTheRange(t *testing.T) {
	onlyIfAsked(t)
	testenv.KnownBug(t, "Q1193", `base_version\] shows .*, want "v1"`)
	s := newStage(t)
	s.Play("r1", s.start, 0, played, rollout)
	page := fmt.Sprintf("%s/profile?service=cart&from=%d&to=%d", s.url, s.unix(16), s.unix(played))
	s.open(page)
	s.text("#flame")
	s.open(page + "&version=v2")
	s.text("#flame")
	s.sees("[name=base_version]", "v1")
}

func TestOpenUISearchRefusesALeastDurationAboveTheMost(t *testing.T) {
	onlyIfAsked(t)
	testenv.KnownBug(t, "Q1198", `#found shows "No span matches"`)
	b := newBrowser(t)
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1})
	s.awaitWindows(time.Now())
	b.open(s.center + "/search?service=shop&min_duration=2s&max_duration=1s")
	b.lacks("#found", "No span matches")
}

func TestOpenUIAPastedLineIsNotTakenForItsFirstKey(t *testing.T) {
	onlyIfAsked(t)
	testenv.KnownBug(t, "Q1198", `searched as the key level`)
	s := newStage(t)
	s.open(s.url)
	s.search("level=error order_id=ORD-1001", "in every span")
	s.text("#found")
	if s.until(`"key " + new URLSearchParams(location.search).get("key")`) == "key level" {
		t.Error("the line is searched as the key level")
	}
}

func (s *system) postTo(region int, body []byte) {
	s.accepted(http.Post("http://"+s.regions[region].Nodes[0].HTTP+"/v1/traces", "application/x-protobuf", bytes.NewReader(body)))
}
