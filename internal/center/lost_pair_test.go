package center_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/center/api"
	"tracefold/internal/center/mark"
	"tracefold/internal/model"
)

// In one trace, bank's span for shop's call is lost, and so is the client span of another caller of bank.
func TestTwoLostSpansAreNotTakenForAProxyWhereCallsGoDirectly(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(3, "shop get client 30ms peer.service=bank", "bank serve server 20ms")
		s.send(1, "shop get client 30ms peer.service=bank", "other get client 25ms @lost", "bank serve server 20ms")
		s.deliver("r1")
		s.deliver("r1")
		var answer struct {
			Edges []struct {
				Caller       string
				Calls, Count int
			}
		}
		body := s.get("/tracefold/v1/edges?from=0", http.StatusOK, &answer)
		calls := 0
		for _, e := range answer.Edges {
			if calls += e.Calls; e.Caller == "shop" && e.Count != 3 {
				t.Errorf("3 of shop's calls have their server's span: %s", body)
			}
		}
		if calls != 5 {
			t.Errorf("5 calls count as %d: %s", calls, body)
		}
	})
}

func TestTwoLostSpansOfARareCallAreNotTakenForAProxy(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(1, "shop get client 30ms peer.service=bank", "other get client 25ms @lost", "bank serve server 20ms")
		s.deliver("r1")
		if body := s.promQL(allCalls+" > 0", "(caller not seen) bank 1", "shop bank 1"); !strings.Contains(body, mark.MayBeProxied.Sentence()) {
			t.Errorf("one call through a proxy makes the same spans, and there is no warning: %s", body)
		}
	})
}

func TestRareCallsThroughAProxyCountOnceWhenTheyRecur(t *testing.T) {
	withSite(t, func(s *site) {
		cfg := model.Config{CrossRegion: true}
		for window, f := 0, model.NewFitter(cfg); window < 6; window++ {
			s.send(1, "shop get client 30ms peer.service=bank", "proxy get client 25ms @lost", "bank serve server 20ms")
			f.AddTrace(s.pending["r1"][0].ID, s.pending["r1"][0].Spans)
			next := f.Next()
			s.deliverWithReserve("r1", cfg, f)
			f = next
			if s.deliver(); window >= model.PairsByChance {
				s.promQL(`sum by (client) (increase(traces_service_graph_request_total[1m])) > 0`, "shop 1")
			}
		}
	})
}

func TestSeveralLostSpansOfOneTraceAreNotTakenForAProxy(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(3, "shop get client 30ms peer.service=bank", "bank serve server 20ms")
		s.send(1, slices.Repeat([]string{"shop get client 30ms peer.service=bank", "other get client 25ms @lost", "bank serve server 20ms", "bank get client 5ms @lost"}, 5)...)
		s.deliver("r1")
		s.promQL(`sum(increase(traces_service_graph_request_server_seconds_count{client="shop"}[1m]))`, "3")
	})
}

func TestProxiedCallsThatAreFittedApartMarkOnlyTheAnswersThatHaveThemTwice(t *testing.T) {
	for _, name := range []string{"a silent proxy", "a silent proxy that some calls go past", "a silent proxy at a longer name, before a clock that is behind"} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				began := s.window.Unix() + 60
				s.play(renderings[name], cuttings["by process"], hardship{})
				edges := func(from int64, more string) (answer api.Edges) {
					s.get(fmt.Sprintf("/tracefold/v1/edges?peers=true&from=%d&to=%d%s", from, from+60, more), http.StatusOK, &answer)
					return answer
				}
				for _, run := range slices.Concat(s.withoutProxyMark(edges(began, "").Incomplete), edges(began, "&service=shop").Incomplete, edges(began-60, "").Incomplete) {
					if run.Reason != mark.MayBeProxied.Reason() { // that is for the one or two pairs that a shard had
						t.Errorf("marked: %+v", run)
					}
				}
				route := fmt.Sprintf("/api/v1/query_range?step=60&start=%d&end=%d&query=sum(rate(traces_service_graph_request_total[1m]))", began, began+60)
				if body := s.get(route, http.StatusOK, nil); !strings.Contains(body, "most are from shop to bank") {
					t.Errorf("PromQL has no warning: %s", body)
				}
			})
		})
	}
}

func TestAFewLostSpansAndRefusedCallsAreNotMarkedAsProxied(t *testing.T) {
	withSite(t, func(s *site) {
		const get = "shop get client 30ms peer.service=bank"
		s.send(200, get, "bank serve server 20ms")
		s.send(4, get)
		s.send(50, get+" failed")
		s.send(50, "browser get client 25ms @lost", "bank serve server 20ms")
		s.deliver("r1")
		if body := s.promQL(allCalls+" > 0", "(caller not seen) bank 50", "shop bank 254"); strings.Contains(body, mark.MayBeProxied.Sentence()) {
			t.Errorf("marked: %s", body)
		}
	})
}

func TestHealthChecksAndOutsideNamesakesAreNotMarkedAsProxied(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(5, "monitor get client 30ms server.address=bank")
		s.send(100, "shop get client 30ms server.address=bank.com")
		s.send(300, "browser get client 25ms @lost", "bank serve server 20ms")
		s.deliver("r1")
		if body := s.promQL(allCalls+" > 0", "(caller not seen) bank 300", "monitor bank 5", "shop bank.com 100"); strings.Contains(body, mark.MayBeProxied.Sentence()) {
			t.Errorf("marked: %s", body)
		}
	})
}
