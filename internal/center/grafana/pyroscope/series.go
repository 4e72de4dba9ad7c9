package pyroscope

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	querierv1 "github.com/grafana/pyroscope/api/gen/proto/go/querier/v1"
	typesv1 "github.com/grafana/pyroscope/api/gen/proto/go/types/v1"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/api"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
)

// eachSeries calls add with the profiles of a filter that a selector takes, each for a window or a longer period. If byOperation is set, they are
// split by span_name. The answer may start again from nothing, so add's state comes from begin.
func eachSeries[T any](
	ctx context.Context, s *server, sel *selector, f query.Filter, byOperation bool, begin func() T, add func(state T, k seriesKey, p sums.Profile, nanos uint64),
) (T, query.Coverage, error) {
	operation := sel.only(labelOperation)
	scan := query.ProfileScan{Filter: f, MatchService: sel.takesService, WithStacks: byOperation || operation != ""}
	return query.EachProfile(ctx, s.data.Engine, scan, begin, func(state T, region string, p sums.Profile) {
		offer := func(operation string, nanos uint64) {
			if k := keyOf(p.Type, region, p.Service, operation, p.Version); sel.takes(k) {
				add(state, k, p, nanos)
			}
		}
		var operations []string
		if operation != "" {
			operations = []string{operation}
		} else if byOperation {
			operations = p.Operations()
		}
		rest := p.Time()
		for _, name := range operations {
			if part := p.OfOperation(name); part != nil {
				offer(name, part.Time())
				rest -= min(part.Time(), rest)
			}
		}
		if rest > 0 || operations == nil {
			offer("", rest)
		}
	})
}

// timelines has the nanoseconds of each series, by the Unix millisecond at which a step ends.
type timelines struct {
	series map[seriesKey]map[int64]float64
	points int
	// heard has the steps in which each region has any of those profiles.
	heard map[string]map[int64]bool
}

func newTimelines() *timelines {
	return &timelines{series: map[seriesKey]map[int64]float64{}, heard: map[string]map[int64]bool{}}
}

func (t *timelines) hear(region string, end int64) {
	if t.heard[region] == nil {
		t.heard[region] = map[int64]bool{}
	}
	t.heard[region][end] = true
}

func (t *timelines) add(k seriesKey, end int64, nanos float64) {
	if t.points > grafana.MaxPoints {
		return
	} else if t.series[k] == nil {
		t.series[k] = map[int64]float64{}
	}
	points := t.series[k]
	before := len(points)
	points[end] += nanos
	t.points += len(points) - before
}

// SelectSeries gives the time that was sampled in each step. Grafana may divide that by the step that it asked for, so the step is
// never lengthened. A window that is longer is spread evenly over its steps.
func (s *server) SelectSeries(ctx context.Context, r *connect.Request[querierv1.SelectSeriesRequest]) (*connect.Response[querierv1.SelectSeriesResponse], error) {
	sel, _, err := s.selectorOf(ctx, r.Msg)
	if err = cmp.Or(err, checkSeries(r.Msg)); err != nil {
		return nil, err
	}
	step, by := time.Duration(r.Msg.GetStep()*1e3)*time.Millisecond, r.Msg.GetGroupBy()
	if !sel.Empty() {
		if sel.From, sel.To = ledger.Floor(sel.From, step), clock.Earlier(ledger.Ceil(sel.To, step), sel.Last); sel.To.Sub(sel.From)/step > grafana.MaxSteps {
			return nil, grafana.ErrTooManyPoints
		}
	}
	all := newTimelines()
	var coverage query.Coverage
	for _, f := range sel.filters() {
		some, covered, err := eachSeries(ctx, s, &sel, f, slices.Contains(by, labelOperation), newTimelines, func(t *timelines, k seriesKey, p sums.Profile, nanos uint64) {
			for start := ledger.Floor(clock.Later(p.From, f.From), step); start.Before(p.To) && start.Before(f.To); start = start.Add(step) {
				overlap := clock.Earlier(p.To, start.Add(step)).Sub(clock.Later(p.From, start))
				t.add(k.only(by), start.Add(step).UnixMilli(), float64(nanos)/(float64(p.To.Sub(p.From))/float64(overlap)))
				t.hear(k.region(), start.Add(step).UnixMilli())
			}
		})
		if err != nil {
			return nil, err
		}
		for k, points := range some.series {
			for end, nanos := range points {
				all.add(k, end, nanos)
			}
		}
		for region, steps := range some.heard {
			for end := range steps {
				all.hear(region, end)
			}
		}
		if grafana.AddCoverage(&coverage, covered); all.points > grafana.MaxPoints {
			return nil, grafana.ErrTooManyPoints
		}
	}
	g := graph{timelines: all, from: sel.From, to: sel.To, step: step, coverage: coverage}
	if !sel.Empty() {
		g.outages, err = s.data.Outages(ctx, sel.Filter())
	}
	answer := &querierv1.SelectSeriesResponse{}
	if err == nil {
		answer.Series, err = g.draw(ctx, r.Msg.GetLimit())
	}
	return respond(answer, append(api.Warnings(coverage), sel.pending...), err)
}

func checkSeries(r *querierv1.SelectSeriesRequest) (err error) {
	switch {
	case !(r.GetStep() >= 1e-3 && r.GetStep() < 1e9):
		return invalid("the step must be a positive number of seconds")
	case r.GetAggregation() != typesv1.TimeSeriesAggregationType_TIME_SERIES_AGGREGATION_TYPE_SUM:
		return unsupported("tracefold gives only the sum of a step's profiles, and no average")
	}
	for _, name := range r.GetGroupBy() {
		err = cmp.Or(err, checkLabel(name))
	}
	return cmp.Or(err, checkStacks(r.GetStackTraceSelector()))
}
