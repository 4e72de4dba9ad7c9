package webui

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
)

// tally adds up spans from regions that may have delivered for different times.
type tally struct {
	sums.Value               // a sampled span counts as all those that it stands for
	received, failed uint64  // the spans that were really sent, on which certainty rests
	rate             float64 // per second
	seconds          float64 // the longest that a region's rate was measured over; 0 if there is no rate
	// shortRate is the rate of regions that have only incomplete windows. They may have had more, so nothing is compared with it.
	shortRate float64
}

// exactly returns the tally of spans that each stand for themselves.
func exactly(v sums.Value) tally { return tally{Value: v, received: v.Count, failed: v.Errors} }

func (t *tally) add(o *tally) {
	t.Add(&o.Value)
	t.received, t.failed = t.received+o.received, t.failed+o.failed
	t.rate, t.shortRate, t.seconds = t.rate+o.rate, t.shortRate+o.shortRate, max(t.seconds, o.seconds)
}

func (t *tally) errorShare() float64 { return share(t.Errors, t.Count) }

// weight is how many spans each that was received stands for.
func (t *tally) weight() float64 { return max(share(t.Count, t.received), 1) }

func share(part, whole uint64) float64 { return float64(part) / float64(max(whole, 1)) }

// stats sums up a tally. Its counts are exact, and the rest are estimates if it says so.
type stats struct {
	api.Spans
	Rate       *float64 `json:"rate"`            // null if no window is whole, and the others have no spans
	Short      bool     `json:"short,omitempty"` // some of its counts and rate are of a region with no whole window, or of calls with one that lacks many
	ErrorShare float64  `json:"error_share"`
	Estimated  bool     `json:"estimated,omitempty"`
}

func (t *tally) stats() stats {
	s := stats{Spans: api.SpansOf(&t.Value), ErrorShare: t.errorShare(), Estimated: t.Sampled}
	s.Count, s.Errors = t.received, t.failed
	if s.Short = t.shortRate > 0; t.seconds > 0 || s.Short {
		s.Rate = new(t.rate + t.shortRate)
	}
	return s
}

// point is the spans of one series in one step.
type point struct {
	query.Labels
	start time.Time
	tally
}

// source answers a query.
type source func(context.Context, query.SumsQuery) ([]point, error)

// points is the source of sums. It answers q with spans weighted by their sampling rates.
func (s *server) points(ctx context.Context, q query.SumsQuery) (all []point, _ error) {
	q.Weighted = true
	answer, err := s.engine.Sums(ctx, q)
	if err != nil {
		return nil, err
	}
	for _, series := range answer.Series {
		for _, p := range series.Points {
			all = append(all, point{series.Labels, p.Start, exactly(p.Value)})
		}
	}
	if !slices.ContainsFunc(all, func(p point) bool { return p.Sampled }) {
		return all, nil
	}
	q.Weighted, q.CountsOnly = false, true
	if answer, err = s.engine.Sums(ctx, q); err != nil {
		return nil, err
	}
	received := map[query.Labels][]query.Point{}
	for _, series := range answer.Series {
		received[series.Labels] = series.Points
	}
	for i := range all {
		p := &all[i]
		if at, ok := slices.BinarySearchFunc(received[p.Labels], p.start, func(p query.Point, t time.Time) int { return p.Start.Compare(t) }); ok {
			p.received, p.failed = received[p.Labels][at].Count, received[p.Labels][at].Errors
		}
	}
	return all, nil
}
