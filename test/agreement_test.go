package test

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
	"tracefold/internal/node/pki"
	"tracefold/internal/span/otlpfile"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load/sent"
)

type operation struct{ region, service, name string }

// tally is spans, and those of them that failed.
type tally struct{ spans, errors float64 }

type tallies map[operation]tally

func (t tallies) add(op operation, spans, errors float64) {
	if spans+errors > 0 {
		t[op] = tally{t[op].spans + spans, t[op].errors + errors}
	}
}

func (t tallies) addSpan(region string, s sent.Span) {
	t.add(operation{region, s.Service, s.Name}, 1, map[bool]float64{true: 1}[s.Error])
}

// recorded counts what the load sent, and returns a range of whole windows that holds it.
func (s *system) recorded() (all tallies, from, to int64) {
	all, from = tallies{}, math.MaxInt64
	file, err := os.Open(s.records[0])
	s.must(err)
	defer file.Close()
	s.must(sent.Read(file, func(r *sent.Request) {
		for _, span := range r.Spans {
			all.addSpan(r.Region, span)
			from, to = min(from, span.End), max(to, span.End)
		}
	}))
	seconds := int64(window.Seconds())
	return all, from - from%seconds, to - to%seconds + seconds
}

func (s *system) agree(view string, got, want tallies) {
	s.t.Helper()
	for op := range maps.Keys(want) {
		if math.Abs(got[op].spans-want[op].spans)+math.Abs(got[op].errors-want[op].errors) > 1e-6 {
			s.t.Errorf("%s has %+v of %q, and the record %+v", view, got[op], op, want[op])
			return
		}
	}
	if len(got) != len(want) {
		s.t.Errorf("%s has %d operations, and the record %d", view, len(got), len(want))
	}
}

type sample struct {
	Metric map[string]string
	Value  [2]any
}

func (s sample) value() float64 {
	v, _ := strconv.ParseFloat(s.Value[1].(string), 64)
	return v
}

func (s *system) promQL(at int64, format string, args ...any) []sample {
	var answer struct{ Data struct{ Result []sample } }
	s.get(fmt.Sprintf("/api/v1/query?time=%d&query=%s", at, url.QueryEscape(fmt.Sprintf(format, args...))), &answer)
	return answer.Data.Result
}

// export runs the command, and returns what it printed.
func (s *system) export(from, to int64, args ...string) []byte {
	cmd := exec.Command(binary, append([]string{"export", "--center", s.center, "--from", fmt.Sprint(from), "--to", fmt.Sprint(to)}, args...)...)
	var problems bytes.Buffer
	cmd.Stderr = &problems
	out, err := cmd.Output()
	if err != nil {
		s.t.Fatalf("export: %v\n%s", err, &problems)
	}
	return out
}

// Two regions take a load while an edge is killed and comes back. Then every view,
// from every center node, must count what the load recorded.
func TestEveryViewAgreesWithTheRecord(t *testing.T) {
	s := up(t, cluster.Local{Regions: 2, Edges: 3, Centers: 3})
	s.underLoad(4*window, func() {
		edge := s.Select(pki.Edge, "r1")[1]
		s.killFor(window, edge)
	})
	want, from, to := s.recorded()
	s.awaitDelivery(from, to)
	var counters []string
	for _, node := range s.Select(pki.Center, "") {
		s.center = "http://" + node.HTTP
		s.agreeOnOperations(want, from, to)
		s.agreeOnTimelines(want, from, to)
		s.agreeOnJaeger(want, from, to)
		counters = append(counters, s.risingCounter(from, to))
	}
	if len(counters) != 3 || len(slices.Compact(counters)) != 1 {
		t.Errorf("the nodes' counters differ: %v", counters)
	}
	exported := tallies{}
	for td, err := range otlpfile.Read(bytes.NewReader(s.export(from, to))) {
		s.must(err)
		for resource, span := range sent.EachSpan(td) {
			region, _ := resource.Attributes().Get("cloud.region")
			exported.addSpan(region.Str(), sent.SpanOf(resource, span))
		}
	}
	s.agree("export", exported, want)
}

// awaitDelivery returns once every region has delivered a range.
func (s *system) awaitDelivery(from, to int64) {
	var answer api.Operations
	if !comesTrue(5*time.Minute, time.Second, func() bool {
		answer = api.Operations{}
		s.get(fmt.Sprintf("/tracefold/v1/operations?from=%d&to=%d", from, to), &answer)
		return len(answer.Gaps) == 0
	}) {
		s.t.Fatalf("gaps remain: %v", answer.Gaps)
	}
}

func (s *system) agreeOnTimelines(want tallies, from, to int64) {
	var answer query.Timeline
	s.get(fmt.Sprintf("/tracefold/v1/timeline?from=%d&to=%d", from, to), &answer)
	got, byService := tallies{}, tallies{}
	for _, in := range answer.Intervals {
		got.add(operation{in.Region, in.Service, ""}, float64(in.Count), float64(in.Errors))
	}
	for op, n := range want {
		byService.add(operation{op.region, op.service, ""}, n.spans, n.errors)
	}
	s.agree("/timeline", got, byService)
}

func (s *system) agreeOnOperations(want tallies, from, to int64) {
	var answer api.Operations
	s.get(fmt.Sprintf("/tracefold/v1/operations?from=%d&to=%d", from, to), &answer)
	rows, percentiles := tallies{}, map[operation][2]int64{}
	for _, row := range answer.Operations {
		op := operation{row.Region, row.Service, row.Operation}
		rows.add(op, float64(row.Count), float64(row.Errors))
		percentiles[op] = [2]int64{row.P50, row.P99}
	}
	s.agree("/operations", rows, want)
	for _, d := range []struct {
		calls, buckets, service string
		unit                    float64
	}{
		{"traces_span_metrics_calls_total", "traces_span_metrics_duration_milliseconds_bucket", "service_name", 1e6},
		{"traces_spanmetrics_calls_total", "traces_spanmetrics_latency", "service", 1e9},
	} {
		opOf := func(v sample) operation {
			return operation{v.Metric["region"], v.Metric[d.service], v.Metric["span_name"]}
		}
		got := tallies{}
		for _, v := range s.promQL(to, "increase(%s[%ds])", d.calls, to-from) {
			got.add(opOf(v), v.value(), map[string]float64{"STATUS_CODE_ERROR": v.value()}[v.Metric["status_code"]])
		}
		s.agree(d.calls, got, want)
		for i, q := range []float64{0.5, 0.99} {
			found := s.promQL(to, "histogram_quantile(%g, sum by (region, %s, span_name, le) (increase(%s[%ds])))", q, d.service, d.buckets, to-from)
			if j := slices.IndexFunc(found, func(v sample) bool { return math.Round(v.value()*d.unit) != float64(percentiles[opOf(v)][i]) }); j >= 0 {
				s.t.Errorf("quantile %g of %s: %v, and /operations has %v", q, d.buckets, found[j], percentiles[opOf(found[j])])
			} else if len(found) != len(want) {
				s.t.Errorf("quantile %g of %s has %d series, want %d", q, d.buckets, len(found), len(want))
			}
		}
	}
}

// risingCounter returns all spans by the second, which must never fall but at midnight.
func (s *system) risingCounter(from, to int64) string {
	var answer struct {
		Data struct{ Result []struct{ Values [][2]any } }
	}
	s.get(fmt.Sprintf("/api/v1/query_range?query=sum(traces_spanmetrics_calls_total)&start=%d&end=%d&step=1", from+1, to), &answer)
	var last float64
	for _, point := range answer.Data.Result[0].Values {
		v := sample{Value: point}.value()
		if v < last && int64(point[0].(float64))%86400 != 1 {
			s.t.Errorf("the counter falls from %g at %v", last, point)
		}
		last = v
	}
	return fmt.Sprint(answer)
}

func (s *system) agreeOnJaeger(want tallies, from, to int64) {
	everywhere, services := tallies{}, map[string]bool{}
	for op, n := range want {
		everywhere.add(operation{"", op.service, op.name}, n.spans, n.errors)
		services[op.service] = true
	}
	var listed struct{ Data []string }
	if s.get("/api/services", &listed); !slices.Equal(listed.Data, slices.Sorted(maps.Keys(services))) {
		s.t.Errorf("Jaeger lists the services %q", listed.Data)
	}
	// The last windows are as long as the rate's range, so no region began inside it.
	s.agreeOnMonitor(listed.Data, to-2*int64(window.Seconds()), to)

	// A search for a rare operation finds each of its spans.
	searched, rare := tallies{}, tallies{}
	for op, n := range everywhere {
		if n.spans > 20 || len(rare) == 15 {
			continue
		}
		rare[op] = n
		var found struct {
			Data []struct {
				Processes map[string]struct{ ServiceName string }
				Spans     []struct {
					OperationName, ProcessID string
					Tags                     []struct{ Key string }
				}
			}
		}
		s.get(fmt.Sprintf("/api/traces?start=%d000000&end=%d000000&tag=tracefold.synthetic:true&%s", from, to,
			url.Values{"service": {op.service}, "operation": {op.name}}.Encode()), &found)
		for _, trace := range found.Data {
			for _, span := range trace.Spans {
				if trace.Processes[span.ProcessID].ServiceName == op.service && span.OperationName == op.name {
					searched.addSpan("", sent.Span{Service: op.service, Name: op.name, Error: slices.Contains(span.Tags, struct{ Key string }{"error"})})
				}
			}
		}
	}
	if s.agree("Jaeger's search", searched, rare); len(rare) == 0 {
		s.t.Error("no operation is rare")
	}
	s.agreeOnEdges(from, to)
}

func (s *system) agreeOnMonitor(services []string, from, to int64) {
	var rows api.Operations
	s.get(fmt.Sprintf("/tracefold/v1/operations?from=%d&to=%d", from, to), &rows)
	want, got := tallies{}, tallies{}
	for _, row := range rows.Operations {
		want.add(operation{"", row.Service, row.Operation}, float64(row.Count), float64(row.Errors))
	}
	params := fmt.Sprintf("?groupByOperation=true&lookback=0&endTs=%d000&ratePer=%d000&%s", to, to-from,
		url.Values{"service": services, "spanKind": {"unspecified", "internal", "server", "client", "producer", "consumer"}}.Encode())
	for _, name := range []string{"calls", "errors"} {
		var answer struct {
			Metrics []struct {
				Labels       []struct{ Value string }
				MetricPoints []struct{ GaugeValue struct{ DoubleValue any } }
			}
		}
		s.get("/api/metrics/"+name+params, &answer)
		for _, m := range answer.Metrics {
			op := operation{"", m.Labels[0].Value, m.Labels[1].Value}
			if v, _ := m.MetricPoints[0].GaugeValue.DoubleValue.(float64); name == "calls" {
				got.add(op, v*float64(to-from), 0)
			} else {
				got.add(op, 0, v*got[op].spans)
			}
		}
	}
	s.agree("Jaeger's monitor", got, want)
}

func (s *system) agreeOnEdges(from, to int64) {
	var routes api.Edges
	s.get(fmt.Sprintf("/tracefold/v1/edges?from=%d&to=%d", from, to), &routes)
	want, graph, links := tallies{}, tallies{}, tallies{}
	for _, e := range routes.Edges {
		want.add(operation{"", e.Caller, e.Callee}, float64(e.Calls), 0)
	}
	for _, v := range s.promQL(to, `increase(traces_service_graph_request_total{connection_type=""}[%ds])`, to-from) {
		graph.add(operation{"", v.Metric["client"], v.Metric["server"]}, v.value(), 0)
	}
	var dependencies struct {
		Data []struct {
			Parent, Child string
			CallCount     float64
		}
	}
	s.get(fmt.Sprintf("/api/dependencies?endTs=%d000&lookback=%d000", to, to-from), &dependencies)
	for _, d := range dependencies.Data {
		links.add(operation{"", d.Parent, d.Child}, d.CallCount, 0)
	}
	s.agree("Jaeger's dependencies", links, want)
	for _, e := range routes.Edges {
		if e.CallerType != "" { // PromQL gives these a connection_type
			delete(want, operation{"", e.Caller, e.Callee})
		}
	}
	if s.agree("the service graph", graph, want); len(want) == 0 {
		s.t.Error("there are no edges")
	}
}
