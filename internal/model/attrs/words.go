package attrs

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// A word is a key, a type and a value in one string. Words of one key sort
// together, numbers in order, and the remainder last.

// otherBit marks the type of a remainder's word.
const otherBit = 0x80

func makeWord(key string, typ span.Type, other bool, value string) string {
	b := codec.AppendBytes(make([]byte, 0, len(key)+len(value)+4), key)
	if other {
		return alias(append(b, byte(typ)|otherBit))
	}
	b = append(append(b, byte(typ)), value...)
	flipNumber(typ, b[len(b)-len(value):])
	return alias(b)
}

// flipNumber changes a number's byte order.
func flipNumber(typ span.Type, value []byte) {
	if typ == span.TypeInt || typ == span.TypeDouble {
		slices.Reverse(value)
	}
}

// typeAt returns the place of the type in a word that makeWord made.
func typeAt(word string) int {
	n, size := binary.Uvarint([]byte(word[:min(len(word), binary.MaxVarintLen64)]))
	return size + int(n)
}

func isOther(word string) bool { return word[typeAt(word)]&otherBit != 0 }

// otherWord returns the remainder of a word's key and type.
func otherWord(word string) string {
	at := typeAt(word)
	return word[:at] + string([]byte{word[at] | otherBit})
}

func validValue(typ span.Type, value string) bool {
	switch typ {
	case span.TypeInt, span.TypeDouble:
		return len(value) == 8
	case span.TypeBool:
		return len(value) == 1
	}
	return typ <= span.TypeOther
}

// Words are the keys and values of one key range. They are safe for concurrent use.
type Words struct {
	words []string
	pairs []atomic.Pointer[span.Pair]
}

// NewWords takes the words that Encode returned.
func NewWords(words []string) *Words {
	return &Words{words, make([]atomic.Pointer[span.Pair], len(words))}
}

// pair returns what a word stands for, or nil if it is damaged.
func (w *Words) pair(i int) *span.Pair {
	if p := w.pairs[i].Load(); p != nil {
		return p
	}
	r := codec.NewReader([]byte(w.words[i]))
	key, typ, value := alias(r.Bytes()), span.Type(r.Byte()), r.Take(r.Len())
	flipNumber(typ, value)
	var p *span.Pair
	switch {
	case r.Err() != nil:
	case typ&otherBit != 0 && typ&^otherBit <= span.TypeOther:
		p = span.NewOpaquePair(key, typ&^otherBit)
	case validValue(typ, alias(value)):
		p = span.NewPair(key, typ, alias(value))
	}
	w.pairs[i].Store(p)
	return p
}
