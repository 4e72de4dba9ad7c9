package record

import (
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
func (w *walk) keep(a *attr) {
	if keyHash := xxh3.Hash(w.buf[a.key : a.key+uint32(a.keyLen)]); w.keys.add(keyHash) {
		hash := combine(keyHash+uint64(a.typ), xxh3.Hash(w.bytes(a.value)))
		w.attrs = append(w.attrs, attr{hash, a.value, a.key, a.keyLen, a.typ, a.note})
	}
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
	key, value, ok := splitShort(w.buf[from:to])
	if ok {
		key, value = key.plus(from), value.plus(from)
		if v := w.bytes(value); len(v) >= 2 && v[0] == 1<<3|2 && int(v[1]) == len(v)-2 {
			a.value = extent{value.from + 2, value.to} // a string, as most are
		} else {
			a.typ = span.TypeOther
			w.anyValue(a, int(value.from), int(value.to), depth)
		}
	} else {
		key = w.longKeyValue(a, from, to, depth)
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

func (x extent) plus(n int) extent { return extent{x.from + uint32(n), x.to + uint32(n)} }

// splitShort reads a KeyValue that is just a key and a value, in either order,
// and so short that every length is one byte.
func splitShort(kv []byte) (key, value extent, ok bool) {
	const keyTag, valueTag = 1<<3 | 2, 2<<3 | 2
	if len(kv) < 4 || len(kv) >= 0x80 {
		return key, value, false
	}
	mid := 2 + int(kv[1])
	if mid+2 > len(kv) || mid+2+int(kv[mid+1]) != len(kv) {
		return key, value, false
	}
	first, second := between(2, mid), between(mid+2, len(kv))
	if kv[0] == keyTag {
		return first, second, kv[mid] == valueTag
	}
	return second, first, kv[0] == valueTag && kv[mid] == keyTag
}

func (w *walk) longKeyValue(a *attr, pos, end, depth int) (key extent) {
	a.typ = span.TypeOther
	for pos < end && w.err == nil {
		var num, from int
		switch num, from, pos = w.next(msgKeyValue, pos, end); num {
		case 1:
			key = between(from, pos)
		case 2:
			w.anyValue(a, from, pos, depth)
		}
	}
	return key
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
