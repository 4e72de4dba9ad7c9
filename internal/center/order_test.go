package center_test

import (
	"net/http"
	"strings"
	"testing"

	"tracefold/internal/center/mark"
)

func TestTheGraphDoesNotDependOnWhichRegionDeliversFirst(t *testing.T) {
	for _, peer := range []string{"peer.service=back", "server.address=back.pay.svc.cluster.local"} {
		var graphs []string
		for _, order := range [][]string{{"r2", "r1"}, {"r1", "r2"}} {
			withSite(t, func(s *site) {
				s.send(1, "front get client 30ms "+peer)
				s.send(2, "front get client 30ms failed "+peer)
				s.send(4, "front get client 30ms "+peer, "back serve server 20ms service.namespace=pay @r2")
				s.deliver(order...)
				var graph strings.Builder
				for _, query := range []string{"service=front&peers=true", "service=back&callers=true", "by=server.service.namespace"} {
					graph.WriteString(s.get("/tracefold/v1/edges?from=0&"+query, http.StatusOK, nil))
				}
				graphs = append(graphs, graph.String())
				s.promQL(`sum(increase(traces_service_graph_request_total{server="back",server_service_namespace="pay"}[1m]))`, "7")
			})
		}
		if graphs[0] != graphs[1] {
			t.Errorf("the graph is %s, but with the caller's region first %s", graphs[0], graphs[1])
		}
	}
}

// W80.
func TestFailuresAtANewAddressAreSentToItAndMarked(t *testing.T) {
	const pay = "shop pay client 30ms server.address=10.0.0.7"
	withSite(t, func(s *site) {
		s.send(10, pay, "bank charge server 20ms @r2")
		s.send(5, pay+" failed")
		s.deliver("r1", "r2")
		s.requireExactTotals("sent", "shop 10.0.0.7 15")
		s.requireExactTotals("sent_failed", "shop 10.0.0.7 5")
		s.requireExactTotals("received", "shop bank 10")
		s.requireDoubt("shop>10.0.0.7", mark.FailedAtAddress)
	})
}
