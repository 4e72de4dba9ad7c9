package topprof

import (
	"fmt"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// protobuf reads messages where they lie. Generated code would take a hundred bytes of memory for an empty message of two.
type protobuf struct {
	*failure
	what string // the input is meant to be
}

// field has a number or bytes, by its wire type.
type field struct {
	id     protowire.Number
	typ    protowire.Type
	number uint64
	bytes  []byte
}

func (p protobuf) malformed(why string) { p.fail(fmt.Errorf("not valid %s: %s", p.what, why)) }

func (p protobuf) fields(message []byte) iter.Seq[field] {
	return func(yield func(field) bool) {
		for len(message) > 0 && p.err == nil {
			id, typ, n := protowire.ConsumeTag(message)
			f := field{id: id, typ: typ}
			switch message = message[max(n, 0):]; {
			case n < 0:
			case typ == protowire.VarintType:
				f.number, n = protowire.ConsumeVarint(message)
			case typ == protowire.BytesType:
				f.bytes, n = protowire.ConsumeBytes(message)
			case typ == protowire.Fixed64Type:
				f.number, n = protowire.ConsumeFixed64(message)
			default:
				n = protowire.ConsumeFieldValue(id, typ, message)
			}
			if n < 0 {
				p.malformed("the protobuf is damaged or cut short")
				return
			}
			if message = message[n:]; !yield(f) {
				return
			}
		}
	}
}

func (p protobuf) expect(f field, typ protowire.Type) field {
	if f.typ != typ {
		p.malformed(fmt.Sprintf("field %d of a message has the wrong type", f.id))
	}
	return f
}

func (p protobuf) bytes(f field) []byte  { return p.expect(f, protowire.BytesType).bytes }
func (p protobuf) number(f field) uint64 { return p.expect(f, protowire.VarintType).number }

// messages yields the bytes of each field with an id.
func (p protobuf) messages(message []byte, id protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for f := range p.fields(message) {
			if f.id == id && !yield(p.bytes(f)) {
				return
			}
		}
	}
}

// firstFields returns a message's fields 1 to 4, by their ids.
func (p protobuf) firstFields(message []byte) (all [5]field) {
	for f := range p.fields(message) {
		if int(f.id) < len(all) {
			all[f.id] = f
		}
	}
	return all
}

// varints yields what one field of a repeated number holds, packed or not.
func (p protobuf) varints(f field) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if f.typ == protowire.VarintType {
			yield(f.number)
			return
		}
		for b := p.bytes(f); len(b) > 0 && p.err == nil; {
			v, n := protowire.ConsumeVarint(b)
			if n < 0 {
				p.malformed("a list of numbers is cut short")
				return
			}
			if b = b[n:]; !yield(v) {
				return
			}
		}
	}
}
