package record

import (
	"encoding/binary"

	"tracefold/internal/span"
)

// These read the fields of a span in the forms that nearly all senders write. walk.span reads whatever they leave.

// usualStart reads the fields before a span's attributes in one go, if they are as the SDKs write them, and returns where it stopped.
func (w *walk) usualStart(s *parsedSpan, name, state *extent, pos, end int) int {
	const reach = 1 << 9 // of its reads, whatever the sizes say
	if pos+reach > len(w.buf) {
		return pos
	}
	f := (*[reach]byte)(w.buf[pos : pos+reach])
	head := func(at uint) uint16 { return binary.LittleEndian.Uint16(f[at:]) }
	if head(0) != 1<<3|2|16<<8 || head(18) != 2<<3|2|8<<8 {
		return pos
	}
	parent := uint(28)
	if head(parent)&0x80ff == 3<<3|2 { // a branch, or all that follows would wait for this size
		parent += 2 + uint(f[29]&0x7f)
		*state = between(pos+30, pos+int(parent)) // if it gives up below, the same field is read again
	}
	hasParent := -one(head(parent) == 4<<3|2|8<<8)
	from := parent + 2 + uint(10&hasParent)
	to := from + uint(f[from-1])
	rest := (*[20]byte)(f[to:])
	if f[from-2] != 5<<3|2 || f[from-1] >= 0x80 || rest[0] != 6<<3 || rest[1] > byte(span.KindConsumer) || rest[2] != 7<<3|1 || rest[11] != 8<<3|1 || pos+int(to)+len(rest) > end {
		return pos
	}
	s.trace, s.id, s.parent = span.TraceID(f[2:]), binary.BigEndian.Uint64(f[20:]), binary.BigEndian.Uint64(f[parent+2:])&hasParent
	*name, s.kind, s.start, s.end = between(pos+int(from), pos+int(to)), span.Kind(rest[1]), load(rest[3:]), load(rest[12:])
	return w.attributes(spanAttributeTag, pos+int(to)+len(rest), end)
}

// usualEnd reads the same fields if they are the rest of a span, last to first, as the Collector writes them. It reports whether they are.
func (w *walk) usualEnd(s *parsedSpan, name *extent, pos, end int) bool {
	const timesAndKind, parentBytes, idBytes = 20, 10, 28
	if end-pos < timesAndKind+2+idBytes {
		return false
	}
	f, ids := (*[timesAndKind + 2]byte)(w.buf[pos:end]), (*[parentBytes + idBytes]byte)(w.buf[end-parentBytes-idBytes:end])
	head := func(at uint) uint16 { return binary.LittleEndian.Uint16(ids[at:]) }
	to := pos + len(f) + int(f[21])
	hasParent := -(one(to == end-len(ids)) & one(head(0) == 4<<3|2|8<<8))
	if f[0] != 8<<3|1 || f[9] != 7<<3|1 || f[18] != 6<<3 || f[19] > byte(span.KindConsumer) || f[20] != 5<<3|2 || f[21] >= 0x80 ||
		to+int(parentBytes&hasParent) != end-idBytes || head(10) != 2<<3|2|8<<8 || head(20) != 1<<3|2|16<<8 {
		return false
	}
	s.trace, s.id = span.TraceID(ids[22:]), binary.BigEndian.Uint64(ids[12:])
	s.parent = binary.BigEndian.Uint64(ids[2:])&hasParent | s.parent&^hasParent
	*name, s.kind, s.start, s.end = between(pos+len(f), to), span.Kind(f[19]), load(f[10:]), load(f[1:])
	return true
}

// usualFields reads a span's fields from pos on, for as long as they have the
// usual sizes, and returns where it stopped.
func (w *walk) usualFields(s *parsedSpan, name *extent, pos, end int) int {
	for {
		if pos+2 > end || pos+18 > len(w.buf) {
			return pos
		}
		f, next := (*[18]byte)(w.buf[pos:]), pos
		switch size := int(f[1]); f[0] >> 3 {
		case 1:
			if f[0] == 1<<3|2 && size == 16 && pos+18 <= end {
				s.trace, next = span.TraceID(f[2:]), pos+18
			}
		case 2:
			if f[0] == 2<<3|2 && size == 8 && pos+10 <= end {
				s.id, next = binary.BigEndian.Uint64(f[2:]), pos+10
			}
		case 4:
			if f[0] == 4<<3|2 && size == 8 && pos+10 <= end {
				s.parent, next = binary.BigEndian.Uint64(f[2:]), pos+10
			}
		case 5:
			if f[0] == 5<<3|2 && size < 0x80 && pos+2+size <= end {
				*name, next = between(pos+2, pos+2+size), pos+2+size
			}
		case 6:
			if f[0] == 6<<3 && size <= int(span.KindConsumer) {
				s.kind, next = span.Kind(size), pos+2
			}
		case 7:
			if f[0] == 7<<3|1 && pos+9 <= end {
				s.start, next = load(f[1:]), pos+9
			}
		case 8:
			if w.usualEnd(s, name, pos, end) {
				return end
			} else if f[0] == 8<<3|1 && pos+9 <= end {
				s.end, next = load(f[1:]), pos+9
			}
		case 9:
			next = w.attributes(spanAttributeTag, pos, end)
		case 15:
			if f[0] == 15<<3|2 && size == 0 { // an empty status
				next = pos + 2
			}
		case 16:
			if f[0] == 16<<3|5 && size == 1 && pos+6 <= end {
				s.flags, next = parentFlags(binary.LittleEndian.Uint32(f[2:])), pos+6
			}
		}
		if next == pos {
			return pos
		}
		pos = next
	}
}
