// Package dedup is the duplicate index: the fingerprints of everything that a
// shard has counted, in memory for windows that are not yet committed and in
// immutable files for those that are.
//
// Fingerprints are grouped by the span's own end time. A resend has the end
// time of its original, so fresh spans fall in groups that old files lack and
// cost no read.
package dedup

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"tracefold/internal/base/reuse"
)

// Group is a bucket of end times. Buckets are 4.3 s wide and repeat every 73
// minutes, so that wild clocks cannot multiply them.
type Group uint16

const (
	timeGroups = 1024
	// Profiles is the group of all profiles, whose identity need not fix their time.
	Profiles Group = timeGroups
	groups         = timeGroups + 1
)

// GroupOf returns the group of a span with the given uncorrected end time.
func GroupOf(end int64) Group { return Group(uint64(end) >> 32 % timeGroups) }

// set holds the fingerprints of one window, in the order that they came. A span can only be a duplicate of
// one that is here if its trace is here too, so most need no look-up: only a trace that comes again has its spans indexed.
type set struct {
	window int64 // once it is sealed
	pages  []*page
	n      int
	traces table[stretch]  // by the hash of a trace's id: its first spans, or none once they are indexed
	index  table[struct{}] // by Key.hash
	draft  draft
}

const pageKeys = 1 << 12

type page struct {
	fingerprints [pageKeys]uint64
	groups       [pageKeys]Group
}

// stretch is some consecutive fingerprints of a set.
type stretch struct{ from, to uint32 }

func (k Key) hash() uint64 { return max(k.Fingerprint+uint64(k.Group)*0x9e3779b97f4a7c15, 1) }

func (s *set) append(k Key) {
	at := uint(s.n) % pageKeys
	if at == 0 {
		s.pages = append(s.pages, new(page))
	}
	p := s.pages[len(s.pages)-1]
	p.fingerprints[at], p.groups[at] = k.Fingerprint, k.Group
	s.n++
}

// recall reports whether the set has spans of a trace, and if so makes sure that they are indexed.
func (s *set) recall(trace uint64) bool {
	first := s.traces.find(trace)
	if first == nil {
		return false
	}
	for ; first.from < first.to; first.from++ {
		p, at := s.pages[first.from/pageKeys], first.from%pageKeys
		s.index.add(Key{p.groups[at], p.fingerprints[at]}.hash())
	}
	return true
}

// A bucket is the fingerprints of one group that have the same top bits. It fits the cache.
const bucketBits = 5

func (p *page) bucket(i int) int {
	return int(p.groups[i])<<bucketBits + int(p.fingerprints[i]>>(64-bucketBits))
}

// sorted calls fn with each group that has fingerprints among the first n of some pages, and those in rising order.
// They are valid only during the call. It sorts a few groups at a time, so as to need little memory.
func sorted(pages []*page, n int, fn func(g Group, fingerprints []uint64)) {
	starts := make([]int, groups<<bucketBits+1)
	lowest, highest := make([]Group, len(pages)), make([]Group, len(pages))
	for k, p := range pages {
		used := p.groups[:min(n-k*pageKeys, pageKeys)]
		lowest[k], highest[k] = slices.Min(used), slices.Max(used)
		for i := range used {
			starts[p.bucket(i)+1]++
		}
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	start := func(g Group) int { return starts[int(g)<<bucketBits] }
	next := slices.Clone(starts)
	var some []uint64
	var sorter sorter
	for from, to := Group(0), Group(0); from < groups; from = to {
		for to++; to < groups && start(to+1)-start(from) <= n/4; {
			to++
		}
		base := start(from)
		some = reuse.Resize(some, start(to)-base)
		for k, p := range pages {
			if lowest[k] >= to || highest[k] < from {
				continue
			}
			for i, g := range p.groups[:min(n-k*pageKeys, pageKeys)] {
				if g-from < to-from {
					at := &next[p.bucket(i)]
					some[*at-base] = p.fingerprints[i]
					*at++
				}
			}
		}
		for g := from; g < to; g++ {
			if start(g) == start(g+1) {
				continue
			}
			for b := int(g) << bucketBits; b < int(g+1)<<bucketBits; b++ {
				sorter.sort(some[starts[b]-base:starts[b+1]-base], bucketBits)
			}
			fn(g, some[start(g)-base:start(g+1)-base])
		}
	}
}

// sorter sorts hashes.
type sorter struct {
	next []uint32
	copy []uint64
}

// sort sorts hashes that have so many top bits in common. It deals them out by their next bits, which leaves few out of order.
func (s *sorter) sort(hashes []uint64, common int) {
	const few = 32
	if len(hashes) < few {
		slices.Sort(hashes)
		return
	}
	width := bits.Len(uint(2 * len(hashes)))
	s.next, s.copy = reuse.Zeroed(s.next, 1<<width), append(s.copy[:0], hashes...)
	next, shift := s.next, (64-width)&63
	for _, h := range hashes {
		next[h<<(common&63)>>shift]++
	}
	var sum, most uint32
	for i, n := range next {
		next[i], sum, most = sum, sum+n, max(most, n)
	}
	if most > few { // they are no hashes
		slices.Sort(hashes)
		return
	}
	for _, h := range s.copy {
		at := &next[h<<(common&63)>>shift]
		hashes[*at] = h
		*at++
	}
	for i := 1; i < len(hashes); i++ {
		for j := i; j > 0 && hashes[j-1] > hashes[j]; j-- {
			hashes[j-1], hashes[j] = hashes[j], hashes[j-1]
		}
	}
}

// table is a hash table whose keys are not zero. It is faster than a map, as its cache misses can be made to overlap.
type table[V any] struct {
	slots []entry[V]
	n     int
}

type entry[V any] struct {
	value V
	key   uint64
}

// multiplier is random, so that no sender can aim at one run of slots.
var multiplier = rand.Uint64() | 1

// home is the first slot that may hold a key.
func (t *table[V]) home(key uint64) int {
	high, low := bits.Mul64(key, multiplier)
	home, _ := bits.Mul64(high^low, uint64(len(t.slots)))
	return int(home)
}

// slot returns the slot of a key, or the free one where it belongs.
func (t *table[V]) slot(key uint64) *entry[V] {
	for at := t.home(key); ; at = (at + 1) & (len(t.slots) - 1) {
		if e := &t.slots[at]; e.key == key || e.key == 0 {
			return e
		}
	}
}

// find returns a key's value, or nil.
func (t *table[V]) find(key uint64) *V {
	if t.n > 0 {
		if e := t.slot(key); e.key != 0 {
			return &e.value
		}
	}
	return nil
}

// add returns a key's value, which is zero if the key is new.
func (t *table[V]) add(key uint64) *V {
	if old := t.slots; t.n >= len(old)/8*5 {
		t.slots = make([]entry[V], max(2*len(old), 16))
		for _, e := range old {
			if e.key != 0 {
				*t.slot(e.key) = e
			}
		}
	}
	e := t.slot(key)
	if e.key == 0 {
		e.key = key
		t.n++
	}
	return &e.value
}
