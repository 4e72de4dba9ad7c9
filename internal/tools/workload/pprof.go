package workload

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// profileBuilder writes one profile after another as google/pprof would, but
// without its object graph, which costs more than an edge spends on the result.
type profileBuilder struct {
	*Profile
	language uint64

	ranks  []int // of the stacks that were sampled, in order
	frames []frame
	profileTables

	strings                             map[uint64]uint64 // by hash
	samples, locations, functions, text []byte            // each is a repeated field
	nLocations, nFunctions              uint16
	ids, message, line                  []byte
	pkg, typ, method, name, file        [256]byte
}

// profileTables is 0 for what the present profile has not used.
type profileTables struct {
	counts     [stacksPerService]int64
	stacks     [stacksPerService]frameRange
	byFunction [hotFunction + 1]struct {
		id, firstLine uint16
		locations     [callSites + 1]uint16
	}
}

type frameRange struct{ from, to int32 }

var profileBuilders = sync.Pool{New: func() any { return &profileBuilder{strings: map[uint64]uint64{}} }}

// The indexes of the strings that every profile starts with.
const (
	stringSamples = iota + 1
	stringCount
	stringCPU
	stringNanoseconds
	stringProgram
)

func newProfileBuilder(p *Profile) *profileBuilder {
	b := profileBuilders.Get().(*profileBuilder)
	b.Profile, b.language, b.profileTables = p, xxh3.HashString(p.service.language), profileTables{}
	b.ranks, b.frames, b.nLocations, b.nFunctions = b.ranks[:0], b.frames[:0], 0, 0
	b.samples = b.samples[:0]
	b.locations = b.locations[:0]
	b.functions = b.functions[:0]
	b.text = b.text[:0]
	clear(b.strings)
	for _, s := range []string{"", "samples", "count", "cpu", "nanoseconds", "/app/" + p.Service} {
		b.index([]byte(s))
	}
	return b
}

// appendNumbers appends varint fields 1, 2, 3... except those that are 0.
func appendNumbers(dst []byte, fields ...uint64) []byte {
	for i, v := range fields {
		if v != 0 {
			dst = binary.AppendUvarint(append(dst, byte(i+1)<<3), v)
		}
	}
	return dst
}

func (b *profileBuilder) index(s []byte) uint64 {
	key := xxh3.Hash(s)
	i, known := b.strings[key]
	if !known {
		i = uint64(len(b.strings))
		b.strings[key], b.text = i, appendBytes(b.text, 6<<3|2, s)
	}
	return i
}

func (b *profileBuilder) sample(frames []frame, count int64) {
	b.ids = b.ids[:0]
	for _, f := range slices.Backward(frames) {
		b.ids = binary.AppendUvarint(b.ids, b.location(f))
	}
	b.message = appendBytes(b.message[:0], 1<<3|2, b.ids)
	b.message = appendNumbers(appendNumbers(b.message, 0, uint64(count)), 0, uint64(count*samplePeriod))
	b.samples = appendBytes(b.samples, 2<<3|2, b.message)
}

// location returns a frame's id. It writes the location, and its function, when they are first used.
func (b *profileBuilder) location(f frame) uint64 {
	fn := &b.byFunction[f.function]
	if fn.id == 0 {
		name, file, line := b.describe(f.function)
		b.nFunctions++
		fn.id, fn.firstLine = b.nFunctions, uint16(line)
		i := b.index(name)
		b.message = appendNumbers(b.message[:0], uint64(fn.id), i, i, b.index(file), line)
		b.functions = appendBytes(b.functions, 5<<3|2, b.message)
	}
	if fn.locations[f.line] == 0 {
		b.nLocations++
		fn.locations[f.line] = b.nLocations
		b.line = appendNumbers(b.line[:0], uint64(fn.id), uint64(fn.firstLine)+3*uint64(f.line))
		b.message = appendNumbers(b.message[:0], uint64(b.nLocations), 1, programStart+uint64(f.function)<<10+uint64(f.line)*52)
		b.message = appendBytes(b.message, 4<<3|2, b.line)
		b.locations = appendBytes(b.locations, 4<<3|2, b.message)
	}
	return uint64(fn.locations[f.line])
}

const programStart = 0x400000

func (b *profileBuilder) finish(dst []byte) []byte {
	cpu := appendNumbers(nil, stringCPU, stringNanoseconds)
	dst = appendBytes(appendBytes(dst, 1<<3|2, appendNumbers(nil, stringSamples, stringCount)), 1<<3|2, cpu)
	dst = appendBytes(append(dst, b.samples...), 3<<3|2, appendNumbers(nil, 1, programStart, 1<<32, 0, stringProgram, 0, 1))
	dst = append(append(append(dst, b.locations...), b.functions...), b.text...)
	dst = binary.AppendUvarint(append(dst, 9<<3), uint64(b.Start.UnixNano()))
	dst = binary.AppendUvarint(append(dst, 10<<3), uint64(profilePeriod))
	dst = binary.AppendUvarint(append(appendBytes(dst, 11<<3|2, cpu), 12<<3), uint64(samplePeriod))
	return append(dst, 14<<3, 0) // no default sample type
}
