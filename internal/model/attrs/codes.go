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

// reset empties the table, and keeps its memory unless that is a lot to clear.
func (t *hashTable[T]) reset() {
	if len(t.entries) == 0 || len(t.entries) > 4096 {
		t.entries = make([]hashEntry[T], 4096)
	}
	clear(t.entries)
	t.used = 0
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
	held    int    // bytes of the pairs and resources that these keep alive
	touched uint64 // a sum of loads that are made only to fill the cache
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
	status   uint8
	from, to uint32 // in codes.steady
}

// layout is how to recognise a class's current bundle.
type layout struct {
	places  uint64 // a bit for each attribute that is steady
	sum     uint64 // of their addresses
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

// touch loads what a Fitter will look up for some spans, so that the cache misses overlap.
func (c *codes) touch(nodes []Node) {
	var sum uint64
	for i := range nodes {
		sum += c.layouts.home(classHash(&nodes[i])).hash
		if r := nodes[i].Span.Resource; r != nil {
			sum += c.byHash.home(r.Hash).hash
		}
	}
	c.touched = sum
}

// touchItems does the same for the text of some items and bundles.
func (c *codes) touchItems(items, bundles []uint32) {
	touch := func(p *span.Pair) {
		if p != nil && len(p.Value) > 0 {
			c.touched += uint64(p.Value[0])
		}
	}
	for _, code := range items {
		touch(c.items[code].pair)
	}
	for _, code := range bundles {
		for _, p := range c.steady[c.bundles[code].from:c.bundles[code].to] {
			touch(p)
		}
	}
}

// append appends an item's code to a row.
func (c *codes) append(row []uint16, hash uint64, it item) []uint16 {
	e := c.byHash.find(hash)
	code := e.value
	if e.hash == 0 {
		code = c.add(hash, it)
	}
	if code < longCode {
		return append(row, uint16(code))
	}
	return append(row, longCode|uint16(code>>16), uint16(code))
}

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

// addresses is a hash of the addresses of the pairs at some places. To read the pairs
// would miss the cache for each. The bundle keeps them alive, so no others get those addresses.
func addresses(attrs []span.Attr, places uint64) (sum uint64) {
	for ; places != 0; places &= places - 1 {
		high, low := bits.Mul64(sum^uint64(uintptr(unsafe.Pointer(attrs[bits.TrailingZeros64(places)].Pair))), 0x9e3779b97f4a7c15)
		sum = high ^ low
	}
	return sum
}

// matches reports whether attrs has the very pairs of the layout's bundle.
func (l *layout) matches(attrs []span.Attr) bool {
	return bits.Len64(l.places) <= len(attrs) && addresses(attrs, l.places) == l.sum
}

// firstPlaces returns the attributes of a class's first span that are worth trying as steady.
func (c *codes) firstPlaces(attrs []span.Attr) (places uint64) {
	for i, a := range attrs[:min(len(attrs), 64)] {
		if s := c.keys[a.KeyHash]; a.Opaque || s.failed < 16 || 8*s.failed < s.tried {
			c.keys[a.KeyHash] = steadiness{s.tried + 1, s.failed}
			c.held += pairBytes(a.Pair) / 8 // most are in other bundles too
			places |= 1 << i
		}
	}
	return places
}

// refit makes a layout match a span. Its bundle stays if the span has equal pairs at other addresses.
func (c *codes) refit(l *layout, n *Node) {
	attrs, rest, places := n.Span.Attrs, l.places, uint64(0)
	steady := c.steady[c.bundles[l.bundle].from:c.bundles[l.bundle].to]
	for j, p := range steady {
		if i := bits.TrailingZeros64(rest); i < len(attrs) && attrs[i].Hash == p.Hash {
			places |= 1 << i
			steady[j] = attrs[i].Pair
		} else {
			s := c.keys[p.KeyHash]
			c.keys[p.KeyHash] = steadiness{s.tried, s.failed + 1}
		}
		rest &= rest - 1
	}
	if places == l.places {
		l.sum = addresses(attrs, places)
	} else {
		c.rebundle(l, n, places)
	}
}

// rebundle gives a layout a new bundle: the span's attributes at places.
func (c *codes) rebundle(l *layout, n *Node, places uint64) {
	b := bundle{op: n.Op, status: uint8(bit(n.Span.Status == span.StatusError)), from: uint32(len(c.steady))}
	l.places, l.sum, l.bundle = places, addresses(n.Span.Attrs, places), uint32(len(c.bundles))
	for ; places != 0; places &= places - 1 {
		c.steady = append(c.steady, n.Span.Attrs[bits.TrailingZeros64(places)].Pair)
	}
	b.to = uint32(len(c.steady))
	c.bundles = append(c.bundles, b)
}
