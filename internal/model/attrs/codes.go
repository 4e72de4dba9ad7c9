package attrs

import (
	"math/bits"
	"unsafe"

	"tracefold/internal/span"
)

// hashTable maps hashes to small values, with one cache miss for each look-up.
type hashTable[T any] struct {
	entries []hashEntry[T]
	used    int
}

type hashEntry[T any] struct {
	hash  uint64 // odd; 0 in a free entry
	value T
}

func newHashTable[T any]() hashTable[T] { return hashTable[T]{entries: make([]hashEntry[T], 64)} }

// home is the entry at which the search for a hash starts.
func (t *hashTable[T]) home(hash uint64) *hashEntry[T] {
	return &t.entries[int(hash>>32)&(len(t.entries)-1)]
}

// find returns the entry of a hash, or the free one where it belongs.
func (t *hashTable[T]) find(hash uint64) *hashEntry[T] {
	for i := int(hash >> 32); ; i++ {
		if e := &t.entries[i&(len(t.entries)-1)]; e.hash == hash|1 || e.hash == 0 {
			return e
		}
	}
}

// insert adds a hash that is not in the table, and returns its value.
func (t *hashTable[T]) insert(hash uint64) *T {
	if t.used++; 8*t.used > 5*len(t.entries) {
		old := t.entries
		t.entries = make([]hashEntry[T], 2*len(old))
		for _, e := range old {
			if e.hash != 0 {
				*t.find(e.hash) = e
			}
		}
	}
	e := t.find(hash)
	e.hash = hash | 1
	return &e.value
}

func (t *hashTable[T]) bytes() int { return len(t.entries) * int(unsafe.Sizeof(hashEntry[T]{})) }

// codes numbers the values and bundles that a Fitter's logs refer to. They are
// shared by all services, so the common ones stay in the CPU's cache.
type codes struct {
	byHash  hashTable[uint32]
	items   []item // by code
	layouts hashTable[layout]
	bundles []bundle
	steady  []*span.Pair
	keys    map[uint64]steadiness
	held    int // bytes of the pairs and resources that these keep alive
}

// item is a value of an attribute, or a resource.
type item struct {
	pair     *span.Pair
	resource *span.Resource
}

// bundle is a class and its steady values: those that its spans have had so far,
// each at the same place. A log leaves them out. When a span lacks one, the class
// goes on with a smaller bundle.
type bundle struct {
	op       uint64
	hash     uint64 // of the class and the values; the lowest bit is the status
	from, to uint32 // in codes.steady
}

// layout is how to recognise a class's current bundle.
type layout struct {
	places  uint64 // a bit for each attribute that is steady
	sum     uint64 // of their hashes
	bundle  uint32
	service uint32
}

// steadiness is how often a key was put in a new class's bundle, and how often it left one.
type steadiness struct{ tried, failed int32 }

// A bundle's code shares 32 bits with a cell.
const (
	cellWidth  = 12
	maxBundles = 1 << (32 - cellWidth)
)

// reset forgets all codes, but not which keys vary.
func (c *codes) reset() {
	if c.keys == nil || len(c.keys) > 1024 {
		c.keys = map[uint64]steadiness{}
	}
	*c = codes{byHash: newHashTable[uint32](), layouts: newHashTable[layout](), keys: c.keys}
}

func (c *codes) bytes() int64 {
	return int64(c.byHash.bytes() + c.layouts.bytes() + 16*cap(c.items) + 24*cap(c.bundles) + 8*cap(c.steady) + 32*len(c.keys) + c.held)
}

func pairBytes(p *span.Pair) int { return 64 + len(p.Value) }

func (c *codes) add(hash uint64, it item) uint32 {
	if it.pair != nil {
		c.held += pairBytes(it.pair)
	} else {
		for _, p := range it.resource.Attrs {
			c.held += pairBytes(p) / 2 // most are in other resources too
		}
	}
	code := uint32(len(c.items))
	c.items, *c.byHash.insert(hash) = append(c.items, it), code
	return code
}

// matches reports whether attrs has the layout's steady values.
func (l *layout) matches(attrs []span.Attr) bool {
	if bits.Len64(l.places) > len(attrs) {
		return false
	}
	var sum uint64
	for rest := l.places; rest != 0; rest &= rest - 1 {
		sum += attrs[bits.TrailingZeros64(rest)].Hash
	}
	return sum == l.sum
}

// firstPlaces returns the attributes of a class's first span that are worth trying as steady.
func (c *codes) firstPlaces(attrs []span.Attr) (places uint64) {
	for i, a := range attrs[:min(len(attrs), 64)] {
		if s := c.keys[a.KeyHash]; s.failed < 16 || 8*s.failed < s.tried {
			c.keys[a.KeyHash] = steadiness{s.tried + 1, s.failed}
			c.held += pairBytes(a.Pair) / 8 // most are in other bundles too
			places |= 1 << i
		}
	}
	return places
}

// keptPlaces returns the layout's places at which attrs has the steady value.
func (c *codes) keptPlaces(l *layout, attrs []span.Attr) (places uint64) {
	rest := l.places
	for _, p := range c.steady[c.bundles[l.bundle].from:c.bundles[l.bundle].to] {
		if i := bits.TrailingZeros64(rest); i < len(attrs) && attrs[i].Hash == p.Hash {
			places |= 1 << i
		} else {
			s := c.keys[p.KeyHash]
			c.keys[p.KeyHash] = steadiness{s.tried, s.failed + 1}
		}
		rest &= rest - 1
	}
	return places
}

// rebundle gives a layout a new bundle: the span's attributes at places.
func (c *codes) rebundle(l *layout, n *Node, status uint8, places uint64) {
	b := bundle{op: n.Op, from: uint32(len(c.steady))}
	l.places, l.sum, l.bundle = places, 0, uint32(len(c.bundles))
	for ; places != 0; places &= places - 1 {
		p := n.Span.Attrs[bits.TrailingZeros64(places)].Pair
		c.steady, l.sum = append(c.steady, p), l.sum+p.Hash
	}
	b.to, b.hash = uint32(len(c.steady)), (mix(n.Op)+l.sum)<<1|uint64(status)
	c.bundles = append(c.bundles, b)
}
