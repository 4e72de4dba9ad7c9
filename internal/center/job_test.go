package center_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
)

// W212
func TestJobSelectsAndGroupsAsInPrometheus(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(12, "pay POST server 20ms service.namespace=shop failed")
		s.send(8, "pay POST server 20ms service.namespace=shop")
		s.send(5, "pay POST server 20ms service.namespace=bank")
		s.send(3, "pay POST server 20ms")
		s.send(2, "shop/pay GET server 20ms")
		s.send(1, "cart GET server 1s service.namespace=shop")
		s.deliver("r1")
		count := func(matchers string) string { return "(increase(" + spans + "{" + matchers + "}[1m]))" }
		for matchers, want := range map[string]string{
			`job="shop/pay"`: "22", `job="shop/pay", status_code="STATUS_CODE_ERROR"`: "12", `job="pay"`: "3", `job=~"(shop/)?pay"`: "25", `job=~".+"`: "31", `job!="bank/pay"`: "26",
			`job=~"shop/.*", service_namespace="shop"`: "21", `job="shop/pay", service_name="pay"`: "20", `job=""`: "31", `instance!="a", instance=~".*"`: "31",
		} {
			s.promQL("sum"+count(matchers), want)
		}
		s.promQL("sum" + count(`job="none"`))
		s.promQL("sum by (job)"+count(""), "bank/pay 5", "pay 3", "shop/cart 1", "shop/pay 22")
		s.promQL("sum by (service_name)"+count(`job=~"shop/.+"`), "cart 1", "pay 20", "shop/pay 2")
		s.promQL("sum by (job, service_namespace)"+count(`service_name="pay"`), "bank/pay bank 5", "pay 3", "shop/pay shop 20")
		s.promQL("max by (job)"+count(`span_name="POST"`), "bank/pay 5", "pay 3", "shop/pay 12")
		s.promQL(`sum by (job) (increase(traces_spanmetrics_latency_bucket{le="0.1", job=~".*cart|pay"}[1m]))`, "pay 3", "shop/cart 0")
		s.promQL("sum without (service_name, service_namespace, span_name, span_kind, status_code)"+count(""), "r1 31")
		for path, want := range map[string]string{
			"/api/v1/label/job/values": `["bank/pay","pay","shop/cart","shop/pay"]`, "/api/v1/labels": `"job"`,
			"/api/v1/label/span_name/values?match[]=" + url.QueryEscape(spans+`{job="shop/cart"}`): `["GET"]`,
		} {
			if body := s.get(path, http.StatusOK, nil); !strings.Contains(body, want) {
				t.Errorf("%s: %s", path, body)
			}
		}
	})
}

// W212
func TestNoQueryGetsASilentAnswerForANameThatTheCenterLacks(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(4, "pay POST server 20ms tenant.id=a")
		s.deliver("r1")
		ask := func(expr string, status int) string {
			return s.get("/api/v1/query?query="+url.QueryEscape(expr), status, nil)
		}
		for _, expr := range []string{
			spans + `{instance="a"}`, spans + `{instance=~".+"}`, `traces_service_graph_request_total{job="pay"}`, `tracefold_window_state{job="pay"}`, `{__name__=~"traces_.*", instance="a"}`,
		} {
			if body := ask(expr, http.StatusBadRequest); !strings.Contains(body, "has no label") {
				t.Errorf("%s: %s", expr, body)
			}
		}
		const calls = "increase(" + spans + "[1m])"
		for expr, warning := range map[string]string{
			"sum by (carrier) (" + calls + ")": "carrier", "topk by (instance) (1, 2 * " + calls + ")": "instance", "traces_spanmetrics_size_total": "size_total",
			"sum by (tenant_id, http_status_code, http_route, job, le) (" + calls + ")":       "",
			`sum by (team) (label_replace(` + calls + `, "team", "a", "service_name", ".*"))`: "",
			"sum without (carrier) (" + calls + ")":                                           "",
			"sum by (carrier) (vector(1))":                                                    "",
		} {
			if body := ask(expr, http.StatusOK); strings.Contains(body, "warnings") != (warning != "") || !strings.Contains(body, warning) {
				t.Errorf("%s: %s", expr, body)
			}
		}
	})
}
