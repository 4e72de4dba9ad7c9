package record

import (
	"encoding/binary"
	"slices"

	"tracefold/internal/span"
)

// A segment can lose frames to damage. Later frames may use entries that only those defined, and such runs cannot be read. All others can.

// NewGapDecoder returns a decoder for a segment that lacks some frames. It leaves out each run that uses an entry which it has not been given.
// The writer's other segments may define the entry too, so give it their definitions first.
func NewGapDecoder() *Decoder { return &Decoder{gaps: true} }

// defineKnown is define, but leaves out a shape that uses an entry which d lacks.
func (d *Dict) defineKnown(def *definition) {
	if def.kind != kindShape || d.knowsShape(def.content) {
		d.define(def)
	}
}

func (d *Dict) knowsShape(content []byte) bool {
	known := len(content) > 0
	if known {
		eachCode(content, func(kind entryKind, code uint32) {
			if kind == kindOp {
				known = known && d.ops.get(uint64(code)) != nil
			} else {
				known = known && d.pairs[kind].get(uint64(code)) != nil
			}
		})
	}
	return known
}

// knowsRun reports whether d has every entry that a run uses.
func (d *Dict) knowsRun(data []byte) bool {
	spans := int(data[runPrefix-1])
	in := cursor(data[runPrefix+spans*columnBytes:])
	if d.resource(&in) == unknownResource {
		return false
	}
	for i := range spans {
		head := binary.LittleEndian.Uint32(data[runPrefix+4*i:])
		in.take(8*one(head>>headParentShift == parentSpelled) + uint64(widthBytes(head>>headEndShift)+widthBytes(head>>headDurationShift)))
		if head>>headFlagShift&3 == extended {
			if more := in.take(extendedBytes); len(more) > 0 && more[0]&hasFormer != 0 {
				_, size := readFormer(in)
				in.take(uint64(size))
			}
		}
		code := uint64(head & (1<<headShapeBits - 1))
		s := d.shapes.get(code)
		if code == 0 {
			if content := in.sized(); d.knowsShape(content) {
				s = &d.read
				d.readShape(s, content, inlineOps.get)
			}
		}
		if s == nil || !d.knowsVariables(&in, s) {
			return false
		}
	}
	return true
}

// knowsVariables reads those of a span that has a shape.
func (d *Dict) knowsVariables(in *cursor, s *shape) bool {
	shown := slices.DeleteFunc(slices.Clone(s.pairs), func(p *span.Pair) bool { return p.Hidden })
	variables := slices.DeleteFunc(shown[:min(len(shown), span.MaxAttrs)], func(p *span.Pair) bool { return !p.Opaque })
	for group := range slices.Chunk(variables, choicesAtOnce) {
		choices := in.low((len(group) + 3) / 4)
		for range group {
			how := &readings[s.row/wideDigests&1][choices&3]
			switch code := in.low(how.size) & how.code; {
			case code == inlineCode:
				in.sized()
			case how.code != 0 && code < literalCode && d.pairs[kindPair].get(code) == nil:
				return false
			}
			choices >>= 2
		}
	}
	return true
}

// low reads a number of up to 8 bytes.
func (c *cursor) low(bytes int) uint64 {
	var b [8]byte
	copy(b[:], c.take(uint64(bytes)))
	return load(b[:])
}
