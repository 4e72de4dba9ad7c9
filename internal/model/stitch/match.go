package stitch

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A column is a list of prefixes, of keys or of traces, in any order.

// PrefixBytes is the size of each.
const PrefixBytes = PrefixBits / 8

// AppendPrefix appends a prefix to a column.
func AppendPrefix(column []byte, prefix uint64) []byte {
	return append(binary.LittleEndian.AppendUint32(column, uint32(prefix)), byte(prefix>>32))
}

// PrefixAt returns one of a column's prefixes.
func PrefixAt(column []byte, i int) uint64 {
	b := column[i*PrefixBytes:]
	return uint64(b[4])<<32 | uint64(binary.LittleEndian.Uint32(b))
}

// KeyFilter has a bit for each value of some bits of a prefix. It passes those that were added, and about one in 30 of the others.
type KeyFilter struct {
	words []uint64
	shift uint8
}

// newKeyFilter returns one for so many prefixes, which goes by their top or their low bits.
func newKeyFilter(prefixes int, top bool) KeyFilter {
	width := min(bits.Len(uint(20*prefixes+64)), 28)
	return KeyFilter{make([]uint64, 1<<width/64), uint8(PrefixBits-width) * uint8(bit(top))}
}

func (s KeyFilter) word(prefix uint64) *uint64 {
	return &s.words[prefix>>(s.shift%64)/64&uint64(len(s.words)-1)]
}

func (s KeyFilter) add(prefix uint64) { *s.word(prefix) |= 1 << (prefix >> (s.shift % 64) % 64) }

// Passes reports whether a prefix may have been added.
func (s KeyFilter) Passes(prefix uint64) bool {
	return *s.word(prefix)>>(prefix>>(s.shift%64)%64)&1 == 1
}

// KeyFilterOf returns a key filter of the prefixes in some asks.
func KeyFilterOf(asks []Ask) (KeyFilter, error) {
	const leastBytes = 3 // of a step
	size := 0
	for _, ask := range asks {
		size += len(ask.Steps)
	}
	s := newKeyFilter(size/leastBytes, true)
	return s, eachAsked(asks, func(prefix, _ uint64) { s.add(prefix) })
}

// Match returns the places in a column of the prefixes that some asks of one kind have. It also returns a list, in
// order, of all that they ask with those prefixes, and a little more.
// Both sides are millions and few match, so each is sifted by the other, and only what is left is sorted.
func Match(column []byte, asks []Ask) (places []int, asked []uint64, _ error) {
	n := len(column) / PrefixBytes
	if len(asks) == 0 {
		return nil, nil, nil
	}
	byTop, byLow, shift := newKeyFilter(n, true), newKeyFilter(n, false), asks[0].shift()
	for i := range n {
		byTop.add(PrefixAt(column, i))
	}
	for i := range n {
		byLow.add(PrefixAt(column, i))
	}
	err := eachAsked(asks, func(prefix, whole uint64) {
		if byTop.Passes(prefix) && byLow.Passes(prefix) {
			asked = append(asked, whole)
		}
	})
	slices.Sort(asked)
	asked = slices.Compact(asked)
	left := newKeyFilter(len(asked), false)
	for _, whole := range asked {
		left.add(Mix(whole >> shift))
	}
	for i := range n {
		if prefix := PrefixAt(column, i); left.Passes(Mix(prefix)) {
			if at, _ := slices.BinarySearch(asked, prefix<<shift); at < len(asked) && asked[at]>>shift == prefix {
				places = append(places, i)
			}
		}
	}
	return places, asked, err
}

// SortPrefixes returns some prefixes in order. It may use up the list.
func SortPrefixes(prefixes []uint64) []uint64 {
	const digit = 10
	if len(prefixes) < 1<<digit {
		slices.Sort(prefixes)
		return prefixes
	}
	spare := make([]uint64, len(prefixes))
	for shift := 0; shift < PrefixBits; shift += digit {
		var next [1 << digit]int
		for _, p := range prefixes {
			next[p>>shift%(1<<digit)]++
		}
		from := 0
		for d, n := range next {
			next[d], from = from, from+n
		}
		for _, p := range prefixes {
			d := p >> shift % (1 << digit)
			spare[next[d]] = p
			next[d]++
		}
		prefixes, spare = spare, prefixes
	}
	return prefixes
}
