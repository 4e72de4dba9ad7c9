package group

import (
	"math/bits"

	"tracefold/internal/base/reuse"
)

// set is small numbers, a bit for each. It puts them in order for less than sorting does.
type set []uint64

// upTo makes room in an empty set for the numbers under n, and returns just that part.
func (s *set) upTo(n int) set {
	*s = reuse.Extend(*s, n/64+1)
	return (*s)[:n/64+1]
}

func (s set) add(n uint32) { s[n/64] |= 1 << (n % 64) }

// drain yields all numbers in rising order, and removes them.
func (s set) drain(yield func(int) bool) {
	for i, word := range s {
		for s[i] = 0; word != 0; word &= word - 1 {
			yield(64*i + bits.TrailingZeros64(word))
		}
	}
}
