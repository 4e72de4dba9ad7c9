package attrs

import (
	"unsafe"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

// sum is one service's spans, from any logs and partials, whose text it aliases.
// Some of the spans are counted in its grids. The others are still rows.
type sum struct {
	keys    []sumKey
	values  []sumValue
	bundles []sumBundle
	lists   []uint32          // of values, that resources and bundles refer to
	ids     hashTable[uint32] // of keys, values and bundles

	rows []row
	hits []uint32 // the rows' values

	// Grids leave out steady values.
	byBundle    grid // bundle, value
	byCell      grid // cell, value
	bundleCells grid // bundle, cell

	spans, traces uint64
	lost          loss

	counter
	keyOf, valueOf, bundleOf []uint32 // what the ids of the partial at hand stand for
}

type sumKey struct {
	name   string
	member bool // of resources
	many   bool // it is known to have over gatedValues values
	values int
	hash   uint64
	// remainder is of the values that have no name.
	remainder sketch
	// Of some spans with an ancestor that has the key, how many had its value.
	followed, asked [2]uint64
}

// sumValue is a value, a key's remainder or a resource.
type sumValue struct {
	text    string
	hash    uint64
	key     uint32
	members stretch // of a resource
	typ     span.Type
	other   bool // it is the remainder
	pruned  bool
}

// nothing is the value that stands for those of keys that are not kept.
const nothing = 0

// sumBundle is spans of one class, and values that all of them have.
type sumBundle struct {
	op     uint64
	status uint8
	count  uint32
	steady stretch
}

// stretch is a part of sum.lists.
type stretch struct{ from, to uint32 }

func (s *sum) list(at stretch) []uint32 { return s.lists[at.from:at.to] }

func alias(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// reset empties s, and keeps its memory.
func (s *sum) reset() {
	s.keys, s.values = append(s.keys[:0], sumKey{}), append(s.values[:0], sumValue{pruned: true})
	s.bundles, s.lists, s.rows, s.hits = s.bundles[:0], s.lists[:0], s.rows[:0], s.hits[:0]
	s.byBundle, s.byCell, s.bundleCells = s.byBundle[:0], s.byCell[:0], s.bundleCells[:0]
	s.spans, s.traces, s.lost = 0, 0, loss{}
	s.ids.reset()
}

// id returns the number that a hash has. If it has none, it gets next.
func (s *sum) id(hash uint64, next int) (id uint32, fresh bool) {
	if e := s.ids.find(hash); e.hash != 0 {
		return e.value, false
	}
	*s.ids.insert(hash) = uint32(next)
	return uint32(next), true
}

// Salts keep apart the hashes of different things.
const (
	keySalt = iota + 1
	_       // for a key of resources
	otherSalt
	resourceSalt
	bundleSalt
)

func (s *sum) key(name string, member bool) uint32 {
	hash := xxh3.HashStringSeed(name, keySalt+uint64(bit(member)))
	id, fresh := s.id(hash, len(s.keys))
	if fresh {
		s.keys = append(s.keys, sumKey{name: name, member: member, hash: hash})
	}
	return id
}

func (s *sum) intern(v sumValue) uint32 {
	id, fresh := s.id(v.hash, len(s.values))
	if fresh {
		s.values = append(s.values, v)
		s.keys[v.key].values++
	}
	return id
}

func (s *sum) value(key uint32, typ span.Type, text string) uint32 {
	return s.intern(sumValue{text: text, hash: mix(xxh3.HashString(text) + s.keys[key].hash + uint64(typ)), key: key, typ: typ})
}

// other returns a key's remainder, which has the type that it was first asked for with.
func (s *sum) other(key uint32, typ span.Type) uint32 {
	return s.intern(sumValue{hash: mix(s.keys[key].hash + otherSalt<<8), key: key, typ: typ, other: true})
}

// addList keeps values until dropList, and returns a hash that does not depend on their order.
func (s *sum) addList(values []uint32) (at stretch, hash uint64) {
	at.from = uint32(len(s.lists))
	for _, v := range values {
		if v != nothing {
			s.lists = append(s.lists, v)
			hash += s.values[v].hash
		}
	}
	at.to = uint32(len(s.lists))
	return at, hash
}

func (s *sum) dropList(at stretch) { s.lists = s.lists[:at.from] }

func (s *sum) resource(members []uint32) uint32 {
	at, hash := s.addList(members)
	id := s.intern(sumValue{hash: mix(hash + resourceSalt), key: resourceKey, members: at})
	if s.values[id].members != at {
		s.dropList(at)
	}
	return id
}

func (s *sum) bundle(op uint64, status uint8, steady []uint32) uint32 {
	at, hash := s.addList(steady)
	id, fresh := s.id(mix(hash+mix(op+bundleSalt)+uint64(status)), len(s.bundles))
	if fresh {
		s.bundles = append(s.bundles, sumBundle{op: op, status: status, steady: at})
	} else {
		s.dropList(at)
	}
	return id
}

// totals returns how many spans have each value, given the hits that are not counted.
func (s *sum) totals(hits []uint32) []uint64 {
	n := make([]uint64, len(s.values))
	for _, t := range s.byBundle {
		n[t.column] += uint64(t.n)
	}
	for _, v := range hits {
		n[v]++
	}
	for _, b := range s.bundles {
		for _, v := range s.list(b.steady) {
			n[v] += uint64(b.count)
		}
	}
	for id := range s.values {
		for _, m := range s.list(s.values[id].members) {
			n[m] += n[id]
		}
	}
	return n
}
