package sums

import (
	"math/bits"
	"slices"
	"sort"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
)

// keySet is the prefixes of some keys.
type keySet struct {
	sorted []uint64
	// keyFilter has a bit for each value of a prefix's top bits. Reading it in order costs no cache misses.
	keyFilter []uint64
	shift     int
}

// newKeySet takes over a list of prefixes in any order.
func newKeySet(prefixes []uint64) *keySet {
	width := min(bits.Len(uint(64*len(prefixes)+64)), 28)
	s := &keySet{slices.Compact(stitch.SortPrefixes(prefixes)), make([]uint64, 1<<width/64), stitch.PrefixBits - width}
	for _, prefix := range s.sorted {
		s.keyFilter[prefix>>s.shift/64] |= 1 << (prefix >> s.shift % 64)
	}
	return s
}

func keySetOf(keys []stitch.Key) *keySet {
	prefixes := make([]uint64, len(keys))
	for i, key := range keys {
		prefixes[i] = key.Prefix()
	}
	return newKeySet(prefixes)
}

// in returns the places of the set's prefixes in a column that is in order. Either may be far the longer.
func (s *keySet) in(column []byte) (places []int) {
	const far = 256 // times as long
	n, rest := len(column)/stitch.PrefixBytes, s.sorted
	for i := 0; i < n && len(rest) > 0; i++ {
		if n > far*len(s.sorted) {
			if i += sort.Search(n-i, func(step int) bool { return stitch.PrefixAt(column, i+step) >= rest[0] }); i == n {
				break
			}
		}
		prefix := stitch.PrefixAt(column, i)
		if n <= far*len(s.sorted) && s.keyFilter[prefix>>s.shift/64]>>(prefix>>s.shift%64)&1 == 0 {
			continue
		}
		reach := 1
		for reach < len(rest) && rest[reach-1] < prefix {
			reach *= 4
		}
		at, found := slices.BinarySearch(rest[:min(reach, len(rest))], prefix)
		if rest = rest[at:]; found {
			places = append(places, i)
		}
	}
	return places
}

// groupSet is the groupHash of some groups. The zero value is empty.
type groupSet struct {
	hashes    reuse.Numbers
	keyFilter [1 << 10]uint64
	len       int
	expected  int // how many it makes room for at first
}

// add reports whether the hash is new.
func (s *groupSet) add(hash uint32) bool {
	if s.len == 0 {
		s.hashes.Reset(s.expected)
	}
	if s.hashes.Add(uint64(hash), uint32(s.len)+1) <= uint32(s.len) {
		return false
	}
	s.keyFilter[hash>>22] |= 1 << (hash % 64)
	s.len++
	return true
}

func (s *groupSet) has(hash uint32) bool {
	return s.keyFilter[hash>>22]>>(hash%64)&1 == 1 && s.hashes.Find(uint64(hash)) != 0
}
