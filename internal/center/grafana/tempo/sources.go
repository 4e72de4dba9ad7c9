package tempo

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/span/search/traceql"
)

func newMetricsQuery(q *traceql.Query, dimensions []string) *metricsQuery {
	return &metricsQuery{Metric: q.Metric, rowFilter: newRowFilter(dimensions), by: make([]column, len(q.Metric.By)), groups: map[string]*group{}, counted: map[string]bool{}}
}

// plan turns the query's conditions and groups into tests and columns of rows, or says why rows cannot answer it.
func (m *metricsQuery) plan(q *traceql.Query) (err error) {
	if m.Compare != nil {
		return invalid("the sums do not have every attribute")
	}
	for _, term := range traceql.Terms(*q.Spans.Spans) {
		if err == nil {
			err = m.add(term)
		}
	}
	for i := 0; i < len(m.by) && err == nil; i++ {
		if m.by[i] = keyColumn; !m.key.takes(m.By[i]) {
			m.by[i], err = columnOf(m.By[i], m.dimensions)
		}
	}
	return err
}

// answerer reads a query for a range from the source that the query is made for, and returns the answer.
type answerer func(m *metricsQuery, from, to time.Time) (any, error)

// metrics answers a request from the first source that can do so: the sums, the models' counts of one key, or else the regions' rings.
func (s *server) metrics(r *request, answer answerer) (any, error) {
	q := r.query()
	from, to := r.period(s.data.Now())
	switch {
	case r.err != nil:
		return nil, r.err
	case q.Metric == nil:
		return nil, invalid("a query for metrics ends with a function, like {} | rate()")
	case q.Spans.Spans == nil || len(q.Aggregates) > 0:
		return nil, invalid("metrics count each span by itself; so they take one set of spans, and no aggregate")
	}
	dimensions, err := s.data.Dimensions(r.Context(), query.Filter{From: from, To: to})
	if err != nil {
		return nil, err
	}
	m := newMetricsQuery(q, dimensions)
	if err = m.plan(q); err == nil {
		var found any
		if found, err = s.fromWindows(r.Context(), m, from, to, answer); !errors.Is(err, errNoRoots) {
			return found, err
		}
	}
	_, why, _ := strings.Cut(err.Error(), ": ")
	if m = forModels(q); m != nil {
		m.notInSums = why
		found, err := s.fromWindows(r.Context(), m, from, to, answer)
		if !errors.Is(err, query.ErrInexact) {
			return found, err
		}
		why = "the models do not have every value of " + m.key.key + " for this range"
	}
	m = newMetricsQuery(q, dimensions)
	m.notInSums, m.First = why, s.data.Now()
	if m.rings, err = newRingCount(q, dimensions); err != nil {
		return nil, err
	}
	return answer(m, from, to)
}

// fromWindows answers from the delivered windows of a range.
func (s *server) fromWindows(ctx context.Context, m *metricsQuery, from, to time.Time, answer answerer) (_ any, err error) {
	m.Range, err = s.data.Delivered(ctx, from, to, m.takesRegion)
	if err == nil && m.key != nil {
		var drops bool
		if drops, err = s.dropsKey(ctx, m); err == nil && (drops || m.Empty()) {
			err = query.ErrInexact
		}
	}
	if err == nil && !m.Empty() {
		q := m.question(query.Filter{}, slices.DeleteFunc(slices.Clone(m.by), func(c column) bool { return c.by != query.ByService }))
		q.By, q.ByDimensions = q.By&query.ByService, nil
		m.coverage.Incomplete, err = s.filling(ctx, q, m.To, m.takesRegion)
	}
	if err == nil && !m.Empty() {
		m.outages, err = s.data.Outages(ctx, m.Filter())
	}
	if err != nil {
		return nil, err
	}
	return answer(m, from, to)
}

// filling marks some regions' newest windows, as far back as the spans of q usually come late, if a range that ends at a time has any of those.
func (s *server) filling(ctx context.Context, q query.SumsQuery, to time.Time, takesRegion func(string) bool) ([]ledger.Range, error) {
	return query.Read(ctx, s.data.Engine, func(ctx context.Context, n *query.Snapshot) (marks []ledger.Range, _ error) {
		for _, r := range n.Regions {
			if r.Epoch == 0 || !takesRegion(r.Name) || !to.After(r.Next.Add(-query.LateReach)) {
				continue
			}
			byService, err := n.Lateness(r, q).Filling(ctx)
			if err != nil {
				return nil, err
			}
			late := slices.Max(slices.AppendSeq([]time.Duration{0}, maps.Values(byService)))
			if late > 0 && to.After(r.Next.Add(-late)) {
				marks = append(marks, ledger.Range{Region: r.Name, Start: r.Next.Add(-late), End: r.Next, State: ledger.Applied, Reason: mark.Filling.Reason()})
			}
		}
		return marks, nil
	})
}
