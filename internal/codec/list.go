package codec

import (
	"encoding/binary"
	"slices"
)

// AppendList appends byte strings, but not their number.
func AppendList(dst []byte, list [][]byte) []byte {
	size := 0
	for _, b := range list {
		size += binary.MaxVarintLen64 + len(b)
	}
	dst = slices.Grow(dst, size)
	for _, b := range list {
		dst = AppendBytes(dst, b)
	}
	return dst
}

// ReadList reads the n byte strings that AppendList wrote. They alias b.
func ReadList(b []byte, n int) ([][]byte, error) {
	r, list := NewReader(b), make([][]byte, n)
	for i := range list {
		list[i] = r.Bytes()
	}
	return list, r.Err()
}
