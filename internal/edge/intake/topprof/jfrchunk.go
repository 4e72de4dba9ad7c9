package topprof

import (
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"unicode/utf16"

	"tracefold/internal/model/stacks"
)

// A JFR recording is a row of chunks, each of which stands alone. A chunk is a header and then events. One event,
// the metadata, describes the classes of all others. Checkpoint events hold pools of constants, such as stacks,
// methods and names, to which other events refer by key.
const (
	jfrMagic        = "FLR\x00"
	chunkHeaderSize = 68
	checkpointEvent = 1
	maxNesting      = 32
	maxText         = 4096 // characters of a string that are kept; names are cut shorter later
)

// chunk reads one chunk.
type chunk struct {
	*failure
	data    []byte
	at      int
	classes map[uint64]*class
	steps   int // that are left: the metadata decides how many fields a byte stands for, and constants are read at each use
}

type class struct {
	name      string
	layout    layout
	members   []member
	constants map[uint64]int // where each starts, if the class is one of pooledClasses
}

// pooledClasses are those whose constants a sample needs.
var pooledClasses = []string{"java.lang.String", "java.lang.Class", "jdk.types.Symbol", "jdk.types.Method", "jdk.types.StackTrace", "jdk.types.ThreadState"}

// layout is how a class's values are written: in so many bytes, or as one of these.
type layout int

const (
	asMembers layout = -iota
	asVarint
	asString
)

var layouts = map[string]layout{
	"boolean": 1, "byte": 1, "float": 4, "double": 8,
	"char": asVarint, "short": asVarint, "int": asVarint, "long": asVarint, "java.lang.String": asString,
}

type member struct {
	name          string
	class         *class
	pooled, array bool
}

// value is a place in a chunk, and what lies there. One that is missing has no member.
type value struct {
	*member
	at int
}

func (c *chunk) malformed(why string) { c.fail(errors.New("not a valid JFR recording: " + why)) }

func (c *chunk) spend(steps int) bool {
	if c.steps -= steps; c.steps < 0 {
		c.malformed("it takes far more work to read than its size allows")
	}
	return c.err == nil
}

func (c *chunk) take(n int) []byte {
	if n > len(c.data)-c.at {
		c.malformed("a value runs past the end of its chunk")
		return nil
	}
	c.at += n
	return c.data[c.at-n : c.at]
}

// varint differs from protobuf's in that a ninth byte is the last, and gives eight bits.
func (c *chunk) varint() (v uint64) {
	for i, b := range c.data[c.at:] {
		if b < 0x80 || i == 8 {
			c.at += i + 1
			return v | uint64(b)<<(7*i&63)
		}
		v |= uint64(b&0x7f) << (7 * i & 63)
	}
	c.malformed("a value runs past the end of its chunk")
	return 0
}

// count reads how many things follow, each of a byte or more.
func (c *chunk) count() int {
	n := c.varint()
	if n > uint64(len(c.data)-c.at) {
		c.malformed("a list is longer than its chunk")
	}
	if c.err != nil || !c.spend(int(n)) {
		return 0
	}
	return int(n)
}

// The encodings of a string. Lower numbers are null and empty.
const (
	pooledString = iota + 2
	utf8String
	utf16String
	latin1String
)

// inlineText passes a string, and returns it if asked to, unless it is in a pool.
func (c *chunk) inlineText(keep bool) string {
	most := 0
	if keep {
		most = maxText
	}
	var units []uint16
	switch encoding := c.varint(); encoding {
	case 0, 1:
	case pooledString:
		c.varint()
	case utf8String, latin1String:
		b := c.take(c.count())
		if b = b[:min(len(b), most)]; encoding == utf8String {
			return string(b)
		}
		for _, char := range b {
			units = append(units, uint16(char))
		}
	case utf16String:
		for n := c.count(); n > 0 && c.err == nil; n-- {
			if unit := c.varint(); len(units) < most {
				units = append(units, uint16(unit))
			}
		}
	default:
		c.malformed("a string has an unknown encoding")
	}
	return string(utf16.Decode(units))
}

func (c *chunk) class(id string) *class {
	number, _ := strconv.ParseUint(id, 10, 64)
	if len(c.classes) > 1<<16 {
		c.malformed("it has too many classes")
	}
	return once(c.classes, number, func() *class { return new(class) })
}

func (c *chunk) readMetadata() {
	offset := binary.BigEndian.Uint64(c.data[24:])
	if offset < chunkHeaderSize || offset >= uint64(len(c.data)) {
		c.malformed("a chunk has no metadata, as when it was copied while it was being written")
		return
	}
	c.at, c.classes = int(offset), map[uint64]*class{}
	for range 5 { // its size, type, start, duration and id
		c.varint()
	}
	var texts []string
	for n := c.count(); n > 0 && c.err == nil; n-- {
		if texts = append(texts, c.inlineText(true)); len(texts) > stacks.MaxStacks {
			c.fail(errTooMany)
		}
	}
	c.readElement(texts, nil, 0)
}

// readElement reads a node of the metadata's tree, and all below it.
func (c *chunk) readElement(texts []string, parent *class, depth int) {
	text := func() string {
		if i := c.varint(); i < uint64(len(texts)) && depth < maxNesting {
			return texts[i]
		}
		c.malformed("its metadata is damaged")
		return ""
	}
	var m member
	var id, classID string
	kind := text()
	for n := c.count(); n > 0 && c.err == nil; n-- {
		switch key, value := text(), text(); key {
		case "id":
			id = value
		case "name":
			m.name = value
		case "class":
			classID = value
		case "constantPool":
			m.pooled = value == "true"
		case "dimension":
			m.array = value != "0"
		}
	}
	var own *class
	switch {
	case kind == "class":
		own = c.class(id)
		if own.name, own.layout = m.name, layouts[m.name]; slices.Contains(pooledClasses, m.name) {
			own.constants = map[uint64]int{}
		}
	case kind == "field" && parent != nil:
		m.class = c.class(classID)
		parent.members = append(parent.members, m)
		c.spend(64) // for its memory
	}
	for n := c.count(); n > 0 && c.err == nil; n-- {
		c.readElement(texts, own, depth+1)
	}
}

// skip passes the value of a member.
func (c *chunk) skip(m *member, depth int) {
	n := 1
	if m.array {
		n = c.count()
	}
	for ; n > 0 && c.spend(1); n-- {
		switch layout := m.class.layout; {
		case m.pooled || layout == asVarint:
			c.varint()
		case layout == asString:
			c.inlineText(false)
		case layout != asMembers:
			c.take(int(layout))
		case depth == maxNesting || m.class.name == "":
			c.malformed("its metadata has a class that contains itself, or lacks one")
		default:
			for i := range m.class.members {
				c.skip(&m.class.members[i], depth+1)
			}
		}
	}
}

// events calls fn for each event, with c.at just after its type.
func (c *chunk) events(fn func(typ uint64)) {
	for start := chunkHeaderSize; start < len(c.data) && c.err == nil; {
		c.at = start
		size, typ := c.varint(), c.varint()
		if size < 2 || size > uint64(len(c.data)-start) {
			c.malformed("an event has an impossible size")
			return
		}
		fn(typ)
		start += int(size)
	}
}

// readCheckpoint notes where an event's constants are.
func (c *chunk) readCheckpoint() {
	for range 4 { // its start, duration, distance from the last, and kind
		c.varint()
	}
	for pools := c.count(); pools > 0 && c.err == nil; pools-- {
		m := member{class: c.classes[c.varint()]}
		if m.class == nil {
			c.malformed("it has constants of a class that its metadata lacks")
			return
		}
		for n := c.count(); n > 0 && c.err == nil; n-- {
			if key := c.varint(); m.class.constants != nil {
				if m.class.constants[key] = c.at; len(m.class.constants) > stacks.MaxStacks {
					c.fail(errTooMany)
				}
			}
			c.skip(&m, 0)
		}
	}
}

// enter moves to where a value's content is, which for a pooled one is elsewhere, and reports whether it has any.
func (c *chunk) enter(v value) (found bool) {
	if v.member == nil || c.err != nil {
		return false
	}
	if c.at = v.at; !v.pooled {
		return true
	}
	c.at, found = v.class.constants[c.varint()]
	return found
}

// get returns a member of a value.
func (c *chunk) get(v value, name string) value {
	if c.enter(v) {
		for i := 0; i < len(v.class.members) && c.spend(1); i++ {
			m := &v.class.members[i]
			if m.name == name {
				return value{m, c.at}
			}
			c.skip(m, 0)
		}
	}
	return value{}
}

// number returns an integer, or the key of a pooled value. It is 0 for one that is missing.
func (c *chunk) number(v value) uint64 {
	if v.member == nil {
		return 0
	}
	c.at = v.at
	return c.varint()
}

// text returns a string, or a symbol's.
func (c *chunk) text(v value) string {
	if v.member != nil && v.class.layout != asString {
		v = c.get(v, "string")
	}
	if !c.enter(v) {
		return ""
	}
	if at := c.at; c.varint() != pooledString {
		c.at = at
	} else if !c.enter(value{&member{class: v.class, pooled: true}, c.at}) {
		return ""
	}
	return c.inlineText(true)
}

// each calls fn with each element of an array.
func (c *chunk) each(array value, fn func(value)) {
	if array.member == nil || !array.array {
		return
	}
	element := &member{class: array.class, pooled: array.pooled}
	c.at = array.at
	for n := c.count(); n > 0 && c.err == nil; n-- {
		at := c.at
		fn(value{element, at})
		c.at = at
		c.skip(element, 0)
	}
}
