package values

import (
	"encoding/binary"
	"math/bits"
)

// A column of a page is a byte with two sizes, the least of its numbers in the first of
// those, and how far each number is above that in the second. So a constant costs nothing for each span.

// appendColumn appends every stride-th number. dst must have room for them at 4 bytes each, and for 9 more.
func appendColumn(dst []byte, numbers []uint32, stride int) []byte {
	least, most := numbers[0], numbers[0]
	for i := stride; i < len(numbers); i += stride {
		least, most = min(least, numbers[i]), max(most, numbers[i])
	}
	first, size := (bits.Len32(least)+7)/8, (bits.Len32(most-least)+7)/8
	at, room := len(dst), dst[:cap(dst)]
	binary.LittleEndian.PutUint64(room[at:], uint64(least)<<8|uint64(first<<4|size))
	at += 1 + first
	for i := 0; size > 0 && i < len(numbers); i += stride {
		binary.LittleEndian.PutUint32(room[at:], numbers[i]-least)
		at += size
	}
	return room[:at]
}

// packed is a column as it lies in a page.
type packed struct {
	least, mask uint32 // the latter is 0 for a constant
	size        int
	data        []byte // from its numbers to the end of the chunk
}

// padding is how far a chunk must reach past its last page, so that every number can be read as a word.
const padding = 8

// cutColumn returns the column of n numbers that a page's bytes begin with, and the bytes after it. Those are nil if it is damaged.
func cutColumn(in []byte, n int) (c packed, rest []byte) {
	if len(in) < padding {
		return c, nil
	}
	word := binary.LittleEndian.Uint64(in)
	first, size := min(int(word>>4&7), 4), min(int(word&7), 4)
	c = packed{uint32(word >> 8 & (1<<(8*first) - 1)), uint32(uint64(1)<<(8*size) - 1), size, in[1+first:]}
	if len(c.data) < n*size+padding {
		return packed{}, nil
	}
	return c, c.data[n*size:]
}

func (c *packed) at(i int) uint32 {
	return c.least + binary.LittleEndian.Uint32(c.data[i*c.size:])&c.mask
}
