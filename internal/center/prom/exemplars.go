package prom

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/query"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

const (
	// exemplarParts is the most exemplars of one selector. Its range is cut into so many parts, of a second at least.
	exemplarParts = 60
	// exemplarSelectors is how many different selectors of one query get exemplars.
	exemplarSelectors = 4
)

// Examples is archive.Archive.Examples.
type Examples func(context.Context, archive.ExampleQuery) ([]archive.Example, error)

type exemplarSeries struct {
	Labels    labels.Labels `json:"seriesLabels"`
	Exemplars []exemplar    `json:"exemplars"`
}

type exemplar struct {
	Labels  map[string]string `json:"labels"`
	Value   string            `json:"value"`
	Seconds float64           `json:"timestamp"`
}

// exemplars answers with stored real spans that the query's histograms of span durations count. Other metrics have none.
func (s *Server) exemplars(r *http.Request) (*reply, error) {
	from, startErr := boundParam(r, "start", time.Unix(0, 0))
	to, endErr := boundParam(r, "end", s.data.Now())
	q := Query{Text: r.Form.Get("query")}
	if err := errors.Join(startErr, endErr, q.check()); err != nil {
		return nil, err
	}
	expr, err := s.parser.ParseExpr(q.Text)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", query.ErrInvalid, err)
	}
	all, seen := []exemplarSeries{}, map[string]bool{}
	for _, given := range parser.ExtractSelectors(expr) {
		ms := newMatchers(given)
		for _, m := range ms.metrics() {
			key := fmt.Sprint(m.name, ms)
			if m.kind != "histogram" || m.live || m.edges || seen[key] || len(seen) == exemplarSelectors || s.cfg.Examples == nil {
				continue
			}
			seen[key] = true
			found, err := s.exemplarsOf(r.Context(), m, ms, namedLabels(expr), from, to)
			if all = append(all, found...); err != nil {
				return nil, err
			}
		}
	}
	return &reply{Data: all}, nil
}

func (s *Server) exemplarsOf(ctx context.Context, m *metric, ms matchers, named []string, from, to time.Time) (all []exemplarSeries, _ error) {
	q := archive.ExampleQuery{To: clock.Earlier(to, s.data.Now()), Service: ms.only(m.service)}
	dims, err := read(ctx, s, func(ctx context.Context, src *source) (dimensions, error) {
		src.earliest, q.From, q.Regions = from, q.To, nil
		for _, r := range src.regions(&selector{matchers: ms}) {
			if q.Regions = append(q.Regions, r.Name); r.Epoch > 0 {
				q.From = clock.Later(from, clock.Earlier(q.From, r.First))
			}
		}
		if err := src.name(ctx, named); err != nil {
			return nil, err
		}
		return src.dimensions(ctx, new(selector), m)
	}, s.light)
	if err != nil || !q.From.Before(q.To) {
		return nil, err
	}
	q.Parts = int(min(q.To.Sub(q.From)/time.Second+1, exemplarParts))
	takes := func(status span.Status) bool { return ms.allow(labelStatus, statusLabel(status)) }
	takesFailed, takesOthers := takes(span.StatusError), takes(span.StatusOK) || takes(span.StatusUnset)
	q.May = func(service, operation string, failed bool, _ time.Duration) bool {
		return (failed && takesFailed || !failed && takesOthers) && ms.allow(m.service, service) && ms.allow(m.dialect.name, operation)
	}
	q.Takes = func(e archive.Example) bool {
		series := m.seriesOf(e, dims, named)
		return !slices.ContainsFunc(ms, func(x *labels.Matcher) bool { return x.Name != labelBound && !x.Matches(series.Get(x.Name)) })
	}
	ctx, done := s.data.Answering(ctx) // so that the traces which are read count as memory
	defer done()
	found, err := s.cfg.Examples(ctx, q)
	if errors.Is(err, query.ErrForbidden) {
		return all, nil
	}
	for _, e := range found {
		series := m.seriesOf(e, dims, named)
		i := slices.IndexFunc(all, func(other exemplarSeries) bool { return labels.Equal(other.Labels, series) })
		if i < 0 {
			i, all = len(all), append(all, exemplarSeries{Labels: series})
		}
		all[i].Exemplars = append(all[i].Exemplars, exemplar{
			Labels:  map[string]string{"trace_id": e.Span.TraceID().String(), "span_id": e.Span.SpanID().String()},
			Value:   strconv.FormatFloat(float64(e.Duration())/float64(m.unit), 'f', -1, 64),
			Seconds: float64(e.Span.EndTimestamp().AsTime().UnixMilli()) / 1e3,
		})
	}
	return all, err
}

// seriesOf returns the labels of the series that counts a real span, but for a bucket's bound.
func (m *metric) seriesOf(e archive.Example, dims dimensions, named []string) labels.Labels {
	b := labels.NewBuilder(labels.FromStrings(labelName, m.name, labelRegion, e.Region))
	b.Set(m.service, archive.ServiceOf(e.Resource)).Set(m.dialect.name, record.OperationName(e.Span.Name()))
	b.Set(labelKind, m.kindLabel(span.Kind(e.Span.Kind()))).Set(labelStatus, statusLabel(e.Status())).Set(labelNested, nestedLabel(e.Nested))
	for label, key := range dims {
		b.Set(label, archive.Dimension(e.Resource, e.Scope, e.Span, key))
	}
	if slices.Contains(named, labelJob) {
		b.Set(labelJob, jobOf(archive.Dimension(e.Resource, e.Scope, e.Span, span.DimNamespace), archive.ServiceOf(e.Resource)))
	}
	return b.Labels()
}
