package hist

import (
	"encoding/binary"
	"slices"

	"tracefold/internal/base/codec"
)

// Bucket counts the durations of one bucket.
type Bucket struct {
	Index uint16
	Count uint64
}

// Histogram is the buckets that are not empty, in rising order. Nil is an empty histogram.
type Histogram []Bucket

// Count is the number of durations.
func (h Histogram) Count() (n uint64) {
	for _, b := range h {
		n += b.Count
	}
	return n
}

// Sum estimates the total of the durations, in nanoseconds.
func (h Histogram) Sum() (ns float64) {
	for _, b := range h {
		ns += float64(Value(b.Index)) * float64(b.Count)
	}
	return ns
}

// Quantile returns the nearest-rank quantile in nanoseconds, or 0 if h is empty.
func (h Histogram) Quantile(q float64) int64 {
	wanted := rank(q, h.Count())
	var seen uint64
	for i, b := range h {
		if seen += b.Count; seen >= wanted || i == len(h)-1 {
			return Value(b.Index)
		}
	}
	return 0
}

// Add returns h with count more in a bucket. Like append, it may reuse the memory of h.
func (h Histogram) Add(index uint16, count uint64) Histogram {
	lo, hi := 0, len(h)
	for lo < hi {
		if mid := (lo + hi) / 2; h[mid].Index < index {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	if lo < len(h) && h[lo].Index == index {
		h[lo].Count += count
		return h
	}
	return slices.Insert(h, lo, Bucket{index, count})
}

// Merge returns h plus other. Like append, it may reuse the memory of h. It does not keep other.
func (h Histogram) Merge(other Histogram) Histogram {
	if len(h) == 0 {
		return append(h, other...)
	}
	i, added := 0, 0
	for _, b := range other {
		for i < len(h) && h[i].Index < b.Index {
			i++
		}
		if i == len(h) || h[i].Index != b.Index {
			added++
		} else {
			h[i].Count += b.Count
		}
	}
	i = len(h) - 1
	h = append(h, make(Histogram, added)...)
	for to, j := len(h)-1, len(other)-1; to > i; to-- {
		switch {
		case i >= 0 && h[i].Index > other[j].Index:
			h[to] = h[i]
			i--
		case i >= 0 && h[i].Index == other[j].Index:
			h[to] = h[i]
			i--
			j--
		default:
			h[to] = other[j]
			j--
		}
	}
	return h
}

// Append appends h to dst as varints.
func (h Histogram) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(h)))
	next := uint16(0)
	for _, later := range [...]bool{false, true} { // so that codes rise
		for _, b := range h {
			code := Code(b.Index)
			if code >= wholes != later {
				continue
			}
			// One byte holds a gap under 16 with a count under 8.
			dst = binary.AppendUvarint(dst, uint64(code-next)<<3|(min(b.Count, 8)&7))
			if b.Count >= 8 {
				dst = binary.AppendUvarint(dst, b.Count-8)
			}
			next = code + 1
		}
	}
	return dst
}

// Read reads what Append wrote, into the memory of buf.
func Read(r *codec.Reader, buf Histogram) Histogram {
	h, next := buf[:0], uint64(0)
	for range r.Count() {
		v := r.Uvarint()
		code, count := next+v>>3, v&7
		if count == 0 {
			count = 8 + r.Uvarint()
		}
		if code >= FineBuckets || count == 0 {
			r.Fail("bad histogram bucket")
			return h[:0]
		}
		if next = code + 1; code < wholes {
			h = append(h, Bucket{FromCode(uint16(code)), count})
		} else {
			h = h.Add(FromCode(uint16(code)), count)
		}
	}
	return h
}
