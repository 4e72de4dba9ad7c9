package topprof

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/model/stacks"
)

// An OTLP profile has one sample type, so a sender with several writes a profile for each. Go's CPU profile becomes one of
// samples/count and one of cpu/nanoseconds, and either alone is read as all of the CPU time. So they are put back into one pprof.

// maxColumns is the most profiles that become one pprof.
const maxColumns = 64

var errTooManyValues = fmt.Errorf("%w: its samples have more than %d values in all", stacks.ErrTooLarge, stacks.MaxFrames)

// valueType has the texts of a type and its unit, as they lie in the request.
type valueType [2][]byte

func (t valueType) equal(u valueType) bool { return bytes.Equal(t[0], u[0]) && bytes.Equal(t[1], u[1]) }

func (t valueType) hash() uint64 { return Hash(xxh3.Hash(t[0]), xxh3.Hash(t[1])) }

// column is a profile, with all but its samples read.
type column struct {
	message, id            []byte
	sampleType, periodType valueType
	start, duration        uint64
	period                 uint64
	attributes, former     uint64    // the hash of its attributes, and their part in a FormerDigest
	patterns               [2][]byte // pprof's drop_frames and keep_frames
}

// goesWith reports whether c is another sample type of the same measurement as some profiles.
func (c column) goesWith(others []column) bool {
	first := others[0]
	return c.start == first.start && c.duration == first.duration && c.period == first.period && c.periodType.equal(first.periodType) &&
		c.attributes == first.attributes && !slices.ContainsFunc(others, func(other column) bool { return other.sampleType.equal(c.sampleType) })
}

// measurements yields the profiles of a scope, together with those that follow and go with them.
func (o *otlp) measurements(scope []byte) iter.Seq[[]column] {
	return func(yield func([]column) bool) {
		var columns []column
		for message := range o.messages(scope, 2) {
			c := o.column(message)
			if len(columns) == maxColumns || len(columns) > 0 && !c.goesWith(columns) {
				if !yield(columns) {
					return
				}
				columns = columns[:0]
			}
			columns = append(columns, c)
		}
		if len(columns) > 0 {
			yield(columns)
		}
	}
}

func (o *otlp) column(message []byte) column {
	c := column{message: message}
	for f := range o.fields(message) {
		switch f.id {
		case 1:
			c.sampleType = o.typeIn(f)
		case 3:
			c.start = o.expect(f, protowire.Fixed64Type).number
		case 4:
			c.duration = o.number(f)
		case 5:
			c.periodType = o.typeIn(f)
		case 6:
			c.period = o.number(f)
		case 7:
			if id := o.bytes(f); len(bytes.Trim(id, "\x00")) > 0 {
				c.id = id
			}
		case 11:
			for index := range o.varints(f) {
				a := o.attribute(index)
				switch c.attributes, c.former = c.attributes+a.hash, c.former+a.former; string(a.key) {
				case "pprof.profile.drop_frames":
					c.patterns[0] = a.text
				case "pprof.profile.keep_frames":
					c.patterns[1] = a.text
				}
			}
		}
	}
	return c
}

func (o *otlp) typeIn(message field) valueType {
	f := o.firstFields(o.bytes(message))
	return valueType{o.entry(otlpStrings, o.number(f[1])), o.entry(otlpStrings, o.number(f[2]))}
}

// convert completes p, which has what its resource and scope say.
func (o *otlp) convert(columns []column, p Profile) Profile {
	o.profiles++
	o.w = newWriter(o.failure, o.buf)
	first := columns[0]
	p.ID, p.FormerDigest = first.id, p.FormerDigest+first.former
	p.Measurement = Hash(p.Measurement, first.start, first.duration, first.period, first.periodType.hash(), first.attributes)
	o.used += len(first.patterns[0]) + len(first.patterns[1])
	for _, text := range p.Resource {
		o.used += len(text)
	}
	text := func(b []byte) uint64 { return o.w.text(string(b)) }
	for _, c := range columns {
		o.w.valueType(pprofSampleType, text(c.sampleType[0]), text(c.sampleType[1]))
	}
	o.w.valueType(pprofPeriodType, text(first.periodType[0]), text(first.periodType[1]))
	drop, keep := text(first.patterns[0]), text(first.patterns[1])
	o.w.buf = appendNumbers(appendNumbers(o.w.buf, pprofDropFrames, drop, keep, first.start, first.duration), pprofPeriod, first.period)
	o.writeSamples(columns, &p)
	p.Pprof, o.buf = o.w.buf, o.w.buf
	return p
}

// sampleKey is equal for a sample in each column. A sender may leave it out of those in which its value is 0.
type sampleKey struct{ stack, operation, labels uint64 }

// writeSamples also sets p.Columns, and adds the samples' part of p.FormerDigest.
func (o *otlp) writeSamples(columns []column, p *Profile) {
	const usualSampleBytes, mostAhead = 8, 4096
	n, width := min(len(columns[0].message)/usualSampleBytes, mostAhead), len(columns)
	keys, places := make([]sampleKey, 0, n), make(map[sampleKey]int, n)
	values, hashes := make([]uint64, 0, n), make([]uint64, 0, n) // for each key, one value of each column, and its sample.hash
	p.Columns = make([]Column, width)
	for i, c := range columns {
		var sum uint64
		for message := range o.messages(c.message, 2) {
			s := o.sample(message)
			p.FormerDigest, sum = p.FormerDigest+s.labels+s.formerTimes, sum+(s.hash|1)*(s.weight+s.times)
			at := once(places, s.sampleKey, func() int {
				keys, values, hashes = append(keys, s.sampleKey), append(values, make([]uint64, width)...), append(hashes, s.hash)
				return len(values) - width
			})
			switch values[at+i] = stacks.Plus(values[at+i], s.weight); {
			case len(keys) > stacks.MaxStacks:
				o.fail(errTooMany)
			case len(values) > stacks.MaxFrames:
				o.fail(errTooManyValues)
			}
		}
		withValue := make([]uint64, 0, len(hashes))
		for key, hash := range hashes {
			if values[key*width+i] > 0 {
				withValue = append(withValue, hash)
			}
		}
		p.Columns[i] = Column{Samples: Hash(c.sampleType.hash(), xxh3.Hash(c.id), sum), Stacks: hashSet(withValue)}
		if p.Columns[i].Listed = p.Columns[i].Stacks; len(withValue) < len(hashes) {
			p.Columns[i].Listed = hashSet(slices.Clone(hashes))
		}
	}
	for i := 0; i < len(keys) && o.err == nil; i++ {
		o.w.sample(o.locations(keys[i].stack), keys[i].operation, values[i*width:][:width]...)
	}
}

type sample struct {
	sampleKey
	weight uint64 // the sum of its values, or else the number of its timestamps
	hash   uint64 // of its stack, attributes and link
	// times is the sum of a hash of each timestamp, and formerTimes is their part in a FormerDigest.
	times, formerTimes uint64
}

func (o *otlp) sample(message []byte) (s sample) {
	var timestamps, attributes, link uint64
	hasValues := false
	for f := range o.fields(message) {
		switch f.id {
		case 1:
			s.stack = o.number(f)
		case 2:
			for index := range o.varints(f) {
				a := o.attribute(index)
				if s.labels, attributes = s.labels+a.former, attributes+a.hash; s.operation == 0 && len(a.text) > 0 && namesOperation(a.key) {
					s.operation = o.w.operation(a.text)
				}
			}
		case 3:
			if link = o.number(f); link != 0 {
				s.labels += xxh3.Hash(o.entry(otlpLinks, link))
			}
		case 4:
			for v := range o.varints(f) {
				s.weight, hasValues = stacks.Plus(s.weight, v), true
			}
		case 5:
			if f.typ == protowire.Fixed64Type {
				timestamps, s.times, s.formerTimes = timestamps+1, s.times+Hash(f.number), s.formerTimes+f.number
				continue
			}
			for packed := o.bytes(f); len(packed) >= 8; packed = packed[8:] {
				timestamps, s.times = timestamps+1, s.times+Hash(binary.LittleEndian.Uint64(packed))
			}
			s.formerTimes += xxh3.Hash(f.bytes)
		}
	}
	if !hasValues {
		s.weight = timestamps
	}
	if !hasValues && timestamps == 0 { // earlier versions have the values under another number, and would count as nothing
		o.malformed("a sample has neither values nor timestamps")
	}
	s.hash = Hash(o.content(otlpStacks, s.stack), attributes, o.content(otlpLinks, link))
	return s
}

// locations returns a stack as writer.sample takes it. That is valid until the next call.
func (o *otlp) locations(stack uint64) []byte {
	o.stack = o.stack[:0]
	for f := range o.fields(o.entry(otlpStacks, stack)) {
		if f.id == 1 {
			for index := range o.varints(f) {
				if o.stack = binary.AppendUvarint(o.stack, o.copy(otlpLocations, index)); len(o.stack) > MaxBytes {
					o.fail(errTooLarge)
				}
			}
		}
	}
	return o.stack
}
