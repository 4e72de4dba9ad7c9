package shared

import (
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
)

// Dictionary numbers the values that the trees of one chunk have.
type Dictionary struct {
	Keys      []Key               // the first is Resources
	Values    [][]Value           // by key; the first is unused
	Resources map[uint64]*[]Value // by service
}

// NewDictionary returns an empty Dictionary.
func NewDictionary() *Dictionary {
	return &Dictionary{append(make([]Key, 0, MaxKeys), Resources), make([][]Value, 1, MaxKeys), map[uint64]*[]Value{}}
}

// Number returns a key's place in Keys, or -1 if there is no room for it.
func (d *Dictionary) Number(key Key) int {
	at := slices.Index(d.Keys, key)
	if at < 0 && len(d.Keys) < MaxKeys {
		at, d.Keys, d.Values = len(d.Keys), append(d.Keys, key), append(d.Values, nil)
	}
	return at
}

// Of returns the resources of a service.
func (d *Dictionary) Of(service uint64) *[]Value {
	list := d.Resources[service]
	if list == nil {
		list = new([]Value)
		d.Resources[service] = list
	}
	return list
}

// Append appends what ReadDictionary reads.
func (d *Dictionary) Append(dst []byte) []byte {
	list := func(name uint64, values []Value) {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, name), uint64(len(values)))
		for _, v := range values {
			dst = binary.AppendUvarint(dst, uint64(v))
		}
	}
	dst = append(dst, byte(len(d.Keys)))
	for i, key := range d.Keys {
		list(uint64(key), d.Values[i])
	}
	for _, service := range slices.Sorted(maps.Keys(d.Resources)) {
		list(service, *d.Resources[service])
	}
	return dst
}

// ReadDictionary reads up to the end of r.
func ReadDictionary(r *codec.Reader) *Dictionary {
	d := &Dictionary{Resources: map[uint64]*[]Value{}}
	for keys := int(r.Byte()); r.Len() > 0; {
		name, values := r.Uvarint(), make([]Value, r.Count())
		for i := range values {
			values[i] = Value(r.Uvarint())
		}
		if len(d.Keys) < keys {
			d.Keys, d.Values = append(d.Keys, Key(name)), append(d.Values, values)
		} else {
			d.Resources[name] = &values
		}
	}
	return d
}

// Numbered is the changes of some trees, whose spans are numbered one tree after another, by their numbers in a Dictionary.
// For each span with any it has these varints: the step from the last such span, a bit for each key, and the number of each value.
type Numbered []byte

// Append adds the changes of a span. numbers is by key.
func (n Numbered) Append(step int, keys uint64, numbers *[MaxKeys]uint32) Numbered {
	for n = binary.AppendUvarint(binary.AppendUvarint(n, uint64(step)), keys); keys != 0; keys &= keys - 1 {
		n = binary.AppendUvarint(n, uint64(numbers[bits.TrailingZeros64(keys)]))
	}
	return n
}

// next removes a varint. There are zeros past the end.
func (n *Numbered) next() uint64 {
	v, size := binary.Uvarint(*n)
	if size <= 0 {
		size = len(*n)
	}
	*n = (*n)[size:]
	return v
}

// Scope is what holds for one span.
type Scope struct {
	Set      Set
	Resource Value // or 0
}

// Set stands for one value each of some keys. Set 0 has none.
type Set uint32

// Pair is a key and its value.
type Pair struct {
	Key
	Value
}

func (p Pair) hash() uint64 { return stitch.Mix(uint64(p.Key)<<32 | uint64(p.Value)) }

// Sets numbers the distinct sets. The zero value has only Set 0.
type Sets struct {
	numbers reuse.Numbers // by the sum of their pairs' hashes
	sets    []set         // from 1
	pages   [][]Pair      // a model's take 70 MB, which one list would copy several times as it grew
	used    uint32        // the pairs in the pages, and the gaps at their ends
}

const pagePairs = 1 << 11

type set struct {
	hash     uint64
	from, to uint32
}

// Len is more than any Set.
func (s *Sets) Len() int { return max(len(s.sets), 1) }

// Pairs returns those of a set.
func (s *Sets) Pairs(of Set) []Pair {
	if of == 0 {
		return nil
	}
	from, to := s.sets[of].from, s.sets[of].to
	return s.pages[from/pagePairs][from%pagePairs:][:to-from]
}

// Prefetch begins to load what Pairs will need of the sets that follow the first in a list.
func (s *Sets) Prefetch(list []Set) {
	const ahead = 8
	if len(list) > 2*ahead && list[ahead] != 0 {
		prefetch.At(s.sets, int(list[2*ahead]))
		prefetch.At(s.Pairs(list[ahead]), 0)
	}
}

// Reset forgets all sets.
func (s *Sets) Reset() { s.sets, s.used = s.sets[:0], 0 }

func (s *Sets) number(hash uint64, pairs []Pair) Set {
	if len(s.sets) == 0 {
		s.sets = append(s.sets, set{})
		s.numbers.Reset(0)
	}
	n := s.numbers.Add(hash, uint32(len(s.sets)))
	if int(n) < len(s.sets) {
		return Set(n)
	}
	from := s.used
	if int(from%pagePairs)+len(pairs) > pagePairs {
		from += pagePairs - from%pagePairs
	}
	if int(from/pagePairs) == len(s.pages) {
		s.pages = append(s.pages, make([]Pair, pagePairs))
	}
	s.used = from + uint32(copy(s.pages[from/pagePairs][from%pagePairs:], pairs))
	s.sets = append(reuse.Reserve(s.sets, 1), set{hash, from, s.used})
	return Set(n)
}

// Merge adds the sets of another, and returns the number that each has here, in the memory of buf.
func (s *Sets) Merge(buf []Set, other *Sets) []Set {
	buf = append(buf[:0], 0)
	s.numbers.Grow(len(other.sets))
	for i := 1; i < len(other.sets); i++ {
		const ahead = 12
		s.numbers.Prefetch(other.sets[min(i+ahead, len(other.sets)-1)].hash)
		buf = append(buf, s.number(other.sets[i].hash, other.Pairs(Set(i))))
	}
	return buf
}

// Walker gives the spans of some trees their scopes, one span after another.
type Walker struct {
	dictionary *Dictionary
	sets       *Sets
	rest       Numbered
	wait       uint64 // the spans before the next that has changes
	pairs      [MaxKeys]Pair
}

// Walk returns a Walker that is before the first span. d may be nil if there are no changes.
func (s *Sets) Walk(d *Dictionary, changes Numbered) Walker {
	w := Walker{dictionary: d, sets: s, rest: changes}
	w.wait = w.rest.next()
	return w
}

// Next returns the scope of the next span, given that of its parent and its service.
func (w *Walker) Next(above Scope, service uint64) Scope {
	if w.wait--; w.wait != math.MaxUint64 {
		return above
	}
	return w.change(above, service)
}

func (w *Walker) change(scope Scope, service uint64) Scope {
	d, keys := w.dictionary, w.rest.next()
	if keys&1 == 1 {
		scope.Resource = (*d.Resources[service])[w.rest.next()]
	}
	if keys &^= 1; keys != 0 {
		pairs, hash := append(w.pairs[:0], w.sets.Pairs(scope.Set)...), uint64(0)
		if scope.Set != 0 {
			hash = w.sets.sets[scope.Set].hash
		}
		for inherited := pairs; keys != 0; keys &= keys - 1 {
			k := bits.TrailingZeros64(keys)
			p := Pair{d.Keys[k], d.Values[k][w.rest.next()]}
			if at := slices.IndexFunc(inherited, func(old Pair) bool { return old.Key == p.Key }); at >= 0 {
				hash, pairs[at] = hash-pairs[at].hash(), p
			} else {
				pairs = append(pairs, p)
			}
			hash += p.hash()
		}
		scope.Set = w.sets.number(hash, pairs)
	}
	w.wait = w.rest.next() - 1
	return scope
}
