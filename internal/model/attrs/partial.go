package attrs

import (
	"encoding/binary"
	"math"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// The flags of a partial, and of a key in it.
const (
	thinnedFlag = 1 << iota
	lostKeysFlag
	lostValuesFlag
)

const (
	memberFlag = 1 << iota
	manyFlag
	sketchFlag
	askedFlag
)

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// appendPartial appends the sum in the form that addPartial reads.
func (s *sum) appendPartial(dst []byte) []byte {
	flags := thinnedFlag*bit(s.lost.thinned) | lostKeysFlag*bit(s.lost.keys) | lostValuesFlag*bit(s.lost.values)
	dst = appendNumbers(dst, uint64(flags), s.traces)
	// Pruned values, and keys that have no others, get no numbers.
	s.keyOf, s.valueOf = reuse.Zeroed(s.keyOf, len(s.keys)), reuse.Zeroed(s.valueOf, len(s.values))
	var keys, values uint32
	for id := range s.values {
		if v := &s.values[id]; !v.pruned {
			values++
			s.valueOf[id] = values
			if v.key != resourceKey && s.keyOf[v.key] == 0 {
				keys++
				s.keyOf[v.key] = keys
			}
		}
	}
	dst = s.keys[resourceKey].append(binary.AppendUvarint(dst, uint64(values)))
	keys = 0
	for id := range s.values {
		v := &s.values[id]
		if v.pruned {
			continue
		}
		dst = binary.AppendUvarint(dst, uint64(s.keyOf[v.key]))
		if s.keyOf[v.key] > keys {
			dst = s.keys[v.key].append(dst)
			keys++
		}
		if v.key == resourceKey {
			dst = s.appendList(dst, v.members)
		} else {
			dst = codec.AppendBytes(append(dst, byte(v.typ)|byte(otherBit*bit(v.other))), v.text)
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(s.bundles)))
	for _, b := range s.bundles {
		dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, b.op), uint64(b.count)<<1|uint64(b.status))
		dst = s.appendList(dst, b.steady)
	}
	dst = s.bundleCells.append(s.byCell.append(s.byBundle.append(dst, s.valueOf), s.valueOf), nil)
	return s.appendRows(dst)
}

func (k *sumKey) append(dst []byte) []byte {
	flags := memberFlag*bit(k.member) | manyFlag*bit(k.many) | sketchFlag*bit(k.remainder != sketch{}) | askedFlag*bit(k.asked != [2]uint64{})
	dst = append(codec.AppendBytes(dst, k.name), byte(flags))
	if flags&sketchFlag != 0 {
		dst = append(dst, k.remainder[:]...)
	}
	if flags&askedFlag != 0 {
		dst = appendNumbers(dst, k.asked[0], k.followed[0], k.asked[1], k.followed[1])
	}
	return dst
}

func (s *sum) appendList(dst []byte, at stretch) []byte {
	dst = binary.AppendUvarint(dst, uint64(at.to-at.from))
	for _, v := range s.list(at) {
		dst = binary.AppendUvarint(dst, uint64(s.valueOf[v]))
	}
	return dst
}

// append appends runs of tallies that share a row. numbers, unless nil, renames the columns.
func (g grid) append(dst []byte, numbers []uint32) []byte {
	for len(g) > 0 {
		n := 1
		for n < len(g) && g[n].row == g[0].row {
			n++
		}
		dst = appendNumbers(dst, uint64(n), uint64(g[0].row))
		for _, t := range g[:n] {
			if numbers != nil {
				t.column = numbers[t.column]
			}
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(t.column)), uint64(t.n))
		}
		g = g[n:]
	}
	return append(dst, 0)
}

// addPartial adds what appendPartial wrote. After an error, s must be reset.
func (s *sum) addPartial(part []byte) error {
	r := codec.NewReader(part)
	flags := r.Uvarint()
	s.lost.thinned = s.lost.thinned || flags&thinnedFlag != 0
	s.lost.keys = s.lost.keys || flags&lostKeysFlag != 0
	s.lost.values = s.lost.values || flags&lostValuesFlag != 0
	s.traces += r.Uvarint()
	s.addValues(r)
	s.addBundles(r)
	s.byBundle = s.byBundle.read(r, s.bundleOf, s.valueOf)
	s.byCell = s.byCell.read(r, allCells, s.valueOf)
	s.bundleCells = s.bundleCells.read(r, s.bundleOf, allCells)
	s.addRows(r)
	return r.Err()
}

// allCells names each cell by itself.
var allCells = upTo(numCells)

func upTo(n int) []uint32 {
	numbers := make([]uint32, n)
	for i := range numbers {
		numbers[i] = uint32(i)
	}
	return numbers
}

// readID reads one of the partial's ids, and returns what it stands for.
func readID(r *codec.Reader, ids []uint32) uint32 {
	id := r.Uvarint()
	if id >= uint64(len(ids)) {
		r.Fail("an attribute's id")
		return 0
	}
	return ids[id]
}

func (s *sum) readList(r *codec.Reader, members bool) []uint32 {
	s.listed = s.listed[:0]
	for range r.Count() {
		v := readID(r, s.valueOf)
		s.listed = append(s.listed, v)
		if v != nothing && s.keys[s.values[v].key].member != members {
			r.Fail("a resource's member")
		}
	}
	return s.listed
}

func (s *sum) readKey(r *codec.Reader) {
	name, flags, id := alias(r.Bytes()), r.Byte(), uint32(resourceKey)
	if len(s.keyOf) > 0 {
		id = s.key(name, flags&memberFlag != 0)
	}
	key := &s.keys[id]
	key.many = key.many || flags&manyFlag != 0
	if flags&sketchFlag != 0 {
		key.remainder.merge(r.Take(len(sketch{})))
	}
	for place := 0; place < len(key.asked) && flags&askedFlag != 0; place++ {
		key.asked[place] += r.Uvarint()
		key.followed[place] += r.Uvarint()
	}
	s.keyOf = append(s.keyOf, id)
}

func (s *sum) addValues(r *codec.Reader) {
	s.keyOf, s.valueOf = s.keyOf[:0], append(s.valueOf[:0], nothing)
	n := r.Count()
	for s.readKey(r); n > 0 && r.Err() == nil; n-- {
		at := r.Uvarint()
		if at >= uint64(len(s.keyOf)) {
			at = uint64(len(s.keyOf))
			s.readKey(r)
		}
		s.valueOf = append(s.valueOf, s.readValue(r, s.keyOf[at]))
	}
}

func (s *sum) readValue(r *codec.Reader, key uint32) uint32 {
	if key == resourceKey {
		return s.resource(s.readList(r, true))
	}
	typ, text := span.Type(r.Byte()), alias(r.Bytes())
	if typ&otherBit != 0 {
		return s.other(key, min(typ&^otherBit, span.TypeOther))
	}
	if !validValue(typ, text) {
		r.Fail("an attribute's type")
	}
	return s.value(key, typ, text)
}

func (s *sum) addBundles(r *codec.Reader) {
	s.bundleOf = s.bundleOf[:0]
	for range r.Count() {
		op, head := r.Uint64(), r.Uvarint()
		id, count := s.bundle(op, uint8(head&1), s.readList(r, false)), head>>1
		if s.spans += count; count == 0 || max(count, s.spans) > math.MaxInt32 {
			r.Fail("a service's number of spans")
			return
		}
		s.bundles[id].count += uint32(count)
		s.bundleOf = append(s.bundleOf, id)
	}
}

func (g grid) read(r *codec.Reader, rows, columns []uint32) grid {
	for n := r.Count(); n > 0; n = r.Count() {
		for row := readID(r, rows); n > 0; n-- {
			t := tally{row, readID(r, columns), uint32(r.Uvarint())}
			g = append(g, t)
			if t.n == 0 {
				r.Fail("an empty tally")
			}
		}
	}
	return g
}
