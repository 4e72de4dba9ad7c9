package stacks

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"github.com/VictoriaMetrics/easyproto"
)

// Compact reduces an uncompressed pprof profile. It keeps the CPU and wall
// times, whichever sample type is the default, and knows a function by its name
// alone. The result does not alias pprof.
func Compact(pprof []byte, meta Meta) (Compacted, error) {
	p := parsers.Get().(*parser)
	defer p.release(len(pprof))
	series, err := p.parse(pprof, meta)
	if err != nil {
		return Compacted{}, err
	}
	var end int64
	if p.start > 0 {
		end = max(p.start+max(p.duration, 0), p.start)
	}
	return compacted(meta, end, series...), nil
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
	_
	_
	fieldTime
	fieldDuration
	fieldPeriodType
	fieldPeriod
)

// parser walks a pprof's bytes. It is quicker than building google/pprof's
// object graph, and allocates nothing once it is warm. After the first failure it reads nothing more.
type parser struct {
	builder
	tables                  [fieldString + 1][][]byte // the repeated fields, undecoded
	periodType              []byte
	start, duration, period int64
	mappings, functions     ids
	locations               ids
	lines                   []uint32 // every location's names, innermost first
	lineEnds                []int32  // where each location's lines end, after a 0
	locationIDs             []uint64 // of one sample
	values                  []int64  // of one sample
	err                     error
}

func (p *parser) release(inputBytes int) {
	if inputBytes > 1<<20 || cap(p.frames) > 1<<20 {
		return // its buffers are too large to keep
	}
	p.reset()
	for i := range p.tables {
		clear(p.tables[i])
		p.tables[i] = p.tables[i][:0]
	}
	*p = parser{builder: p.builder, tables: p.tables, lines: p.lines[:0], lineEnds: p.lineEnds[:0], locationIDs: p.locationIDs, values: p.values}
	parsers.Put(p)
}

func (p *parser) fail(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *parser) malformed(what string) { p.fail(errors.New("not a valid pprof profile: " + what)) }

// next reads the next field of a message, and reports whether there was one.
func (p *parser) next(f *easyproto.FieldContext, message *[]byte) bool {
	if len(*message) == 0 || p.err != nil {
		return false
	}
	var err error
	if *message, err = f.NextField(*message); err != nil {
		p.malformed(err.Error())
	}
	return err == nil
}

// number returns a varint field of a message, or 0. The fields that matter come
// first, so this is quicker than reading them all.
func (p *parser) number(message []byte, field uint32) uint64 {
	v, _, err := easyproto.GetUint64(message, field)
	if err != nil {
		p.malformed(err.Error())
	}
	return v
}

func (p *parser) text(index uint64) string {
	if index >= uint64(len(p.tables[fieldString])) {
		p.malformed("a string index is out of range")
		return ""
	}
	b := p.tables[fieldString][index]
	return unsafe.String(unsafe.SliceData(b), len(b)) // no string outlives Compact
}

func (p *parser) parse(pprof []byte, meta Meta) ([]*Series, error) {
	p.split(pprof)
	c := p.columns(meta)
	p.readLocations()
	for _, sample := range p.tables[fieldSample] {
		p.readSample(sample, c)
	}
	if p.err != nil {
		return nil, p.err
	}
	p.sort()
	var all []*Series
	for i, typ := range typeNames {
		if c.scale[i] == 0 {
			continue
		}
		s, err := p.series(typ)
		if err != nil {
			return nil, err
		}
		all = append(all, s)
	}
	return all, nil
}

// split reads the top level. Nothing can be resolved yet: the strings may come last.
func (p *parser) split(pprof []byte) {
	var f easyproto.FieldContext
	for p.next(&f, &pprof) {
		ok := true
		switch n := f.FieldNum; {
		case n >= fieldSampleType && n <= fieldString:
			var message []byte
			message, ok = f.MessageData()
			if p.tables[n] = append(p.tables[n], message); len(p.tables[n]) > MaxStacks {
				p.fail(errTooManyStacks)
			}
		case n == fieldTime:
			p.start, ok = f.Int64()
		case n == fieldDuration:
			p.duration, ok = f.Int64()
		case n == fieldPeriodType:
			p.periodType, ok = f.MessageData()
		case n == fieldPeriod:
			p.period, ok = f.Int64()
		}
		if !ok {
			p.malformed(fmt.Sprintf("field %d has the wrong type", f.FieldNum))
		}
	}
	if len(p.tables[fieldSampleType]) == 0 {
		p.malformed("it has no sample type")
	}
}

// columns says how to read a sample's values.
type columns struct {
	count  int       // the column of sample counts, or -1
	time   [2]int    // by typeIndex, the column that gives time
	scale  [2]uint64 // nanoseconds per unit of that column; 0 if the profile lacks the type
	period uint64    // nanoseconds per sample
}

var nanosPer = map[string]uint64{"nanoseconds": 1, "microseconds": 1e3, "milliseconds": 1e6, "seconds": 1e9}

// timeType returns the typeIndex for a sample or period type, or -1.
func timeType(name string) int {
	switch {
	case strings.HasPrefix(name, "cpu"), name == "process_cpu", name == "itimer":
		return typeIndex(CPU)
	case strings.HasPrefix(name, "wall"):
		return typeIndex(Wall)
	}
	return -1
}

func (p *parser) valueType(message []byte) (name, unit string) {
	return strings.ToLower(p.text(p.number(message, 1))), strings.ToLower(p.text(p.number(message, 2)))
}

func (p *parser) columns(meta Meta) columns {
	c := columns{count: -1, period: meta.period()}
	periodName, periodUnit := p.valueType(p.periodType)
	if p.period > 0 && nanosPer[periodUnit] > 0 {
		c.period = product(uint64(p.period), nanosPer[periodUnit])
	}
	countType := timeType(periodName)
	var names []string
	for i, message := range p.tables[fieldSampleType] {
		name, unit := p.valueType(message)
		switch t := timeType(name); {
		case t >= 0 && nanosPer[unit] > 0:
			if c.scale[t] == 0 {
				c.time[t], c.scale[t] = i, nanosPer[unit]
			}
		case c.count >= 0:
		case t >= 0 && (unit == "count" || unit == "samples"):
			c.count, countType = i, t
		case name == "samples" || name == "sample":
			c.count = i
		}
		if len(names) < 8 {
			names = append(names, clean(name, 32))
		}
	}
	if c.scale == [2]uint64{} {
		if c.count < 0 || countType < 0 && periodName != "" && periodName != "samples" {
			p.fail(fmt.Errorf("%w: its sample types are %q", ErrNotCPU, names))
		}
		t := max(countType, 0)
		c.time[t], c.scale[t] = c.count, c.period
	}
	return c
}

// readLocations resolves each location to the names of its frames.
func (p *parser) readLocations() {
	for _, message := range p.tables[fieldMapping] {
		p.mappings.add(p.number(message, 1))
	}
	for _, message := range p.tables[fieldFunction] {
		p.functions.add(p.number(message, 1))
		name := p.text(p.number(message, 2))
		if name == "" {
			name = p.text(p.number(message, 3)) // the system name
		}
		p.names = append(p.names, name)
	}
	p.lineEnds = append(p.lineEnds, 0)
	for _, message := range p.tables[fieldLocation] {
		p.readLocation(message)
		p.lineEnds = append(p.lineEnds, int32(len(p.lines)))
	}
}

func (p *parser) readLocation(message []byte) {
	var id, mapping, address uint64
	from := len(p.lines)
	var f easyproto.FieldContext
	for p.next(&f, &message) {
		switch f.FieldNum {
		case 1:
			id, _ = f.Uint64()
		case 2:
			mapping, _ = f.Uint64()
		case 3:
			address, _ = f.Uint64()
		case 4:
			line, _ := f.MessageData()
			function := p.number(line, 1)
			if fn, ok := p.functions.find(function); ok && p.names[fn] != "" {
				p.lines = append(p.lines, uint32(fn))
			} else if !ok && function != 0 {
				p.malformed("a location names a function that is missing")
			}
		}
	}
	p.locations.add(id)
	if len(p.lines) == from && p.err == nil {
		var m []byte
		if i, ok := p.mappings.find(mapping); ok {
			m = p.tables[fieldMapping][i]
		}
		p.lines = append(p.lines, uint32(len(p.names)))
		p.names = append(p.names, AddressName(address, p.text(p.number(m, 5)), p.number(m, 2), p.number(m, 4)))
	}
}

func (p *parser) readSample(message []byte, c columns) {
	p.locationIDs, p.values = p.locationIDs[:0], p.values[:0]
	var f easyproto.FieldContext
	for p.next(&f, &message) {
		ok := true
		switch data, _ := f.MessageData(); {
		case len(data) > MaxFrames:
			p.fail(errTooManyFrames)
		case f.FieldNum == 1:
			p.locationIDs, ok = f.UnpackUint64s(p.locationIDs)
		case f.FieldNum == 2:
			p.values, ok = f.UnpackInt64s(p.values)
		}
		if !ok || len(p.locationIDs)+len(p.values) > MaxFrames {
			p.malformed("a sample cannot be read")
		}
	}
	if len(p.values) != len(p.tables[fieldSampleType]) {
		p.malformed("a sample does not have one value for each sample type")
	}
	if p.err != nil {
		return
	}
	if samples, nanos := c.read(p.values); samples|nanos[0]|nanos[1] != 0 {
		from := len(p.frames)
		p.appendFrames()
		if err := p.add(from, samples, nanos); err != nil {
			p.fail(err)
		}
	}
}

// read returns a sample's count and times. A negative value comes out huge.
func (c *columns) read(values []int64) (samples uint64, nanos [2]uint64) {
	for t, scale := range c.scale {
		nanos[t] = product(uint64(values[c.time[t]]), scale)
	}
	if c.count >= 0 {
		return uint64(values[c.count]), nanos
	}
	longest := max(nanos[0], nanos[1])
	return max((longest+c.period/2)/c.period, min(longest, 1)), nanos
}

func (p *parser) appendFrames() {
	for _, id := range slices.Backward(p.locationIDs) {
		i, ok := p.locations.find(id)
		if !ok {
			p.malformed("a sample names a location that is missing")
			return
		}
		for line := p.lineEnds[i+1] - 1; line >= p.lineEnds[i]; line-- {
			p.frames = append(p.frames, p.lines[line])
		}
		if len(p.frames) > MaxFrames {
			p.fail(errTooManyFrames)
			return
		}
	}
}

// ids finds the position of a table's entry by its id. Most writers number
// entries 1, 2, 3..., which needs no map.
type ids struct {
	n, inOrder int
	others     map[uint64]int
}

func (x *ids) add(id uint64) {
	if x.n == x.inOrder && id == uint64(x.n+1) {
		x.inOrder++
	} else {
		if x.others == nil {
			x.others = map[uint64]int{}
		}
		x.others[id] = x.n
	}
	x.n++
}

func (x *ids) find(id uint64) (int, bool) {
	if id-1 < uint64(x.inOrder) {
		return int(id - 1), true
	}
	i, ok := x.others[id]
	return i, ok
}
