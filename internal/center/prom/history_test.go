package prom_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/prom"
)

func TestAQueryThatReachesBackBeforeTheHistorySaysSo(t *testing.T) {
	withLive(t, func(c *live) {
		for m := range 5 {
			c.deliverAfter(25*time.Second, "r1", c.window(m, c.calls(m, 60, "get", 0)))
		}
		for expr, want := range map[string]bool{
			"increase(X[30d])": true, "rate(X[6m])": true, "sum(increase(X[1h])) or vector(0)": true, "X - X offset 1d": true,
			"rate(X[1m] offset 10m)": true, "max_over_time(rate(X[1m])[1h:1m])": true, "delta(X[1h])": true, "X @ 1000": true,
			"absent_over_time(X[1d])": true, "avg_over_time(tracefold_window_spans[1d])": true,
			"histogram_quantile(0.99, sum(rate(traces_spanmetrics_latency[1w])))": true, "increase(traces_service_graph_request_total[1h])": true,

			"X": false, "increase(X[5m])": false, "irate(X[1h])": false, "X - X offset 2m": false, "rate(X[1m] offset 2m)": false,
			"max_over_time(rate(X[1m])[3m:1m])": false, "avg_over_time(tracefold_window_spans[3m])": false,
		} {
			expr = strings.ReplaceAll(expr, "X", calls)
			for _, q := range []prom.Query{{Start: time.Now()}, {Start: c.at(5)}, {Start: c.at(5), End: time.Now(), Step: time.Second}} {
				q.Text = expr
				warnings := fmt.Sprint(c.run(q).Warnings)
				if strings.Contains(warnings, "r1 has no history before "+c.at(0).Format(time.RFC3339)) != want {
					t.Errorf("%s at %v, by %v, has the warnings %s", expr, q.Start, q.Step, warnings)
				}
			}
		}
	})
}
