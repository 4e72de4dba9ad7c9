package jaeger

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/model/regen"
)

// The JSON of the Monitor tab.
type (
	family struct {
		Name    string   `json:"name"`
		Type    string   `json:"type"`
		Help    string   `json:"help"`
		Metrics []metric `json:"metrics"`
	}
	metric struct {
		Labels []map[string]string `json:"labels"`
		Points []point             `json:"metricPoints"`
	}
	point struct {
		Gauge struct {
			Value any `json:"doubleValue"` // a number, or "NaN" for none
		} `json:"gaugeValue"`
		Time time.Time `json:"timestamp"`
	}
)

// monitor answers by PromQL, so the two cannot disagree.
func (s *server) monitor(r *request) (any, error) {
	if r.PathValue("name") == "minstep" {
		return envelope{Data: 1}, nil // in milliseconds
	}
	q := prom.Query{Step: r.millis(5*time.Second, "step"), OutagesAsGaps: true}
	q.Start, q.End = r.lookback(time.Hour)
	byOperation := r.flag("groupByOperation")
	out := family{Name: "service_", Type: "GAUGE", Metrics: []metric{}}
	by := "service_name"
	if byOperation {
		out.Name = "service_operation_"
		by += ", span_name"
	}
	tags, regions := tagFilter(r)
	filter, over := spanFilter(r)+tags, max(r.millis(10*time.Minute, "ratePer").Milliseconds(), 1)
	rate := func(name, more string) string {
		return fmt.Sprintf("sum by (%s) (rate(traces_estimated_span_metrics_%s{%s%s}[%dms]))", by, name, filter, more, over)
	}
	switch calls := rate("calls_total", ""); r.PathValue("name") {
	case "calls":
		out.Name += "call_rate"
		out.Help = "calls/sec"
		q.Text = calls
	case "errors":
		out.Name += "error_rate"
		out.Help = "the share of calls that failed"
		q.Text = fmt.Sprintf("(%s or 0 * %s) / %[2]s", rate("calls_total", `, status_code="STATUS_CODE_ERROR"`), calls)
	case "latencies":
		quantile := param(r, -1, "a number", func(s string) (float64, error) { return strconv.ParseFloat(s, 64) }, "quantile")
		if !(quantile >= 0 && quantile <= 1) {
			return nil, fmt.Errorf("%w: quantile must be from 0 to 1", query.ErrInvalid)
		}
		out.Name, out.Help = out.Name+"latencies", fmt.Sprintf("the %g quantile of latency, in milliseconds", quantile)
		q.Text = fmt.Sprintf("histogram_quantile(%g, %s)", quantile, rate("duration_milliseconds", ""))
	default:
		return nil, fmt.Errorf("%w: the metrics are calls, errors and latencies", query.ErrNotFound)
	}
	if q.Step == 0 || len(r.Form["service"]) == 0 {
		return nil, fmt.Errorf("%w: it needs a service, and a step of 1 ms or more", query.ErrInvalid)
	}
	if r.err != nil {
		return nil, r.err
	}
	result, err := s.metrics.Run(r.Context(), q)
	if err != nil {
		return nil, err
	}
	r.warnings = result.Warnings
	if slices.Contains(result.Infos, prom.Estimate) {
		out.Help, r.warnings = out.Help+"; "+prom.Estimate, append(r.warnings, prom.Estimate)
	}
	blind, err := s.blind(r, q, regions)
	if err != nil {
		return nil, err
	}
	for _, series := range result.Value.(promql.Matrix) {
		out.Metrics = append(out.Metrics, newMetric(series, q.Step, blind[series.Metric.Get("service_name")]))
	}
	return out, nil
}

// blind returns, for each of a request's services, the gaps and outages of the regions in which it runs. Jaeger's UI shows no
// warning, so a sum over the other regions would read as a fall in traffic.
func (s *server) blind(r *request, q prom.Query, regions []string) (map[string][]ledger.Range, error) {
	f := query.Filter{From: q.Start.Add(-1), To: q.End, Regions: regions}
	coverage, err := s.data.Coverage(r.Context(), f)
	if err != nil {
		return nil, err
	}
	outages, err := s.data.Outages(r.Context(), f)
	if err != nil {
		return nil, err
	}
	gaps, err := s.metrics.UnusualGaps(r.Context(), append(outages, coverage.Gaps...))
	blind, services := map[string][]ledger.Range{}, r.Form["service"]
	for i := 0; i < len(gaps) && err == nil; i++ {
		var near *query.Sums
		near, err = s.data.Sums(r.Context(), query.SumsQuery{
			Filter: query.Filter{From: gaps[i].Start.Add(-time.Hour), To: gaps[i].End.Add(time.Hour), Regions: []string{gaps[i].Region}},
			By:     query.ByService, CountsOnly: true,
			MatchService: func(name string) bool { return slices.Contains(services, name) }, MatchKey: fmt.Sprintf("monitor %q", services),
		})
		for j := 0; err == nil && j < len(near.Series); j++ {
			blind[near.Series[j].Service] = append(blind[near.Series[j].Service], gaps[i])
		}
	}
	return blind, err
}

// spanFilter returns the label matchers of a request's services and kinds.
func spanFilter(r *request) string {
	var services, kinds []string
	for _, name := range r.Form["service"] {
		services = append(services, regexp.QuoteMeta(name))
	}
	for _, name := range r.Form["spanKind"] {
		kind := "SPAN_KIND_" + strings.ToUpper(kindOf(name))
		if !slices.Contains(prom.KindLabels, kind) {
			r.refuse("%.40q is not a span kind", name)
		}
		kinds = append(kinds, kind)
	}
	if kinds == nil {
		kinds = []string{"SPAN_KIND_SERVER"}
	}
	return fmt.Sprintf(`service_name=~%q, span_kind=~%q, tracefold_nested=""`, strings.Join(services, "|"), strings.Join(kinds, "|"))
}

// tagFilter returns further label matchers for a request's tags, and the regions that they name.
// PromQL refuses the label of a tag that is no dimension.
func tagFilter(r *request) (matchers string, regions []string) {
	tags := r.readTags("tags", "tag", "filter")
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		switch value := tags[key]; {
		case key == "" || value == "": // PromQL would let any label through
			r.refuse("a filter needs a key and a value")
		case key == regen.KeyCloudRegion || key == regen.KeyRegion || key == "region":
			matchers, regions = matchers+fmt.Sprintf(", region=%q", value), append(regions, value)
		default:
			matchers += ", " + prom.DimensionMatcher(key, value)
		}
	}
	return matchers, regions
}

// newMetric gives the steps without a value a point too, or the UI would draw a line across them.
func newMetric(series promql.Series, step time.Duration, blind []ledger.Range) (m metric) {
	series.Metric.Range(func(l labels.Label) {
		m.Labels = append(m.Labels, map[string]string{"name": strings.Replace(l.Name, "span_name", "operation", 1), "value": l.Value})
	})
	next := series.Floats[0].T
	for _, sample := range series.Floats {
		for ; next <= sample.T; next += step.Milliseconds() {
			p := point{Time: time.UnixMilli(next).UTC()}
			p.Gauge.Value = "NaN"
			holds := func(gap ledger.Range) bool { return p.Time.After(gap.Start) && !p.Time.After(gap.End) }
			if next == sample.T && !math.IsNaN(sample.F) && !slices.ContainsFunc(blind, holds) {
				p.Gauge.Value = sample.F
			}
			m.Points = append(m.Points, p)
		}
	}
	return m
}
