package webui

import (
	"math"
	"slices"
	"time"

	"tracefold/internal/model/hist"
)

// onset is when a service changed, and how.
type onset struct {
	Start   time.Time `json:"start"`
	End     time.Time `json:"end,omitzero"`     // if it is over
	Region  string    `json:"region,omitempty"` // that Shifts is about; else it is all of them
	Regions []string  `json:"regions"`          // in which it shows by itself
	Shifts  []shift   `json:"shifts"`
	Served  bool      `json:"served"` // Shifts is about the requests served, not all spans
}

const (
	// leastBefore is how many steps must precede a change, to show what is usual.
	leastBefore = 3
	// leastT is how many standard errors a change must stand out by. Thousands of
	// runs are tried, so some reach 4 by chance.
	leastT = 5
	// onsetSigmas is narrow, since leastT has done the judging.
	onsetSigmas sigmas = 2
)

// sample is one step's value of a measure. Its variance is noise / weight, at least.
type sample struct {
	step          int
	value, weight float64
}

// run is the steps [from, to), and by how many standard errors they stand out.
type run struct {
	from, to int
	t        float64
}

// findOnset looks for the clearest change, in the total and in each region. A
// change of errors or latency is preferred to one of traffic.
func findOnset(total line, regions []line, times func(step int) time.Time) *onset {
	for _, traffic := range []bool{false, true} {
		var best run
		var o *onset
		for _, l := range append([]line{total}, regions...) {
			for _, r := range l.runs(traffic) {
				if r.t <= max(best.t, leastT) {
					continue
				}
				if found := l.shifts(r); slices.ContainsFunc(found, func(s shift) bool { return (s.Measure == "rate") == traffic }) {
					best, o = r, &onset{Start: times(r.from), Region: l.region, Regions: []string{}, Shifts: found}
				}
			}
		}
		if o == nil {
			continue
		}
		if best.to < len(total.steps) {
			o.End = times(best.to)
		}
		for _, l := range regions {
			if len(l.shifts(best)) > 0 {
				o.Regions = append(o.Regions, l.region)
			}
		}
		return o
	}
	return nil
}

// shifts compares a run with all that came before it.
func (l line) shifts(r run) []shift { return onsetSigmas.shifts(l.sum(0, r.from), l.sum(r.from, r.to)) }

// runs returns the run that stands out most in each measure.
func (l line) runs(traffic bool) (runs []run) {
	scan := func(noise float64, value func(*step) (v, weight float64)) {
		var samples []sample
		for i := range l.steps {
			if v, weight := value(&l.steps[i]); weight > 0 {
				samples = append(samples, sample{i, v, weight})
			}
		}
		runs = append(runs, outstanding(samples, noise, len(l.steps)))
	}
	all := l.sum(0, len(l.steps))
	if traffic {
		for _, sign := range []float64{1, -1} {
			scan(all.rate, func(s *step) (float64, float64) { return sign * s.rate, s.seconds })
		}
		return runs
	}
	// Errors and slowness are both a share of the spans, so one test serves.
	share := func(of func(*tally) uint64) {
		usual := float64(of(all)) / float64(max(all.Count, 1))
		scan(usual*(1-usual), func(s *step) (float64, float64) { return float64(of(&s.tally)) / float64(s.Count), float64(s.Count) })
	}
	share(func(t *tally) uint64 { return t.Errors })
	for _, p := range quantiles {
		limit := hist.Index(all.Durations.Quantile(p.q))
		share(func(t *tally) uint64 {
			i, _ := slices.BinarySearchFunc(t.Durations, limit, func(b hist.Bucket, limit uint16) int { return int(b.Index) - int(limit) })
			return t.Durations[i:].Count()
		})
	}
	return runs
}

// outstanding finds the run of samples whose mean most exceeds that of the rest.
// A run that reaches the last sample ends at steps.
func outstanding(samples []sample, noise float64, steps int) (best run) {
	n := len(samples)
	weights, sums, squares := make([]float64, n+1), make([]float64, n+1), 0.0
	for i, s := range samples {
		weights[i+1], sums[i+1], squares = weights[i]+s.weight, sums[i]+s.weight*s.value, squares+s.weight*s.value*s.value
	}
	for from := leastBefore; from < n; from++ {
		for to := from + 1; to <= n; to++ {
			in, out := weights[to]-weights[from], weights[n]-weights[to]+weights[from]
			inside, outside := (sums[to]-sums[from])/in, (sums[n]-sums[to]+sums[from])/out
			// Real traffic varies more than chance would, and what the two means leave over shows by how much.
			variance := max(noise, (squares-in*inside*inside-out*outside*outside)/float64(n-2))
			t := (inside - outside) / math.Sqrt(variance*(1/in+1/out))
			if to < n { // to call it over takes clearly better evidence
				t *= 0.8
			}
			if to == from+1 { // one burst is seldom news
				t /= 2
			}
			if t > best.t {
				best = run{samples[from].step, steps, t}
				if to < n {
					best.to = samples[to-1].step + 1
				}
			}
		}
	}
	return best
}
