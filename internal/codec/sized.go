package codec

import (
	"encoding/binary"
	"slices"
)

// BeginSized starts bytes whose length is not yet known, and EndSized, given
// len(dst) after BeginSized, puts the length before them.
func BeginSized(dst []byte) []byte { return append(dst, 0) }

func EndSized(dst []byte, start int) []byte {
	size := len(dst) - start
	if size < 0x80 {
		dst[start-1] = byte(size)
		return dst
	}
	var buf [binary.MaxVarintLen64]byte
	return slices.Replace(dst, start-1, start, binary.AppendUvarint(buf[:0], uint64(size))...)
}
