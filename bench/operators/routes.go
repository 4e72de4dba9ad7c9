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

	{"jaeger-services", allServices, "/api/services", "data"},
	{"jaeger-operations", oneService, "/api/operations?service=$service", "data"},
	{"jaeger-traces", searches, "/api/traces?limit=20&service=$service&start=${from}000000&end=${to}000000", "data"},
}

func promQL(name, query string) route {
	escaped := strings.ReplaceAll(url.QueryEscape(query), "%24service", "$quoted")
	return route{"promql-" + name, oneService, "/api/v1/query_range?start=$from&end=$to&step=60&query=" + escaped, "data.result"}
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
