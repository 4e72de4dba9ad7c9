package attrs

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"tracefold/internal/codec"
	"tracefold/internal/span"
)

// maxRows is the most sampled spans of a service in which rules are looked for.
const maxRows = 1024

// sum is one service's counts from all shards. Its text and cells alias the partials.
type sum struct {
	keys     []sumKey
	keyIDs   map[keyName]int32
	values   []sumValue
	valueIDs map[valueName]int32
	classes  []sumClass
	classIDs map[classID]int32
	entries  []entry
	cells    []cellList
	rows     []int32 // as in counts.sample
	nRows    int
	spans    uint64

	lostKeys, thinned bool

	pieceKeys, pieceValues, pieceClasses []int32 // what the ids of the current piece stand for
}

type keyName struct {
	name   string
	member bool
}

type sumKey struct {
	keyName
	other           int32 // its remainder's value
	remainder       sketch
	followed, asked [2]uint64
}

// valueName identifies a value. A resource's text is its members' sorted ids.
type valueName struct {
	key   int32
	typ   span.Type
	other bool
	text  string
}

type sumValue struct {
	valueName
	cells int32 // the first of its lists, or 0
}

type sumClass struct {
	class
	cells int32
}

// entry counts the spans of a class that have a value. Entries may repeat.
type entry struct {
	class, value int32
	n            uint32
}

// cellList is one piece's tallies of cells, and the next list of the same class or value.
type cellList struct {
	tallies []byte
	next    int32
}

func alias(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// reset empties s, and keeps its memory.
func (s *sum) reset() {
	*s = sum{
		keys: append(s.keys[:0], sumKey{}), keyIDs: map[keyName]int32{},
		values: s.values[:0], valueIDs: make(map[valueName]int32, 256),
		classes: s.classes[:0], classIDs: map[classID]int32{},
		entries: s.entries[:0], cells: append(s.cells[:0], cellList{}), rows: s.rows[:0],
		pieceKeys: s.pieceKeys, pieceValues: s.pieceValues, pieceClasses: s.pieceClasses,
	}
	s.value(valueName{key: resourceKey, typ: span.TypeOther})
}

// add reads the partials of one service.
func (s *sum) add(parts [][]byte, index func(op uint64) int) error {
	var pieces [][]byte
	for _, part := range parts {
		if len(part) == 0 {
			continue
		}
		r := codec.NewReader(part)
		s.thinned = r.Byte() > 0 || s.thinned
		for r.Len() > 0 {
			pieces = append(pieces, r.Bytes())
		}
		if r.Err() != nil {
			return r.Err()
		}
	}
	slices.SortFunc(pieces, slices.Compare) // so that the order of parts changes nothing
	for i, piece := range pieces {
		r := codec.NewReader(piece)
		s.lostKeys = r.Byte() > 0 || s.lostKeys
		s.addKeys(r)
		s.addValues(r)
		s.addClasses(r, index)
		s.addRows(r, (maxRows-s.nRows)/(len(pieces)-i))
		if r.Err() != nil {
			return r.Err()
		}
	}
	return nil
}

func (s *sum) value(name valueName) int32 {
	id, ok := s.valueIDs[name]
	if !ok {
		id = int32(len(s.values))
		s.valueIDs[name] = id
		s.values = append(s.values, sumValue{valueName: name})
	}
	return id
}

func (s *sum) link(first *int32, tallies []byte) {
	if len(tallies) > 0 {
		s.cells = append(s.cells, cellList{tallies, *first})
		*first = int32(len(s.cells) - 1)
	}
}

// eachCell calls fn with the tallies of all lists from first on.
func (s *sum) eachCell(first int32, fn func(cell uint16, n uint32)) {
	for at := first; at != 0; at = s.cells[at].next {
		for b := s.cells[at].tallies; len(b) > 0; {
			var t tally
			t, b = nextTally(b)
			fn(min(t.column, numCells-1), t.n)
		}
	}
}

func (s *sum) addKeys(r *codec.Reader) {
	s.pieceKeys, s.pieceValues = s.pieceKeys[:0], s.pieceValues[:0]
	n := r.Count() + 1
	if n > maxKeys {
		r.Fail("too many attribute keys")
		return
	}
	for i := range n {
		name, flags, typ := alias(r.Bytes()), r.Byte(), min(span.Type(r.Byte()), span.TypeOther)
		id := int32(resourceKey)
		if i != resourceKey {
			id = s.key(keyName{name, flags&memberFlag != 0}, typ)
		}
		key := &s.keys[id]
		if flags&sketchFlag != 0 {
			key.remainder.merge(r.Take(len(sketch{})))
		}
		for place := range key.asked {
			key.asked[place] += r.Uvarint()
			key.followed[place] += r.Uvarint()
		}
		s.pieceKeys, s.pieceValues = append(s.pieceKeys, id), append(s.pieceValues, key.other)
	}
	for len(s.pieceValues) < maxKeys {
		s.pieceValues = append(s.pieceValues, -1)
	}
}

func (s *sum) key(name keyName, typ span.Type) int32 {
	id, ok := s.keyIDs[name]
	if !ok {
		id = int32(len(s.keys))
		s.keyIDs[name] = id
		s.keys = append(s.keys, sumKey{keyName: name, other: s.value(valueName{key: id, typ: typ, other: true})})
	}
	return id
}

// lookUp returns what a piece's id stands for.
func lookUp(r *codec.Reader, ids []int32, id uint16) int32 {
	if int(id) >= len(ids) || ids[id] < 0 {
		r.Fail("an attribute's id")
		return 0
	}
	return ids[id]
}

func (s *sum) addValues(r *codec.Reader) {
	for range r.Count() {
		key, typ := lookUp(r, s.pieceKeys, uint16(r.Byte())), r.Byte()
		id := s.keys[key].other
		if typ != droppedType {
			name := valueName{key: key, typ: span.Type(typ), text: alias(r.Bytes())}
			if key == resourceKey {
				name.text = s.members(r, name.text)
			} else if !validValue(name.typ, name.text) {
				r.Fail("an attribute's type")
			}
			id = s.value(name)
			s.link(&s.values[id].cells, r.Bytes())
		}
		s.pieceValues = append(s.pieceValues, id)
	}
}

// members turns a piece's text of a resource into the sum's.
func (s *sum) members(r *codec.Reader, text string) string {
	ids := make([]int32, 0, 16)
	for ; len(text) >= 2; text = text[2:] {
		id := lookUp(r, s.pieceValues, uint16(text[0])|uint16(text[1])<<8)
		if !s.keys[s.values[id].key].member {
			r.Fail("a resource's member")
		}
		ids = append(ids, id)
	}
	slices.Sort(ids)
	b := make([]byte, 0, 4*len(ids))
	for _, id := range ids {
		b = binary.LittleEndian.AppendUint32(b, uint32(id))
	}
	return alias(b)
}

func (s *sum) addClasses(r *codec.Reader, index func(op uint64) int) {
	s.pieceClasses = s.pieceClasses[:0]
	for range r.Count() {
		name := classID{int32(index(r.Uint64())), int32(r.Byte() & 1)}
		id, ok := s.classIDs[name]
		if !ok {
			id = int32(len(s.classes))
			s.classIDs[name] = id
			s.classes = append(s.classes, sumClass{class: class{classID: name}})
		}
		s.pieceClasses = append(s.pieceClasses, id)
		count, cells := r.Uvarint(), r.Bytes()
		if s.spans += count; count == 0 || max(count, s.spans) > math.MaxInt32 {
			r.Fail("a service's number of spans")
			return
		}
		s.classes[id].count += uint32(count)
		s.link(&s.classes[id].cells, cells)
		for b := r.Take(2 * r.Count()); len(b) > 0; b = b[2:] {
			value := lookUp(r, s.pieceValues, binary.LittleEndian.Uint16(b))
			s.entries = append(s.entries, entry{id, value, uint32(count)})
			s.link(&s.values[value].cells, cells)
		}
		for b := r.Bytes(); len(b) > 0; {
			var t tally
			t, b = nextTally(b)
			s.entries = append(s.entries, entry{id, lookUp(r, s.pieceValues, t.column), t.n})
		}
	}
}

// addRows reads at most limit of a piece's sampled spans.
func (s *sum) addRows(r *codec.Reader, limit int) {
	for ; limit > 0 && r.Len() > 0; limit-- {
		head := r.Uint32()
		b := r.Take(2 * int(head>>16))
		s.rows = append(s.rows, lookUp(r, s.pieceClasses, uint16(head)), int32(len(b)/2))
		for ; len(b) > 0; b = b[2:] {
			s.rows = append(s.rows, lookUp(r, s.pieceValues, binary.LittleEndian.Uint16(b)))
		}
		s.nRows++
	}
}
