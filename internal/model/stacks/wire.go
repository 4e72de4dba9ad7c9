package stacks

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// wire reads the protobuf of one profile. After the first failure, what it returns means nothing.
type wire struct {
	buf []byte
	err error
}

// extent is where a message or string lies in the buffer.
type extent struct{ from, to uint32 }

// A field's tag is its number times 8, plus sized if a length follows.
const sized = 2

func (w *wire) fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *wire) malformed(what string) { w.fail(errors.New("not a valid pprof profile: " + what)) }

// field reads the field of a message that starts at at. value is its number,
// or the length of its payload, which ends at next.
func (w *wire) field(at, end uint32) (tag, value uint64, next uint32) {
	b := w.buf[at:end]
	if len(b) < 2 || b[0]&0x85 != 0 || b[0] < 8 {
		return w.longField(at, end)
	}
	// A tag of one byte, then a varint.
	size := uint64(2)
	for value = uint64(b[1] & 0x7f); b[size-1] >= 0x80; size++ {
		if size == uint64(len(b)) || size == 9 {
			return w.longField(at, end)
		}
		value |= uint64(b[size]&0x7f) << (7 * (size - 1) & 63)
	}
	if b[0]&sized != 0 {
		if size += value; size > uint64(len(b)) {
			return w.longField(at, end)
		}
	}
	return uint64(b[0]), value, at + uint32(size)
}

// word returns the eight bytes at an offset, or 0 near the end of the profile.
func (w *wire) word(at uint32) uint64 {
	if int(at)+8 > len(w.buf) {
		return 0
	}
	return binary.LittleEndian.Uint64(w.buf[at:])
}

// shortField reads a field of a tag, with a number of one or two bytes, from the start of a word. For any other its value is 0.
func shortField(word uint64, tag byte) (value uint64, size uint32) {
	if byte(word) != tag || word&0x808000 == 0x808000 {
		return 0, 0
	}
	more := word >> 15 & 1
	return word>>8&0x7f | word>>9&0x3f80&-more, 2 + uint32(more)
}

// shortFields reads a message's fields for as long as they are numbers of one or two bytes that have a place in fields. It returns where it stopped.
func (w *wire) shortFields(message extent, fields *[6]uint64) uint32 {
	at := message.from
	for at < message.to {
		word := w.word(at)
		value, size := shortField(word, byte(word)&^7)
		number := byte(word) >> 3
		if size == 0 || at+size > message.to || number == 0 || int(number) >= len(fields) {
			break
		}
		fields[number], at = value, at+size
	}
	return at
}

// longField is field for any encoding.
func (w *wire) longField(at, end uint32) (tag, value uint64, next uint32) {
	b := w.buf[at:end]
	number, typ, n := protowire.ConsumeField(b)
	if n < 0 {
		w.malformed(protowire.ParseError(n).Error())
		return 0, 0, end
	}
	if _, size := protowire.ConsumeVarint(b); typ == protowire.VarintType || typ == protowire.BytesType {
		value, _ = protowire.ConsumeVarint(b[size:])
	}
	return protowire.EncodeTag(number, typ), value, at + uint32(n)
}

// number returns a varint field of a message, or 0. The fields that matter come
// first, so this is quicker than reading them all.
func (w *wire) number(message extent, field uint64) uint64 {
	for at := message.from; at < message.to; {
		tag, value, next := w.field(at, message.to)
		at = next
		if tag == field<<3 {
			return value
		}
	}
	return 0
}

// appendNumbers appends what one field of a repeated varint holds, packed or not.
func (w *wire) appendNumbers(dst []uint64, tag, value uint64, next uint32) []uint64 {
	if tag&7 == 0 {
		return append(dst, value)
	}
	if tag&7 != sized || len(dst)+int(value) > 3*MaxFrames {
		w.malformed("a sample cannot be read")
		return dst
	}
	b := w.buf[next-uint32(value) : next]
	for i := 0; i < len(b); {
		v, n := binary.Uvarint(b[i:])
		if n <= 0 {
			w.malformed("a sample cannot be read")
			break
		}
		dst = append(dst, v)
		i += n
	}
	return dst
}
