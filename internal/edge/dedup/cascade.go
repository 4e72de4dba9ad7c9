package dedup

import (
	"math/bits"
	"slices"
)

// Cascade tells exactly which of two known sets of hashes has a given one. Its answer for any other hash is arbitrary.
//
// It is a cascade of Bloom filters. Each level has the smaller set, and so rules out about half of the other.
// For k hashes against n more it takes about k * (1.44 * log2(n/k) + 4.3) bits. The zero value answers no to all.
type Cascade []level

// level is a byte that is 1 if it has the "yes" set, and then the filter's bits. It has none if its set is empty.
type level []byte

// NewCascade returns the cascade for which Has is true of yes and false of no. A hash that is in both counts as no. It overwrites both lists.
func NewCascade(yes, no []uint64) (c Cascade) {
	sets := [2][]uint64{no, without(yes, no)}
	for len(sets[1]) > 0 {
		side := 0
		if len(sets[1]) < len(sets[0]) {
			side = 1
		}
		l := make(level, 1+(len(sets[side])*13/9+7)/8)
		l[0] = byte(side)
		if c = append(c, l); len(sets[side]) == 0 {
			break
		}
		depth := len(c) - 1
		for _, hash := range sets[side] {
			at := l.place(hash, depth)
			l[1+at/8] |= 1 << (at % 8)
		}
		sets[1-side] = slices.DeleteFunc(sets[1-side], func(hash uint64) bool { return !l.mayHave(hash, depth) })
	}
	return c
}

// without returns the distinct hashes of yes that are not in no.
func without(yes, no []uint64) []uint64 {
	slices.Sort(yes)
	slices.Sort(no)
	return slices.DeleteFunc(slices.Compact(yes), func(hash uint64) bool {
		for len(no) > 0 && no[0] < hash {
			no = no[1:]
		}
		return len(no) > 0 && no[0] == hash
	})
}

// Has reports whether a hash of either set is of the "yes" set.
func (c Cascade) Has(hash uint64) bool {
	for depth, l := range c {
		if len(l) > 0 && !l.mayHave(hash, depth) {
			return l[0] == 0
		}
	}
	return false
}

// Bytes is the size of c.
func (c Cascade) Bytes() (n int) {
	for _, l := range c {
		n += len(l)
	}
	return n
}

func (l level) mayHave(hash uint64, depth int) bool {
	at := l.place(hash, depth)
	return len(l) > 1 && l[1+at/8]>>(at%8)&1 != 0
}

// place is part of the stored format.
func (l level) place(hash uint64, depth int) uint64 {
	high, low := bits.Mul64(hash+uint64(depth)*0x9e3779b97f4a7c15, 0xd6e8feb86659fd93)
	at, _ := bits.Mul64((high^low)*0x9e3779b97f4a7c15, uint64(len(l)-1)*8)
	return at
}
