package sums

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span/hist"
)

// entry is an end as a list has it.
type entry struct {
	key          stitch.Key
	check        stitch.Check
	stamp        stitch.Stamp // plus one, or 0 if it has none
	group        uint64
	side, number uint32 // where its side is, and which answer brought it
	bucket       uint16
}

func groupHash(group uint64) uint32 { return uint32(stitch.Mix(group)) }

const (
	entryFields = 8
	// keyRestBits is the bits of a key that follow its prefix.
	keyRestBits = stitch.KeyBits - stitch.PrefixBits
)

// fields returns what a list stores of an entry beside the prefix of its key.
func (e *entry) fields() [entryFields]uint64 {
	return [...]uint64{
		uint64(e.number), uint64(e.key) % (1 << keyRestBits), uint64(e.check), uint64(e.stamp),
		e.group >> 32, uint64(uint32(e.group)), uint64(e.side), uint64(hist.Code(e.bucket)),
	}
}

// layout is how many bytes each of the fields takes in one list. Its entries are equally long, so any of them
// can be read alone. Lists are kept as long as their sums, so each field is only as wide as that list needs.
type layout [entryFields]byte

func layoutFor(entries []entry) (l layout) {
	used := [entryFields]uint64{1: 1} // no entry is empty
	for i := range entries {
		for f, v := range entries[i].fields() {
			used[f] |= v
		}
	}
	for f, v := range used {
		l[f] = byte(bits.Len64(v)+7) / 8
	}
	return l
}

func readLayout(in *codec.Reader) (l layout) {
	if copy(l[:], in.Take(len(l))); slices.Max(l[:]) > 8 || l.bytes() == 0 {
		in.Fail("a bad layout of ends")
	}
	return l
}

// bytes returns the length of an entry.
func (l layout) bytes() (n int64) {
	for _, width := range l {
		n += int64(width)
	}
	return n
}

func (l layout) append(dst []byte, e *entry) []byte {
	for f, v := range e.fields() {
		dst = binary.LittleEndian.AppendUint64(dst, v)[:len(dst)+int(l[f])]
	}
	return dst
}

func littleEndian(b []byte) (v uint64) {
	for i, digit := range b {
		v |= uint64(digit) << (8 * i)
	}
	return v
}

// number returns that of the entry with which b begins.
func (l layout) number(b []byte) uint32 { return uint32(littleEndian(b[:l[0]])) }

// read decodes an entry, given the prefix of its key.
func (l layout) read(b []byte, prefix uint64) (entry, error) {
	var v [entryFields]uint64
	for f, width := range l {
		v[f], b = littleEndian(b[:width]), b[width:]
	}
	if v[7] >= hist.FineBuckets {
		return entry{}, codec.ErrCorrupt
	}
	return entry{
		number: uint32(v[0]), key: stitch.Key(prefix<<keyRestBits | v[1]%(1<<keyRestBits)), check: stitch.Check(v[2]), stamp: stitch.Stamp(v[3]),
		group: v[4]<<32 | v[5], side: uint32(v[6]), bucket: hist.FromCode(uint16(v[7])),
	}, nil
}
