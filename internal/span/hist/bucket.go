// Package hist counts durations in OpenTelemetry's exponential buckets, split at round bounds.
//
// At scale s an octave has 2^s buckets, and OpenTelemetry's bucket i holds the
// nanoseconds in (2^(i/2^s), 2^((i+1)/2^s)]. Here that bucket is numbered
// i + 2^(s+1), so that 0 is free for the zero duration and halving a number
// lowers its scale by one.
//
// A latency objective counts the requests within a bound such as 1 s, which lies inside a bucket.
// So models and histograms split each bucket that holds a round bound, and number the parts in order.
package hist

import (
	"math"
	"math/bits"
	"slices"
)

const (
	// Scale is the scale of a Histogram. A bucket's Value is within 1.1% of all that it holds.
	Scale = 5
	// FineScale is the scale at which a model keeps durations. Any two
	// durations of one bucket are within 1.1% of each other.
	FineScale = 6
	// FineBuckets is more than any bucket's number.
	FineBuckets = unsplit + 4*perOctave

	perOctave = 1 << FineScale
	unsplit   = (63 + 2) * perOctave
)

// A table has the longest duration of each bucket. A bucket that holds no
// whole number of nanoseconds has the same bound as the one before it.
type table struct {
	upper []int64
	first [unsplit]uint16 // by exponential bucket at FineScale: the bucket of its shortest duration
}

// newTable returns the exponential buckets of a scale, with more bounds.
func newTable(scale int, splits []int64) *table {
	t := &table{upper: slices.Clone(splits)}
	for b, size := 0, 1<<(FineScale-scale); b < unsplit; b += size {
		t.upper = append(t.upper, upper[b+size-1])
		if i := slices.Index(t.upper[:len(splits)], upper[b+size-1]); i >= 0 {
			t.upper[i] = -1
		}
	}
	t.upper = slices.DeleteFunc(t.upper, func(bound int64) bool { return bound < 0 })
	slices.Sort(t.upper)
	for b := 1; b < unsplit; b++ {
		at, _ := slices.BinarySearch(t.upper, min(upper[b-1]+1, upper[b]))
		t.first[b] = uint16(at)
	}
	return t
}

// roundBounds have one significant digit, or the digits of a default bound of the Collector or Prometheus.
var roundBounds = func() (bounds []int64) {
	for unit := int64(10); unit <= 1e17; unit *= 10 {
		for _, digits := range []int64{10, 14, 15, 20, 25, 30, 40, 50, 60, 70, 75, 80, 90} {
			bounds = append(bounds, digits*unit)
		}
	}
	return bounds
}()

// upper is the longest duration of each exponential bucket at FineScale.
var upper = func() (t [unsplit]int64) {
	t[2*perOctave-1] = 1
	for b := 2 * perOctave; b < unsplit-1; b++ {
		n := b + 1 - 2*perOctave
		t[b] = int64(math.Ldexp(steps[n%perOctave], n/perOctave))
	}
	t[unsplit-1] = math.MaxInt64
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

// of returns the bucket of a duration. A negative duration counts as zero.
func (t *table) of(ns int64) uint16 {
	if ns <= 1 {
		return uint16(max(ns, 0)) * t.first[2*perOctave-1]
	}
	v := uint64(ns - 1)
	octave := bits.Len64(v) - 1
	b := t.first[(octave+2)*perOctave+int(guess[uint8(v<<(63-octave)>>55)])]
	b += uint16(uint64(t.upper[b]-ns) >> 63) // the usual step, without a branch
	for ns > t.upper[b] {
		b++
	}
	return b
}

// Grid is a way to number a model's buckets. Below FineScale, each bucket is two of the next scale's.
type Grid struct {
	table *table
	Scale int
}

var exponential, round = newTable(FineScale, nil), newTable(FineScale, roundBounds)

// Round returns the grid of a model. At FineScale, no bucket holds durations on both sides of a round bound.
func Round(scale int) Grid { return Grid{round, scale} }

// Exponential returns the grid without splits, which models of version 2 have.
func Exponential(scale int) Grid { return Grid{exponential, scale} }

// GridOf returns Exponential if old is set, and else Round.
func GridOf(scale int, old bool) Grid {
	if old {
		return Exponential(scale)
	}
	return Round(scale)
}

// Fine returns the bucket of a duration in Round(FineScale).
func Fine(ns int64) uint16 { return round.of(ns) }

// Of returns the bucket of a duration.
func (g Grid) Of(ns int64) uint16 { return g.table.of(ns) >> (FineScale - g.Scale) }

// Len is the number of buckets.
func (g Grid) Len() int { return (len(g.table.upper)-1)>>(FineScale-g.Scale) + 1 }

// Bounds returns the shortest and the longest duration of a bucket.
func (g Grid) Bounds(bucket uint16) (lo, hi int64) {
	if bucket == 0 {
		return 0, 0
	}
	upper, shift := g.table.upper, FineScale-g.Scale
	first := min(int(bucket)<<shift, len(upper)-1)
	lo = upper[first-1] + 1
	return lo, max(lo, upper[min(first+1<<shift, len(upper))-1])
}

// Value returns the duration that is nearest, in proportion, to all those of a bucket.
func (g Grid) Value(bucket uint16) int64 {
	lo, hi := g.Bounds(bucket)
	if lo == hi {
		return lo
	}
	return lo + int64(float64(hi-lo)*(float64(lo)/(float64(lo)+float64(hi)))+0.5)
}

// Index returns the bucket of a Histogram that takes a bucket's durations.
func (g Grid) Index(bucket uint16) uint16 {
	switch {
	case g.table == exponential && g.Scale >= Scale:
		return FromCode(bucket >> (g.Scale - Scale))
	case g.table == exponential:
		return FromCode(Exponential(Scale).Of(g.Value(bucket)))
	case g.Scale == FineScale:
		return parts.ofFine[bucket]
	}
	return Index(g.Value(bucket))
}

// Width is the most by which two durations of one bucket differ, as a share of the shorter.
func Width(scale int) float64 { return math.Exp2(math.Exp2(-float64(scale))) - 1 }
