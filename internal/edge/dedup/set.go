package dedup

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// set holds the latest fingerprints of the open window, in the order that they came. A span can only be a duplicate of
// one that is here if its trace is here too, so most need no look-up: only a trace that comes again has its spans indexed.
type set struct {
	pages  []*page
	n      int
	traces table[stretch]     // by the hash of a trace's id: its first spans, or none once they are indexed
	index  table[uint32]      // by hash: see Key.rest
	ends   Ticks              // of the whole window
	last   Tick               // of the last that came
	some   []span.Fingerprint // the memory of sorted
}

const pageKeys = 1 << 12

type page struct {
	hashes [pageKeys]uint64
	checks [pageKeys]uint16
	groups [pageKeys]Group
}

func (p *page) fingerprint(i int) span.Fingerprint {
	return span.Fingerprint{Hash: p.hashes[i], Check: p.checks[i]}
}

// stretch is some consecutive fingerprints of a set.
type stretch struct{ from, to uint32 }

func (s *set) append(k Key) {
	at := uint(s.n) % pageKeys
	if at == 0 {
		if s.pages = slices.Grow(s.pages, 1)[:len(s.pages)+1]; s.pages[len(s.pages)-1] == nil {
			s.pages[len(s.pages)-1] = new(page)
		}
	}
	p := s.pages[len(s.pages)-1]
	p.hashes[at], p.checks[at], p.groups[at] = k.fingerprint.Hash, k.fingerprint.Check, k.group
	if s.n == 0 || k.tick != s.last {
		s.ends, s.last = s.ends.add(k.tick), k.tick
	}
	s.n++
}

// empty forgets all but the ends, and keeps the memory that the next fingerprints will probably need.
func (s *set) empty() {
	clear(s.traces.slots)
	s.pages, s.n, s.traces.n, s.index = s.pages[:0], 0, 0, table[uint32]{}
}

// weight is about the most memory that the fingerprints need, given how tables grow.
func (s *set) weight() int64 { return int64(12*s.n + 48*(s.traces.n+s.index.n)) }

// bytes is the memory that the set holds.
func (s *set) bytes() int64 {
	return int64(12*pageKeys*cap(s.pages) + 16*(len(s.traces.slots)+len(s.index.slots)+cap(s.some)))
}

// rest is what the index has under a key's hash.
func (k Key) rest() uint32 { return uint32(k.group)<<16 | uint32(k.fingerprint.Check) }

// has reports whether k is indexed.
func (s *set) has(k Key) bool {
	t := &s.index
	for at := t.home(k.fingerprint.Hash); t.n > 0 && t.slots[at].key != 0; at = (at + 1) & (len(t.slots) - 1) {
		if t.slots[at] == (entry[uint32]{k.rest(), k.fingerprint.Hash}) {
			return true
		}
	}
	return false
}

func (s *set) addToIndex(k Key) { s.index.insert(entry[uint32]{k.rest(), k.fingerprint.Hash}) }

// recall reports whether the set has spans of a trace, and if so makes sure that they are indexed.
func (s *set) recall(trace uint64) bool {
	first := s.traces.find(trace)
	if first == nil {
		return false
	}
	for ; first.from < first.to; first.from++ {
		p, at := s.pages[first.from/pageKeys], first.from%pageKeys
		s.addToIndex(Key{fingerprint: p.fingerprint(int(at)), group: p.groups[at]})
	}
	return true
}

// A bucket is the fingerprints of one group that have the same top bits. It fits the cache.
const bucketBits = 5

func (p *page) bucket(i int) int {
	return int(p.groups[i])<<bucketBits + int(p.hashes[i]>>(64-bucketBits))
}

// sorted calls fn with each group that has fingerprints, and those in rising order.
// They are valid only during the call. It sorts a few groups at a time, so as to need little memory.
func (s *set) sorted(fn func(g Group, fingerprints []span.Fingerprint)) {
	pages, n := s.pages, s.n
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
	var sorter sorter
	for from, to := Group(0), Group(0); from < groups; from = to {
		for to++; to < groups && start(to+1)-start(from) <= n/4; {
			to++
		}
		base := start(from)
		s.some = reuse.Resize(s.some, start(to)-base)
		some := s.some
		for k, p := range pages {
			if lowest[k] >= to || highest[k] < from {
				continue
			}
			for i, g := range p.groups[:min(n-k*pageKeys, pageKeys)] {
				if g-from < to-from {
					at := &next[p.bucket(i)]
					some[*at-base] = p.fingerprint(i)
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

func byHash(a, b span.Fingerprint) int { return cmp.Compare(a.Hash, b.Hash) }

// sorter sorts fingerprints by their hashes.
type sorter struct {
	next []uint32
	copy []span.Fingerprint
}

// sort sorts hashes that have so many top bits in common. It deals them out by their next bits, which leaves few out of order.
func (s *sorter) sort(hashes []span.Fingerprint, common int) {
	const few = 32
	if len(hashes) < few {
		slices.SortFunc(hashes, byHash)
		return
	}
	width := bits.Len(uint(2 * len(hashes)))
	s.next, s.copy = reuse.Zeroed(s.next, 1<<width), append(s.copy[:0], hashes...)
	next, shift := s.next, (64-width)&63
	for _, h := range hashes {
		next[h.Hash<<(common&63)>>shift]++
	}
	var sum, most uint32
	for i, n := range next {
		next[i], sum, most = sum, sum+n, max(most, n)
	}
	if most > few { // they are no hashes
		slices.SortFunc(hashes, byHash)
		return
	}
	for _, h := range s.copy {
		at := &next[h.Hash<<(common&63)>>shift]
		hashes[*at] = h
		*at++
	}
	for i := 1; i < len(hashes); i++ {
		for j := i; j > 0 && hashes[j-1].Hash > hashes[j].Hash; j-- {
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

// find returns the value of a key that was inserted once, or nil.
func (t *table[V]) find(key uint64) *V {
	for at := t.home(key); t.n > 0 && t.slots[at].key != 0; at = (at + 1) & (len(t.slots) - 1) {
		if e := &t.slots[at]; e.key == key {
			return &e.value
		}
	}
	return nil
}

// insert adds an entry, beside any others with its key.
func (t *table[V]) insert(e entry[V]) {
	if old := t.slots; t.n >= len(old)/8*5 {
		t.slots, t.n = make([]entry[V], max(2*len(old), 16)), 0
		for _, e := range old {
			if e.key != 0 {
				t.insert(e)
			}
		}
	}
	at := t.home(e.key)
	for t.slots[at].key != 0 {
		at = (at + 1) & (len(t.slots) - 1)
	}
	t.slots[at] = e
	t.n++
}
