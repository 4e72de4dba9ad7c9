package remotewrite

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/link/live"
	"tracefold/internal/node/config"
	"tracefold/internal/span"
)

// The labels that are not of a dimension. The service's is that of the family.
const (
	labelName     = "span_name"
	labelKind     = "span_kind"
	labelStatus   = "status_code"
	labelJob      = "job"
	labelOverflow = "otel_metric_overflow" // as the Collector marks the series that takes what is past its limit
)

// family is how the Collector, or Tempo, names span metrics. Without durations there is no histogram.
type family struct {
	calls, durations, service string
	unit                      time.Duration
}

var families = map[string]family{
	config.CollectorNames: {"traces_span_metrics_calls_total", "traces_span_metrics_duration_milliseconds", "service_name", time.Millisecond},
	config.TempoNames:     {"traces_spanmetrics_calls_total", "traces_spanmetrics_latency", "service", time.Second},
}

const ms = time.Millisecond

// defaultBuckets are the Collector's. The sums count exactly at each of them.
var defaultBuckets = []time.Duration{
	2 * ms, 4 * ms, 6 * ms, 8 * ms, 10 * ms, 50 * ms, 100 * ms, 200 * ms, 400 * ms, 800 * ms, 1000 * ms, 1400 * ms, 2000 * ms, 5000 * ms, 10000 * ms, 15000 * ms,
}

// schema is which series are sent. Two that print alike give the same samples.
type schema struct {
	family
	labels   []string
	chosen   []string // how the operator spelled each label
	buckets  []time.Duration
	external map[string]string
	most     int // sets of labels in a region
}

func newSchema(cfg config.RemoteWrite) *schema {
	s := &schema{family: families[cmp.Or(cfg.Names, config.CollectorNames)], buckets: cfg.Buckets, external: cfg.ExternalLabels, most: maxTotals}
	if len(s.buckets) == 0 {
		s.buckets = defaultBuckets
	}
	chosen := cfg.Labels
	if len(chosen) == 0 {
		chosen = []string{s.service, labelKind, labelStatus}
	}
	spelled := map[string]string{labelOverflow: labelOverflow}
	for _, name := range chosen {
		switch label := strings.ReplaceAll(name, ".", "_"); label {
		case "region":
		case "service", "service_name":
			spelled[s.service] = name
		case labelName, labelKind, labelStatus, labelJob:
			spelled[label] = name
		default:
			spelled[dimensionLabel(name)] = name
		}
	}
	for _, label := range slices.Sorted(maps.Keys(spelled)) {
		s.labels, s.chosen = append(s.labels, label), append(s.chosen, spelled[label])
	}
	return s
}

// dimensionLabel returns the label that a key has in the center's own PromQL.
func dimensionLabel(key string) string {
	label, _, _ := strings.Cut(prom.DimensionMatcher(key, ""), "=")
	return label
}

// query returns the question that tells the chosen labels apart. It notes in d which dimensions those are.
func (s *schema) query(ctx context.Context, snapshot *query.Snapshot, d *delivery) (query.SumsQuery, error) {
	q := query.SumsQuery{Unshared: true}
	by := map[string]query.By{s.service: query.ByService, labelName: query.ByName, labelKind: query.ByKind, labelStatus: query.ByStatus, labelOverflow: 0}
	var dimensions []string
	d.keys = make([]string, len(s.labels))
	for i, label := range s.labels {
		if fixed, ok := by[label]; ok {
			q.By |= fixed
			continue
		}
		if label == labelJob {
			q.By, d.keys[i] = q.By|query.ByService, span.DimNamespace
		} else {
			if dimensions == nil {
				var err error
				if dimensions, err = snapshot.Dimensions(ctx, d.from); err != nil {
					return q, err
				}
			}
			at := slices.IndexFunc(dimensions, func(key string) bool { return dimensionLabel(key) == label })
			if d.keys[i] = query.DimensionKey(s.chosen[i], dimensions); !slices.Contains(dimensions, d.keys[i]) {
				if at < 0 {
					d.keys[i], d.unknownLabels = "", append(d.unknownLabels, s.chosen[i])
					continue
				}
				d.keys[i] = dimensions[at]
			}
		}
		if !slices.Contains(q.ByDimensions, d.keys[i]) {
			q.ByDimensions = append(q.ByDimensions, d.keys[i])
		}
	}
	return q, nil
}

// values returns a series' value of each label. One that overflows keeps only its service, kind and status.
func (s *schema) values(d *delivery, l query.Labels, overflows bool) []string {
	values := make([]string, len(s.labels))
	for i, label := range s.labels {
		switch {
		case label == s.service:
			values[i] = l.Service
		case label == labelKind:
			values[i] = prom.KindLabels[int(l.Kind)%len(prom.KindLabels)]
		case label == labelStatus:
			values[i] = live.StatusLabels[int(l.Status)%live.Statuses]
		case label == labelOverflow && overflows:
			values[i] = "true"
		case overflows:
		case label == labelName:
			values[i] = l.Name
		case label == labelJob:
			if values[i] = l.Service; l.Dimensions.Value(span.DimNamespace) != "" {
				values[i] = l.Dimensions.Value(span.DimNamespace) + "/" + l.Service
			}
		case d.keys[i] != "":
			values[i] = l.Dimensions.Value(d.keys[i])
		}
		values[i] = strings.ToValidUTF8(values[i], "\uFFFD") // a receiver refuses any other
	}
	return values
}

// labelSet is sorted by name, as receivers ask.
type labelSet []prompb.Label

// with returns a copy that has one more label, unless its value is empty or the set has it already.
func (set labelSet) with(name, value string) labelSet {
	i, has := slices.BinarySearchFunc(set, name, func(l prompb.Label, name string) int { return strings.Compare(l.Name, name) })
	if has || value == "" {
		return set
	}
	return slices.Concat(set[:i], labelSet{{Name: name, Value: value}}, set[i:])
}

func (set labelSet) sample(name string, at time.Time, value float64) prompb.TimeSeries {
	return prompb.TimeSeries{Labels: set.with("__name__", name), Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: value}}}
}

// common returns the labels that every series of a region has.
func (s *schema) common(region string) labelSet {
	set := labelSet{}.with("region", region)
	for name, value := range s.external {
		set = set.with(name, value)
	}
	return set
}

func bit(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}

// bounds returns the values of the label le.
func (s *schema) bounds() (all []string) {
	for _, bound := range s.buckets {
		all = append(all, strconv.FormatFloat(float64(bound)/float64(s.unit), 'f', -1, 64))
	}
	return append(all, "+Inf")
}

// gauges returns what the center knows of the window itself. A counter cannot say that it is short, so rules need these.
func (s *schema) gauges(d *delivery) samples {
	return func(yield func(prompb.TimeSeries) bool) {
		w, set := d.window, s.common(d.window.Region)
		if !yield(set.sample("tracefold_window_incomplete", w.End, bit(len(w.Incomplete) > 0))) || !yield(set.sample("tracefold_window_coarsened", w.End, bit(w.Coarsened))) {
			return
		}
		for _, state := range []ledger.State{ledger.Applied, ledger.Lost, ledger.Expired} {
			if !yield(set.with("state", string(state)).sample("tracefold_window_state", w.End, bit(w.State == state))) {
				return
			}
		}
	}
}

func (s *schema) metadata() []prompb.MetricMetadata {
	return []prompb.MetricMetadata{
		{Type: prompb.MetricMetadata_COUNTER, MetricFamilyName: s.calls, Help: "Spans."},
		{Type: prompb.MetricMetadata_HISTOGRAM, MetricFamilyName: s.durations, Help: "Durations of spans."},
	}
}
