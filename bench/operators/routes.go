package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"

	"github.com/google/pprof/profile"
)

// A class is routes that have one target.
type class string

const (
	oneService  class = "one service"
	searches    class = "traces"
	allServices class = "all services"
	history     class = "one service, a week or a year"
	heavy       class = "heavy" // these have no target; they show whether the others keep theirs
)

// route is a kind of request. An operator fills in its $variables.
type route struct {
	name  string
	class class
	path  string
	// list is the keys, with dots between them, that lead to the answer's list. It is empty for a pprof.
	list string
}

const (
	period   = "from=$from&to=$to"
	subject  = "service=$service&" + period
	compared = "service=$service&from=$onset&to=$to&base_from=$from&base_to=$onset"
	week     = "service=$service&from=$week&to=$to"
	year     = "service=$service&from=$year&to=$to"
	calls    = `rate(traces_spanmetrics_calls_total{service="$service"}[5m])`
	latency  = `rate(traces_spanmetrics_latency{service="$service"}[5m])`
)

var routes = []route{
	{"operations", oneService, "/tracefold/v1/operations?" + subject, "operations"},
	{"edges", oneService, "/tracefold/v1/edges?" + subject, "edges"},
	{"windows", oneService, "/tracefold/v1/windows?" + subject, "windows"},
	{"pprof", oneService, "/tracefold/v1/profile?" + subject, ""},

	{"ui-status", allServices, "/ui/api/status", "regions"},
	{"ui-overview-windows", allServices, "/ui/api/windows?" + period, "strips"},
	{"ui-overview-services", allServices, "/ui/api/services?" + period, "rows"},
	{"ui-overview-changes", allServices, "/ui/api/changes?" + period, "changes"},
	{"ui-windows", oneService, "/ui/api/windows?" + subject, "strips"},
	{"ui-changes", oneService, "/ui/api/changes?" + subject, "changes"},
	{"ui-charts", oneService, "/ui/api/series?" + subject, "regions"},
	{"ui-operations", oneService, "/ui/api/breakdown?by=operation&" + subject, "rows"},
	{"ui-callers", oneService, "/ui/api/breakdown?by=caller&" + subject, "rows"},
	{"ui-attributes", oneService, "/ui/api/attributes?" + compared, "slow"},
	{"ui-trees", oneService, "/ui/api/trees?" + subject, "paths"},
	{"ui-trees-compared", oneService, "/ui/api/trees?" + compared, "paths"},
	{"ui-profile", oneService, "/ui/api/profile?" + compared, "functions"},
	{"ui-real-traces", searches, "/ui/api/real?limit=20&" + subject, "traces"},
	{"ui-traces", searches, "/ui/api/traces?limit=20&" + subject, "traces"},
	{"ui-failed-traces", searches, "/ui/api/traces?limit=20&errors=true&" + subject, "traces"},
	{"ui-trace", searches, "/ui/api/trace?id=$trace", "spans"},

	promQL("rate", `sum by (region) (`+calls+`)`),
	promQL("errors", `sum(rate(traces_spanmetrics_calls_total{service="$service",status_code="STATUS_CODE_ERROR"}[5m])) / sum(`+calls+`)`),
	promQL("p99", `histogram_quantile(0.99, sum(`+latency+`))`),
	promQL("p99-by-operation", `histogram_quantile(0.99, sum by (span_name) (`+latency+`))`),
	promQL("heat-map", `sum(`+latency+`)`),

	rule("errors", `sum by (service) (rate(traces_spanmetrics_calls_total{status_code="STATUS_CODE_ERROR"}[5m])) / sum by (service) (rate(traces_spanmetrics_calls_total[5m]))`),
	rule("graph", `sum by (client, server) (rate(traces_service_graph_request_total[5m]))`),
	rule("p99", `histogram_quantile(0.99, sum by (service) (rate(traces_spanmetrics_latency[5m])))`),

	traceQL("errors", oneService, `{resource.service.name="$service" && status=error} | rate() by (name)`),
	traceQL("p99", oneService, `{resource.service.name="$service"} | quantile_over_time(duration, 0.99)`),
	traceQL("roots", allServices, `{nestedSetParent<0} | rate()`),

	{"jaeger-graph", allServices, "/api/dependencies?endTs=${to}000&lookback=${reach}000", "data"},
	{"jaeger-services", allServices, "/api/services", "data"},
	{"jaeger-operations", oneService, "/api/operations?service=$service", "data"},
	{"jaeger-traces", searches, "/api/traces?limit=20&service=$service&start=${from}000000&end=${to}000000", "data"},

	{"week-operations", history, "/tracefold/v1/operations?" + week, "operations"},
	{"week-charts", history, "/ui/api/series?" + week, "regions"},
	{"year-edges", history, "/tracefold/v1/edges?" + year, "edges"},
	{"year-charts", history, "/ui/api/series?" + year, "regions"},
	{"year-p99", history, "/api/v1/query_range?start=$year&end=$today&step=86400&query=" +
		escaped(`histogram_quantile(0.99, sum(rate(traces_spanmetrics_latency{service="$service"}[1d])))`), "data.result"},

	{"heavy-edges", heavy, "/tracefold/v1/edges?" + period, "edges"},
	// Each of these leaves out another service, so that they share no work.
	{"heavy-operations", heavy, "/api/v1/query?query=" + escaped(`topk(5, histogram_quantile(0.99, sum by (service, span_name) (rate(traces_spanmetrics_latency{service!="$service"}[10m]))))`), "data.result"},
	{"heavy-graph", heavy, "/api/v1/query_range?start=$from&end=$to&step=60&query=" + escaped(`sum by (region) (rate(traces_service_graph_request_total{client!="$service"}[5m])) > 0`), "data.result"},
}

func rule(name, query string) route {
	return route{"rule-" + name, allServices, "/api/v1/query?query=" + escaped(query), "data.result"}
}

func traceQL(name string, c class, query string) route {
	return route{"traceql-" + name, c, "/tempo/api/metrics/query_range?start=$from&end=$to&step=60s&q=" + escaped(query), "series"}
}

func escaped(query string) string {
	return strings.ReplaceAll(url.QueryEscape(query), "%24service", "$quoted")
}

func promQL(name, query string) route {
	return route{"promql-" + name, oneService, "/api/v1/query_range?start=$from&end=$to&step=60&query=" + escaped(query), "data.result"}
}

// items returns the list of a well-formed answer. Those of a pprof are nil.
func (r route) items(body []byte) (items []json.RawMessage, _ error) {
	if r.list == "" {
		p, err := profile.Parse(bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		return make([]json.RawMessage, len(p.Sample)), nil
	}
	for key := range strings.SplitSeq(r.list, ".") {
		var object map[string]json.RawMessage
		if err := json.Unmarshal(body, &object); err != nil {
			return nil, err
		}
		if body = object[key]; body == nil {
			return nil, fmt.Errorf("the answer has no %q", key)
		}
	}
	err := json.Unmarshal(body, &items)
	return items, err
}
