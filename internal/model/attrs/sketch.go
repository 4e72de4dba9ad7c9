package attrs

import (
	"math"
	"math/bits"
)

// sketch estimates a number of distinct values to about 13% (HyperLogLog).
type sketch [64]uint8

// rank is 1 for half of all digests, 2 for a quarter, and so on.
func rank(digest uint32) int { return bits.LeadingZeros64(mix(uint64(digest)+1)|63) + 1 }

func (s *sketch) add(digest uint32) {
	at := mix(uint64(digest)+1) & 63
	s[at] = max(s[at], uint8(rank(digest)))
}

func (s *sketch) merge(other []byte) {
	for i, r := range other {
		s[i] = max(s[i], r)
	}
}

func (s *sketch) estimate() uint32 {
	const m = float64(len(s))
	var sum, empty float64
	for _, r := range s {
		sum += math.Ldexp(1, -int(r))
		if r == 0 {
			empty++
		}
	}
	e := 0.709 * m * m / sum
	if e < 2.5*m && empty > 0 {
		e = m * math.Log(m/empty)
	}
	return uint32(min(e+0.5, math.MaxInt32))
}
