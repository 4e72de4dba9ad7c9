package record

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

const resourceAttributeTag, spanAttributeTag = 1<<3 | 2, 9<<3 | 2

// attributes takes the fields with a tag from pos on, for as long as their sizes have one byte, and
// returns where it stopped. Unless keys are dropped, it does not look into those.
func (w *walk) attributes(tag byte, pos, end int) int {
	for buf := w.buf[:end]; pos+2 <= end && buf[pos] == tag && w.err == nil && !w.crowded(); {
		first := len(w.waiting)
		if pos = w.takeShort(buf, pos, tag, w.owner); w.dropLengths != 0 {
			w.dropWaiting(first)
		}
		if pos+2 > end || buf[pos] != tag || w.crowded() {
			break
		}
		from, to := pos+2, pos+2+int(buf[pos+1])
		if buf[pos+1] >= 0x80 || to > end {
			break
		}
		w.attribute(pos, from, to)
		pos = to
	}
	return pos
}

// dropWaiting takes those with dropped keys out of the short attributes that wait, from first on.
func (w *walk) dropWaiting(first int) {
	kept := first
	for i := first; i < len(w.waiting); i++ {
		x := w.waiting[i].extent()
		if n, wanted := w.wants(int(x.from)-2, int(x.from), int(x.to)); wanted {
			w.waiting[kept] = w.waiting[i]
			w.waiting[kept].setNote(n)
			kept++
		}
	}
	w.waiting = w.waiting[:kept]
}

// wants reads the KeyValue in [from, to) of the field that starts at field. It returns its note, and false if its key is dropped.
func (w *walk) wants(field, from, to int) (_ note, wanted bool) {
	var a attr
	if wanted = usualAttribute(&a, w.buf[:to], from) && !w.drops(w.key(&a)) || w.keyValue(&a, field, from, to, 0); !wanted {
		w.droppedPairs = append(w.droppedPairs, between(from, to))
	}
	return a.note, wanted
}

// minTooDeep is the fewest bytes of a value that is nested too deep. A longer one is checked at once, so that Scrub cuts it.
const minTooDeep = 4 * MaxNesting

// attribute takes the KeyValue in [from, to) of the field that starts at field, unless its key is dropped.
func (w *walk) attribute(field, from, to int) {
	switch {
	case to-from > maxTextBytes:
		w.fail("%w: an attribute is over %d MiB", ErrLimit, maxTextBytes>>20+1)
	case w.dropLengths == 0 && to-from < minTooDeep:
		w.take(between(from, to), plain, w.owner)
	default:
		if n, wanted := w.wants(field, from, to); wanted {
			w.take(between(from, to), n, w.owner)
		}
	}
}

// made returns the value of an attribute that stands for another part of a span. It is empty if the key is dropped.
func (w *walk) made(n note, value extent) extent {
	if value.len() == 0 || !w.drops(madeKeys[n]) {
		return value
	}
	w.masked = append(w.masked, value)
	w.checkDropped()
	return extent{}
}

func (w *walk) addMade(n note, value extent) {
	if value.len() > 0 {
		w.take(value, n, w.owner)
		w.madeAttrs++
	}
}

// endAttributes returns the attributes of a span or resource, which start at first.
func (w *walk) endAttributes(first int) extent {
	if w.count()-first > MaxSpanAttributes && w.err == nil {
		w.truncatedAttributes(first)
	}
	if w.crowded() {
		w.tooManyAttributes()
	}
	return between(first, w.count())
}

// mostWaiting bounds the attributes of one span or resource that are held while it is read, and so the memory that is not yet charged.
const mostWaiting = 16 * MaxSpanAttributes

// crowded reports whether the span or resource at hand must be thinned before it gets another attribute.
func (w *walk) crowded() bool {
	return len(w.waiting) > mostWaiting || w.count()-w.madeAttrs > MaxAttributes
}

// distinct leaves out those of the attributes from first on that do not count, and returns the first whose key found no room.
// It screens those, as no later step sees them.
func (w *walk) distinct(first int) (left *text) {
	sent := slices.Clone(w.waiting[first-len(w.attrs):])
	alone := Batch{buf: w.buf, roles: w.Batch.roles, attrTable: &attrTable{texts: sent}}
	for i := range sent {
		alone.attrs = append(alone.attrs, uint32(i))
	}
	kept, keys := alone.appendDistinct(nil, alone.attrs), map[uint64]bool{}
	for _, i := range kept {
		keys[w.keyHash(sent[i])] = true
	}
	w.contents.Partial, w.waiting, w.err = true, w.waiting[:first-len(w.attrs)], alone.err
	for i := range sent {
		if len(kept) > 0 && int(kept[0]) == i {
			w.waiting, kept = append(w.waiting, sent[i]), kept[1:]
		} else if w.screenAttributes(sent[i : i+1]); left == nil && !keys[w.keyHash(sent[i])] {
			left = &sent[i]
		}
	}
	return left
}

func (w *walk) keyHash(t text) uint64 { return xxh3.Hash(w.key(w.read(&t))) }

// thin makes room while a span or resource is being read. It leaves all that truncatedAttributes needs.
func (w *walk) thin(first int) {
	if w.err != nil {
		return
	}
	if left := w.distinct(first); left != nil {
		w.waiting = append(w.waiting, *left)
	}
	if w.count()-w.madeAttrs > MaxAttributes-MaxSpanAttributes { // or it might be called for each that follows
		w.tooManyAttributes()
	}
}

// truncatedAttributes leaves out those past MaxSpanAttributes. If a key finds no room, the last that does not bear on rows gives way to span.KeyOmitted.
func (w *walk) truncatedAttributes(first int) {
	if w.distinct(first) == nil {
		return
	}
	kept := w.waiting[first-len(w.attrs):]
	for i, t := range slices.Backward(kept) {
		if key := w.read(&t).keyExtent(); key.len() > 0 && !w.Batch.roles[w.keyHash(t)].onRows() {
			w.screenAttributes(kept[i : i+1])
			kept[i] = w.appendText(nil, key, madeOmitted, t.firstSpan)[0]
			hashShort(w.buf, kept[i:i+1])
			break
		}
	}
}

// The tags in a KeyValue, and in an AnyValue.
const (
	keyTag, valueTag                      = 1<<3 | 2, 2<<3 | 2
	stringTag, boolTag, intTag, doubleTag = 1<<3 | 2, 2 << 3, 3 << 3, 4<<3 | 1
)

// read reads an attribute. If it is malformed, that is the batch's error.
func (b *Batch) read(t *text) *attr { return b.readInto(new(attr), t) }

func (b *Batch) readInto(a *attr, t *text) *attr {
	if x := t.extent(); t.note() >= madeScope {
		a.value = x
	} else if !usualAttribute(a, b.buf[:x.to], int(x.from)) {
		w, earlier := walk{Batch: b, Parser: new(Parser)}, b.err
		b.err = nil // it would stop the walk, and even a refused batch adds what it reads to the dictionary
		if w.keyValue(a, 0, int(x.from), int(x.to), 0); b.err != nil {
			a.note = unkeepable
		}
		b.err = cmp.Or(earlier, b.err)
	}
	n := t.note()
	if a.scoped = n >= ofScope && n < madeScope; a.scoped {
		n -= ofScope
	}
	a.note = max(a.note, n)
	return a
}

// usualAttribute reads the KeyValue at pos, which ends with buf, and reports whether
// it is just a key and a scalar, in either order, with every length in one byte.
func usualAttribute(a *attr, buf []byte, pos int) bool {
	if pos+2 > len(buf) || len(buf)-pos >= 0x80 {
		return false
	}
	mid := pos + 2 + int(buf[pos+1])
	if mid+2 > len(buf) || mid+2+int(buf[mid+1]) != len(buf) {
		return false
	}
	key, value := between(pos+2, mid), between(mid+2, len(buf))
	if first, second := buf[pos], buf[mid]; first == valueTag && second == keyTag {
		key, value = value, key
	} else if first != keyTag || second != valueTag {
		return false
	}
	v := buf[value.from:value.to]
	switch {
	case len(v) < 2:
		return false
	case v[0] == stringTag && int(v[1]) == len(v)-2:
		value.from++
	case v[0] == intTag || v[0] == boolTag:
		if _, n := binary.Uvarint(v[1:]); n != len(v)-1 {
			return false
		}
	case v[0] != doubleTag || len(v) != 9:
		return false
	}
	a.key, a.keyLen, a.typ, a.value = key.from, uint16(key.len()), scalarTypes[v[0]>>3], extent{value.from + 1, value.to}
	a.usual = true
	return true
}

// appendDistinct appends those of some places in texts that count: the first with each key, and
// each name of an event. It keeps at most MaxSpanAttributes, among them all that bear on rows.
func (b *Batch) appendDistinct(dst, attrs []uint32) []uint32 {
	room := MaxSpanAttributes // for the others
	if len(attrs) > room {
		onRows := map[uint64]bool{}
		for _, t := range attrs {
			if key := xxh3.Hash(b.key(b.read(&b.texts[t]))); b.roles[key].onRows() {
				onRows[key] = true
			}
		}
		room -= len(onRows)
	}
	var filter [16]uint64
	keys, ofEvents := make([]uint64, 0, 64), false
	for _, t := range attrs {
		a, key := b.readAt(t, new(attr))
		other := len(attrs) <= MaxSpanAttributes || !b.roles[xxh3.Hash(b.key(a))].onRows()
		if other && room == 0 {
			continue
		}
		word, bit := &filter[key>>6&15], uint64(1)<<(key&63)
		if ofEvents && a.note == madeEvent || *word&bit == 0 || !slices.Contains(keys, key) {
			*word |= bit
			dst, keys, room, ofEvents = append(dst, t), append(keys, key), room-int(one(other)), a.note == madeEvent
		}
	}
	return dst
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
	if len(w.dropped)+len(w.masked) > MaxDropped {
		w.fail("%w: the request has over %d dropped attributes; send smaller batches", ErrLimit, MaxDropped)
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
			if num <= 6 && depth == MaxNesting {
				w.truncateDeep(between(from, pos))
				a.note = unkeepable
			} else if num <= 6 && !w.list(num == 6, from, pos, depth+1) {
				a.note = unkeepable
			}
		}
	}
}

// truncateDeep has Scrub empty a list that is nested too deep. It may hold dropped keys, and could overflow a reader's stack.
func (w *walk) truncateDeep(list extent) {
	if list.len() >= minBlank { // a shorter one holds no key
		w.drop(list)
	}
}

var scalarTypes = [...]span.Type{1: span.TypeString, span.TypeBool, span.TypeInt, span.TypeDouble}

// list validates an array or a map, and reports whether it can be kept as it came.
func (w *walk) list(isMap bool, pos, end, depth int) bool {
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
