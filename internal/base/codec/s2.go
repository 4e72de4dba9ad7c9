package codec

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
)

// AppendS2 appends src as one S2 block.
func AppendS2(dst, src []byte) []byte {
	dst = slices.Grow(dst, s2.MaxEncodedLen(len(src)))
	//nolint:staticcheck // its successor, MinLZ, was no faster on our data and limits a block to 8 MiB
	return dst[:len(dst)+len(s2.Encode(dst[len(dst):cap(dst)], src))]
}

// ReadS2 returns the content of an S2 block, in buf if that is large enough.
// A block of over most bytes is corrupt.
func ReadS2(buf, block []byte, most int) ([]byte, error) {
	if size, err := s2.DecodedLen(block); err == nil && size <= most {
		if buf, err = s2.Decode(buf[:cap(buf)], block); err == nil {
			return buf, nil
		}
	}
	return nil, fmt.Errorf("%w: a block does not decompress", ErrCorrupt)
}
