package tempo

import (
	"context"
	"slices"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"

	"tracefold/internal/center/grafana"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/traceql"
)

// modelKey is the one attribute of a query that the models' counts of values can answer.
// While rows are tested, it also has the value of the spans at hand.
type modelKey struct {
	key  string
	held query.KeyCount
}

// takes reports whether a field is the key, which the first attribute that it is asked about becomes.
// Models make some attributes of other parts of a span, and rename those that are dropped or feed a dimension.
func (k *modelKey) takes(f traceql.Field) bool {
	made := strings.HasPrefix(f.Key, "otel.") || strings.HasPrefix(f.Key, "tracefold.") || f.Key == traceql.KeyCloudRegion || f.Key == traceql.KeyService ||
		f.Key == span.KeyExceptionType || span.IsSource(f.Key) || slices.Contains(span.DefaultDimensions, f.Key) || len(f.Key) > span.MaxKeyBytes
	if k == nil || made || k.key != "" && k.key != f.Key || f.Field != search.OfSpan && !f.OfResource() {
		return false
	}
	k.key = f.Key
	return true
}

// value returns that of the spans at hand in a scope, if they have one.
func (k *modelKey) value(scope search.Field) (pcommon.Value, bool) {
	if k.held.Value == nil || scope != traceql.Unscoped && k.held.OfResource != (scope == search.OfProcess) {
		return pcommon.NewValueStr(noValue), false
	}
	return values.Value(k.held.Value), true
}

func (k *modelKey) test(c search.Condition) (rowTest, error) {
	passes, err := c.ScalarTest()
	return func(*query.Labels) bool {
		v, has := k.value(c.Field)
		s := record.Scalar{Type: span.TypeString, Text: v.AsString()}
		if has {
			s.Type, s.Int, s.Float = k.held.Value.Type, v.Int(), v.Double()
		}
		return has && passes(s)
	}, err
}

// forModels returns the query as a question to the models, or nil if they cannot answer it.
// They count one service's spans by one key, together with the name, the kind and the status.
func forModels(q *traceql.Query) *metricsQuery {
	m := newMetricsQuery(q, nil)
	m.key = new(modelKey)
	if m.plan(q) != nil || m.service == "" || m.key.key == "" || m.readsDurations() || m.reads(rootColumn) {
		return nil
	}
	return m
}

// readModels is read for such a query. It fails with query.ErrInexact if a model has given up something that the answer needs.
func (s *server) readModels(ctx context.Context, m *metricsQuery, q query.SumsQuery, first int) error {
	q.Service = m.service
	totals, err := s.data.Sums(ctx, query.SumsQuery{Filter: q.Filter, CountsOnly: true})
	if err != nil {
		return err
	}
	var left uint64 // the spans of the sums that no model has given yet
	for _, series := range totals.Series {
		for _, p := range series.Points {
			if left += p.Count; p.MayBeLow {
				return query.ErrInexact
			}
		}
	}
	grafana.AddCoverage(&m.coverage, totals.Coverage)
	steps := m.steps[first:]
	_, err = s.data.KeyCounts(ctx, q.Filter, m.key.key, func(c query.KeyCount) error {
		left, m.key.held, m.counted[c.Region] = left-c.Spans, c, true
		if !m.passes(&c.Labels) {
			return nil
		}
		i, _ := slices.BinarySearchFunc(steps, c.Window, func(s step, t time.Time) int { return s.end.Add(-1).Compare(t) })
		g := m.groupOf(&c.Labels)
		g.add(first+min(i, len(steps)-1), sums.Value{Count: c.Spans})
		if g.counts[c.Region] += c.Spans; len(m.groups) > search.MaxGroups {
			return grafana.ErrTooManyPoints
		}
		return nil
	})
	if err == nil && left != 0 { // some models have expired, and only their sums are left
		return query.ErrInexact
	}
	return err
}

// dropsKey reports whether one of the query's regions drops its key. Its models then have the key under another name.
func (s *server) dropsKey(ctx context.Context, m *metricsQuery) (bool, error) {
	return query.Read(ctx, s.data.Engine, func(_ context.Context, n *query.Snapshot) (drops bool, _ error) {
		for _, r := range n.Regions {
			drops = drops || m.takesRegion(r.Name) && slices.Contains(r.Dropped().Keys(), m.key.key)
		}
		return drops, nil
	})
}
