package analysis

import (
	"cmp"
	"context"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span/hist"
)

// tally adds up spans from regions that may have delivered for different times.
type tally struct {
	sums.Estimate         // certainty rests on its Count
	rate          float64 // per second
	seconds       float64 // the longest that a region's rate was measured over; 0 if there is no rate
	// shortRate is the rate of regions that have only incomplete windows. They may have had more, so nothing is compared with it.
	shortRate float64
	// refused is how many of Spans were refused with a status such as 429, if the query was by that.
	refused float64
}

func (t *tally) add(o *tally) {
	t.Add(&o.Estimate)
	t.refused += o.refused
	t.rate, t.shortRate, t.seconds = t.rate+o.rate, t.shortRate+o.shortRate, max(t.seconds, o.seconds)
}

func (t *tally) errorShare() float64 { return share(t.Failures, t.Spans) }

func (t *tally) refusedShare() float64 { return share(t.refused, t.Spans) }

// weight is how many spans each that was received stands for.
func (t *tally) weight() float64 { return max(share(t.Spans, float64(t.Count)), 1) }

func share[N uint64 | float64](part, whole N) float64 {
	return float64(part) / float64(cmp.Or(whole, 1))
}

// stats sums up a tally. Its counts are exact, and the rest are estimates if it says so.
type stats struct {
	api.Spans
	// These take the place of the percentiles of Spans, which are 0 where no durations are known.
	P50        *int64   `json:"p50_ns,omitempty"`
	P99        *int64   `json:"p99_ns,omitempty"`
	Rate       *float64 `json:"rate"`            // null if no window is whole, and the others have no spans
	Short      bool     `json:"short,omitempty"` // some of its counts and rate are of a region with no whole window, or of calls with one that lacks many
	ErrorShare float64  `json:"error_share"`
	Estimated  bool     `json:"estimated,omitempty"`
	// Untimed is the share of the spans that the percentiles leave out, such as calls that no span of their callee answered.
	Untimed float64 `json:"untimed,omitempty"`
}

func (t *tally) stats() stats {
	s := stats{Spans: api.SpansOf(&t.Value), ErrorShare: t.errorShare(), Estimated: t.Sampled}
	s.P50, s.P99 = quantile(t.Durations, 0.5), quantile(t.Durations, 0.99)
	if untimed := share(t.Spans-t.SpansIn(t.Durations), t.Spans); untimed > 1e-5 {
		s.Untimed = untimed
	}
	if s.Short = t.shortRate > 0; t.seconds > 0 || s.Short {
		s.Rate = new(t.rate + t.shortRate)
	}
	return s
}

// quantile is nil if there are no durations.
func quantile(durations hist.Histogram, q float64) *int64 {
	if len(durations) == 0 {
		return nil
	}
	return new(durations.Quantile(q))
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
func (s *Server) points(ctx context.Context, q query.SumsQuery) (all []point, _ error) {
	estimates, err := s.engine.Estimates(ctx, q)
	for _, e := range estimates {
		t := tally{Estimate: e.Estimate}
		if e.Refused {
			t.refused = t.Spans
		}
		all = append(all, point{e.Labels, e.Start, t})
	}
	return all, err
}
