package center_test

import (
	"fmt"
	"math"
	"net/http"
	"testing"

	"tracefold/internal/center/api"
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
