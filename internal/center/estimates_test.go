package center_test

import (
	"fmt"
	"math"
	"net/http"
	"testing"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/testenv"
)

func TestEstimatesAreNotRoundedInEachWindow(t *testing.T) {
	withSite(t, func(s *site) {
		for range 10 {
			s.send(1, "shop get server 10ms sampling.threshold=4") // 3 in 4 are kept
			s.deliver("r1")
		}
		for _, name := range []string{"calls_total", "latency_count"} {
			expr := fmt.Sprintf("sum_over_time(sum(increase(traces_estimated_spanmetrics_%s[1m] offset 1m))[6m:1m])", name)
			if got := s.rule(expr, 0); math.Abs(got-8) > 1e-9 {
				t.Errorf("%s is %v", expr, got)
			}
		}
	})
}

func TestEstimatesDoNotOverflow(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(300, "odd get server 10ms sampling.threshold=ffffffffffffff")
		s.send(30, "odd get server 900ms sampling.threshold=ffffffffffffff")
		s.deliver("r1")
		if got := s.rule("sum(increase(traces_estimated_spanmetrics_calls_total[1m]))", 0); got != 330<<56 {
			t.Errorf("PromQL has %v", got)
		}
		var answer api.Operations
		s.get("/tracefold/v1/operations", http.StatusOK, &answer)
		if row := answer.Operations[0]; row.Estimate.Count < 1<<61 || !row.Estimate.MayBeLow || row.Estimate.P50 != row.P50 || row.Estimate.P99 != row.P99 {
			t.Errorf("%+v has the estimate %+v", row.Spans, *row.Estimate)
		}
	})
}

// sendSampledCalls has cart call bank 160 times, and the spans of one call in 16 reach both ends. Half of the calls fail at both, and a fifth only at bank.
func (s *site) sendSampledCalls(client, server string, clientKeepsAll bool) {
	for _, outcome := range []struct {
		calls          int
		client, server string
	}{{5, " failed", " failed"}, {2, "", " failed"}, {3, "", ""}} {
		ends := []string{"cart POST client 20ms " + client + outcome.client, "bank pay server 10ms " + server + outcome.server}
		s.send(outcome.calls, ends...)
		if clientKeepsAll {
			s.send(15*outcome.calls, ends[0])
			continue
		}
		s.send(15*outcome.calls, "cart POST client 20ms @nowhere", ends[1])
		delete(s.pending, "nowhere")
	}
	for range 3 {
		s.deliver("r1", "r2")
	}
}

func (s *site) estimatedCalls(metric string, want ...string) {
	s.t.Helper()
	s.promQL(`sum by (client, server) (increase(traces_estimated_service_graph_request_`+metric+`[5m]))`, want...)
}

func TestACallWhoseServerSamplesMoreIsEstimatedOnce(t *testing.T) {
	testenv.KnownBug(t, "W200", `want \["cart bank 160"\]`)
	for name, ends := range map[string][2]string{
		"in one region":                  {"sampling.threshold=0", ""},
		"across regions":                 {"sampling.threshold=0", "@r2"},
		"if the client states no sample": {"", ""},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				s.send(1, "bank warm internal 1ms "+ends[1])
				s.deliver("r1", "r2")
				s.sendSampledCalls("peer.service=bank "+ends[0], "sampling.threshold=f "+ends[1], true)
				for _, metric := range []string{"total", "server_seconds_count", "client_seconds_count"} {
					s.estimatedCalls(metric, "cart bank 160")
				}
				s.estimatedCalls("failed_total", "cart bank 112")
				s.promQL(`sum(increase(traces_service_graph_request_total[5m]))`, "160")
				all, err := s.Estimates(s.t.Context(), query.SumsQuery{Filter: query.Filter{Service: "cart"}, Table: sums.Calls})
				if err != nil || len(all) != 1 || all[0].Spans != 160 || all[0].Failures != 112 || all[0].SpansIn(all[0].Durations) != 160 {
					s.t.Errorf("the estimates are %+v; error: %v", all, err)
				}
			})
		})
	}
}

// A fix of W200 once gave these the client's weight, though they lack the open calls that go with it.
func TestTheServersSideOfSampledCallsHasItsOwnWeight(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(1, "bank warm internal 1ms @r2")
		s.deliver("r1", "r2")
		s.sendSampledCalls("peer.service=bank sampling.threshold=0", "sampling.threshold=f @r2", true)
		s.promQL(`sum(increase(traces_estimated_service_graph_request_total{region="r2"}[5m]))`, "160")
		s.promQL(`sum(increase(traces_estimated_service_graph_request_failed_total{region="r2"}[5m]))`, "112")
	})
}

// Its open calls count for an address, so the answered ones are all that stands for the calls to the service.
func TestAServerThatSamplesMoreAndIsNotNamedKeepsItsEstimate(t *testing.T) {
	withSite(t, func(s *site) {
		s.sendSampledCalls("server.address=10.0.0.7", "sampling.threshold=f", true)
		s.promQL(`sum(increase(traces_estimated_service_graph_request_total{server="bank"}[5m]))`, "160")
	})
}

func TestCallsWithASpanThatWasSampledOutAreEstimatedOnTheirEdge(t *testing.T) {
	testenv.KnownBug(t, "W201", "want \\[\"cart bank 160\"\\]")
	withSite(t, func(s *site) {
		s.sendSampledCalls("peer.service=bank sampling.threshold=f", "sampling.threshold=0", false)
		s.estimatedCalls("total", "cart bank 160")
	})
	withSite(t, func(s *site) {
		s.sendSampledCalls("server.address=10.0.0.7", "sampling.threshold=f", true)
		s.estimatedCalls("total", "cart bank 160")
	})
}
