package center_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/center/query"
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
		if body := s.promQL(allCalls+" > 0", "(caller not seen) bank 1", "shop bank 1"); !strings.Contains(body, query.MayBeProxied) {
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
