package span

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/prefetch"
)

// Derive sets the span's Row from its Op, Resource and Attrs, and counts an unset Status as an
// error if the attributes say so. It removes the Hidden pairs from Attrs. It is safe to call for
// many spans at once, and allocates only for a row that it has not met lately.
func (s *Span) Derive() {
	key, hidden, pairs := s.rowKey(make([]*Pair, 0, 32))
	d := derivations.find(key)
	if d == nil {
		row, failed := DeriveRow(s.Op, s.Resource, pairs)
		d = &derivation{key, failed, *row}
		derivations.add(d)
	}
	s.Row = &d.row
	if d.failed && s.Status == StatusUnset {
		s.Status = StatusError
	}
	if hidden {
		s.Attrs = slices.DeleteFunc(s.Attrs, func(a Attr) bool { return a.Hidden })
	}
}

// RowKey returns a hash of all that Derive would read of the span.
func (s *Span) RowKey() uint64 {
	key, _, _ := s.rowKey(make([]*Pair, 0, 8))
	return key
}

// rowKey also appends the pairs that bear on rows, and reports whether any is Hidden.
func (s *Span) rowKey(pairs []*Pair) (key uint64, hidden bool, _ []*Pair) {
	key = s.Op.Hash
	if s.Resource != nil {
		key ^= s.Resource.rowHash
	}
	var have Use
	for _, a := range s.Attrs {
		if a.source != 0 || a.Added {
			have, hidden, pairs = have|a.gives(), hidden || a.Hidden, append(pairs, a.Pair)
		}
	}
	needed := have.Needed(s.Op.Kind)
	for _, p := range pairs {
		if p.Added || needed&p.source.Use() != 0 {
			key = p.mixInto(key)
		}
	}
	return key, hidden, pairs
}

// mixInto adds the pair to a hash.
func (p *Pair) mixInto(hash uint64) uint64 {
	if p.Added {
		hash++
	}
	high, low := bits.Mul64(hash^p.Hash, 0x9e3779b97f4a7c15)
	return high ^ low
}

// derivation is what derive returned for an operation and the pairs that it read.
type derivation struct {
	key    uint64 // a hash of those
	failed bool
	row    Row
}

// bytes is about how much memory the derivation keeps alive.
func (d *derivation) bytes() int64 {
	n := 160 + len(d.row.Op.Name)
	for _, p := range d.row.Dimensions {
		n += 24 + len(p.Value) // most pairs are shared
	}
	return int64(n)
}

// derivationCache is a set-associative cache that needs no lock.
type derivationCache struct {
	sets  [1 << 17][8]atomic.Pointer[derivation]
	bytes atomic.Int64 // added since it was last emptied
}

const derivationBytes = 128 << 20

var derivations derivationCache

func (c *derivationCache) find(key uint64) *derivation {
	set := &c.sets[key%uint64(len(c.sets))]
	for i := range set {
		// Each key starts at its own place in the set, so that most are found at the first try.
		if d := set[(key>>32+uint64(i))%uint64(len(set))].Load(); d == nil || d.key == key {
			return d
		}
	}
	return nil
}

func (c *derivationCache) add(d *derivation) {
	if size := d.bytes(); c.bytes.Add(size) > derivationBytes && c.bytes.Swap(0) > derivationBytes {
		for i := range c.sets {
			for j := range c.sets[i] {
				c.sets[i][j].Store(nil)
			}
		}
	}
	set := &c.sets[d.key%uint64(len(c.sets))]
	for i := range set {
		if set[(d.key>>32+uint64(i))%uint64(len(set))].CompareAndSwap(nil, d) {
			return
		}
	}
	set[rand.N(len(set))].Store(d)
}

// dimensionPairs lets rows share the pairs that many of them have.
var dimensionPairs [1 << 14]atomic.Pointer[Pair]

// dimension is one that a row is about to get.
type dimension struct {
	key, value string
	hash       uint64 // of their pair
}

// newDimension also begins to load the dimension's slot.
func newDimension(key, value string) dimension {
	d := dimension{key, value, PairHash(xxh3.HashString(key), TypeString, []byte(value))}
	prefetch.Of(d.slot())
	return d
}

func (d *dimension) slot() *atomic.Pointer[Pair] {
	return &dimensionPairs[d.hash%uint64(len(dimensionPairs))]
}

// appendPairs appends those of some dimensions.
func appendPairs(dst []*Pair, dimensions []dimension) []*Pair {
	for _, d := range dimensions {
		prefetch.Of(d.slot().Load())
	}
	for _, d := range dimensions {
		p := d.slot().Load()
		if p == nil || p.Hash != d.hash {
			p = NewPair(d.key, TypeString, strings.Clone(d.value)) // it may be a small part of a long text
			d.slot().Store(p)
		}
		dst = append(dst, p)
	}
	return dst
}
