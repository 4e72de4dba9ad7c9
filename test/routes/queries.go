package routes

import (
	"fmt"
	"slices"
	"strings"
)

// The ways in which the APIs name the subject's service and range.
func (s Subject) period() string { return fmt.Sprintf("from=%d&to=%d", s.From, s.To) }
func (s Subject) own() string    { return s.period() + "&" + parameter("service", s.Service) }
func (s Subject) bounds() string { return fmt.Sprintf("start=%d&end=%d", s.From, s.To) }
func (s Subject) jaegers() string {
	return fmt.Sprintf("%s&start=%d&end=%d", parameter("service", s.Service), s.From*1e6, s.To*1e6)
}

func (s Subject) traceQL(format string, args ...any) string {
	return s.bounds() + "&" + parameter("q", fmt.Sprintf(format, args...))
}

// queries returns questions, in the forms of all APIs, whose answers could have the values of the subject's keys.
func (s Subject) queries() []string {
	dimensions := append(slices.Clip(s.Dimensions), "http.route", "peer.service", "db.namespace", "service.version", "service.namespace", "deployment.environment.name")
	shown := []string{"statusMessage", "event:name", "instrumentation:name"}
	for _, key := range s.Keys {
		for _, scope := range []string{"span", "resource", "event", "link", "instrumentation"} {
			shown = append(shown, scope+"."+key)
		}
	}
	queries := []string{
		"", parameter("service", s.Service), parameter("query.serviceName", s.Service), parameter("match[]", `{__name__=~".+"}`), parameter("id", s.Trace),
		fmt.Sprint("query=traces_span_metrics_calls_total&time=", (s.From+s.To)/2),
		s.bounds() + "&step=60&" + parameter("query", `traces_spanmetrics_latency{job=~".+"}`),
		s.jaegers(), s.period(), s.period() + "&peers=true", s.own(), s.own() + "&" + parameter("operation", s.Operation),
		s.period() + "&by=" + strings.Join(dimensions, ","), s.bounds(), s.own() + "&by=operation",
		s.traceQL("{} | select(%s)", strings.Join(shown, ", ")),
		s.traceQL("{ resource.tracefold.synthetic = true } | select(%s)", strings.Join(shown, ", ")),
		s.traceQL("{} | count_over_time() by (.%s)", strings.Join(dimensions[len(s.Dimensions):], ", .")),
		s.traceQL("{} | compare({ status = error })"),
	}
	for _, key := range s.Dimensions {
		queries = append(queries, s.traceQL("{} | count_over_time() by (.%s)", key))
	}
	for _, key := range s.Keys {
		queries = append(queries, s.own()+"&key="+key, s.own()+"&by="+key,
			s.traceQL("{ .service.name = %q } | count_over_time() by (.%s)", s.Service, key),
			s.traceQL("{} | count_over_time() by (span.%s, resource.%[1]s, event.%[1]s, link.%[1]s, instrumentation.%[1]s)", key))
	}
	return queries
}

// searches returns the ways to search for a value, under the subject's keys or under any.
func (s Subject) searches(value string) []string {
	queries := []string{parameter("value", value), parameter("contains", value[1:]), parameter("query", fmt.Sprintf(`{"spans":{"field":"attribute","op":"=~","value":".*%s"}}`, value))}
	for _, key := range s.Keys {
		tags := fmt.Sprintf("{%q:%q}", key, value)
		queries = append(queries,
			parameter("attr", key+"="+value), s.own()+"&"+parameter("where", key+"="+value), s.own()+"&key="+key+"&"+parameter("value", value),
			s.jaegers()+"&"+parameter("tags", tags), parameter("query.serviceName", s.Service)+"&"+parameter("query.attributes", tags),
			s.traceQL("{ .%s = %q || event.%[1]s = %[2]q || link.%[1]s = %[2]q || instrumentation.%[1]s = %[2]q }", key, value),
			s.traceQL("{ .%s = %q } >> {}", key, value), s.traceQL("{ resource.tracefold.synthetic = true && .%s = %q }", key, value),
			s.bounds()+"&"+parameter("query", fmt.Sprintf("traces_spanmetrics_latency{%s=%q}", strings.ReplaceAll(key, ".", "_"), value)))
	}
	return queries
}
