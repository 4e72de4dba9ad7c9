package query

import (
	"context"
	"maps"
	"slices"
	"time"

	"tracefold/internal/center/sums"
)

// Cell names the spans of one series in one step.
type Cell struct {
	Labels
	Start time.Time
}

// Estimate is a cell's spans, weighted by their sampling rates.
type Estimate struct {
	Cell
	sums.Estimate
}

// Estimates is Sums, with each sampled span counted as all those that it stands for.
func (e *Engine) Estimates(ctx context.Context, q SumsQuery) ([]Estimate, error) {
	q.Estimated, q.onlyEstimates = true, true
	answer, err := e.Sums(ctx, q)
	if err != nil {
		return nil, err
	}
	n := 0
	for _, series := range answer.Series {
		n += len(series.Points)
	}
	all := make([]Estimate, 0, n)
	for _, series := range answer.Series {
		for i := range series.Points {
			all = append(all, Estimate{Cell{series.Labels, series.Points[i].Start}, series.Points[i].Estimate()})
		}
	}
	return all, nil
}

// Estimate counts each sampled span of a point as all those that it stands for, if its query was Estimated. It shares the point's memory.
func (p *Point) Estimate() sums.Estimate {
	if p.weighted == nil {
		return sums.Weigh(p.Value, 1)
	}
	e := *p.weighted
	e.Error, e.Coarsened, e.MayBeLow = p.Error, p.Coarsened, p.MayBeLow // the point may have been flagged since
	return e
}

// weighted is the spans of one series, by how many each stands for. A nil one ignores them.
type weighted map[float64]*Series

func (w weighted) add(s share, start time.Time, v *sums.Value) {
	if w == nil {
		return
	}
	if w[s.weight] == nil {
		w[s.weight] = new(Series)
	}
	w[s.weight].add(start, v, s.withdrawn)
}

// estimate gives the series' points their estimates. Each weight is applied once, so rounding does not depend on the files that had its spans.
func (w weighted) estimate(points []Point, quantiles []float64) {
	all := Series{Points: points}
	for _, weight := range slices.Sorted(maps.Keys(w)) {
		for _, p := range w[weight].Points {
			more := sums.Weigh(p.Value, max(weight, 1))
			if i, ok := all.find(p.Start); ok && points[i].weighted == nil {
				points[i].weighted = &more
			} else if ok {
				points[i].weighted.Add(&more)
			}
		}
	}
	for i := 0; i < len(points) && quantiles != nil; i++ {
		if e := points[i].weighted; e != nil {
			e.Durations = e.Durations.Accumulate().Thin(quantiles)
		}
	}
}

func cloneEstimate(e *sums.Estimate) *sums.Estimate {
	if e == nil {
		return nil
	}
	clone := *e
	clone.Durations = slices.Clone(e.Durations)
	return &clone
}
