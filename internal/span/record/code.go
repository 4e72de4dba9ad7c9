package record

import (
	"encoding/binary"
	"math/bits"
)

// shortCode is a uvarint of up to 3 bytes, with its length in the fourth. Twice
// any code fits, as codes are below maxCodes.
type shortCode uint32

func newShortCode(v uint32) shortCode {
	size := (uint32(bits.Len32(v|1)) + 6) / 7
	more := uint32(0x8080) >> (8 * (3 - size) & 31)
	return shortCode(v&0x7f | v<<1&0x7f00 | v<<2&0x7f0000 | more | size<<24)
}

func (c shortCode) append(dst []byte) []byte {
	return binary.LittleEndian.AppendUint32(dst, uint32(c))[:len(dst)+int(c>>24)]
}
