package record

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
)

const frameVersion = 7

// The low bits of a frame's head say which items come before its runs.
const (
	hasProfiles = 1 << iota
	hasDigest
	arrivedShift = iota
)

// entries has the content of each entry of a dictionary. It only grows, so a copy stays valid.
type entries struct {
	contents []byte               // each with its length
	starts   [entryKinds][]uint32 // by code, from 1
}

// add returns the code of a new entry.
func (d *entries) add(kind entryKind, content []byte) uint32 {
	d.starts[kind] = append(d.starts[kind], uint32(len(d.contents)))
	d.contents = codec.AppendBytes(reuse.Reserve(d.contents, len(content)+binary.MaxVarintLen32), content)
	return uint32(len(d.starts[kind]))
}

// encoded is a batch's spans in the codes of a dictionary. It does not point into the request.
type encoded struct {
	generation *generation // nil until it is encoded
	entries    entries
	runs       []byte
	uses       [entryKinds][]uint32 // the codes in runs
}

// generation is what has been appended with the codes of one dictionary.
type generation struct {
	id      uint64
	frame   uint32               // the number of the latest, from 1
	base    uint32               // of the first in its segment
	segment uint64               // the Encoder's count at that time
	frames  [entryKinds][]uint32 // by code: the frame that last defined the entry
	defined [entryKinds][]uint64 // a bit for each of those that is base or later
}

// Append appends b's frame to dst. Every frame must go into the segment, in order; fresh says that
// this one starts a new segment. A segment can be decoded without any other. A batch may be appended
// again. One whose request is trusted need not be encoded first. Only one call may run at a time.
func (e *Encoder) Append(dst []byte, b *Batch, fresh bool) []byte {
	if b.generation == nil && len(b.spans) > 0 {
		_ = e.Encode(b) // a malformed attribute is opaque
	}
	if b.generation != nil {
		e.appended = b.generation
	}
	g := e.appended
	g.frame++
	if e.segments += one(fresh); g.segment != e.segments {
		g.segment, g.base = e.segments, g.frame
		for _, bits := range g.defined {
			clear(bits)
		}
	}
	var digest *Digest
	if d, ok := b.Digest(); ok {
		digest = &d
	}
	dst = appendFrameHead(dst, b.Arrived, digest, b.profiles, g.id, g.base, g.frame)
	dst = appendFrameTail(append(dst, b.runs...), len(dst), nil)
	for kind, starts := range b.entries.starts {
		g.frames[kind], g.defined[kind] = reuse.Extend(g.frames[kind], len(starts)+1), reuse.Extend(g.defined[kind], len(starts)/64+1)
	}
	for kind, codes := range b.uses {
		kind := entryKind(kind)
		e.lacking = e.lacking[:0]
		for _, code := range codes {
			if !g.has(kind, code) {
				e.lacking = append(e.lacking, code)
			}
		}
		for _, code := range e.lacking { // in a loop this short, the waits for memory overlap
			e.loaded += g.frames[kind][code] + uint32(b.entries.contents[b.entries.starts[kind][code-1]])
		}
		for _, code := range e.lacking {
			dst = g.define(dst, &b.entries, kind, code)
		}
	}
	return dst
}

func (g *generation) has(kind entryKind, code uint32) bool {
	return g.defined[kind][code/64]>>(code%64)&1 != 0
}

// define appends the definition of an entry, after those that it needs, unless the segment has it.
func (g *generation) define(dst []byte, d *entries, kind entryKind, code uint32) []byte {
	if g.has(kind, code) {
		return dst
	}
	in := cursor(d.contents[d.starts[kind][code-1]:])
	content := in.sized()
	if kind == kindShape {
		eachCode(content, func(kind entryKind, code uint32) {
			dst = g.define(dst, d, kind, code)
		})
	}
	dst = appendDefinition(dst, &definition{g.frames[kind][code], kind, uint64(code), content, nil})
	g.frames[kind][code] = g.frame
	g.defined[kind][code/64] |= 1 << (code % 64)
	return dst
}

// appendFrameHead writes what comes before a frame's runs.
func appendFrameHead(dst []byte, arrived int64, digest *Digest, profiles []Profile, generation uint64, base, number uint32) []byte {
	head := uint64(arrived/int64(time.Second))<<arrivedShift | one(digest != nil)*hasDigest | one(len(profiles) > 0)*hasProfiles
	if dst = binary.AppendUvarint(append(dst, frameVersion), head); digest != nil {
		dst = digest.appendItem(dst)
	}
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

// Each former identity of a profile comes before its end, after a number that no end has.
// So do its VersionLabels, which are told from a hash by being at most maxVersionLabels.
const (
	formerIdentityMark  = 1 << 63
	formerIdentityBytes = 8 + 8
	maxVersionLabels    = math.MaxUint8
)

// appendProfiles writes items like those of traces, with a key in place of the
// trace id. A profile is packed already.
func appendProfiles(dst []byte, profiles []Profile) []byte {
	dst = append(dst, 0, 0, 0, 0)
	start := len(dst)
	for _, p := range profiles {
		dst = binary.LittleEndian.AppendUint64(dst, p.route())
		dst = binary.LittleEndian.AppendUint64(dst, p.Identity)
		marked := p.Former
		if p.VersionLabels != 0 {
			marked = append(slices.Clip(marked), uint64(p.VersionLabels))
		}
		dst = binary.AppendUvarint(dst, uint64(formerIdentityBytes*len(marked)+8+len(p.Body)))
		for _, identity := range marked {
			dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, formerIdentityMark), identity)
		}
		dst = append(binary.LittleEndian.AppendUint64(dst, uint64(max(p.End, math.MinInt64+1))), p.Body...)
	}
	binary.LittleEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
	return dst
}
