package sums

import (
	"encoding/binary"
	"math/bits"

	"tracefold/internal/span/hist"
)

// A block stores its histograms in Rice codes. Each number is coded as its distance from a forecast, and the forecast
// and the code's parameter follow from what was coded before. All arithmetic is in integers, so every machine agrees.
// A bad forecast, even one that overflows, costs only bits.

// riceEscape is the largest quotient that is written in unary, plus one.
const riceEscape = 14

// bucketBits is the width of a bucket's number.
const bucketBits = 13

// bitWriter appends bits, from the lowest of each byte.
type bitWriter struct {
	b       []byte
	pending uint64
	n       uint // how many bits are pending
}

func (w *bitWriter) bits(v uint64, n uint) {
	if n > 32 {
		w.bits(v&(1<<32-1), 32)
		v, n = v>>32, n-32
	}
	w.pending |= v << w.n
	if w.n += n; w.n >= 32 {
		w.b, w.pending, w.n = binary.LittleEndian.AppendUint32(w.b, uint32(w.pending)), w.pending>>32, w.n-32
	}
}

// gamma writes the length of v in unary, and then all but its highest bit.
func (w *bitWriter) gamma(v uint64) {
	n := bitLength(v)
	w.bits(0, n)
	if w.bits(1, 1); n > 1 {
		w.bits(v&(1<<(n-1)-1), n-1)
	}
}

func (w *bitWriter) rice(v uint64, k uint) {
	if q := v >> k; q < riceEscape && k <= 32-riceEscape {
		w.bits((v&(1<<k-1)<<1|1)<<q, uint(q)+1+k)
		return
	} else if q < riceEscape {
		w.bits(1<<q, uint(q)+1)
	} else {
		w.bits(0, riceEscape)
		w.gamma(q - riceEscape)
	}
	w.bits(v&(1<<k-1), k)
}

// related writes a number that is mostly zero, or equal to count.
func (w *bitWriter) related(v, count uint64) {
	switch v {
	case 0:
		w.bits(0, 1)
	case count:
		w.bits(1, 2)
	default:
		w.bits(3, 2)
		w.gamma(v)
	}
}

// align writes what is pending, up to the end of a byte.
func (w *bitWriter) align() {
	w.b, w.pending, w.n = binary.LittleEndian.AppendUint64(w.b, w.pending)[:len(w.b)+int(w.n+7)/8], 0, 0
}

// bitReader reads what a bitWriter wrote. Past the end it reads zeros, and is no longer ok.
type bitReader struct {
	b   []byte
	pos uint
	bad bool
}

func (r *bitReader) ok() bool { return !r.bad && r.pos <= 8*uint(len(r.b)) }

// peek returns at least the next 57 bits.
func (r *bitReader) peek() uint64 {
	if at := r.pos >> 3; at+8 <= uint(len(r.b)) {
		return binary.LittleEndian.Uint64(r.b[at:]) >> (r.pos & 7)
	}
	var last [8]byte
	copy(last[:], r.b[min(r.pos>>3, uint(len(r.b))):])
	return binary.LittleEndian.Uint64(last[:]) >> (r.pos & 7)
}

func (r *bitReader) bits(n uint) uint64 {
	if n > 32 {
		return r.bits(32) | r.bits(n-32)<<32
	}
	v := r.peek() & (1<<n - 1)
	r.pos += n
	return v
}

func (r *bitReader) gamma() uint64 {
	n := uint(bits.TrailingZeros32(uint32(r.peek())))
	if r.pos += n; n == 32 {
		more := uint(bits.TrailingZeros64(r.peek()))
		n, r.pos = n+more, r.pos+more
	}
	if r.pos++; n > 64 {
		r.bad = true
		return 0
	}
	if n < 2 {
		return uint64(n)
	}
	return 1<<(n-1) | r.bits(n-1)
}

func (r *bitReader) rice(k uint) uint64 {
	x := r.peek()
	q := uint(bits.TrailingZeros64(x))
	if q >= riceEscape {
		r.pos += riceEscape
		return (r.gamma()+riceEscape)<<k | r.bits(k)
	}
	if r.pos += q + 1; k > 32 {
		return uint64(q)<<k | r.bits(k)
	}
	r.pos += k
	return uint64(q)<<k | x>>(q+1)&(1<<k-1)
}

func (r *bitReader) related(count uint64) uint64 {
	if r.bits(1) == 0 {
		return 0
	}
	if r.bits(1) == 0 {
		return count
	}
	return r.gamma()
}

// zigzag maps differences near zero, of either sign, to small numbers.
func zigzag(difference uint64) uint64 { return difference<<1 ^ uint64(int64(difference)>>63) }
func unzigzag(v uint64) uint64        { return v>>1 ^ -(v & 1) }
func bitLength(v uint64) uint         { return uint(bits.Len64(v)) }

// bucketWidths has each bucket's share of a whole one, in 256ths. It is less than 256 where a round bound splits a bucket.
var bucketWidths = func() (widths [hist.FineBuckets]uint64) {
	for i := range widths {
		widths[i] = 256
	}
	for i := hist.Index(1000); i < hist.Index(1e15); i++ {
		lo, hi := hist.Bounds(i)
		wholeLo, wholeHi := hist.Exponential(hist.Scale).Bounds(hist.Whole(i))
		widths[i] = uint64(max(256*(hi-lo+1)/(wholeHi-wholeLo+1), 1))
	}
	return widths
}()

// slope follows a histogram from bucket to bucket. Each field is a moving average.
type slope struct {
	density uint64 // the spans in a whole bucket, times 256
	miss    uint64 // the forecast's error, times 16
	gap     uint64 // the empty buckets between two others, times 16
}

func newSlope(first, last int, n uint64) slope {
	return slope{miss: 16, gap: uint64(last-first) << 4 / min(n, 64)}
}

// sparse reports whether most buckets are expected to be empty. Those are then skipped, not coded.
func (s *slope) sparse() bool          { return s.density < 256 }
func (s *slope) forecast(i int) uint64 { return (s.density*bucketWidths[i] + 1<<15) >> 16 }

func (s *slope) skipped(gap uint64) {
	s.gap += gap<<2 - s.gap>>2
	s.density >>= bitLength(gap)
}

func (s *slope) missed(by uint64) { s.miss += by<<2 - s.miss>>2 }

func (s *slope) saw(count, width uint64) {
	change := int64(count<<8-s.density*width>>8) >> 1
	if s.density <= 48<<8 { // small counts vary mostly by chance
		change >>= 1
	}
	s.density += uint64(change)
}

// histogram writes one of n spans. The last bucket's count follows from the others.
func (w *bitWriter) histogram(h hist.Histogram, n uint64) {
	first, last := int(h[0].Index), int(h[len(h)-1].Index)
	if w.bits(uint64(first), bucketBits); n > 1 {
		w.rice(uint64(last-first), 6)
	}
	s := newSlope(first, last, n)
	for i := first; i < last; i++ {
		if !s.sparse() {
			var count uint64
			if int(h[0].Index) == i {
				count, h = h[0].Count, h[1:]
			}
			miss := zigzag(count - s.forecast(i))
			w.rice(miss, bitLength(s.miss>>5))
			s.missed(miss)
			s.saw(count, bucketWidths[i])
			continue
		}
		if i > first {
			gap := int(h[0].Index) - i
			w.rice(uint64(gap), bitLength(s.gap>>5))
			if i += gap; i == last {
				break
			}
			s.skipped(uint64(gap))
		}
		w.rice(h[0].Count-1, 0)
		s.saw(h[0].Count, 256)
		h = h[1:]
	}
}

// histogram appends one of n spans to h.
func (r *bitReader) histogram(h hist.Histogram, n uint64) hist.Histogram {
	first := int(r.bits(bucketBits))
	last := first
	if n > 1 {
		last += int(min(r.rice(6), hist.FineBuckets))
	}
	if last >= hist.FineBuckets {
		r.bad = true
		return h
	}
	s := newSlope(first, last, n)
	for i := first; i < last; i++ {
		var count uint64
		if !s.sparse() {
			miss := r.rice(bitLength(s.miss >> 5))
			count = unzigzag(miss) + s.forecast(i)
			s.missed(miss)
			s.saw(count, bucketWidths[i])
		} else {
			if i > first {
				gap := min(r.rice(bitLength(s.gap>>5)), uint64(last-i))
				if i += int(gap); i == last {
					break
				}
				s.skipped(gap)
			}
			count = r.rice(0) + 1
			s.saw(count, 256)
		}
		if r.bad = r.bad || count >= n; count > 0 {
			h, n = append(h, hist.Bucket{Index: uint16(i), Count: count}), n-count
		}
	}
	return append(h, hist.Bucket{Index: uint16(last), Count: n})
}

// spread is how some spans are expected to fall into the steps of a block.
type spread struct {
	steps  []int    // those that may have any
	shares []uint64 // of each, in 2^-24
	extra  uint     // the bits by which the counts vary more than chance explains
}

// like expects the shares of counts, which add up to n.
func (s *spread) like(counts []uint64, n uint64) {
	s.steps, s.shares = s.steps[:0], s.shares[:0]
	for step, count := range counts {
		if count > 0 {
			share, _ := bits.Div64(min(count, n)>>40, count<<24, n)
			s.steps, s.shares = append(s.steps, step), append(s.shares, share)
		}
	}
}

func (s *spread) even(steps int) {
	s.steps, s.shares = s.steps[:0], s.shares[:0]
	for step := range steps {
		s.steps, s.shares = append(s.steps, step), append(s.shares, 1<<24/uint64(steps))
	}
}

// forecast returns how many of n spans are expected in s.steps[i].
func (s *spread) forecast(n uint64, i int) uint64 {
	return n>>24*s.shares[i] + (n&(1<<24-1)*s.shares[i]+1<<23)>>24
}

// few reports whether n spans are best written one by one.
func (s *spread) few(n uint64) bool { return n < (3*uint64(len(s.steps))+1)/2 }

func (s *spread) gapBits(n uint64) uint {
	return bitLength(uint64(uint32(len(s.steps))/uint32(n+1)) >> 1)
}
func (s *spread) missBits(n uint64) uint { return min(bitLength(n/uint64(len(s.steps)))/2+s.extra, 63) }

// split writes how n spans fall into the steps. The last step's count follows from the others.
func (w *bitWriter) split(n uint64, counts []uint64, s *spread) {
	switch {
	case len(s.steps) == 1:
	case n == 1:
		for i, step := range s.steps {
			if counts[step] > 0 {
				w.bits(uint64(i), bitLength(uint64(len(s.steps)-1)))
			}
		}
	case s.few(n):
		k, at := s.gapBits(n), 0
		for i, step := range s.steps {
			for range counts[step] {
				w.rice(uint64(i-at), k)
				at = i
			}
		}
	default:
		k := s.missBits(n)
		for i, step := range s.steps[:len(s.steps)-1] {
			w.rice(zigzag(counts[step]-s.forecast(n, i)), k)
		}
	}
}

// split reads how n spans fall into the steps, into counts that are zero.
func (r *bitReader) split(n uint64, counts []uint64, s *spread) {
	last := uint64(len(s.steps) - 1)
	switch {
	case last == 0:
		counts[s.steps[0]] = n
	case n == 1:
		at := r.bits(bitLength(last))
		counts[s.steps[min(at, last)]], r.bad = 1, r.bad || at > last
	case s.few(n):
		k, at := s.gapBits(n), uint64(0)
		for range n {
			at += r.rice(k)
			counts[s.steps[min(at, last)]]++
		}
		r.bad = r.bad || at > last
	default:
		k, left := s.missBits(n), n
		for i, step := range s.steps[:last] {
			counts[step] = unzigzag(r.rice(k)) + s.forecast(n, i)
			r.bad = r.bad || counts[step] > left
			left -= counts[step]
		}
		counts[s.steps[last]] = left
	}
}
