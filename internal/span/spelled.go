package span

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A Value may be spelled: it then has no entry in the Catalog, and names no key. It is a small integer, or a short text that
// lasts only as long as its Batch. That suits sizes and ids, whose entries would each cost several cache misses and seldom be used again.
const (
	spelledBit = 1 << 31
	integerBit = 1 << 30

	// MaxSpelledBytes is the longest text that can be spelled.
	MaxSpelledBytes = 64
	// A text's Value is a serial number, so that it equals none of an earlier batch.
	serials = integerBit >> 1
)

// Spelled reports whether the value has no Number.
func (v Value) Spelled() bool { return v&spelledBit != 0 }

// SpelledInteger reports whether the value is one that IntegerVariable made.
func (v Value) SpelledInteger() bool { return v&integerBit != 0 }

// IntegerVariable returns the spelled Variable of an integer below 2^29.
func IntegerVariable(n uint32) Variable {
	v := Variable(spelledBit|integerBit|n<<1) << 32
	if n >= 1<<16 {
		return v | ByText
	}
	return v | Variable(n)<<16 | BySize
}

// spelledTexts is those of one batch.
type spelledTexts struct {
	first  uint32 // the serial of texts[0]
	texts  []spelledText
	recent [256]uint32 // serials, by a hash of the text
}

type spelledText struct {
	size  uint8
	bytes [MaxSpelledBytes]byte
}

func (s *spelledTexts) reset() { s.first, s.texts = s.first+uint32(len(s.texts)), s.texts[:0] }

// get returns the text that has a serial, unless that is of another batch.
func (s *spelledTexts) get(serial uint32) (text []byte, ok bool) {
	if i := (serial - s.first) % serials; int(i) < len(s.texts) {
		return s.texts[i].bytes[:s.texts[i].size], true
	}
	return nil, false
}

// TextVariable returns the spelled Variable of up to MaxSpelledBytes. Equal texts of one batch nearly always get the same.
func (b *Batch) TextVariable(text []byte) Variable {
	s := &b.spelled
	serial := &s.recent[uint8(xxh3.Hash(text))]
	if known, ok := s.get(*serial); !ok || string(known) != string(text) {
		*serial, s.texts = (s.first+uint32(len(s.texts)))%serials, append(s.texts, spelledText{size: uint8(len(text))})
		copy(s.texts[len(s.texts)-1].bytes[:], text)
	}
	return Variable(spelledBit|*serial<<1)<<32 | ByText
}

// AppendSpelled appends what Pair.Value would hold of a spelled value.
func (b *Batch) AppendSpelled(dst []byte, v Value) []byte {
	if v.SpelledInteger() {
		return binary.LittleEndian.AppendUint64(dst, uint64(v.Number()%serials))
	}
	text, _ := b.spelled.get(v.Number() % serials)
	return append(dst, text...)
}

// PairUnder is Pair for a value that may be spelled. key is the entry of the span's form that the value stands for.
func (b *Batch) PairUnder(key, v Value) *Pair {
	if !v.Spelled() {
		return b.Pair(v)
	}
	p := b.Pair(key)
	return NewPair(p.Key, p.Type, string(b.AppendSpelled(nil, v)))
}
