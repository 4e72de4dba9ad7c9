package record

import (
	"encoding/binary"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

// keySet is the keys of one span or resource so far.
type keySet struct {
	filter [16]uint64
	hashes [MaxSpanAttributes]uint64
	n      int
}

func (s *keySet) reset() { s.filter, s.n = [16]uint64{}, 0 }

// add reports whether the key is new, and there is room for it.
func (s *keySet) add(hash uint64) bool {
	word, bit := &s.filter[hash>>6&15], uint64(1)<<(hash&63)
	if s.n == len(s.hashes) || *word&bit != 0 && slices.Contains(s.hashes[:s.n], hash) {
		return false
	}
	*word |= bit
	s.hashes[s.n] = hash
	s.n++
	return true
}

// keep adds an attribute to the batch, unless its key is there already.
func (w *walk) keep(key, value extent, typ span.Type, n note) {
	keyHash := xxh3.Hash(w.bytes(key))
	if !w.keys.add(keyHash) {
		return
	}
	hash := combine(keyHash+uint64(typ), xxh3.Hash(w.bytes(value)))
	w.attrs = append(w.attrs, attr{})
	a := &w.attrs[len(w.attrs)-1]
	a.hash, a.value, a.key, a.keyLen, a.typ, a.note = hash, value, key.from, uint16(key.len()), typ, n
}

// keepAny is keep for what keyValue has read.
func (w *walk) keepAny(a *attr) {
	w.keep(extent{a.key, a.key + uint32(a.keyLen)}, a.value, a.typ, a.note)
}

// usualAttributes reads the span's attributes from pos on, for as long as they
// are of the usual form, and returns where it stopped. The usual form is just a
// key and a scalar, in either order, so short that every length is one byte.
func (w *walk) usualAttributes(pos, end int) int {
	const attributeTag, keyTag, valueTag = 9<<3 | 2, 1<<3 | 2, 2<<3 | 2
	buf := w.buf[:end]
	for pos+4 <= len(buf) && buf[pos] == attributeTag && buf[pos+1] < 0x80 {
		to, mid := pos+2+int(buf[pos+1]), pos+4+int(buf[pos+3])
		if to > len(buf) || mid+2 > to || mid+2+int(buf[mid+1]) != to {
			break
		}
		key, value := between(pos+4, mid), between(mid+2, to)
		if first, second := buf[pos+2], buf[mid]; first == valueTag && second == keyTag {
			key, value = value, key
		} else if first != keyTag || second != valueTag {
			break
		}
		typ, head := usualScalar(buf[value.from:value.to])
		if head == 0 || w.drops(buf[key.from:key.to]) {
			break
		}
		w.keep(key, extent{value.from + head, value.to}, typ, plain)
		pos = to
	}
	return pos
}

// usualScalar returns the type of a short AnyValue and how many bytes come
// before its payload, or 0 if it is not one scalar.
func usualScalar(v []byte) (typ span.Type, head uint32) {
	const stringTag, boolTag, intTag, doubleTag = 1<<3 | 2, 2 << 3, 3 << 3, 4<<3 | 1
	switch {
	case len(v) < 2:
	case v[0] == stringTag && int(v[1]) == len(v)-2:
		return span.TypeString, 2
	case v[0] == intTag || v[0] == boolTag:
		if _, n := binary.Uvarint(v[1:]); n == len(v)-1 {
			return scalarTypes[v[0]>>3], 1
		}
	case v[0] == doubleTag && len(v) == 9:
		return span.TypeDouble, 1
	}
	return 0, 0
}

var madeKeyHashes = func() (hashes [len(madeKeys)]uint64) {
	for n, key := range madeKeys {
		hashes[n] = xxh3.Hash(key)
	}
	return hashes
}()

// made returns the string attribute that stands for another part of a span. Its
// note is plain if there is none, as the value is empty or the key is dropped.
func (w *walk) made(n note, value extent) attr {
	if value.len() == 0 {
		return attr{}
	}
	if w.drops(madeKeys[n]) {
		w.masked = append(w.masked, value)
		w.checkDropped()
		return attr{}
	}
	return attr{hash: combine(madeKeyHashes[n], xxh3.Hash(w.bytes(value))), value: value, note: n}
}

// addMade adds attributes of one made key, unless the span has that key itself.
func (w *walk) addMade(attrs ...attr) {
	if len(attrs) > 0 && attrs[0].note != plain && w.keys.add(madeKeyHashes[attrs[0].note]) {
		w.attrs = append(w.attrs, attrs...)
	}
}

// keyValue reads the KeyValue in [from, to) of the field that starts at field,
// and reports whether its key is wanted.
func (w *walk) keyValue(a *attr, field, from, to, depth int) bool {
	var key extent
	a.typ = span.TypeOther
	for pos := from; pos < to && w.err == nil; {
		var num int
		switch num, from, pos = w.next(msgKeyValue, pos, to); num {
		case 1:
			key = between(from, pos)
		case 2:
			w.anyValue(a, from, pos, depth)
		}
	}
	a.key, a.keyLen = key.from, uint16(min(key.len(), math.MaxUint16))
	if w.drops(w.bytes(key)) {
		w.drop(between(field, to))
		return false
	}
	return true
}

// drop notes a field for Scrub, in place of any that it holds.
func (w *walk) drop(field extent) {
	for n := len(w.dropped); n > 0 && w.dropped[n-1].from >= field.from && w.dropped[n-1].to <= field.to; n-- {
		w.dropped = w.dropped[:n-1]
	}
	w.dropped = append(w.dropped, field)
	w.checkDropped()
}

func (w *walk) checkDropped() {
	if len(w.dropped)+len(w.masked) > MaxAttributes {
		w.tooManyAttributes()
	}
}

// anyValue sets a's type and value, unless the AnyValue is empty.
func (w *walk) anyValue(a *attr, pos, end, depth int) {
	for pos < end && w.err == nil {
		var num, from int
		field := pos
		switch num, from, pos = w.next(msgAnyValue, pos, end); num {
		case 1, 2, 3, 4:
			a.typ, a.value, a.note = scalarTypes[num], between(from, pos), plain
		case 5, 6, 7, 8:
			a.typ, a.value, a.note = span.TypeOther, between(field, pos), plain
			if num <= 6 && !w.list(num == 6, from, pos, depth+1) {
				a.note = unkeepable
			}
		}
	}
}

var scalarTypes = [...]span.Type{1: span.TypeString, span.TypeBool, span.TypeInt, span.TypeDouble}

// list validates an array or a map, and reports whether it can be kept as it came.
func (w *walk) list(isMap bool, pos, end, depth int) bool {
	if depth > MaxNesting {
		w.fail("%w: an attribute's value is nested more than %d deep", ErrLimit, MaxNesting)
	}
	keepable, dropped := true, len(w.dropped)
	for pos < end && w.err == nil {
		var num, from int
		field := pos
		if num, from, pos = w.next(msgList, pos, end); num != 1 {
			continue
		}
		var a attr
		if isMap {
			w.keyValue(&a, field, from, pos, depth)
		} else {
			w.anyValue(&a, from, pos, depth)
		}
		keepable = keepable && a.note == plain && utf8.Valid(w.key(&a)) && (a.typ != span.TypeString || utf8.Valid(w.bytes(a.value)))
	}
	return keepable && len(w.dropped) == dropped
}
