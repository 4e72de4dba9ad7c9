package analysis

import (
	"context"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
)

// maxTimeline is the longest range that is drawn for every 5 s. That reads each of its windows.
const maxTimeline = 4 * time.Hour

// timeline is a service's rate and error rate for every 5 s, so that an outage of 20 s shows as 20 s. Its curves have no percentiles.
type timeline struct {
	grid
	Total   curve   `json:"total"`
	Regions []curve `json:"regions"`
	// Flat means that an earlier release stored some windows, and those are spread evenly.
	Flat bool `json:"flat"`
}

// hasTimeline reports whether the models count a selection more finely than a chart's grid. They do so only for whole services.
func hasTimeline(q selection, g grid) bool {
	return q.operation == "" && len(q.Dimensions) == 0 && q.Kind == "" && q.role != madeSpans && g.length > model.Tick && q.To.Sub(q.From) <= maxTimeline
}

// timeline refines a chart, whose grid and regions' lines are given.
func (s *Server) timeline(ctx context.Context, q selection, coarse grid, lines []line) (*timeline, error) {
	whole := interval{coarse.start, coarse.at(coarse.Steps).From}
	f := whole.in(q.sums().Filter)
	f.WithoutLost = true
	answer, err := s.engine.Timeline(ctx, f)
	if err != nil {
		return nil, err
	}
	t := &timeline{grid: newGrid(whole, model.Tick), Regions: []curve{}}
	t.all = coarse.all
	steps := map[string][]step{}
	for _, l := range lines {
		steps[l.name] = l.steps
	}
	var points []point
	stepOf := func(in query.Interval) *step {
		if at := int(in.Start.Sub(coarse.start) / coarse.length); at >= 0 && at < len(steps[in.Region]) {
			return &steps[in.Region][at]
		}
		return nil
	}
	counted := map[*step]sums.Value{}
	for _, in := range answer.Intervals {
		sum := counted[stepOf(in)]
		counted[stepOf(in)] = sums.Value{Count: sum.Count + in.Count, Errors: sum.Errors + in.Errors}
	}
	for _, in := range answer.Intervals {
		spans, errors := float64(in.Count), float64(in.Errors)
		// The timeline knows neither sampling rates, nor which spans a join found to be nested. So it only spreads a step's counts, the failed and the others apart.
		if step := stepOf(in); step != nil {
			all := counted[step]
			passed := (spans - errors) * share(step.Spans-step.Failures, float64(all.Count-all.Errors))
			errors *= share(step.Failures, float64(all.Errors))
			spans = passed + errors
		}
		t.Flat = t.Flat || in.NoDetail && in.End.Sub(in.Start) > model.Tick
		for from := in.Start; from.Before(in.End); from = ledger.Floor(from, model.Tick).Add(model.Tick) {
			part := min(model.Tick, in.End.Sub(from)).Seconds() / in.End.Sub(in.Start).Seconds()
			points = append(points, point{query.Labels{Region: in.Region}, from, tally{Estimate: sums.Estimate{Spans: spans * part, Failures: errors * part}}})
		}
	}
	curveOf := func(l line) curve {
		c := l.curve()
		c.P50, c.P99 = []*float32{}, []*float32{}
		return c
	}
	total, regions := t.lines(points)
	t.Total = curveOf(total)
	for _, l := range regions {
		t.Regions = append(t.Regions, curveOf(l))
	}
	return t, nil
}
