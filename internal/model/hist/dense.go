package hist

import "slices"

// Dense is a histogram that counts every bucket of a stretch, so adding to it needs no search.
// The zero value is empty.
type Dense struct {
	first  int
	counts []uint64
}

// Stretch returns the counts of the buckets from lo up to hi, to add to.
func (d *Dense) Stretch(lo, hi int) []uint64 {
	if len(d.counts) == 0 {
		d.first, d.counts = lo, append(d.counts, make([]uint64, hi-lo)...)
	} else if end := d.first + len(d.counts); lo < d.first || hi > end {
		const room = 1 << Scale // an octave
		first := d.first
		if lo < first {
			first = max(lo-room, 0)
		}
		if hi > end {
			end = hi + room
		}
		counts := make([]uint64, end-first)
		copy(counts[d.first-first:], d.counts)
		d.first, d.counts = first, counts
	}
	return d.counts[lo-d.first : hi-d.first]
}

// Add adds a histogram.
func (d *Dense) Add(h Histogram) {
	if len(h) == 0 {
		return
	}
	lo := h[0].Index
	counts := d.Stretch(int(lo), int(h[len(h)-1].Index)+1)
	for _, b := range h {
		counts[b.Index-lo] += b.Count
	}
}

// Bytes is the memory that d takes.
func (d *Dense) Bytes() int64 { return 8 * int64(cap(d.counts)) }

// Take returns the buckets, in the memory of buf, and leaves d empty.
func (d *Dense) Take(buf Histogram) Histogram {
	n := 0
	for _, count := range d.counts {
		n += int(min(count, 1))
	}
	h := slices.Grow(buf[:0], n+1)[:n+1]
	n = 0
	for i, count := range d.counts { // without a branch, which could not be predicted
		h[n] = Bucket{uint16(d.first + i), count}
		n += int(min(count, 1))
	}
	d.counts = d.counts[:0]
	return h[:n]
}
