package stacks

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"tracefold/internal/base/reuse"
)

// Compact reduces an uncompressed pprof profile. It keeps the CPU and wall
// times, whichever sample type is the default, and knows a function by its name
// and file. The result does not alias pprof.
func Compact(pprof []byte, meta Meta) (Compacted, error) {
	return compactBlanked(readPprof, pprof, meta)
}

func readPprof(pprof []byte, meta Meta, b *blanker) (Compacted, error) {
	if len(pprof) > math.MaxInt32 {
		return Compacted{}, errTooManyStacks
	}
	p := parsers.Get()
	p.buf, p.builder, p.spent = pprof, newBuilder(), meta.spent()
	p.raw, p.mostText = true, min(p.spent.text+maxProfileText, maxRequestText)
	p.keepOperations, p.blanker = !meta.dropOperations, b
	defer p.release()
	p.split()
	c := p.columns(meta)
	var end int64
	if start := int64(p.numbers[fieldTime]); start > 0 {
		end = max(start+max(int64(p.numbers[fieldDuration]), 0), start)
	}
	p.record.begin(meta, end)
	p.readPatterns()
	p.readFunctions()
	p.readLocations()
	var read []Columns
	for t, name := range typeNames {
		if c.scale[t] > 0 && p.err == nil {
			p.readSamples(&c, t)
			read = append(read, Columns{name, c.count[t], c.time[t]})
		}
	}
	if p.err != nil {
		return Compacted{}, p.err
	}
	compacted := p.record.finish()
	compacted.HasOperations, compacted.Columns = len(p.operationNames) > 0, read
	return compacted, nil
}

var parsers reuse.Pool[parser]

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
	*blanker
	wire
	*builder
	tables     [fieldString + 1][]extent // the repeated fields, undecoded
	numbers    [fieldDefaultType + 1]uint64
	periodType extent

	mappings, functions, locations ids
	mapped                         map[int]mappedFile // by mapping, as far as they are needed
	shortened                      map[uint64]string  // by index, so that a long string is read once however many functions share it

	spent    *Spent
	mostText int // that spent may reach

	// Only for a profile with drop_frames.
	dropper     *dropper
	dropped     []bool       // by function
	dropEffects []dropEffect // by location

	operations
	reusable
}

// reusable is a parser's memory that needs no emptying.
type reusable struct {
	functionNames []uint32 // the builder's numbers, or unnamed
	sources       []source // by function
	symbols       []byte   // the text of those that have files
	namesakes     reuse.Numbers
	lines         []uint32 // of all locations: numbers of names, innermost first
	ends          []uint32 // where each location's lines end, after a 0
	// Of one sample.
	places []uint32 // of its locations, from the leaf
	stack  []uint32 // numbers of names, from the leaf
	values []uint64

	record record
}

const unnamed = math.MaxUint32

func (p *parser) release() {
	clear(p.sources)
	p.builder.release()
	if len(p.buf) > 2<<20 || cap(p.places)+cap(p.stack)+(cap(p.record.body)+cap(p.symbols))/8 > maxPooled {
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

// shortText is text, blanked, shortened to the length of a name, and counted as used.
func (p *parser) shortText(index uint64) string {
	s := p.text(index)
	switch {
	case !p.useText(min(len(s), nameStart)):
		return ""
	case len(s) <= maxName:
		return p.blank(s)
	case p.shortened == nil:
		p.shortened = map[uint64]string{}
	}
	if p.shortened[index] == "" {
		p.shortened[index] = normalize(p.blank(s))
	}
	return p.shortened[index]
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

// readPatterns sets p.dropper, if the profile has drop_frames.
func (p *parser) readPatterns() {
	drop := p.text(p.numbers[fieldDropFrames])
	if drop == "" {
		return
	}
	keep := p.text(p.numbers[fieldKeepFrames])
	if p.err == nil {
		p.dropper, p.err = p.spent.dropperFor(drop, keep)
		p.dropped, p.dropEffects = make([]bool, len(p.tables[fieldFunction])), make([]dropEffect, len(p.tables[fieldLocation]))
	}
}

// readFunctions numbers the functions' names. The shard normalizes them, once for all of a service's profiles.
func (p *parser) readFunctions() {
	functions := p.tables[fieldFunction]
	p.functionNames, p.sources = reuse.Resize(p.functionNames, len(functions)), reuse.Zeroed(p.sources, len(functions))
	for i := 0; i < len(functions) && p.err == nil; i++ {
		var fields [6]uint64 // id, name, system name, file and first line, from 1
		for at := p.shortFields(functions[i], &fields); at < functions[i].to; {
			tag, value, next := p.field(at, functions[i].to)
			if at = next; tag&7 == 0 && tag>>3 < uint64(len(fields)) {
				fields[tag>>3] = value
			}
		}
		if locations := p.tables[fieldLocation]; fields[1] == 0 && len(locations) == len(functions) {
			fields[1] = p.number(locations[i], 1) // Pyroscope's .NET profiler leaves out the ids, which are those of the locations
		}
		p.addID(&p.functions, fields[1])
		if p.dropper != nil {
			p.dropped[i] = p.drops(p.text(fields[2]))
		}
		s := source{name: p.shortText(fields[2])}
		if s.name == "" {
			s.name = p.shortText(fields[3])
		}
		if fields[4] < uint64(len(p.tables[fieldString])) && s.name != "" && (isScript(p.text(fields[4])) || s.needsFile()) {
			s.file = p.shortText(fields[4])
		}
		if IsAnonymous(s.name) {
			s = source{name: PlacedName(s.name, s.file, int64(fields[5]))}
		}
		p.sources[i] = s
	}
	if noteNamesakes(p.sources, &p.namesakes, p.useText); p.err != nil {
		return
	}
	p.byName.Grow(len(functions))
	p.symbols = p.symbols[:0]
	room := 32 * len(p.buf) // for symbols with files, as many functions may share two long strings
	for i, s := range p.sources {
		if room -= len(s.name) + len(s.file); room < 0 {
			s = source{name: s.name}
		}
		if p.functionNames[i] = unnamed; s.name != "" {
			p.functionNames[i] = p.name(s.symbolIn(&p.symbols))
		}
	}
}

// readLocations resolves each location to the names of its frames.
func (p *parser) readLocations() {
	for _, message := range p.tables[fieldMapping] {
		p.addID(&p.mappings, p.number(message, 1))
	}
	locations := p.tables[fieldLocation]
	p.lines, p.ends = p.lines[:0], reuse.Resize(p.ends, len(locations)+1)
	p.ends[0] = 0
	for i := p.readUsualLocations(0); i < len(locations) && p.err == nil; i = p.readUsualLocations(i + 1) {
		p.readLocation(i)
		p.ends[i+1] = uint32(len(p.lines))
	}
}

// readUsualLocations reads locations from the i-th, and returns the first that it cannot. A usual one has small
// ids, a name for each line, and its fields in the order in which writers put them.
func (p *parser) readUsualLocations(i int) int {
	if p.err != nil || p.dropper != nil {
		return i
	}
	locations, functions := p.tables[fieldLocation], p.functionNames[:p.functions.inOrder]
	for ; i < len(locations); i++ {
		at, end, lines := locations[i].from, locations[i].to, p.lines
		word := p.word(at)
		id, n := shortField(word, 1<<3)
		if at += n; uint16(word>>(8*n&63))&0x80ff == 2<<3 { // the mapping
			at += 2
		}
		if word = p.word(at); byte(word) == 3<<3 { // the address
			ends := ^word & 0x8080808080808000
			if ends == 0 {
				return i
			}
			at += 1 + uint32(bits.TrailingZeros64(ends))/8
		}
		for at < end {
			if word = p.word(at); uint16(word)&0x80ff == 2<<3 { // Go puts the mapping last
				at += 2
				continue
			}
			size := uint32(byte(word >> 8))
			function, n := shortField(word>>16, 1<<3)
			if uint16(word)&0x80ff != 4<<3|sized || n > size || function-1 >= uint64(len(functions)) || functions[function-1] == unnamed {
				return i
			}
			at, lines = at+2+size, append(lines, functions[function-1])
		}
		if at != end || len(lines) == len(p.lines) || id == 0 {
			return i
		}
		if !p.locations.next(id) {
			p.addID(&p.locations, id)
		}
		p.lines, p.ends[i+1] = lines, uint32(len(lines))
	}
	return i
}

func (p *parser) readLocation(place int) {
	var fields [4]uint64 // id, mapping and address, from 1
	message, from := p.tables[fieldLocation][place], len(p.lines)
	c, kept := dropNothing, from // kept follows the outermost line that is dropped
	for at := message.from; at < message.to; {
		tag, value, next := p.field(at, message.to)
		at = next
		if tag&^(3<<3) == 0 {
			fields[tag>>3&3] = value
		} else if tag == 4<<3|sized {
			function := p.number(extent{next - uint32(value), next}, 1)
			i, ok := p.functions.find(function)
			if ok && p.functionNames[i] != unnamed {
				p.lines = append(p.lines, p.functionNames[i])
			} else if !ok && function != 0 {
				p.malformed("a location names a function that is missing")
			}
			if c = min(c, dropAfter); ok && p.dropper != nil && p.dropped[i] {
				c, kept = dropHere, len(p.lines)
			}
		}
	}
	p.addID(&p.locations, fields[1])
	if c != dropNothing {
		p.dropEffects[place] = c
	}
	if c == dropAfter {
		p.lines = slices.Delete(p.lines, from, kept)
	}
	if len(p.lines) == from {
		m := p.mapping(fields[2])
		name := AddressName(fields[3], m.name, m.start, m.offset)
		p.useText(len(name))
		p.lines = append(p.lines, p.name(name))
	}
}

// mappedFile is what names the addresses in a mapping.
type mappedFile struct {
	name          string
	start, offset uint64
}

// mapping reads a mapping once for all its locations.
func (p *parser) mapping(id uint64) mappedFile {
	i, ok := p.mappings.find(id)
	if !ok {
		return mappedFile{}
	}
	m, known := p.mapped[i]
	if !known {
		message := p.tables[fieldMapping][i]
		path := p.text(p.number(message, 5))
		path = path[max(len(path)-maxName, 0):]
		p.useText(len(path))
		m = mappedFile{baseName(p.blank(path)), p.number(message, 2), p.number(message, 4)}
		if p.mapped == nil {
			p.mapped = map[int]mappedFile{}
		}
		p.mapped[i] = m
	}
	return m
}

// ids finds the position of a table's entry by its id. Most writers number
// entries 1, 2, 3..., which needs no map.
type ids struct {
	n, inOrder int
	others     map[uint64]int
}

// next adds an id if it goes on with 1, 2, 3...
func (x *ids) next(id uint64) bool {
	if x.n != x.inOrder || id != uint64(x.n+1) {
		return false
	}
	x.n, x.inOrder = x.n+1, x.n+1
	return true
}

func (p *parser) addID(x *ids, id uint64) {
	if x.next(id) {
		return
	}
	x.n++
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
