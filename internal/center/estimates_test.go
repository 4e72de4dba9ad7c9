package center_test

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/center/api"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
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

// estimatedEnd checks the estimate of one of the exact counts, which no doubt may touch.
func (s *site) estimatedEnd(metric string, want ...string) {
	s.t.Helper()
	if body := s.promQL(`sum by (client, server) (increase(traces_estimated_service_graph_`+metric+`[5m]))`, want...); strings.Contains(body, mark.SampledApart.Sentence()) {
		s.t.Error(body)
	}
}

// requireEstimateDoubted wants a warning on the estimated number of an edge's calls, and none on the number of those that were received.
func (s *site) requireEstimateDoubted(caller, callee string) {
	s.t.Helper()
	s.requireDoubt(caller+">"+callee, mark.SampledApart)
	for prefix, warns := range map[string]bool{"traces_estimated": true, "traces": false} {
		expr := fmt.Sprintf(`increase(%s_service_graph_request_total{server=~"%s|bank"}[5m])`, prefix, callee)
		if body := s.get("/api/v1/query?query="+url.QueryEscape(expr), http.StatusOK, nil); strings.Contains(body, caller+" to "+callee) != warns {
			s.t.Errorf("%s: %s", expr, body)
		}
	}
}

// W200.
func TestACallWhoseServerSamplesMoreIsEstimatedOnceAtEachEnd(t *testing.T) {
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
				for _, metric := range []string{"sent_total", "sent_seconds_count", "received_total", "received_seconds_count"} {
					s.estimatedEnd(metric, "cart bank 160")
				}
				s.estimatedEnd("sent_failed_total", "cart bank 80")
				s.estimatedEnd("received_failed_total", "cart bank 112")
				s.requireEstimateDoubted("cart", "bank")
				s.promQL(`sum(increase(traces_service_graph_request_total[5m]))`, "160")
				all, err := s.Estimates(s.t.Context(), query.SumsQuery{Filter: query.Filter{Service: "cart"}, Table: sums.Calls, Exact: []span.Status{sums.Received}})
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

// W201.
func TestCallsWithASpanThatWasSampledOutAreEstimatedByTheOther(t *testing.T) {
	withSite(t, func(s *site) {
		s.sendSampledCalls("peer.service=bank sampling.threshold=f", "sampling.threshold=0", false)
		s.estimatedEnd("sent_total", "cart bank 160")
		s.estimatedEnd("received_total", "(caller not seen) bank 150", "cart bank 10")
		s.requireEstimateDoubted("cart", "bank")
		s.requireEstimateDoubted("(caller not seen)", "bank")
	})
	withSite(t, func(s *site) {
		s.sendSampledCalls("server.address=10.0.0.7", "sampling.threshold=f", true)
		s.estimatedEnd("sent_total", "cart 10.0.0.7 160")
		s.estimatedEnd("received_total", "cart bank 160")
		s.requireDoubt("cart>bank", mark.SampledApart)
		var answer api.Edges
		if s.get("/tracefold/v1/edges?peers=true&service=cart", http.StatusOK, &answer); !slices.Contains(doubtsOf(answer)["cart>10.0.0.7"], mark.SampledApart) {
			t.Errorf("the address has the doubts %v", doubtsOf(answer))
		}
	})
}
