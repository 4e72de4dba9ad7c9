package codec

import (
	"encoding/binary"
	"slices"
)

// BeginSized starts bytes whose length is not yet known.
func BeginSized(dst []byte) []byte { return append(dst, 0) }

// EndSized puts the length before the bytes from start on. start is len(dst) after BeginSized.
func EndSized(dst []byte, start int) []byte {
	size := len(dst) - start
	if size < 0x80 {
		dst[start-1] = byte(size)
		return dst
	}
	var buf [binary.MaxVarintLen64]byte
	return slices.Replace(dst, start-1, start, binary.AppendUvarint(buf[:0], uint64(size))...)
}
