package tempo

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
	"tracefold/internal/span/search/traceql"
)

const (
	maxExemplars = 60
	// sampleBytes is what a sample takes, with its JSON.
	sampleBytes = 120
)

type series struct {
	Labels    []keyValue `json:"labels"`
	Samples   []sample   `json:"samples"`
	Exemplars []exemplar `json:"exemplars,omitempty"`

	group *group
	part  float64 // its quantile, or the end of its bucket
	steps []int   // of its samples
}

type sample struct {
	Milliseconds int64   `json:"timestampMs,string"`
	Value        float64 `json:"value"`
}

type exemplar struct {
	Labels []keyValue `json:"labels"`
	sample
}

// evaluate calls fn with the query's function of one step's spans. Quantiles and histograms have several parts, and the others only part 0.
func (m *metricsQuery) evaluate(v *sums.Value, s step, fn func(part, value float64)) {
	quantile := func(q float64) float64 { return time.Duration(v.Durations.Quantile(q)).Seconds() }
	switch m.Function {
	case traceql.Rate:
		fn(0, float64(v.Count)/s.end.Sub(s.start).Seconds())
	case traceql.Count, traceql.Compare:
		fn(0, float64(v.Count))
	case traceql.Min:
		fn(0, quantile(0))
	case traceql.Max:
		fn(0, quantile(1))
	case traceql.Sum:
		fn(0, v.Durations.Sum()/1e9)
	case traceql.Avg:
		fn(0, v.Durations.Sum()/1e9/float64(v.Count))
	case traceql.Quantile:
		for _, q := range m.Quantiles {
			fn(q, quantile(q))
		}
	case traceql.Histogram:
		for _, b := range v.Durations {
			_, longest := hist.Bounds(b.Index)
			fn(powerBucket(longest), float64(b.Count))
		}
	}
}

// powerBucket rounds nanoseconds up to a power of two, and returns that in seconds. No bucket of the sums lies across such a bound.
func powerBucket(ns int64) float64 { return math.Ldexp(1, bits.Len64(uint64(max(ns, 1)-1))) / 1e9 }

// series returns the answer's series, in the order of their labels.
func (m *metricsQuery) series(ctx context.Context) ([]*series, error) {
	counts := m.Function == traceql.Rate || m.Function == traceql.Count || m.Function == traceql.Histogram
	all, points, known := []*series{}, 0, map[string][]stepState{}
	for _, key := range slices.Sorted(maps.Keys(m.groups)) {
		g, parts := m.groups[key], map[float64][]float64{}
		for i, v := range g.sums {
			m.evaluate(v, m.steps[i], func(part, value float64) {
				if parts[part] == nil {
					parts[part] = make([]float64, len(m.steps))
				}
				parts[part][i] += value
			})
		}
		if points += len(parts) * len(m.steps); points > grafana.MaxPoints {
			return nil, grafana.ErrTooManyPoints
		} else if err := query.Show(ctx, int64(len(parts)*len(m.steps)*sampleBytes)); err != nil {
			return nil, err
		}
		if known[g.region] == nil {
			known[g.region] = m.states(g.region)
		}
		for _, part := range slices.Sorted(maps.Keys(parts)) {
			s := &series{Labels: m.labels(g, part), group: g, part: part}
			for i, value := range parts[part] {
				measured := g.sums[i] != nil && (!counts || value > 0)
				if state := known[g.region][i]; !state.missing && (measured || counts && state.whole) {
					s.Samples, s.steps = append(s.Samples, sample{m.steps[i].at.UnixMilli(), value}), append(s.steps, i)
				}
			}
			if len(s.Samples) > 0 {
				all = append(all, s)
			}
		}
	}
	return all, nil
}

// stepState has the results of grafana.Missing and grafana.Whole.
type stepState struct{ missing, whole bool }

func (m *metricsQuery) states(region string) (all []stepState) {
	known := m.coverage
	for _, outage := range m.outages {
		if m.counted[outage.Region] {
			known.Gaps = append(slices.Clip(known.Gaps), outage)
		}
	}
	if m.rings != nil {
		known.Gaps, known.Incomplete = slices.Concat(known.Gaps, m.rings.absent), slices.Concat(known.Incomplete, m.rings.doubted)
	}
	// A total of the last step would look like a fall while some of its windows are still to come. It is drawn only if no other step has spans.
	totals := m.Function == traceql.Count || m.Function == traceql.Sum || m.Function == traceql.Histogram
	totals = totals && slices.ContainsFunc(slices.Collect(maps.Values(m.groups)), func(g *group) bool {
		return len(g.sums) > 1 || len(g.sums) == 1 && g.sums[len(m.steps)-1] == nil
	})
	for _, s := range m.steps {
		ended := s.at.Equal(s.end)
		missing := grafana.Missing(known, region, s.start, s.end) || totals && !ended
		if m.rings != nil && (m.instant || m.Compare != nil) { // its one value is of what there is, and has a warning
			missing = false
		}
		all = append(all, stepState{missing, ended && s.end.After(m.First) && grafana.Whole(known, region, s.start, s.end)})
	}
	return all
}

// missesAny reports whether some step lacks a whole window of some region, or is in an outage of one, or the rings may lack spans.
func (m *metricsQuery) missesAny() bool {
	return m.rings != nil && len(m.rings.absent)+len(m.rings.doubted) > 0 || len(m.outages) > 0 || len(m.steps) > 0 && grafana.Missing(m.coverage, "", m.steps[0].start, m.steps[len(m.steps)-1].end)
}

func (m *metricsQuery) labels(g *group, part float64) (labels []keyValue) {
	labels = slices.Clip(g.labels)
	for i := 0; i < len(g.keys); i++ {
		value := g.keys[i]
		if m.by[i] != keyColumn {
			value = m.by[i].typed(cmp.Or(g.values[i], noValue))
		}
		labels = append(labels, pair(m.By[i].Label, value))
	}
	switch {
	case m.Function == traceql.Quantile:
		return append(labels, pair("p", pcommon.NewValueDouble(part)))
	case m.Function == traceql.Histogram:
		return append(labels, pair("__bucket", pcommon.NewValueDouble(part)))
	case labels == nil:
		return append(labels, textPair("__name__", string(m.Function)))
	}
	return labels
}

// typed returns a column's value with the type that spans usually have for it, so that a query which is built from it finds them.
func (c column) typed(text string) pcommon.Value {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil && c.dimension == span.DimHTTPStatus {
		return pcommon.NewValueInt(n)
	}
	return pcommon.NewValueStr(text)
}

// addExemplars gives some series up to so many real spans in all.
func (s *server) addExemplars(ctx context.Context, m *metricsQuery, all []*series, most int) error {
	if len(all) == 0 || most == 0 || m.notInSums != "" {
		return nil
	}
	takesStatus := func(status span.Status) bool { return m.takes(query.ByStatus, query.Labels{Status: status}) }
	takesFailed := map[bool]bool{true: takesStatus(span.StatusError), false: takesStatus(span.StatusOK) || takesStatus(span.StatusUnset)}
	found, err := s.real.Examples(ctx, archive.ExampleQuery{
		From: m.From, To: m.To, Parts: min(most, maxExemplars, len(m.steps)), Regions: m.Filter().Regions, Service: m.service,
		May: func(service, operation string, failed bool, d time.Duration) bool {
			l := query.Labels{Service: service, Name: operation}
			return takesFailed[failed] && m.takesDuration(d) && m.takes(query.ByService, l) && m.takes(query.ByName, l)
		},
		Takes: func(e archive.Example) bool { _, takes := m.labelsOf(e, nil); return takes },
	})
	if errors.Is(err, query.ErrForbidden) {
		return nil
	}
	for _, e := range found {
		l, _ := m.labelsOf(e, m.by)
		g, end := m.groupOf(l), e.Span.EndTimestamp().AsTime().UnixMilli()
		i := slices.IndexFunc(all, func(s *series) bool {
			return s.group == g && (m.Function != traceql.Histogram || s.part == powerBucket(int64(e.Duration())))
		})
		if i < 0 {
			continue
		}
		value := e.Duration().Seconds()
		if samples := all[i].Samples; m.Function == traceql.Rate || m.Function == traceql.Count { // it is drawn on the line
			at, _ := slices.BinarySearchFunc(samples, end, func(s sample, t int64) int { return cmp.Compare(s.Milliseconds, t) })
			value = samples[min(at, len(samples)-1)].Value
		}
		all[i].Exemplars = append(all[i].Exemplars, exemplar{[]keyValue{textPair("trace:id", e.Span.TraceID().String())}, sample{end, value}})
	}
	return err
}
