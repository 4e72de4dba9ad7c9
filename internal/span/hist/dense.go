package hist

import (
	"encoding/binary"
	"math/bits"

	"tracefold/internal/base/reuse"
)

// Dense is scratch space for adding up histograms. It counts every bucket, so
// adding needs no search. It is large, and the zero value is empty.
type Dense struct {
	counts [FineBuckets]uint64
	lo, hi int // the rest of counts is zero
}

func (d *Dense) widen(lo, hi int) {
	if d.hi == 0 {
		d.lo = lo
	}
	d.lo = min(d.lo, lo)
	d.hi = max(d.hi, hi)
}

// Count adds to a bucket.
func (d *Dense) Count(index uint16, count uint64) {
	d.widen(int(index), int(index)+1)
	d.counts[index] += count
}

// Add adds a histogram.
func (d *Dense) Add(h Histogram) {
	if len(h) > 0 {
		d.widen(int(h[0].Index), int(h[len(h)-1].Index)+1)
	}
	for _, b := range h {
		d.counts[b.Index] += b.Count
	}
}

// AddEncoded adds any number of histograms that Append wrote one after another.
// It reports whether they were well-formed. If not, d is of no more use.
func (d *Dense) AddEncoded(b []byte) bool {
	for at := 0; at < len(b); {
		var n, next uint64
		lo, hi := FineBuckets, 0
		for n, at = uvarint(b, at); n > 0 && at < len(b); n-- {
			v := uint64(b[at])
			at++
			if v >= 0x80 {
				v, at = uvarint(b, at-1)
			}
			count := v & 7
			if count == 0 {
				switch {
				case at < len(b) && b[at] < 0x80:
					count = 8 + uint64(b[at])
					at++
				case at+1 < len(b) && b[at+1] < 0x80:
					count = 8 + uint64(b[at]&0x7f) + uint64(b[at+1])<<7
					at += 2
				default:
					count, at = uvarint(b, at)
					count += 8
				}
			}
			if next += v >> 3; next >= FineBuckets {
				return false
			}
			index := int(FromCode(uint16(next)))
			d.counts[index] += count
			lo, hi = min(lo, index), max(hi, index+1)
			next++
		}
		if lo < hi {
			d.widen(lo, hi)
		}
		if n > 0 || at > len(b) {
			return false
		}
	}
	return true
}

// uvarint returns the number at a place, and the place after it. That is past len(b) if there is no number.
func uvarint(b []byte, at int) (uint64, int) {
	v, n := binary.Uvarint(b[min(at, len(b)):])
	if n <= 0 {
		return 0, len(b) + 1
	}
	return v, at + n
}

// Take returns the buckets, in the memory of buf, and leaves d empty.
func (d *Dense) Take(buf Histogram) Histogram {
	counts, n := d.counts[d.lo:d.hi], 0
	for _, count := range counts {
		n += int(min(count, 1))
	}
	h := reuse.Resize(buf, n+1)
	n = 0
	for i, count := range counts { // without a branch, which could not be predicted
		h[n] = Bucket{uint16(d.lo + i), count}
		n += int(min(count, 1))
	}
	clear(counts)
	d.lo, d.hi = 0, 0
	return h[:n]
}

// Sparse is Dense for sums of few counts, which may lie far apart. It is large, and the zero value is empty.
type Sparse struct {
	counts [FineBuckets]uint64
	used   [(FineBuckets + 63) / 64]uint64 // a bit for each of those that is not zero
	words  [2]uint64                       // likewise for used
}

// Count adds to a bucket.
func (s *Sparse) Count(index uint16, count uint64) {
	s.counts[index] += count
	s.used[index/64] |= min(count, 1) << (index % 64)
	s.words[index/64/64] |= 1 << (index / 64 % 64)
}

// Take returns the buckets, in the memory of buf, and leaves s empty.
func (s *Sparse) Take(buf Histogram) Histogram {
	buf = buf[:0]
	for i, words := range s.words {
		for ; words != 0; words &= words - 1 {
			word := 64*i + bits.TrailingZeros64(words)
			for used := s.used[word]; used != 0; used &= used - 1 {
				index := 64*word + bits.TrailingZeros64(used)
				buf, s.counts[index] = append(buf, Bucket{uint16(index), s.counts[index]}), 0
			}
			s.used[word] = 0
		}
	}
	s.words = [2]uint64{}
	return buf
}
