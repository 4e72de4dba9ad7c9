package values

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// A word is a key, a type and a value in one string. Words of one key sort
// together, numbers in order, and placeholders last.

// otherBit marks the type of a placeholder's word.
const otherBit = 0x80

func appendWord(dst []byte, p *span.Pair) []byte {
	dst = append(append(codec.AppendBytes(dst, p.Key), byte(p.Type)|byte(bit(p.Opaque))*otherBit), p.Value...)
	flipNumber(p.Type, dst[len(dst)-len(p.Value):])
	return dst
}

// flipNumber changes a number's byte order.
func flipNumber(typ span.Type, value []byte) {
	if typ == span.TypeInt || typ == span.TypeDouble {
		slices.Reverse(value)
	}
}

func validValue(typ span.Type, value []byte) bool {
	switch typ {
	case span.TypeInt, span.TypeDouble:
		return len(value) == 8
	case span.TypeBool:
		return len(value) == 1
	}
	return typ <= span.TypeOther
}

// Words are the keys and values of one slot. They are safe for concurrent use.
type Words struct {
	words []string
	pairs []atomic.Pointer[span.Pair]
}

// NewWords takes the words that Encode returned.
func NewWords(words []string) *Words {
	return &Words{words, make([]atomic.Pointer[span.Pair], len(words))}
}

// Len is the number of words.
func (w *Words) Len() int { return len(w.words) }

// Pair returns what a word stands for, or nil if it is damaged.
func (w *Words) Pair(i int) *span.Pair {
	if w.pairs[i].Load() == nil {
		w.pairs[i].Store(parseWord([]byte(w.words[i])))
	}
	return w.pairs[i].Load()
}

// parseWord returns what a word stands for, or nil if it is damaged.
func parseWord(word []byte) *span.Pair {
	key, typ, opaque, value, ok := splitWord(word, new([8]byte))
	switch {
	case !ok:
		return nil
	case opaque && len(value) == 0:
		return span.NewOpaquePair(string(key), typ)
	}
	p := span.NewPair(string(key), typ, string(value))
	p.Opaque = opaque
	return p
}

// splitWord returns a word's parts, and whether it is sound. A number's value is put in room.
func splitWord(word []byte, room *[8]byte) (key []byte, typ span.Type, opaque bool, value []byte, ok bool) {
	size, n := binary.Uvarint(word)
	if n <= 0 || size >= uint64(len(word)-n) {
		return nil, 0, false, nil, false
	}
	key, word = word[n:n+int(size)], word[n+int(size):]
	typ, opaque, value = span.Type(word[0]&^otherBit), word[0]&otherBit != 0, word[1:]
	if opaque {
		return key, typ, true, value, typ == span.TypeString || typ <= span.TypeOther && len(value) == 0
	}
	if len(value) == len(room) {
		value = append(room[:0], value...)
		flipNumber(typ, value)
	}
	return key, typ, false, value, validValue(typ, value)
}
