package center_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"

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
		s.rows("operations?by=http.route", "GET /u/{name}: 0/7 9-9ms")
	})
}
