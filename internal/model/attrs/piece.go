package attrs

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/codec"
)

// The flags of a key in a piece.
const (
	memberFlag = 1 << iota
	sketchFlag
)

// droppedType stands in place of the type of a value that joined its key's remainder.
const droppedType = 0xff

func appendFlag(dst []byte, set bool) []byte {
	if set {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// appendPiece appends the counts in the form that sum.addPiece reads. pressed
// means that memory is short.
func (c *counts) appendPiece(dst []byte, pressed bool) []byte {
	dropped := c.dropSingles(pressed)
	dst = binary.AppendUvarint(appendFlag(dst, c.lostKeys), uint64(len(c.keys)-1))
	for i := range c.keys {
		dst = c.keys[i].append(dst)
	}

	cells := c.byCell.byRow(maxKeys + len(c.values))
	var buf []byte
	dst = binary.AppendUvarint(dst, uint64(len(c.values)))
	for i, v := range c.values {
		if dropped[i] {
			dst = append(dst, v.key, droppedType)
			continue
		}
		buf = appendTallies(buf[:0], cells(maxKeys+i))
		dst = codec.AppendBytes(codec.AppendBytes(append(dst, v.key, byte(v.typ)), c.textOf(i)), buf)
	}

	classCells, varied := c.classCells.byRow(len(c.classes)), c.byClass.byRow(len(c.classes))
	dst = binary.AppendUvarint(dst, uint64(len(c.classes)))
	for i := range c.classes {
		class := &c.classes[i]
		dst = append(binary.LittleEndian.AppendUint64(dst, class.op), byte(class.lowCell&failedBit))
		buf = appendTallies(buf[:0], classCells(i))
		dst = codec.AppendBytes(binary.AppendUvarint(dst, uint64(class.count)), buf)
		dst = binary.AppendUvarint(dst, uint64(class.nSteady))
		for _, e := range c.steadyOf(class) {
			dst = binary.LittleEndian.AppendUint16(dst, uint16(e))
		}
		buf = appendTallies(buf[:0], varied(i))
		dst = codec.AppendBytes(dst, buf)
	}

	for _, id := range c.sample {
		dst = binary.LittleEndian.AppendUint16(dst, id)
	}
	return dst
}

func (c *counts) textOf(value int) []byte {
	if value == 0 {
		return c.text[:c.values[0].end]
	}
	return c.text[c.values[value-1].end:c.values[value].end]
}

func (k *fitKey) append(dst []byte) []byte {
	var flags byte
	if k.member {
		flags |= memberFlag
	}
	if k.remainder != (sketch{}) {
		flags |= sketchFlag
	}
	dst = append(codec.AppendBytes(dst, k.name), flags, byte(k.typ))
	if flags&sketchFlag != 0 {
		dst = append(dst, k.remainder[:]...)
	}
	for place := range k.asked {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(k.asked[place])), uint64(k.followed[place]))
	}
	return dst
}

// appendTallies appends each tally as its column in 2 bytes, and its count.
func appendTallies(dst []byte, tallies []tally) []byte {
	for _, t := range tallies {
		dst = binary.AppendUvarint(binary.LittleEndian.AppendUint16(dst, t.column), uint64(t.n))
	}
	return dst
}

// nextTally reads what appendTallies wrote. Damaged bytes end the list.
func nextTally(b []byte) (tally, []byte) {
	if len(b) < 3 {
		return tally{}, nil
	}
	if b[2] < 0x80 {
		return tally{binary.LittleEndian.Uint16(b), uint32(b[2])}, b[3:]
	}
	n, size := binary.Uvarint(b[2:])
	if size <= 0 {
		return tally{}, nil
	}
	return tally{binary.LittleEndian.Uint16(b), uint32(n)}, b[2+size:]
}

// dropSingles returns the values that came once, of the keys that have too many.
// It adds them to their keys' sketches, and notes the keys that had little else.
func (c *counts) dropSingles(pressed bool) []bool {
	dropped := make([]bool, len(c.values))
	crowded := func(k fitKey) bool {
		return !k.member && (k.values >= firstValues || pressed && k.values > gatedValues)
	}
	if !slices.ContainsFunc(c.keys, crowded) {
		return dropped
	}
	total := make([]uint32, maxKeys+len(c.values))
	for _, e := range c.byClass.entries {
		total[uint16(e>>32)] += uint32(e)
	}
	for i := range c.classes {
		for _, e := range c.steadyOf(&c.classes[i]) {
			total[uint16(e)] += 2 // it may go with the operation
		}
	}
	var singles [maxKeys]int
	for i, v := range c.values {
		if key := &c.keys[v.key]; total[maxKeys+i] == 1 && crowded(*key) {
			dropped[i] = true
			singles[v.key]++
			key.remainder.add(uint32(xxh3.HashSeed(c.textOf(i), key.hash+uint64(v.typ))))
		}
	}
	for i := range c.keys {
		if key := &c.keys[i]; key.room > 0 && 4*singles[i] > 3*key.values && len(c.unique) < maxKeys {
			c.unique = append(c.unique, key.hash)
		}
	}
	return dropped
}
