package hist

import "slices"

// wholes is the number of exponential buckets at Scale.
const wholes = unsplit >> (FineScale - Scale)

// parts describes a Histogram's buckets, which are the exponential ones at Scale or parts of them.
//
// The part that holds its whole's value keeps that value, and is stored under its whole's number.
// The other parts have the codes after those. So what was stored without splits reads as it did.
var parts = func() (p struct {
	Grid
	values                        [FineBuckets]int64
	ofFine, whole, code, fromCode [FineBuckets]uint16
}) {
	const bound = 0.011
	whole, splits := Exponential(Scale), slices.Clone(roundBounds)
	for b := range uint16(wholes) {
		// Under a microsecond or so, no whole number of nanoseconds may be near enough to both ends.
		lo, hi := whole.Bounds(b)
		if v := whole.Value(b); float64(v-lo) > bound*float64(lo) || float64(hi-v) > bound*float64(hi) {
			splits = append(splits, upper[2*b])
		}
	}
	slices.Sort(splits)
	p.Grid = Grid{newTable(Scale, slices.Compact(splits)), FineScale}
	b, next := uint16(0), uint16(wholes)
	for i := range uint16(FineBuckets) {
		p.values[i], p.whole[i], p.code[i] = p.Value(i), min(b, wholes-1), next
		if b < wholes {
			lo, hi := p.Bounds(i)
			if v := whole.Value(b); lo <= v && v <= hi {
				p.values[i], p.code[i] = v, b
			}
			if p.table.upper[i] == upper[2*b+1] {
				b++
			}
		}
		if p.fromCode[p.code[i]] = i; p.code[i] == next {
			next++
		}
		p.ofFine[i] = p.Of(Round(FineScale).Value(i))
	}
	return p
}()

// Index returns the bucket of a Histogram that holds a duration.
func Index(ns int64) uint16 { return parts.table.of(ns) }

// Bounds returns the shortest and the longest duration of a Histogram's bucket.
func Bounds(index uint16) (lo, hi int64) { return parts.Bounds(index) }

// Value returns a duration of a Histogram's bucket that is within 1.1% of all the others.
func Value(index uint16) int64 { return parts.values[index] }

// Whole returns the bucket of Exponential(Scale) that a Histogram's bucket is, or is part of.
func Whole(index uint16) uint16 { return parts.whole[index] }

// Code returns the number under which a Histogram's bucket is stored.
func Code(index uint16) uint16 { return parts.code[index] }

// FromCode undoes Code. A code must be under FineBuckets.
func FromCode(code uint16) uint16 { return parts.fromCode[code] }
