package center_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/link"
)

// drop is a heartbeat of a region that drops some keys.
func (s *site) drop(region string, keys ...string) {
	if _, err := s.Ledger.Heard(s.t.Context(), region, link.Status{DropKeys: append([]string{}, keys...)}); err != nil {
		s.t.Fatal(err)
	}
	synctest.Wait() // queries do not wait for heartbeats
}

func TestAKeyThatIsDroppedLaterLeavesEveryAnswer(t *testing.T) {
	withSite(t, func(s *site) {
		s.drop("r1")
		first := s.window
		s.send(20, "shop GET server 9ms email=secret-mail order=kept url.path=/u/secret-path tenant.id=secret-tenant failed",
			"shop call client 5ms server.address=secret-host")
		s.send(10, "shop sql client 5ms db.name=secret-db")
		s.send(5, "work read consumer 5ms messaging.destination.name=secret-topic")
		s.deliver("r1")
		s.deliver("r1") // PromQL shows a window's calls once the next has come
		const byAll = "tenant.id,http.route,peer.service,db.namespace,messaging.destination.name"
		promQL := func(expr string) string { return "/api/v1/query?query=" + url.QueryEscape(expr) }
		routes := []string{
			"/tracefold/v1/export", "/tracefold/v1/operations?by=" + byAll, "/tracefold/v1/edges?peers=true",
			"/api/traces?service=shop", "/api/v1/label/http_route/values",
			promQL("sum by (" + strings.ReplaceAll(byAll, ".", "_") + ") (increase(traces_span_metrics_calls_total[10m]))"),
			promQL("increase(traces_service_graph_request_total[10m])"),
			promQL("increase(traces_service_graph_sent_total[10m])"), promQL("increase(traces_service_graph_received_total[10m])"),
		}
		check := func(shown bool) {
			t.Helper()
			for _, route := range routes {
				if body := s.get(route, http.StatusOK, nil); strings.Contains(body, "secret-") != shown {
					t.Errorf("%s shows a value: %v\n%.300s", route, !shown, body[max(strings.Index(body, "secret-")-150, 0):])
				}
			}
		}
		check(true) // which also fills the caches
		search := fmt.Sprintf("/api/traces?service=shop&tag=email:secret-mail&tag=cloud.region:r1&start=%d&end=%d", first.UnixMicro(), s.window.UnixMicro()-1)
		if !strings.Contains(s.get(search, http.StatusOK, nil), "traceID") {
			t.Error("a search by the value finds nothing")
		}

		s.drop("r1", "email", "url.path", "tenant.id", "server.address", "db.name", "messaging.destination.name")
		check(false)
		if strings.Contains(s.get(search, http.StatusOK, nil), "traceID") {
			t.Error("a search still finds traces by the value")
		}
		if export := s.get("/tracefold/v1/export", http.StatusOK, nil); strings.Count(export, `"kept"`) != 20 || strings.Count(export, `"spanId"`) != 55 {
			t.Errorf("the export lost more than the keys: %.600s", export)
		}
		s.rows("edges?peers=true", "shop database (other peers): 0/10 5-5ms", "shop host (other peers): 0/20 5-5ms", "topic (other topics) work: 0/5 5-5ms")
		s.rows("edges?peers=true&service=secret-topic")
		s.rows("operations?service=shop&operation=GET&by=http.route", "GET unknown: 20/20 9-9ms")

		// What comes from now on never had the key, so its routes are from another one.
		s.send(7, "shop GET server 9ms http.route=/u/{name}")
		s.deliver("r1")
		s.rows("operations?service=shop&operation=GET&by=http.route", "GET /u/{name}: 0/7 9-9ms", "GET unknown: 20/20 9-9ms")
	})
}

func TestKeysThatARegionAlwaysDroppedCostItsHistoryNothing(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(7, "shop GET server 9ms http.route=/u/{name}")
		s.deliver("r1")
		s.drop("r1", "url.path") // the first heartbeat that names any, as after an upgrade
		time.Sleep(time.Minute)  // the keeper looks into the model
		s.rows("operations?by=http.route", "GET /u/{name}: 0/7 9-9ms")
	})
}

func TestAKeyThatIsFirstDroppedAtAnUpgradeIsHidden(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(7, "shop GET server 9ms url.path=/u/secret")
		s.deliver("r1")
		s.send(3, "shop GET server 9ms http.route=/u/{name}")
		s.deliver("r1")
		s.drop("r1", "url.path")
		// The region's owner may already be looking into the models. Until it has, the other route is unknown too.
		atLast := []string{"GET /u/{name}: 0/3 9-9ms", "GET unknown: 0/7 9-9ms"}
		if got, _ := s.listed("operations?by=http.route"); !slices.Equal(got, []string{"GET unknown: 0/10 9-9ms"}) && !slices.Equal(got, atLast) {
			s.t.Errorf("at first the rows are %q", got)
		}
		time.Sleep(time.Minute)
		s.rows("operations?by=http.route", atLast...)
	})
}

func TestADroppedKeyOfEarlySpansStaysHiddenInARollUp(t *testing.T) {
	withSite(t, func(s *site) {
		s.drop("r1")
		second := s.window.Add(10 * time.Minute)
		s.window = second
		s.send(7, "shop GET server 9ms url.path=/u/secret")
		s.window = second.Add(-5 * time.Minute)
		s.deliver("r1")
		s.drop("r1", "url.path")
		for range 18 {
			s.send(1, "other GET server 9ms")
			s.deliver("r1")
		}
		time.Sleep(30 * time.Minute)
		s.rows(fmt.Sprintf("operations?service=shop&by=http.route&from=%d&to=%d", second.Unix(), second.Unix()+600), "GET unknown: 0/7 9-9ms")
	})
}

func TestARollUpHidesNothingFromAfterAKeyWasDropped(t *testing.T) {
	withSite(t, func(s *site) {
		s.drop("r1")
		s.window = s.window.Truncate(time.Hour).Add(time.Hour)
		hour := fmt.Sprintf("&from=%d&to=%d", s.window.Unix(), s.window.Unix()+3600)
		for minute := range 63 {
			peer := "server.address=secret"
			if minute == 13 {
				s.drop("r1", "server.address")
			}
			if minute >= 13 {
				peer = "peer.service=maps"
			}
			s.send(1, "shop call client 5ms "+peer)
			s.deliver("r1")
		}
		time.Sleep(30 * time.Minute)
		s.rows("edges?peers=true"+hour, "shop host (other peers): 0/13 5-5ms", "shop host maps: 0/47 5-5ms")
	})
}

func TestADroppedKeyLeavesBothEndsOfCallsBetweenRegions(t *testing.T) {
	withSite(t, func(s *site) {
		const hidden, kept = " service.namespace=secret-1 deployment.environment=secret-2", " @r2 service.namespace=kept"
		deliver := func() {
			s.deliver("r1", "r2")
			time.Sleep(time.Minute)
		}
		edges := func() string {
			return s.get("/tracefold/v1/edges?by=client.service.namespace,client.deployment.environment.name,server.service.namespace,server.deployment.environment.name", http.StatusOK, nil)
		}
		s.drop("r1")
		s.send(5, "front call client 9ms"+hidden, "back serve server 5ms"+kept)
		s.send(3, "back call client 9ms peer.service=front"+kept, "front serve server 5ms"+hidden)
		deliver()
		deliver()
		if !strings.Contains(edges(), "secret-") {
			t.Fatal("the values do not show before the drop")
		}
		s.drop("r1", "service.namespace", "deployment.environment")
		deliver()
		s.send(2, "back call client 9ms failed peer.service=front"+kept) // the center remembers where front ran
		s.send(1, "local call client 9ms failed peer.service=front")
		deliver()
		deliver()
		if body := edges(); strings.Contains(body, "secret-") || !strings.Contains(body, "kept") {
			t.Errorf("the graph is %s", body)
		}
		var answer struct{ Edges []struct{ Calls int } }
		s.get("/tracefold/v1/edges", http.StatusOK, &answer)
		calls := 0
		for _, e := range answer.Edges {
			calls += e.Calls
		}
		if calls != 11 {
			t.Errorf("%d of 11 calls count", calls)
		}
	})
}

func TestCredentialsThatAnEarlierReleaseStoredAreNotRegenerated(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(20, "shop /a?token=secret-5 server 9ms password=secret-1 dsn=pg://a:secret-2@db/x order=kept")
		s.send(10, "shop /a?token=secret-6 server 9ms tenant.id=/b?sig=secret-7 password=secret-3 dsn=pg://a:secret-4@db/x order=kept")
		s.deliver("r1")
		export := s.get("/tracefold/v1/export", http.StatusOK, nil)
		if strings.Contains(export, "secret-") || strings.Count(export, "pg://REDACTED:REDACTED@db/x") != 30 || strings.Count(export, `"kept"`) != 30 {
			t.Errorf("the export is %.900s", export)
		}
		s.rows("operations", "/a?token=REDACTED: 0/30 9-9ms")
		if found := s.get("/api/traces?service=shop&operation=/a?token%3DREDACTED&limit=100&tag=password:REDACTED", http.StatusOK, nil); strings.Count(found, `"kept"`) != 30 {
			t.Errorf("a search finds %d of 30 spans", strings.Count(found, `"kept"`))
		}
	})
}
