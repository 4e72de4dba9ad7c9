package record

import (
	"encoding/base64"
	"encoding/binary"
	"iter"
	"math"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/span"
)

// Scalar is a value that a search compares. An array or a map stands for all the values in it, and bytes for their base64.
type Scalar struct {
	Type  span.Type
	Text  string // of a string, or "true" or "false"
	Int   int64
	Float float64
}

func (s Scalar) pair(key string) *span.Pair {
	value := s.Text
	switch s.Type {
	case span.TypeBool:
		value = string([]byte{byte(one(s.Text == "true"))})
	case span.TypeInt:
		value = string(binary.LittleEndian.AppendUint64(nil, uint64(s.Int)))
	case span.TypeDouble:
		value = string(binary.LittleEndian.AppendUint64(nil, math.Float64bits(s.Float)))
	}
	return span.NewPair(key, s.Type, value)
}

// anyAttribute is pairHas for each KeyValue in one field of a message.
func anyAttribute(message []byte, num protowire.Number, key string, test func(string, Scalar) bool) bool {
	if !strings.Contains(borrow(message), key) {
		return false
	}
	for pair := range fields(message, num) {
		if pairHas(pair, key, test) {
			return true
		}
	}
	return false
}

// pairHas reports whether a KeyValue has a key, unless that is empty, and a Scalar that passes a test.
func pairHas(pair []byte, key string, test func(string, Scalar) bool) bool {
	its, value := splitPair(pair)
	return (key == "" || key == its) && anyScalar(value, 0, func(s Scalar) bool { return test(its, s) })
}

// splitPair returns the key of a KeyValue, and its AnyValue.
func splitPair(pair []byte) (key string, value []byte) {
	for len(pair) > 0 {
		var num protowire.Number
		var payload []byte
		if num, payload, pair = nextField(pair); num == 1 {
			key = borrow(payload)
		} else if num == 2 && len(payload) > 0 {
			value = payload
		}
	}
	return key, value
}

// choice returns the field of an AnyValue that counts, or 0 if it is empty.
func choice(value []byte) (chosen protowire.Number, payload []byte) {
	for len(value) > 0 {
		var num protowire.Number
		var part []byte
		if num, part, value = nextField(value); num >= valueString && num <= valueBytes {
			chosen, payload = num, part
		}
	}
	return chosen, payload
}

// anyScalar reports whether a Scalar of an AnyValue passes a test.
func anyScalar(value []byte, depth int, test func(Scalar) bool) bool {
	switch num, payload := choice(value); num {
	case valueString:
		return test(Scalar{Type: span.TypeString, Text: borrow(payload)})
	case valueBytes:
		return test(Scalar{Type: span.TypeString, Text: base64.StdEncoding.EncodeToString(payload)})
	case valueBool:
		n, _ := binary.Uvarint(payload)
		return test(Scalar{Type: span.TypeBool, Text: [...]string{"false", "true"}[one(n != 0)]})
	case valueInt:
		n, _ := binary.Uvarint(payload)
		return test(Scalar{Type: span.TypeInt, Int: int64(n)})
	case valueDouble:
		return len(payload) == 8 && test(Scalar{Type: span.TypeDouble, Float: math.Float64frombits(load(payload))})
	case valueArray, valueMap:
		for len(payload) > 0 && depth < MaxNesting {
			var at protowire.Number
			var element []byte
			if at, element, payload = nextField(payload); at == 1 && num == valueMap {
				_, element = splitPair(element)
			}
			if at == 1 && anyScalar(element, depth+1, test) {
				return true
			}
		}
	}
	return false
}

// fields yields the payloads of a message's fields that have a number.
func fields(message []byte, want protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := message; len(rest) > 0; {
			var num protowire.Number
			var payload []byte
			if num, payload, rest = nextField(rest); num == want && !yield(payload) {
				return
			}
		}
	}
}

// lastField returns the last of those.
func lastField(message []byte, want protowire.Number) (last []byte) {
	for payload := range fields(message, want) {
		last = payload
	}
	return last
}

// nextField takes the first field off a message. A malformed one has the number 0, and ends the message.
func nextField(message []byte) (num protowire.Number, payload, rest []byte) {
	if len(message) >= 2 && message[0]&0x87 == byte(protowire.BytesType) && message[1] < 0x80 && int(message[1])+2 <= len(message) {
		end := int(message[1]) + 2
		return protowire.Number(message[0] >> 3), message[2:end], message[end:]
	}
	num, typ, tag := protowire.ConsumeTag(message)
	if tag < 0 || typ == protowire.StartGroupType {
		return 0, nil, nil
	}
	size := protowire.ConsumeFieldValue(num, typ, message[tag:])
	if size < 0 {
		return 0, nil, nil
	}
	if payload = message[tag : tag+size]; typ == protowire.BytesType {
		payload, _ = protowire.ConsumeBytes(payload)
	}
	return num, payload, message[tag+size:]
}
