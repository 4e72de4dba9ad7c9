package record

import (
	"encoding/binary"
	"fmt"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// Frames of version 1 are translated as they are read, since cuts name byte offsets in segments.
// Each of their records becomes a run of its own, with its shape inline. Codes stay as they are.

var errOldRecord = fmt.Errorf("%w: a record is cut short", codec.ErrCorrupt)

// translate turns the compressed part of a frame of version 1 into what follows the profiles today.
func translate(block []byte) ([]byte, error) {
	const most, kinds = 512 << 20, kindResource + 1
	plain, err := codec.ReadS2(nil, block, most)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(plain)
	_, _, _ = in.Uint64(), in.Uvarint(), in.Uvarint() // the generation, base and number
	out := append(append(make([]byte, 0, 2*len(plain)), plain[:len(plain)-in.Len()]...), 0, 0, 0, 0)
	start, items := len(out), in.Take(int(in.Uint32()))
	for t := new(translator); len(items) > 0; {
		records, rest := nextItem(items)
		if records == nil {
			return nil, errBadItem
		}
		for len(records) > 0 {
			var record []byte
			if record, records = nextRecord(records); len(record) <= 16 {
				return nil, errOldRecord
			}
			out = t.appendRecord(out, (*span.TraceID)(items), record)
		}
		items = rest
	}
	out = appendFrameTail(out, start, nil)
	if err := eachDefinition(in.Take(in.Len()), kinds, func(d *definition) { out = appendDefinition(out, d) }); err != nil {
		return nil, err
	}
	return out, in.Err()
}

type translator struct {
	runWriter
	shape   []byte
	digests []uint64
}

func (t *translator) appendRecord(dst []byte, trace *span.TraceID, record []byte) []byte {
	const hasParent = 1 << 4
	head, in := record[16], cursor(record[17:])
	s := skeleton{end: load(record), id: load(record[8:]), status: span.Status(head & 3), flags: span.Flags(head >> 2 & 3)}
	number := func(size uint64) uint64 {
		var b [8]byte
		copy(b[:], in.take(size))
		return binary.LittleEndian.Uint64(b[:])
	}
	// reference returns a whole reference, and whether it is to an opaque key.
	reference := func() (whole []byte, opaque bool) {
		whole = in
		code := in.uvarint()
		if opaque = code&1 != 0; code == 0 {
			entry := in.sized()
			opaque = len(entry) > 0 && entry[0]&opaqueBit != 0
		}
		return whole[:len(whole)-len(in)], opaque
	}
	if head&hasParent != 0 {
		s.parent = number(8)
	}
	duration := in.uvarint()
	s.start = s.end - (duration>>1 ^ -(duration & 1))
	op, _ := reference()
	resource, _ := reference()
	t.shape, t.digests = append(append(t.shape[:0], rowDerived|wideDigests), op...), t.digests[:0]
	for n := 0; len(in) > 0 && n < span.MaxAttrs; n++ {
		ref, opaque := reference()
		if t.shape = append(t.shape, ref...); opaque {
			t.digests = append(t.digests, (1<<32|number(4))<<16) // it only tells values apart
		}
	}
	return t.appendLone(dst, trace, &s, resource, t.shape, t.digests)
}
