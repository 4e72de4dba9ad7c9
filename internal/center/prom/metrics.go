package prom

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/live"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// The labels that every dialect spells alike.
const (
	labelName       = "__name__"
	labelRegion     = "region"
	labelKind       = "span_kind"
	labelStatus     = "status_code"
	labelConnection = "connection_type"
	labelState      = "state"
	labelBound      = "le"
	labelNested     = "tracefold_nested"
)

// KindLabels are the values of the label span_kind, by span.Kind.
var KindLabels = []string{"SPAN_KIND_UNSPECIFIED", "SPAN_KIND_INTERNAL", "SPAN_KIND_SERVER", "SPAN_KIND_CLIENT", "SPAN_KIND_PRODUCER", "SPAN_KIND_CONSUMER"}

var statusLabels = live.StatusLabels[:]

func statusLabel(s span.Status) string { return statusLabels[int(s)%len(statusLabels)] }

// dialect is how a family of metrics labels the rows of the sums.
type dialect struct {
	service, name string
	kind          string
	kinds         []string // by the row's Kind
	edges         bool
}

var (
	collector = &dialect{service: "service_name", name: "span_name", kind: labelKind, kinds: KindLabels}
	tempo     = &dialect{service: "service", name: "span_name", kind: labelKind, kinds: KindLabels}
	graph     = &dialect{service: "client", name: "server", edges: true, kind: labelConnection,
		kinds: []string{
			sums.ToHost: "virtual_node", sums.FromUnseen: "virtual_node", sums.ToDatabase: "database", sums.ToTopic: "messaging_system", sums.FromTopic: "messaging_system",
		}}
)

func (d *dialect) kindLabel(k span.Kind) string { return d.kinds[int(k)%len(d.kinds)] }

// measure is what a metric says about a set of spans.
type measure int

const (
	calls measure = iota
	failures
	totalTime
	classic // a series for each upper bound
	native
)

type metric struct {
	name         string
	family, kind string // in metadata
	help         string
	exact        bool // selected only by its exact name
	alias        bool // and not listed
	live         bool // see live.go

	// A counter has a dialect.
	*dialect
	measure
	unit                 time.Duration
	weighted, callerSide bool        // see query.SumsQuery
	spansAtEnd           span.Status // of an exact count: sums.Sent or the like

	// A gauge has a value for a window, unless it returns false.
	gauge  func(w *ledger.Window, state ledger.State) (float64, bool)
	states []ledger.State
}

var catalog = slices.Concat(
	counters,
	estimates(counters),
	exactCounts,
	estimates(exactCounts),
	[]*metric{
		// Jaeger asks for these two unless it is told to normalize names.
		{name: "traces_span_metrics_calls", dialect: collector, exact: true, alias: true},
		{name: "traces_span_metrics_duration_bucket", dialect: collector, measure: classic, unit: time.Millisecond, exact: true, alias: true},
	},
	windowMetrics,
	liveMetrics,
)

var counters = slices.Concat(
	[]*metric{
		counter("traces_span_metrics_calls_total", collector, calls, "Spans."),
		counter("traces_spanmetrics_calls_total", tempo, calls, "Spans."),
		counter("traces_service_graph_request_total", graph, calls, "Calls from one service to another."),
		counter("traces_service_graph_request_failed_total", graph, failures, "Calls in which the caller's or the callee's span failed."),
	},
	durations("traces_span_metrics_duration_milliseconds", collector, time.Millisecond, "Durations of spans."),
	durations("traces_spanmetrics_latency", tempo, time.Second, "Durations of spans, in seconds."),
	durations("traces_service_graph_request_server_seconds", graph, time.Second, "Durations of the callee's spans."),
	changed(durations("traces_service_graph_request_client_seconds", graph, time.Second, "Durations of the caller's spans."), func(m *metric) { m.callerSide = true }),
)

// changed returns altered copies of metrics, which a pattern of names does not select: it would count spans twice.
func changed(metrics []*metric, change func(*metric)) (copies []*metric) {
	for _, m := range metrics {
		c := *m
		c.exact = true
		change(&c)
		copies = append(copies, &c)
	}
	return copies
}

// estimates returns metrics in which a sampled span counts as all those that it stands for.
func estimates(metrics []*metric) []*metric {
	return changed(metrics, func(m *metric) {
		m.name, m.family, m.weighted = estimateOf(m.name), estimateOf(m.family), true
		m.help += " An estimate, weighted by the sampling rate that spans state."
	})
}

func estimateOf(name string) string { return strings.Replace(name, "traces_", "traces_estimated_", 1) }

func counter(name string, d *dialect, m measure, help string) *metric {
	return &metric{name: name, family: name, kind: "counter", help: help, dialect: d, measure: m}
}

func durations(family string, d *dialect, unit time.Duration, help string) []*metric {
	form := func(suffix string, m measure) *metric {
		return &metric{name: family + suffix, family: family, kind: "histogram", help: help, dialect: d, measure: m, unit: unit}
	}
	return []*metric{form("", native), form("_bucket", classic), form("_count", calls), form("_sum", totalTime)}
}

// labelNames returns all but those of dimensions.
func (m *metric) labelNames() []string {
	names := []string{labelName, labelRegion}
	if m.dialect != nil {
		names = append(names, m.service, m.dialect.name, m.dialect.kind)
		if !m.edges {
			names = append(names, labelStatus, labelNested)
		} else if m.spansAtEnd != 0 {
			names = append(names, labelNested)
		}
	}
	if m.live && m.counts() {
		names = append(names, collector.service, labelStatus)
	}
	if m.measure == classic {
		names = append(names, labelBound)
	}
	if m.states != nil {
		names = append(names, labelState)
	}
	return names
}

// mayHave reports whether a label is one of m's, or may be that of a dimension of it.
func (m *metric) mayHave(label string) bool {
	if slices.Contains(fixedLabels, label) || m.dialect == nil {
		return slices.Contains(m.labelNames(), label) || label == labelJob && m.hasJob()
	}
	return m.edges == (callDimensions[label] != "")
}

type matchers []*labels.Matcher

// newMatchers returns a copy of a selector's matchers, in which a long value also stands for what intake shortens it to.
func newMatchers(given []*labels.Matcher) matchers {
	ms := slices.Clone(given)
	for i, m := range ms {
		if m.Name == labelJob && m.Value == "" && m.Matches("") { // every span has a job, so this is a dashboard's variable that is not set
			ms[i] = labels.MustNewMatcher(labels.MatchRegexp, labelJob, ".*")
		}
		asSet, exact := map[labels.MatchType]labels.MatchType{labels.MatchEqual: labels.MatchRegexp, labels.MatchNotEqual: labels.MatchNotRegexp}[m.Type]
		if !exact || len(m.Value) <= span.MaxDimensionBytes {
			continue
		}
		value, limit := m.Value, span.MaxDimensionBytes
		if m.Name == collector.name {
			limit = record.MaxNameBytes
		}
		if set, err := labels.NewMatcher(asSet, m.Name, regexp.QuoteMeta(value)+"|"+regexp.QuoteMeta(span.Shorten(value, limit))); err == nil {
			ms[i] = set
		}
	}
	return ms
}

// allow reports whether every matcher of a label accepts a value.
func (ms matchers) allow(label, value string) bool {
	return !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return m.Name == label && !m.Matches(value) })
}

// test returns allow for one label, or nil if any value will do.
func (ms matchers) test(label string) func(string) bool {
	if !slices.ContainsFunc(ms, func(m *labels.Matcher) bool {
		return m.Name == label && (m.Type != labels.MatchRegexp || m.Value != ".*")
	}) {
		return nil
	}
	return func(value string) bool { return ms.allow(label, value) }
}

func (ms matchers) names() (names []string) {
	for _, m := range ms {
		names = append(names, m.Name)
	}
	return names
}

// of returns the matchers of one label.
func (ms matchers) of(label string) matchers {
	return slices.DeleteFunc(slices.Clone(ms), func(m *labels.Matcher) bool { return m.Name != label })
}

// only returns the one value that a label can have, or "".
func (ms matchers) only(label string) string {
	for _, m := range ms {
		if m.Name == label && m.Type == labels.MatchEqual {
			return m.Value
		}
		if m.Name == label && m.Type == labels.MatchRegexp && len(m.SetMatches()) == 1 {
			return m.SetMatches()[0]
		}
	}
	return ""
}

// metrics returns those that can have a matching series.
func (ms matchers) metrics() (found []*metric) {
	for _, m := range catalog {
		if !ms.allow(labelName, m.name) || m.exact && ms.only(labelName) == "" {
			continue
		}
		if !slices.ContainsFunc(ms, func(x *labels.Matcher) bool { return !x.Matches("") && !m.mayHave(x.Name) }) {
			found = append(found, m)
		}
	}
	return found
}
