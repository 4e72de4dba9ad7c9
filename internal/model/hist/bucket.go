// Package hist counts durations in OpenTelemetry's exponential buckets.
//
// At scale s an octave has 2^s buckets, and OpenTelemetry's bucket i holds the
// nanoseconds in (2^(i/2^s), 2^((i+1)/2^s)]. Here that bucket is numbered
// i + 2^(s+1), so that 0 is free for the zero duration and halving a number
// lowers its scale by one.
package hist

import (
	"math"
	"math/bits"
)

const (
	// Scale is the scale of a Histogram. A bucket's Value is within 1.1% of all that it holds.
	Scale = 5
	// FineScale is the scale at which a model keeps durations. Any two
	// durations of one bucket are within 1.1% of each other.
	FineScale = 6
	// FineBuckets is more than any bucket's number at FineScale.
	FineBuckets = (63 + 2) << FineScale

	perOctave = 1 << FineScale
)

// upper is the longest duration of each fine bucket. A bucket that holds no
// whole number of nanoseconds has the same bound as the one before it.
var upper = func() (t [FineBuckets]int64) {
	t[2*perOctave-1] = 1
	for b := 2 * perOctave; b < FineBuckets-1; b++ {
		n := b + 1 - 2*perOctave
		t[b] = int64(math.Ldexp(steps[n%perOctave], n/perOctave))
	}
	t[FineBuckets-1] = math.MaxInt64
	return t
}()

// steps[i] is 2^(i/64), made of square roots and products, which every CPU rounds alike.
var steps = func() (t [perOctave]float64) {
	t[0] = 1
	root := 2.0
	for bit := perOctave / 2; bit > 0; bit /= 2 {
		root = math.Sqrt(root)
		for i := 0; i < perOctave; i += 2 * bit {
			t[i+bit] = t[i] * root
		}
	}
	return t
}()

// guess maps the 8 bits after a duration's leading one to its step in the octave, or the step before.
var guess = func() (t [256]uint8) {
	step := 0
	for m := range t {
		for step+1 < perOctave && steps[step+1] < 1+float64(m)/256 {
			step++
		}
		t[m] = uint8(step)
	}
	return t
}()

// Fine returns the bucket of a duration at FineScale. A negative duration counts as zero.
func Fine(ns int64) uint16 {
	if ns <= 1 {
		return uint16(max(ns, 0)) * (2*perOctave - 1)
	}
	v := uint64(ns - 1)
	octave := bits.Len64(v) - 1
	b := (octave+2)*perOctave + int(guess[uint8(v<<(63-octave)>>55)])
	for ns > upper[b] {
		b++
	}
	return uint16(b)
}

// Index returns the bucket of a duration at Scale.
func Index(ns int64) uint16 { return Fine(ns) >> (FineScale - Scale) }

// Bounds returns the shortest and the longest duration of a bucket at a scale from 0 to FineScale.
func Bounds(bucket uint16, scale int) (lo, hi int64) {
	if bucket == 0 {
		return 0, 0
	}
	first := min(int(bucket)<<(FineScale-scale), FineBuckets-1)
	last := min(first+1<<(FineScale-scale), FineBuckets) - 1
	lo = upper[first-1] + 1
	return lo, max(lo, upper[last])
}

// Value returns the duration that is nearest, in proportion, to all those of a bucket.
func Value(bucket uint16, scale int) int64 {
	lo, hi := Bounds(bucket, scale)
	if lo == hi {
		return lo
	}
	return lo + int64(float64(hi-lo)*(float64(lo)/(float64(lo)+float64(hi)))+0.5)
}

// Rescale converts a bucket of a scale to one at Scale.
func Rescale(bucket uint16, scale int) uint16 {
	if scale >= Scale {
		return bucket >> (scale - Scale)
	}
	return Index(Value(bucket, scale))
}

// Width is the most by which two durations of one bucket differ, as a share of the shorter.
func Width(scale int) float64 { return math.Exp2(math.Exp2(-float64(scale))) - 1 }
