package center_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"tracefold/internal/span/record"
)

func TestAFilterFindsALongNameAsItWasSent(t *testing.T) {
	service, operation, route := strings.Repeat("s", 300), strings.Repeat("o", 1500), strings.Repeat("/r", 300)
	withSite(t, func(s *site) {
		from := s.window
		s.send(3, record.ServiceName(service)+" "+record.OperationName(operation)+" server 1ms http.route="+route)
		s.send(2, "shop GET server 1ms http.route=/")
		s.deliver("r1")
		for _, filter := range []string{"service=" + service, "operation=" + operation, "where=http.route=" + route} {
			var answer struct{ Operations []figures }
			if s.get("/tracefold/v1/operations?"+filter, http.StatusOK, &answer); len(answer.Operations) != 1 || answer.Operations[0].Count != 3 {
				t.Errorf("%.20s finds %d operations", filter, len(answer.Operations))
			}
		}
		search := fmt.Sprintf("/api/traces?start=%d&end=%d&", from.UnixMicro(), s.window.UnixMicro())
		for path, want := range map[string]int{
			search + "service=" + service + "&operation=" + operation:                                                           3,
			search + "tag=service.name:" + service:                                                                              3,
			search + "service=" + service + "&tag=http.route:" + route:                                                          3,
			"/api/services/" + service + "/operations":                                                                          1,
			"/api/v1/series?match[]=" + url.QueryEscape(fmt.Sprintf("traces_spanmetrics_calls_total{span_name=%q}", operation)): 1,
		} {
			var found struct{ Data []any }
			if s.get(path, http.StatusOK, &found); len(found.Data) != want {
				t.Errorf("%.90s finds %d, not %d", path, len(found.Data), want)
			}
		}
		for label, value := range map[string]string{"service": service, "span_name": operation, "http_route": route} {
			for op, want := range map[string]float64{"=": 3, "!=": 2} {
				if got, _ := s.graph(fmt.Sprintf("sum(increase(traces_spanmetrics_calls_total{%s%s%q}[1m])) or vector(0)", label, op, value), from); got[0] != want {
					t.Errorf("%s %s its long value counts %v spans, not %v", label, op, got[0], want)
				}
			}
		}
	})
}
