package hist

import (
	"encoding/binary"
	"math"
	"sort"
)

// Sub takes other's counts away from d, and leaves other empty. d must have them by the time that it is read.
func (d *Dense) Sub(other *Dense) {
	if other.hi == 0 {
		return
	}
	d.widen(other.lo, other.hi)
	for i := other.lo; i < other.hi; i++ {
		d.counts[i], other.counts[i] = d.counts[i]-other.counts[i], 0
	}
	other.lo, other.hi = 0, 0
}

// Pack appends d in a form that is only for memory. It has empty buckets too, and is several times quicker than Append's.
func (d *Dense) Pack(dst []byte) []byte {
	lo, hi := d.lo, d.hi
	for lo < hi && d.counts[lo] == 0 {
		lo++
	}
	for lo < hi && d.counts[hi-1] == 0 {
		hi--
	}
	dst = binary.LittleEndian.AppendUint16(dst, uint16(lo))
	for _, count := range d.counts[lo:hi] {
		dst = binary.AppendUvarint(dst, count)
	}
	return dst
}

// AddPacked adds what Pack wrote, or nothing if b is empty.
func (d *Dense) AddPacked(b []byte) {
	if len(b) <= 2 {
		return
	}
	lo := int(binary.LittleEndian.Uint16(b))
	i, shift := lo, uint(0)
	for _, v := range b[2:] { // without a branch, which could not be predicted
		more := uint(v >> 7)
		d.counts[i] += uint64(v&0x7f) << (shift & 63)
		i, shift = i+int(1-more), (shift+7)*more
	}
	d.widen(lo, i)
}

// rank returns the place of a nearest-rank quantile among so many durations, counted from 1.
func rank(q float64, count uint64) uint64 {
	// The allowance keeps a product such as 0.07 * 100 from rounding up to the next rank.
	return uint64(math.Ceil(max(q, 0) * float64(count) * (1 - 1e-15)))
}

// Cumulative is a histogram whose buckets count all earlier ones too. It finds a quantile by a search.
type Cumulative []Bucket

// Accumulate returns h as a Cumulative, in the memory of h.
func (h Histogram) Accumulate() Cumulative {
	var seen uint64
	for i := range h {
		seen += h[i].Count
		h[i].Count = seen
	}
	return Cumulative(h)
}

// At returns the bucket that holds Histogram.Quantile. It is zero if c is empty.
func (c Cumulative) At(q float64) Bucket {
	if len(c) == 0 {
		return Bucket{}
	}
	wanted := rank(q, c[len(c)-1].Count)
	return c[sort.Search(len(c)-1, func(i int) bool { return c[i].Count >= wanted })]
}

// Thin returns a histogram with the same count and the same values of some rising quantiles, but only one bucket for each.
func (c Cumulative) Thin(quantiles []float64) Histogram {
	if len(c) == 0 {
		return nil
	}
	h, seen := make(Histogram, 0, len(quantiles)), uint64(0)
	for _, q := range quantiles {
		if b := c.At(q); b.Count > seen {
			h, seen = append(h, Bucket{b.Index, b.Count - seen}), b.Count
		}
	}
	h[len(h)-1].Count += c[len(c)-1].Count - seen
	return h
}
