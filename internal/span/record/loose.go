package record

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// Loose makes a frame of spans that were read from other frames. The frame has a dictionary
// of its own, so it needs no other. The zero value is empty.
type Loose struct {
	run               runWriter
	runs, definitions []byte
	codes             [entryKinds]map[string]uint64 // by content
	profiles          []Profile
	size              int // of the profiles
}

// Size is about the memory that l holds.
func (l *Loose) Size() int { return len(l.runs) + 2*len(l.definitions) + l.size }

// AddProfile adds a profile, and keeps its body.
func (l *Loose) AddProfile(p Profile) {
	l.profiles, l.size = append(l.profiles, p), l.size+len(p.Body)
}

// AddSpan adds a span as it was unpacked, before its clock is mended. Its row is kept as it is.
func (l *Loose) AddSpan(trace span.TraceID, s *span.Span, former ...span.Fingerprint) {
	shape := []byte{rowSpelled | wideDigests}
	if s.Row.Unknown {
		shape[0] = rowUnknown | wideDigests
	}
	shape = binary.AppendUvarint(shape, l.code(kindOp, codec.AppendBytes(codec.AppendBytes([]byte{byte(s.Op.Kind)}, s.Op.Service), s.Op.Name)))
	for _, p := range s.Row.Dimensions {
		entry := pairEntry(p)
		entry[0] |= hiddenBit
		shape = binary.AppendUvarint(shape, l.code(kindPair, entry)<<1)
	}
	var digests []uint64
	for _, a := range s.Attrs {
		kind := kindPair
		if a.Opaque {
			kind, digests = kindOpaque, append(digests, a.Digest)
		}
		shape = binary.AppendUvarint(shape, l.code(kind, pairEntry(a.Pair))<<1|uint64(kind))
	}
	var resource []byte
	for _, p := range s.Resource.Attrs {
		resource = codec.AppendBytes(resource, pairEntry(p))
	}
	if s.Resource.Short {
		resource = append(resource, 0)
	}
	if s.Resource.Slim {
		resource = append(resource, 0)
	}
	lone := skeleton{id: s.ID, parent: s.Parent, start: uint64(s.Start), end: uint64(s.End), content: s.Content, status: s.Status, flags: s.Flags}
	l.run.former = l.run.former[:0]
	l.run.former.setFormer(&lone, former)
	l.runs = l.run.appendLone(l.runs, &trace, &lone, binary.AppendUvarint(nil, l.code(kindResource, resource)), shape, digests)
}

func (l *Loose) code(kind entryKind, content []byte) uint64 {
	if l.codes[kind] == nil {
		l.codes[kind] = map[string]uint64{}
	}
	code := l.codes[kind][string(content)]
	if code == 0 {
		code = uint64(len(l.codes[kind]) + 1)
		l.codes[kind][string(content)] = code
		l.definitions = appendDefinition(l.definitions, &definition{kind: kind, code: code, content: content})
	}
	return code
}

// pairEntry returns what readPair reads as p.
func pairEntry(p *span.Pair) []byte {
	head := byte(p.Type)
	if p.Added {
		head |= addedBit
	}
	if p.Opaque {
		return codec.AppendBytes([]byte{head | opaqueBit}, p.Key)
	}
	return codec.AppendBytes(codec.AppendBytes([]byte{head}, p.Key), p.Value)
}

// Frame returns the frame, with a time like Batch.Arrived, and empties l.
func (l *Loose) Frame(arrived int64) []byte {
	head := appendFrameHead(nil, arrived, nil, l.profiles, 0, 1, 1)
	frame := appendFrameTail(append(head, l.runs...), len(head), l.definitions)
	*l = Loose{}
	return frame
}
