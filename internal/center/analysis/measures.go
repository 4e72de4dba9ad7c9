package analysis

import (
	"math"

	"tracefold/internal/span/hist"
)

// measure is one way in which a subject can change.
type measure struct {
	// sample returns a weight of 0 if the window says nothing.
	sample func(*reading) sample
	// noise is the least variance that chance gives, near a value.
	noise func(value float64) float64
	// harm is about the share of requests that a run hurts, or 0 if it does not matter.
	harm func(usual, run samples, window float64) (shift, float64)
	// early means that one usual window will do, as in a service that has just started. Few ask for much more evidence.
	early bool
	// ofShare means that a sample is a share of requests, so that its noise by chance is known.
	ofShare bool
	// mayReturn means that to come back to the level at which the track began is no change.
	mayReturn bool
}

// leastUsual is how many usual windows must precede a change.
func (m *measure) leastUsual() int {
	if m.early {
		return 1
	}
	return leastBefore
}

// measures are all that are judged.
var measures = func() []measure {
	all := []measure{
		shareMeasure(errorShare, moreErrors, 1, func(r *reading) float32 { return r.errors }),
		shareMeasure(refusedShare, moreRefused, 0.5, func(r *reading) float32 { return r.refused }),
		trafficMeasure(-1), trafficMeasure(1),
	}
	all[0].early = true
	for i := range percentiles {
		all = append(all, latencyMeasure(i))
	}
	return all
}()

var errorMeasure = &measures[0]

func shareMeasure(name string, least threshold, gravity float64, of func(*reading) float32) measure {
	return measure{
		sample: func(r *reading) sample {
			return sample{value: float64(of(r)) / float64(max(r.count, 1)), weight: float64(r.received)}
		},
		noise: func(share float64) float64 { return share * (1 - share) }, ofShare: true,
		harm: func(usual, run samples, _ float64) (shift, float64) {
			before, _ := usual.mean()
			after, _ := run.mean()
			if !least.passed(before, after) || supportOfShare(usual, run, after-before) < leastEvidence {
				return shift{}, 0
			}
			return shift{name, before, after}, gravity * (after - before)
		},
	}
}

// trafficRatio is the least by which traffic must rise or fall, as it varies all day.
const trafficRatio = 2

// trafficMeasure is a rise, or with a negative sign a fall. It must come in a step.
func trafficMeasure(sign float64) measure {
	const leastWindows, step, leastBursts, stopRatio = 3, 4, 5 * leastEvidence, 20
	return measure{
		sample: func(r *reading) sample {
			return sample{value: sign * float64(r.count), weight: 1}
		},
		noise: math.Abs, mayReturn: sign > 0,
		harm: func(usual, run samples, window float64) (shift, float64) {
			// The silence after a service has stopped is no usual level for what came before it.
			if i := usual.from(run[0].window); sign > 0 && i >= leastBefore && i < len(usual) {
				earlier, _ := usual[:i].mean()
				if later, _ := usual[i:].mean(); trafficRatio*later < earlier {
					usual = usual[:i]
				}
			}
			before, m := usual.mean()
			after, n := run.mean()
			low, high := min(sign*before, sign*after), max(sign*before, sign*after)
			variance := usual.variance()
			// A quiet service's count varies by chance nearly as much as it could fall. So a stop need only stand out from what varies beyond chance.
			if sign < 0 && low < high/stopRatio {
				perBurst := high * m / usual.bursts()
				variance = max(variance-high*perBurst, 0)
			}
			if n < leastWindows || high < trafficRatio*low || max(usual.bursts()/m, run.bursts()/n)*n < leastBursts || high-low < step*math.Sqrt(variance) {
				return shift{}, 0
			}
			// The windows in which it began and ended have some of both rates. It may have moved again since.
			after = run[max(len(run)-leastAfter, 1):].median(func(s sample) float64 { return s.value })
			s := shift{traffic, math.Abs(before) / window, math.Abs(after) / window}
			if sign > 0 {
				return s, moreErrors.difference / 10 // it hurts nobody by itself
			}
			return s, (1 - low/high) / 4
		},
	}
}

// latencyMeasure works in buckets, which are nearly logarithms.
func latencyMeasure(i int) measure {
	p := percentiles[i]
	return measure{
		sample: func(r *reading) sample {
			l := r.latency[i]
			if !l.known {
				return sample{}
			}
			return sample{value: float64(l.bucket), weight: 1, below: float64(l.below), above: float64(l.above)}
		},
		noise: func(float64) float64 { return 1 }, mayReturn: true,
		harm: func(usual, run samples, _ float64) (shift, float64) {
			nanos := func(all samples) float64 {
				return float64(hist.Value(uint16(all.median(func(s sample) float64 { return s.value }))))
			}
			before, after := nanos(usual), nanos(run)
			least := run.median(func(s sample) float64 { return s.value - margin(s.below, run) })
			most := usual.median(func(s sample) float64 { return s.value + margin(s.above, usual) })
			// Requests of one burst take alike, so a percentile needs several times the evidence of a share.
			if least <= most || support(usual, run, (1-p.q)/4) < leastEvidence || !slower.passed(before, after) {
				return shift{}, 0
			}
			return shift{p.name, before, after}, slowHarm(p.q, before, after)
		},
	}
}

// slowHarm is about the share of requests that the rise of a percentile hurts.
func slowHarm(q, before, after float64) float64 { return (1 - q) * (1 - before/after) / 2 }

// margin scales a window's bound on a percentile to some windows together. Those were picked for standing
// out, among thousands of series, so chance needs a wide berth. A wide bound spans two modes,
// between which the percentile leaps by chance, and more windows do not narrow it.
func margin(buckets float64, windows samples) float64 {
	const berth = 3
	scale := berth / math.Sqrt(float64(len(windows)))
	if buckets > 1<<hist.Scale {
		scale = max(scale, 1)
	}
	return buckets * scale
}
