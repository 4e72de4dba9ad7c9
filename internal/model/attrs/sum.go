package attrs

import (
	"bytes"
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
	rows     []int32 // of each sampled span: its class, its number of values, and those
	nRows    int
	spans    uint64

	lostKeys, thinned bool

	partKeys, partValues, partClasses []int32  // what the ids of the current part stand for
	partSteady                        [][2]int // by the part's class: where its steady values are in entries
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

// cellList is one part's tallies of cells, and the next list of the same class or value.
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
		partKeys: s.partKeys, partValues: s.partValues, partClasses: s.partClasses,
	}
	s.value(valueName{key: resourceKey, typ: span.TypeOther})
}

// add reads the partials of one service.
func (s *sum) add(parts [][]byte, index func(op uint64) int) error {
	parts = slices.DeleteFunc(slices.Clone(parts), func(part []byte) bool { return len(part) == 0 })
	slices.SortFunc(parts, bytes.Compare) // so that their order changes nothing
	for i, part := range parts {
		r := codec.NewReader(part)
		s.thinned = r.Byte() > 0 || s.thinned
		s.lostKeys = r.Byte() > 0 || s.lostKeys
		s.addKeys(r)
		s.addValues(r)
		s.addClasses(r, index)
		s.addRows(r, (maxRows-s.nRows)/(len(parts)-i))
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
		eachTally(s.cells[at].tallies, func(cell, n uint32) { fn(uint16(min(cell, numCells-1)), n) })
	}
}

func (s *sum) addKeys(r *codec.Reader) {
	s.partKeys, s.partValues = s.partKeys[:0], s.partValues[:0]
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
		s.partKeys, s.partValues = append(s.partKeys, id), append(s.partValues, key.other)
	}
	for len(s.partValues) < maxKeys {
		s.partValues = append(s.partValues, -1)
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

// lookUp returns what a part's id stands for.
func lookUp(r *codec.Reader, ids []int32, id uint64) int32 {
	if id >= uint64(len(ids)) || ids[id] < 0 {
		r.Fail("an attribute's id")
		return 0
	}
	return ids[id]
}

func (s *sum) addValues(r *codec.Reader) {
	for range r.Count() {
		name := valueName{key: lookUp(r, s.partKeys, uint64(r.Byte())), typ: span.Type(r.Byte()), text: alias(r.Bytes())}
		if name.key == resourceKey {
			name.text = s.members(r, name.text)
		} else if !validValue(name.typ, name.text) {
			r.Fail("an attribute's type")
		}
		id := s.value(name)
		s.link(&s.values[id].cells, r.Bytes())
		s.partValues = append(s.partValues, id)
	}
}

// members turns a part's text of a resource into the sum's.
func (s *sum) members(r *codec.Reader, text string) string {
	ids := make([]int32, 0, 16)
	for list := codec.NewReader([]byte(text)); list.Len() > 0; {
		id := lookUp(r, s.partValues, list.Uvarint())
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
	s.partClasses, s.partSteady = s.partClasses[:0], s.partSteady[:0]
	for range r.Count() {
		name := classID{int32(index(r.Uint64())), int32(r.Byte() & 1)}
		id, ok := s.classIDs[name]
		if !ok {
			id = int32(len(s.classes))
			s.classIDs[name] = id
			s.classes = append(s.classes, sumClass{class: class{classID: name}})
		}
		s.partClasses = append(s.partClasses, id)
		count, cells := r.Uvarint(), r.Bytes()
		if s.spans += count; count == 0 || max(count, s.spans) > math.MaxInt32 {
			r.Fail("a service's number of spans")
			return
		}
		s.classes[id].count += uint32(count)
		s.link(&s.classes[id].cells, cells)
		from := len(s.entries)
		for range r.Count() {
			value := lookUp(r, s.partValues, r.Uvarint())
			s.entries = append(s.entries, entry{id, value, uint32(count)})
			s.link(&s.values[value].cells, cells)
		}
		s.partSteady = append(s.partSteady, [2]int{from, len(s.entries)})
		eachTally(r.Bytes(), func(value, n uint32) {
			s.entries = append(s.entries, entry{id, lookUp(r, s.partValues, uint64(value)), n})
		})
	}
}

// addRows reads at most limit of a part's sampled spans.
func (s *sum) addRows(r *codec.Reader, limit int) {
	for ; limit > 0 && r.Len() > 0; limit-- {
		class := r.Uvarint()
		id, n := lookUp(r, s.partClasses, class), r.Count()
		if r.Err() != nil {
			return
		}
		steady := s.entries[s.partSteady[class][0]:s.partSteady[class][1]]
		s.rows = append(s.rows, id, int32(len(steady)+n))
		for _, e := range steady {
			s.rows = append(s.rows, e.value)
		}
		for range n {
			s.rows = append(s.rows, lookUp(r, s.partValues, r.Uvarint()))
		}
		s.nRows++
	}
}
