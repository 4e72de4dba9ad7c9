package span

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
)

// Shorten returns s as valid UTF-8 of at most limit bytes. A longer text is cut between
// characters, and ends with a digest of the whole so that texts that differ stay different.
func Shorten(s string, limit int) string {
	if len(s) <= limit && utf8.ValidString(s) {
		return s
	}
	text := strings.ToValidUTF8(s[:min(len(s), 4*limit)], "\ufffd")
	if len(text) <= limit && len(s) <= 4*limit {
		return text
	}
	suffix := fmt.Sprintf("…%016x", xxh3.HashString(s))
	return strings.ToValidUTF8(text[:min(len(text), limit-len(suffix))], "") + suffix
}

// MaxKeyBytes is the longest key of an attribute that is kept whole. ScopePrefix does not count.
const MaxKeyBytes = 256

// KeyLimit is the limit that a key is shortened to.
func KeyLimit[T string | []byte](key T) int {
	if len(key) > MaxKeyBytes && string(key[:len(ScopePrefix)]) == ScopePrefix {
		return len(ScopePrefix) + MaxKeyBytes
	}
	return MaxKeyBytes
}

// Text returns the value as a label shows it. An array's elements are joined by commas.
// Maps, bytes and opaque values have no text.
func (p *Pair) Text() string { return p.textUpTo(math.MaxInt) }

// textUpTo is Text, but ends an array with a digest of the whole once its text has passed limit.
// The text of a number can be thirty times as long as the number.
func (p *Pair) textUpTo(limit int) string {
	if p.Type != TypeOther {
		return scalarText(p.Type, p.Value)
	}
	var text []byte
	for typ, value := range p.elements {
		if len(text) > limit {
			return fmt.Sprintf("%s%016x", text, xxh3.HashString(p.Value))
		}
		text = append(append(text, scalarText(typ, value)...), ',')
	}
	return string(text[:max(len(text)-1, 0)])
}

func scalarText(typ Type, value string) string {
	switch {
	case typ == TypeString:
		return value
	case typ == TypeBool && len(value) == 1:
		return strconv.FormatBool(value[0] != 0)
	case typ == TypeInt && len(value) == 8:
		return strconv.FormatInt(int64(binary.LittleEndian.Uint64([]byte(value))), 10)
	case typ == TypeDouble && len(value) == 8:
		return strconv.FormatFloat(math.Float64frombits(binary.LittleEndian.Uint64([]byte(value))), 'f', -1, 64)
	}
	return ""
}

// Elements returns the strings, numbers and booleans in an array, each under the array's key.
func (p *Pair) Elements() (elements []*Pair) {
	for typ, value := range p.elements {
		elements = append(elements, NewPair(p.Key, typ, value))
	}
	return elements
}

func (p *Pair) elements(yield func(Type, string) bool) {
	const arrayField = 5 // of an AnyValue
	if p.Type != TypeOther {
		return
	}
	number, array, _ := nextField([]byte(p.Value))
	for more := number == arrayField; more && len(array) > 0; {
		var element []byte
		_, element, array = nextField(array)
		field, value, _ := nextField(element)
		integer, _ := binary.Uvarint(value)
		switch field {
		case 1:
			more = yield(TypeString, string(value))
		case 2:
			more = yield(TypeBool, string([]byte{byte(min(integer, 1))}))
		case 3:
			more = yield(TypeInt, string(binary.LittleEndian.AppendUint64(nil, integer)))
		case 4:
			more = yield(TypeDouble, string(value))
		}
	}
}

// nextField splits off the first field of a protobuf message. Its number is 0 if there is none.
func nextField(message []byte) (number protowire.Number, payload, rest []byte) {
	number, typ, size := protowire.ConsumeField(message)
	if size < 0 {
		return 0, nil, nil
	}
	_, _, tag := protowire.ConsumeTag(message)
	if payload = message[tag:size]; typ == protowire.BytesType {
		payload, _ = protowire.ConsumeBytes(payload)
	}
	return number, payload, message[size:]
}
