package sums

import (
	"math"

	"tracefold/internal/span/hist"
)

// Estimate is a set of spans, each weighted by its sampling rate. Count and Errors are of the spans that were received.
// Durations is weighted, and counts in parts of a span.
type Estimate struct {
	Value
	Spans, Failures float64

	split int // a span has two to the power of this many parts
}

// splitFor returns the finest split, down to a millionth of a span, at which so many spans fit a histogram.
func splitFor(spans float64) int {
	_, bits := math.Frexp(spans)
	return min(20, 60-bits)
}

// Weigh returns the estimate for spans that each stand for so many. It may keep their histogram.
func Weigh(v Value, weight float64) Estimate {
	e := Estimate{Value: v, Spans: weight * float64(v.Count), Failures: weight * float64(v.Errors)}
	if weight != 1 { // each span has a whole number of parts, so one weight moves no percentile
		e.split, e.Sampled = splitFor(e.Spans), true
		e.Durations = scaled(v.Durations, math.Round(math.Ldexp(weight, e.split)))
	}
	return e
}

// Add adds the spans of other, which it does not keep.
func (e *Estimate) Add(other *Estimate) {
	more := other.Value
	if e.Spans, e.Failures = e.Spans+other.Spans, e.Failures+other.Failures; e.Sampled || more.Sampled {
		split := splitFor(e.Spans)
		e.Durations, more.Durations = scaled(e.Durations, math.Ldexp(1, split-e.split)), scaled(more.Durations, math.Ldexp(1, split-other.split))
		e.split = split
	}
	e.Value.Add(&more)
}

// SpansIn returns how many spans some of the buckets of Durations stand for.
func (e *Estimate) SpansIn(buckets hist.Histogram) float64 {
	return math.Ldexp(float64(buckets.Count()), -e.split)
}

// Rounded returns the estimate in whole spans. One that is too large for that is scaled down, which keeps its error rate.
func (e *Estimate) Rounded() *Value {
	v, over := e.Value, max(e.Spans/(1<<62), 1)
	v.Count, v.Errors, v.MayBeLow = uint64(math.Round(e.Spans/over)), uint64(math.Round(e.Failures/over)), v.MayBeLow || over > 1
	return &v
}

func scaled(h hist.Histogram, times float64) hist.Histogram {
	if times == 1 {
		return h
	}
	out := make(hist.Histogram, len(h))
	for i, b := range h {
		out[i] = hist.Bucket{Index: b.Index, Count: uint64(math.Ceil(float64(b.Count) * times))}
	}
	return out
}

// Weigher makes an Estimate of many values, without a histogram for each. It is large, and is for one goroutine.
type Weigher struct {
	sum       Estimate
	durations hist.Dense
}

// Begin starts an estimate of at most so many spans.
func (w *Weigher) Begin(spans float64) *Weigher {
	w.sum = Estimate{split: splitFor(spans)}
	return w
}

// Add adds spans that each stand for so many.
func (w *Weigher) Add(v *Value, weight float64) {
	e, times := &w.sum, math.Round(math.Ldexp(weight, w.sum.split))
	e.Count, e.Errors, e.Sampled = e.Count+v.Count, e.Errors+v.Errors, e.Sampled || weight != 1
	e.Spans, e.Failures = e.Spans+weight*float64(v.Count), e.Failures+weight*float64(v.Errors)
	for _, b := range v.Durations {
		w.durations.Count(b.Index, uint64(math.Ceil(float64(b.Count)*times)))
	}
}

// Finish returns the estimate, with its histogram in the memory of buf. That counts in parts of a span even if none was sampled, so it cannot be added to.
func (w *Weigher) Finish(buf hist.Histogram) Estimate {
	w.sum.Durations = w.durations.Take(buf)
	return w.sum
}
