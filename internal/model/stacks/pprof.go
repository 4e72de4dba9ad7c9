package stacks

import (
	"bytes"
	"fmt"
	"math"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/google/pprof/profile"

	"tracefold/internal/base/reuse"
)

// Compact reduces an uncompressed pprof profile. It keeps the CPU and wall
// times, whichever sample type is the default, and knows a function by its name
// unless it is anonymous. The result does not alias pprof.
func Compact(pprof []byte, meta Meta) (Compacted, error) {
	if len(pprof) > math.MaxInt32 {
		return Compacted{}, errTooManyStacks
	}
	p := parsers.Get().(*parser)
	p.buf, p.builder = pprof, newBuilder()
	p.raw = true
	defer p.release()
	p.split()
	c := p.columns(meta)
	p.record.begin(meta)
	p.readFunctions()
	p.readLocations()
	for t, typ := range typeNames {
		if c.scale[t] > 0 && p.readSamples(&c, t) {
			p.record.add(typ, p.builder)
		}
	}
	patterns := len(p.text(p.numbers[fieldDropFrames]))
	if patterns > 0 {
		patterns += len(p.text(p.numbers[fieldKeepFrames]))
	}
	switch {
	case p.err != nil:
		return Compacted{}, p.err
	case patterns > 0:
		return compactDropping(pprof, patterns, meta)
	}
	var end int64
	if start := int64(p.numbers[fieldTime]); start > 0 {
		end = max(start+max(int64(p.numbers[fieldDuration]), 0), start)
	}
	return p.record.finish(end), nil
}

// maxDropWork bounds a profile's bytes times those of its drop_frames and keep_frames.
const maxDropWork = 1 << 30

// compactDropping applies a profile's drop_frames as the pprof tool does. Few profiles have any.
func compactDropping(pprof []byte, patternBytes int, meta Meta) (Compacted, error) {
	if len(pprof)*patternBytes > maxDropWork {
		return Compacted{}, fmt.Errorf("drop_frames and keep_frames may have %d bytes in a profile of this size", maxDropWork/len(pprof))
	}
	p, err := profile.ParseUncompressed(pprof)
	if err == nil {
		err = p.RemoveUninteresting()
	}
	if err != nil {
		return Compacted{}, fmt.Errorf("not a valid pprof profile: %s", clean(err.Error(), 200))
	}
	var dropped bytes.Buffer
	p.DropFrames = ""
	_ = p.WriteUncompressed(&dropped) // a buffer takes all
	return Compact(dropped.Bytes(), meta)
}

var parsers = sync.Pool{New: func() any { return new(parser) }}

// The fields of pprof's Profile message.
const (
	fieldSampleType = iota + 1
	fieldSample
	fieldMapping
	fieldLocation
	fieldFunction
	fieldString
	fieldDropFrames
	fieldKeepFrames
	fieldTime
	fieldDuration
	fieldPeriodType
	fieldPeriod
	fieldComment
	fieldDefaultType
)

// parser walks a pprof's bytes. It is several times quicker than building
// google/pprof's object graph, and allocates little once it is warm.
type parser struct {
	wire
	*builder
	tables     [fieldString + 1][]extent // the repeated fields, undecoded
	numbers    [fieldDefaultType + 1]uint64
	periodType extent

	mappings, functions, locations ids
	reusable
}

// reusable is a parser's memory that needs no emptying.
type reusable struct {
	functionNames []uint32 // the builder's numbers, or unnamed
	stringNames   []uint32 // by string: the builder's number plus one, or 0
	places
	stretches []stretch // by location
	// Of one sample.
	stack  []uint32 // its locations' places, from the leaf
	values []uint64

	record record
}

const unnamed = math.MaxUint32

func (p *parser) release() {
	p.builder.release()
	if len(p.buf) > 2<<20 || cap(p.stack)+cap(p.record.body)/8 > maxPooled {
		return // its buffers are too large to keep
	}
	for i := range p.tables {
		p.tables[i] = p.tables[i][:0]
	}
	*p = parser{tables: p.tables, reusable: p.reusable}
	parsers.Put(p)
}

func (p *parser) text(index uint64) string {
	if index >= uint64(len(p.tables[fieldString])) {
		p.malformed("a string index is out of range")
		return ""
	}
	s := p.tables[fieldString][index]
	return unsafe.String(unsafe.SliceData(p.buf[s.from:]), s.to-s.from) // no string outlives Compact
}

// split reads the top level. Nothing can be resolved yet: the strings may come last.
func (p *parser) split() {
	for at, end := uint32(0), uint32(len(p.buf)); at < end && p.err == nil; {
		if at = p.splitShort(at); at == end {
			break
		}
		tag, value, next := p.field(at, end)
		switch n, typ := tag>>3, tag&7; {
		case n <= fieldString && typ == sized:
			if p.tables[n] = append(p.tables[n], extent{next - uint32(value), next}); len(p.tables[n]) > MaxStacks {
				p.fail(errTooManyStacks)
			}
		case n == fieldPeriodType && typ == sized:
			p.periodType = extent{next - uint32(value), next}
		case n > fieldDefaultType || n == fieldComment:
		case n > fieldString && n != fieldPeriodType && typ == 0:
			p.numbers[n] = value
		default:
			p.malformed(fmt.Sprintf("field %d has the wrong type", n))
		}
		at = next
	}
	if len(p.tables[fieldSampleType]) == 0 {
		p.malformed("it has no sample type")
	}
	if p.text(0) != "" {
		p.malformed("its first string is not empty")
	}
}

// splitShort takes the tables' entries of under 128 bytes, which nearly all are, and returns where another field starts.
func (p *parser) splitShort(from uint32) uint32 {
	buf, at := p.buf, int(from)
	for at+1 < len(buf) {
		tag, size := buf[at], int(buf[at+1])
		if tag&7 != sized || tag>>3-1 >= fieldString || size >= 0x80 || at+2+size > len(buf) || len(p.tables[tag>>3]) == MaxStacks {
			break
		}
		at += 2 + size
		p.tables[tag>>3] = append(p.tables[tag>>3], extent{uint32(at - size), uint32(at)})
	}
	return uint32(at)
}

func (p *parser) readFunctions() {
	p.functionNames, p.stringNames = p.functionNames[:0], reuse.Zeroed(p.stringNames, len(p.tables[fieldString]))
	for i, message := range p.tables[fieldFunction] {
		if p.err != nil {
			return
		}
		id, name := p.firstTwo(message)
		if locations := p.tables[fieldLocation]; id == 0 && len(locations) == len(p.tables[fieldFunction]) {
			id = p.number(locations[i], 1) // Pyroscope's .NET profiler leaves out the ids, which are those of the locations
		}
		p.addID(&p.functions, id)
		p.functionNames = append(p.functionNames, p.functionName(message, name))
	}
}

// functionName knows a name by its place among the strings. The shard normalizes it, once for all of a service's profiles.
func (p *parser) functionName(message extent, index uint64) uint32 {
	text := p.text(index)
	if text == "" {
		index = p.number(message, 3) // the system name
		text = p.text(index)
	}
	switch {
	case text == "":
		return unnamed
	case IsAnonymous(text):
		return p.madeName(PlacedName(text, clean(p.text(p.number(message, 4)), maxName), int64(p.number(message, 5))))
	case p.stringNames[index] != 0:
	case len(text) > maxName:
		p.stringNames[index] = 1 + p.newName(clean(text, maxName))
	default:
		p.stringNames[index] = 1 + p.newName(text)
	}
	return p.stringNames[index] - 1
}

// madeName numbers a name that is not among the strings.
func (p *parser) madeName(name string) uint32 {
	p.byName.reserve(1)
	return p.name(name)
}

// firstTwo returns a message's varint fields 1 and 2.
func (p *parser) firstTwo(message extent) (first, second uint64) {
	word := p.word(message.from)
	id, n := shortField(word, 1<<3)
	if name, m := shortField(word>>(8*n&63), 2<<3); id != 0 && name != 0 && n+m <= message.to-message.from {
		return id, name
	}
	for at := message.from; at < message.to && (first == 0 || second == 0); {
		tag, value, next := p.field(at, message.to)
		at = next
		switch tag {
		case 1 << 3:
			first = value
		case 2 << 3:
			second = value
		}
	}
	return first, second
}

// readLocations resolves each location to the names of its frames.
func (p *parser) readLocations() {
	for _, message := range p.tables[fieldMapping] {
		p.addID(&p.mappings, p.number(message, 1))
	}
	p.lines, p.ends, p.stretches = p.lines[:0], append(p.ends[:0], 0), p.stretches[:0]
	for _, message := range p.tables[fieldLocation] {
		if p.err != nil {
			return
		}
		from := len(p.lines)
		if !p.readUsualLocation(message) {
			p.readLocation(message)
		}
		p.ends, p.stretches = append(p.ends, uint32(len(p.lines))), append(p.stretches, p.stretchOf(p.lines[from:]))
	}
}

// readUsualLocation reads a location that has small ids, a name for each line, and its fields in the
// order in which writers put them. If it is any other, it changes nothing and returns false.
func (p *parser) readUsualLocation(message extent) bool {
	id, n := shortField(p.word(message.from), 1<<3)
	at, lines := message.from+n, p.lines
	if mapping, n := shortField(p.word(at), 2<<3); mapping != 0 {
		at += n
	}
	if word := p.word(at); byte(word) == 3<<3 { // the address
		ends := ^word & 0x8080808080808000
		if ends == 0 {
			return false
		}
		at += 1 + uint32(bits.TrailingZeros64(ends))/8
	}
	for at < message.to {
		word := p.word(at)
		if uint16(word)&0x80ff == 2<<3 { // Go puts the mapping last
			at += 2
			continue
		}
		size := uint32(byte(word >> 8))
		function, n := shortField(word>>16, 1<<3)
		if uint16(word)&0x80ff != 4<<3|sized || n > size || function-1 >= uint64(p.functions.inOrder) || p.functionNames[function-1] == unnamed {
			return false
		}
		at, lines = at+2+size, append(lines, p.functionNames[function-1])
	}
	if id == 0 || at != message.to || len(lines) == len(p.lines) {
		return false
	}
	p.lines = lines
	p.addID(&p.locations, id)
	return true
}

func (p *parser) readLocation(message extent) {
	var fields [4]uint64 // id, mapping and address, from 1
	from := len(p.lines)
	for at := message.from; at < message.to; {
		tag, value, next := p.field(at, message.to)
		at = next
		if tag&^(3<<3) == 0 {
			fields[tag>>3&3] = value
		} else if tag == 4<<3|sized {
			function := p.number(extent{next - uint32(value), next}, 1)
			if i, ok := p.functions.find(function); ok && p.functionNames[i] != unnamed {
				p.lines = append(p.lines, p.functionNames[i])
			} else if !ok && function != 0 {
				p.malformed("a location names a function that is missing")
			}
		}
	}
	p.addID(&p.locations, fields[1])
	if len(p.lines) > from {
		return
	}
	var m extent
	if i, ok := p.mappings.find(fields[2]); ok {
		m = p.tables[fieldMapping][i]
	}
	p.lines = append(p.lines, p.madeName(AddressName(fields[3], p.text(p.number(m, 5)), p.number(m, 2), p.number(m, 4))))
}

// ids finds the position of a table's entry by its id. Most writers number
// entries 1, 2, 3..., which needs no map.
type ids struct {
	n, inOrder int
	others     map[uint64]int
}

func (p *parser) addID(x *ids, id uint64) {
	if x.n++; x.n == x.inOrder+1 && id == uint64(x.n) {
		x.inOrder++
		return
	}
	if _, taken := x.find(id); taken {
		p.malformed("two entries of one table have the same id")
	}
	if x.others == nil {
		x.others = map[uint64]int{}
	}
	x.others[id] = x.n - 1
}

func (x *ids) find(id uint64) (int, bool) {
	if id-1 < uint64(x.inOrder) {
		return int(id - 1), true
	}
	i, ok := x.others[id]
	return i, ok
}
