package webui

import (
	"cmp"
	"math"
	"slices"
)

// shift is a measure that got worse between two sets of spans. Traffic counts in both directions.
type shift struct {
	Measure string  `json:"measure"` // errors, p50, p90, p99 or rate
	Before  float64 `json:"before"`
	After   float64 `json:"after"`
	// Score is the logarithm of the least ratio that chance leaves. So a large
	// change ranks above a small one, but only as far as it is certain.
	Score float64 `json:"score"`
}

// sigmas is by how many standard errors each side of a comparison is moved towards the other.
type sigmas float64

// leastRatio is the smallest change that is worth showing.
const leastRatio = 1.02

var quantiles = []struct {
	name string
	q    float64
}{{"p50", 0.5}, {"p90", 0.9}, {"p99", 0.99}}

// shareBounds is Wilson's interval for a share of n.
func (z sigmas) shareBounds(share, n float64) (lo, hi float64) {
	k := float64(z*z) / n
	middle, half := share+k/2, math.Sqrt(k*share*(1-share)+k*k/4)
	return (middle - half) / (1 + k), (middle + half) / (1 + k)
}

// shifts returns what differs by more than chance, the greatest first. It gives
// only one of the percentiles.
func (z sigmas) shifts(before, after *tally) []shift {
	all := []shift{z.rateShift(before, after)}
	if before.Count > 0 && after.Count > 0 {
		all = append(all, z.errorShift(before, after), z.latencyShift(before, after))
	}
	all = slices.DeleteFunc(all, func(s shift) bool { return !(s.Score >= math.Log(leastRatio)) })
	slices.SortFunc(all, compareShifts)
	return all
}

func compareShifts(a, b shift) int { return cmp.Compare(b.Score, a.Score) }

func (z sigmas) errorShift(before, after *tally) shift {
	const negligible = 0.001 // going from none to this is no alarm
	s := shift{Measure: "errors", Before: float64(before.Errors) / float64(before.Count), After: float64(after.Errors) / float64(after.Count)}
	_, most := z.shareBounds(s.Before, float64(before.Count))
	least, _ := z.shareBounds(s.After, float64(after.Count))
	s.Score = math.Log(least / max(most, negligible))
	return s
}

func (z sigmas) latencyShift(before, after *tally) (worst shift) {
	for _, p := range quantiles {
		_, hi := z.shareBounds(p.q, float64(before.Count))
		lo, _ := z.shareBounds(p.q, float64(after.Count))
		if (1-hi)*float64(before.Count) < 1 { // too few spans to bound this percentile
			continue
		}
		score := math.Log(float64(after.Durations.Quantile(lo)) / float64(max(before.Durations.Quantile(hi), 1)))
		if score > worst.Score {
			worst = shift{p.name, float64(before.Durations.Quantile(p.q)), float64(after.Durations.Quantile(p.q)), score}
		}
	}
	return worst
}

func (z sigmas) rateShift(before, after *tally) shift {
	const (
		burst    = 10  // about how many spans come at once
		ordinary = 1.5 // traffic changes by this much every day
	)
	s := shift{Measure: "rate", Before: before.rate, After: after.rate}
	low, high := before, after
	if low.rate > high.rate {
		low, high = high, low
	}
	if high.Count == 0 || low.seconds == 0 {
		return s
	}
	bound := func(t *tally, sign float64) float64 { // on its rate, as for a Poisson count
		n := t.rate * t.seconds / burst
		return math.Pow(max(math.Sqrt(n)+sign*float64(z)/2, 0), 2) * burst / t.seconds
	}
	s.Score = math.Log(bound(high, -1) / bound(low, 1) / ordinary)
	return s
}
