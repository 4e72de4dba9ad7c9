package record

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
)

const (
	frameVersion = 2

	// A dictionary stops growing at dictionaryBytes, counted as each entry's content plus
	// entryOverhead. That keeps every code below maxCodes. Its shapes may take as much again.
	dictionaryBytes = 96 << 20
	entryOverhead   = 96
	maxCodes        = dictionaryBytes / entryOverhead

	// A generation is the life of one dictionary.
	generationAge     = time.Hour // and up to as much again, so that writers do not start anew together
	fullGenerationAge = 5 * time.Minute

	// inlineResourceBytes bounds what resources without a code add to a frame.
	inlineResourceBytes = 16 << 20
)

// Encoder writes batches as frames. It is not safe for concurrent use.
//
// It takes the spans of one resource at a time through three steps: values.go finds a word for each
// attribute, shape.go a shape for each span, and run.go writes what the shapes leave out.
type Encoder struct {
	generation    uint64
	started, ends time.Time
	frame         uint32 // the number of the present frame in its generation, from 1
	base          uint32 // the first such frame in the present segment

	values           table                // pairs and keys, apart from the rest so that they stay in a cache
	others           table                // operations, resources and shapes
	frames           [entryKinds][]uint32 // by code, from 1: the frame that last defined the entry
	resourceRows     []uint64             // by code, from 1: a hash of what a resource gives to rows
	free, freeShapes int                  // dictionary bytes left
	policy           *policy
	seenShapes       *[1 << 18]uint16 // fingerprints of some that have no code

	groups  uint64 // so far; what is remembered for one group only is marked with it
	runMark uint64 // differs for each run, and is added to what is in last
	run     runWriter
	keys    [64]knownKey
	recent  [256]slot   // uncoded attributes, by their text and trace
	last    [256]uint64 // by a key's tag, its last value in the run
	loaded  uint64      // keeps early loads from being optimised away

	scratch
}

// scratch is the memory for one frame.
type scratch struct {
	batch       *Batch
	definitions []byte
	content     []byte // of one entry

	// Of the present group.
	group       *group
	resource    []byte // the reference to it
	resourceRow uint64
	spans       []shapedSpan
	words       []word // of each attribute of the spans, and then of spans that were reworked
	missed      []uint32
	uncoded     []uncoded
	variables   []word
	shapes      []byte // those that are written inline
	distinct    []text
}

// NewEncoder returns an encoder with an empty dictionary.
func NewEncoder() *Encoder {
	e := new(Encoder)
	e.newGeneration(time.Now())
	return e
}

func (e *Encoder) newGeneration(now time.Time) {
	*e = Encoder{
		generation: rand.Uint64(), started: now, ends: now.Add(generationAge + rand.N(generationAge)), base: 1,
		values: newTable(), others: newTable(), free: dictionaryBytes, freeShapes: dictionaryBytes,
		policy: newPolicy(), seenShapes: new([1 << 18]uint16),
	}
}

// Append appends b's frame to dst. Every frame must go into the segment, in
// order; fresh says that this one starts a new segment. A segment can be
// decoded without any other. A batch may be appended again.
func (e *Encoder) Append(dst []byte, b *Batch, fresh bool) []byte {
	now := time.Now()
	if now.After(e.ends) || min(e.free, e.freeShapes) < serviceQuota && now.Sub(e.started) > fullGenerationAge {
		e.newGeneration(now)
	}
	return e.appendAt(dst, b, fresh, e.started.Unix()+int64(now.Sub(e.started)/time.Second)) // monotonic
}

// appendAt is Append at a time in Unix seconds, which must not run backwards.
func (e *Encoder) appendAt(dst []byte, b *Batch, fresh bool, now int64) []byte {
	e.policy.now = now
	e.frame++
	if fresh {
		e.base = e.frame
		e.values.undefine()
		e.others.undefine()
	}
	dst = appendFrameHead(dst, b.Arrived, b.profiles, e.generation, e.base, e.frame)
	start := len(dst)
	e.batch, e.definitions = b, e.definitions[:0]
	for i := range b.groups {
		e.group, e.groups = &b.groups[i], e.groups+1
		e.policy.use(e.group.serviceHash)
		e.findResource()
		e.findWords()
		e.findShapes()
		dst = e.appendRuns(dst)
	}
	dst = appendFrameTail(dst, start, e.definitions)
	if e.batch, e.group = nil, nil; sizeOf(e.words)+sizeOf(e.spans)+sizeOf(e.definitions)+sizeOf(e.shapes) > maxPooled {
		e.scratch = scratch{}
	}
	return dst
}

// appendFrameHead writes what comes before a frame's runs.
func appendFrameHead(dst []byte, arrived int64, profiles []Profile, generation uint64, base, number uint32) []byte {
	dst = binary.AppendUvarint(append(dst, frameVersion), uint64(arrived/int64(time.Second))<<1|uint64(min(len(profiles), 1)))
	if len(profiles) > 0 {
		dst = appendProfiles(dst, profiles)
	}
	dst = binary.LittleEndian.AppendUint64(dst, generation)
	return append(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(base)), uint64(number)), 0, 0, 0, 0)
}

// appendFrameTail ends a frame whose runs are dst[start:].
func appendFrameTail(dst []byte, start int, definitions []byte) []byte {
	binary.LittleEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	return append(dst, definitions...)
}

// appendProfiles writes items like those of traces, with a key in place of the
// trace id. A profile is packed already.
func appendProfiles(dst []byte, profiles []Profile) []byte {
	dst = append(dst, 0, 0, 0, 0)
	start := len(dst)
	for _, p := range profiles {
		dst = binary.LittleEndian.AppendUint64(dst, xxh3.HashString(p.Service))
		dst = binary.LittleEndian.AppendUint64(dst, p.Identity)
		dst = binary.AppendUvarint(dst, uint64(8+len(p.Body)))
		dst = append(binary.LittleEndian.AppendUint64(dst, uint64(p.End)), p.Body...)
	}
	binary.LittleEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	return dst
}

// appendInline writes an entry where its code would be.
func appendInline(dst, entry []byte) []byte { return codec.AppendBytes(append(dst, 0), entry) }

// define puts e.content in the present frame's definitions, and returns its word. If it
// is new, that has these facts, or is 0 for lack of room. known is its slot.
func (e *Encoder) define(kind entryKind, known *slot, hash uint64, facts word) word {
	w := known.word
	if w != 0 {
		known.word |= isDefined
	} else {
		table, free, quota := &e.others, &e.free, &e.policy.current.quota
		if kind == kindShape {
			free, quota = &e.freeShapes, &e.policy.current.shapeQuota
		} else if kind <= kindOpaque {
			table = &e.values
		}
		cost := len(e.content) + entryOverhead
		if cost > min(*free, *quota) {
			return 0
		}
		*free, *quota, e.frames[kind] = *free-cost, *quota-cost, append(e.frames[kind], 0)
		if w = facts | word(len(e.frames[kind])); kind == kindPair {
			w |= word(choiceOfCode(w.code())) << choiceShift
		}
		table.add(slot{hash, w | isDefined})
	}
	frame := &e.frames[kind][w.code()-1]
	e.definitions, *frame = appendDefinition(e.definitions, &definition{*frame, kind, uint64(w.code()), e.content, nil}), e.frame
	return w | isDefined
}
