package attrs

import (
	"math"
	"math/bits"
)

// sketch estimates a number of distinct values to about 13% (HyperLogLog).
type sketch [64]uint8

func (s *sketch) add(digest uint32) {
	s[digest%64] = max(s[digest%64], uint8(bits.LeadingZeros32(digest|63)+1))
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
