package query

import (
	"context"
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
func (e *Engine) Estimates(ctx context.Context, q SumsQuery) (all []Estimate, _ error) {
	q.By |= ByWeight
	answer, err := e.Sums(ctx, q)
	if err != nil {
		return nil, err
	}
	var labels Labels
	places := map[time.Time]int{}
	for _, series := range answer.Series { // those that differ only in their weight are neighbours
		own := series.Labels
		if own.Weight = 0; own != labels {
			labels = own
			clear(places)
		}
		for _, p := range series.Points {
			weighted := sums.Weigh(p.Value, max(series.Weight, 1))
			if i, ok := places[p.Start]; ok {
				all[i].Add(&weighted)
			} else {
				places[p.Start], all = len(all), append(all, Estimate{Cell{labels, p.Start}, weighted})
			}
		}
	}
	return all, nil
}
