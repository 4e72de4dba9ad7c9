package record

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// wire is a protobuf wire type plus one, so that zero means an unknown field.
type wire uint8

const (
	varint  = wire(protowire.VarintType + 1)
	fixed64 = wire(protowire.Fixed64Type + 1)
	sized   = wire(protowire.BytesType + 1)
	fixed32 = wire(protowire.Fixed32Type + 1)
)

// message lists the wire type of each field of an OTLP message, by number.
type message struct {
	name   string
	fields [17]wire
	holds  [17]*message // for the fields that are messages
}

var (
	msgRequest       = &message{name: "request", fields: [17]wire{1: sized}}
	msgResourceSpans = &message{name: "ResourceSpans", fields: [17]wire{1: sized, sized, sized}}
	msgResource      = &message{name: "Resource", fields: [17]wire{1: sized, varint, sized}}
	msgEntityRef     = &message{name: "EntityRef", fields: [17]wire{1: sized, sized, sized, sized}}
	msgScopeSpans    = &message{name: "ScopeSpans", fields: [17]wire{1: sized, sized, sized}}
	msgScope         = &message{name: "InstrumentationScope", fields: [17]wire{1: sized, sized, sized, varint}}
	msgSpan          = &message{name: "Span", fields: [17]wire{
		1: sized, sized, sized, sized, sized, varint, fixed64, fixed64,
		9: sized, varint, sized, varint, sized, varint, sized, fixed32,
	}}
	msgEvent    = &message{name: "Event", fields: [17]wire{1: fixed64, sized, sized, varint}}
	msgLink     = &message{name: "Link", fields: [17]wire{1: sized, sized, sized, sized, varint, fixed32}}
	msgStatus   = &message{name: "Status", fields: [17]wire{2: sized, varint}}
	msgKeyValue = &message{name: "KeyValue", fields: [17]wire{1: sized, sized, varint}}
	msgAnyValue = &message{name: "AnyValue", fields: [17]wire{1: sized, varint, varint, fixed64, sized, sized, sized, varint}}
	msgList     = &message{name: "list value", fields: [17]wire{1: sized}}
	msgMap      = &message{name: "list value", fields: [17]wire{1: sized}}
)

func init() { // values hold lists, which hold values
	msgRequest.holds = [17]*message{1: msgResourceSpans}
	msgResourceSpans.holds = [17]*message{1: msgResource, msgScopeSpans}
	msgResource.holds = [17]*message{1: msgKeyValue, 3: msgEntityRef}
	msgScopeSpans.holds = [17]*message{1: msgScope, msgSpan}
	msgScope.holds = [17]*message{3: msgKeyValue}
	msgSpan.holds = [17]*message{9: msgKeyValue, 11: msgEvent, 13: msgLink, 15: msgStatus}
	msgEvent.holds = [17]*message{3: msgKeyValue}
	msgLink.holds = [17]*message{4: msgKeyValue}
	msgKeyValue.holds = [17]*message{2: msgAnyValue}
	msgAnyValue.holds = [17]*message{5: msgList, msgMap}
	msgList.holds = [17]*message{1: msgAnyValue}
	msgMap.holds = [17]*message{1: msgKeyValue}
}

// field returns the wire type of a field, which is 0 if it is unknown, and the message that it holds, if any.
func (m *message) field(num int) (wire, *message) {
	switch {
	case num < len(m.fields):
		return m.fields[num], m.holds[num]
	case m == msgResourceSpans && num == fieldOldScopeSpans:
		return sized, msgScopeSpans
	}
	return 0, nil
}

// fieldOldScopeSpans is where OTLP before 0.19 put what is now ScopeSpans.
const fieldOldScopeSpans = 1000

// next reads the field of m that starts at pos, and returns its number and its
// payload, which ends where the next field starts. After an error it returns
// number 0 and skips to end.
func (w *walk) next(m *message, pos, end int) (num, from, to int) {
	if buf := w.buf[pos:end]; len(buf) >= 2 && buf[0] < 0x80 {
		num, from = int(buf[0]>>3), pos+1
		switch typ := wire(buf[0]&7) + 1; {
		case typ != m.fields[num]:
		case typ == sized && buf[1] < 0x80 && int(buf[1])+2 <= len(buf):
			return num, from + 1, from + 1 + int(buf[1])
		case typ == sized && buf[1] >= 0x80 && len(buf) > 2 && buf[2] < 0x80 && int(buf[1]&0x7f)+int(buf[2])<<7+3 <= len(buf):
			return num, from + 2, from + 2 + int(buf[1]&0x7f) + int(buf[2])<<7
		case typ == varint && buf[1] < 0x80:
			return num, from, from + 1
		case typ == fixed64 && len(buf) >= 9:
			return num, from, from + 8
		}
	}
	return w.nextLong(m, pos, end)
}

// nextLong is next for any field.
func (w *walk) nextLong(m *message, pos, end int) (num, from, to int) {
	number, typ, n := protowire.ConsumeTag(w.buf[pos:end])
	if n < 0 || typ == protowire.StartGroupType { // proto3 has no groups
		return w.malformed(m, pos, end, "has a bad field tag")
	}
	num, from = int(number), pos+n
	want, _ := m.field(num)
	if want != 0 && want != wire(typ)+1 {
		return w.malformed(m, pos, end, fmt.Sprintf("has field %d with the wrong wire type", num))
	}
	if typ == protowire.BytesType {
		if payload, n := protowire.ConsumeBytes(w.buf[from:end]); n >= 0 {
			return num, from + n - len(payload), from + n
		}
	} else if n := protowire.ConsumeFieldValue(number, typ, w.buf[from:end]); n >= 0 {
		return num, from, from + n
	}
	return w.malformed(m, pos, end, fmt.Sprintf("has field %d cut short", num))
}

func (w *walk) malformed(m *message, pos, end int, problem string) (num, from, to int) {
	w.fail("not OTLP protobuf: at byte %d, the %s %s", pos, m.name, problem)
	return 0, end, end
}

// fail keeps the first error.
func (w *walk) fail(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf(format, args...)
	}
}

func (w *walk) uvarint(from int) uint64 {
	v, _ := binary.Uvarint(w.buf[from:])
	return v
}
