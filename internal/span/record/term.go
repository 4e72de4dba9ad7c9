package record

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

// Term is the hash under which the index of a ring lists a value. Only its KeyBits depend on the value's key, so one look-up
// finds a value under any key. Terms are stored, so they must not change: see docs/internals/formats/real-traces.md.
type Term uint32

// KeyBits are the bits of a Term that depend on the key.
const KeyBits Term = 0xf << 18

// A span that failed, or took at least SlowSpan, gives each of its terms once more, XORed with one of these. It also gives
// that one itself. Nearly every request has some such span, so only this lets a search skip those in which it is another's.
const (
	OfFailed Term = 0x6b43a9b5 &^ KeyBits
	OfSlow   Term = 0xd2b74407 &^ KeyBits

	SlowSpan = 500 * time.Millisecond
)

// NameKey is the key under which the name of a span has its Term.
const NameKey = "span:name"

// TermOf returns the term of a value under a key. Equal numbers have one term, and so have a boolean and its text.
func TermOf(key string, value Scalar) Term {
	switch value.Type {
	case span.TypeDouble:
		if whole := int64(value.Float); value.Float >= math.MinInt64 && value.Float < 1<<63 && float64(whole) == value.Float {
			return term(key, hashNumber(uint64(whole)))
		}
		if math.IsNaN(value.Float) { // languages and processors give it different bits
			return term(key, hashText("NaN"))
		}
		return term(key, hashNumber(math.Float64bits(value.Float)))
	case span.TypeInt:
		return term(key, hashNumber(uint64(value.Int)))
	}
	return term(key, hashText(value.Text))
}

func term(key string, valueHash uint64) Term {
	if key == "" {
		return markedTerm(0, 0, valueHash)
	}
	return markedTerm(uint64(len(key)), key[len(key)-1], valueHash)
}

// markedTerm goes by the size of the key and its last byte. Keys that share their bits only cost a search some time.
func markedTerm(keySize uint64, last byte, valueHash uint64) Term {
	return Term(valueHash>>32)&^KeyBits | Term((uint32(keySize)<<8|uint32(last))*0x9e3779b1>>10)&KeyBits
}

// A short value is hashed as its AnyValue in protobuf's standard form, padded with zeros to blockBytes. That holds a UUID.
const blockBytes = 48

// blockMasks has, from place 128-n on, n bytes of ones and then zeros.
var blockMasks = func() (masks [128 + blockBytes]byte) {
	for i := range 128 {
		masks[i] = 0xff
	}
	return masks
}()

// hashBlock hashes the first size bytes of a block.
func hashBlock(b *[blockBytes]byte, size uint64) uint64 {
	m := (*[blockBytes]byte)(blockMasks[128-size&0x7f:])
	return (fold(load(b[:])&load(m[:])^0xa3d95c17e86b42f1, load(b[8:])&load(m[8:])^0xe41b7ad93c58f627) +
		fold(load(b[16:])&load(m[16:])^0x8fc2361db97e0a53, load(b[24:])&load(m[24:])^0x9b60e4a7d21f83c5) +
		fold(load(b[32:])&load(m[32:])^0xc57a18f3406dbe99, load(b[40:])&load(m[40:])^0xf28d47b1a93c650b)) * 0x9e3779b97f4a7c15
}

func hashNumber(n uint64) uint64 {
	block := [blockBytes]byte{intTag}
	binary.PutUvarint(block[1:], n)
	return hashBlock(&block, blockBytes)
}

// hashText reads only the ends of a long text, so that large spans cost no more than others.
func hashText(text string) uint64 {
	const end = 128
	switch {
	case len(text) <= blockBytes-2:
		block := [blockBytes]byte{stringTag, byte(len(text))}
		copy(block[2:], text)
		return hashBlock(&block, blockBytes)
	case len(text) <= 2*end:
		return xxh3.HashString(text)
	}
	return xxh3.HashString(text[:end]) + hashNumber(xxh3.HashString(text[len(text)-end:])+uint64(len(text)))
}
