package analysis

import (
	"math"
	"slices"
)

// shift is a measure that differs between two sets of spans.
type shift struct {
	Measure string  `json:"measure"` // errors, refused, rate, or one of the percentiles
	Before  float64 `json:"before"`
	After   float64 `json:"after"`
}

// The measures that are not percentiles.
const (
	errorShare   = "errors"
	refusedShare = "refused"
	traffic      = "rate"
)

// percentiles are many, since a few long polls can pin the highest while others move.
var percentiles = [...]struct {
	name string
	q    float64
}{{"p50", 0.5}, {"p75", 0.75}, {"p90", 0.9}, {"p95", 0.95}, {"p99", 0.99}}

// threshold is from what ratio, and what difference, a rise matters.
type threshold struct{ ratio, difference float64 }

var (
	moreErrors  = threshold{1.25, 0.004}
	moreRefused = threshold{1.5, 0.02}
	slower      = threshold{1.5, 500e3} // nanoseconds
	busier      = threshold{1.5, 0}
)

func (t threshold) passed(before, after float64) bool {
	return after >= t.ratio*before && after-before >= t.difference
}

// sigmas is the width of an interval, in standard errors.
type sigmas float64

// shareBounds is Wilson's interval for a share of n.
func (z sigmas) shareBounds(share, n float64) (lo, hi float64) {
	k := float64(z*z) / n
	middle, half := share+k/2, math.Sqrt(k*share*(1-share)+k*k/4)
	return (middle - half) / (1 + k), (middle + half) / (1 + k)
}

// percentileBounds returns between which durations a percentile lies. It is not ok with too few spans to tell.
func (z sigmas) percentileBounds(t *tally, q float64) (lo, hi int64, ok bool) {
	least, most, ok := z.rankBounds(t, q)
	return t.Durations.Quantile(least), t.Durations.Quantile(most), ok
}

// rankBounds is percentileBounds as quantiles.
func (z sigmas) rankBounds(t *tally, q float64) (least, most float64, ok bool) {
	// The mix of quick and slow requests drifts, however many there are, and between two modes a percentile then leaps.
	// That drift is no matter of chance, so it is as wide for every z, and a table shows what a change does.
	const mostBeyond = 300
	n := min(float64(t.Count), mostBeyond/(1-q)*float64(z*z/(windowSigmas*windowSigmas)))
	least, most = z.shareBounds(q, max(n, 1))
	return least, most, (1-most)*n >= 1 && len(t.Durations) > 0
}

// shifts returns what differs, either way, by more than chance and by enough to matter.
func (z sigmas) shifts(before, after *tally) []shift {
	all := []shift{}
	add := func(measure string, was, is float64, rose func(low, high *tally) bool) {
		if rose(before, after) || rose(after, before) {
			all = append(all, shift{measure, was, is})
		}
	}
	if before.seconds > 0 && after.seconds > 0 {
		add(traffic, before.rate, after.rate, z.busier)
	}
	if before.Count == 0 || after.Count == 0 {
		return all
	}
	add(errorShare, before.errorShare(), after.errorShare(), z.moreOften((*tally).errorShare, moreErrors))
	add(refusedShare, before.refusedShare(), after.refusedShare(), z.moreOften((*tally).refusedShare, moreRefused))
	for _, p := range percentiles {
		add(p.name, float64(before.Durations.Quantile(p.q)), float64(after.Durations.Quantile(p.q)), func(low, high *tally) bool {
			_, most, known := z.percentileBounds(low, p.q)
			least, _, alsoKnown := z.percentileBounds(high, p.q)
			return known && alsoKnown && least > most && slower.passed(float64(low.Durations.Quantile(p.q)), float64(high.Durations.Quantile(p.q)))
		})
	}
	return all
}

// moreOften returns a test of whether some share of the spans rose.
func (z sigmas) moreOften(shareOf func(*tally) float64, by threshold) func(low, high *tally) bool {
	return func(low, high *tally) bool {
		_, most := z.shareBounds(shareOf(low), float64(low.Count))
		least, _ := z.shareBounds(shareOf(high), float64(high.Count))
		return least > most && by.passed(shareOf(low), shareOf(high))
	}
}

// burst is about how many spans come at once, so that a count varies more than Poisson's would.
const burst = 5

func (z sigmas) busier(low, high *tally) bool {
	size := burst * max(low.weight(), high.weight())
	bound := func(t *tally, sign float64) float64 {
		return math.Pow(max(math.Sqrt(t.rate*t.seconds/size)+sign*float64(z)/2, 0), 2) / t.seconds
	}
	return bound(high, -1) > bound(low, 1) && busier.passed(low.rate, high.rate)
}

// windowSigmas is for the percentiles of single windows, from which changes are found.
const windowSigmas sigmas = 1.5

// tableSigmas is for the figures of tables, each side of which is moved so far towards the other.
const tableSigmas sigmas = 2.5

// agrees reports whether one of some shifts is of the same measure, and the same way.
func (s shift) agrees(others []shift) bool {
	return slices.ContainsFunc(others, func(o shift) bool { return o.Measure == s.Measure && (o.After > o.Before) == (s.After > s.Before) })
}

func (s shift) isLatency() bool { return s.Measure[0] == 'p' }
