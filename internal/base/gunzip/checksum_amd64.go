//go:build !purego

package gunzip

import (
	"hash/crc32"
	"math/bits"

	"golang.org/x/sys/cpu"
)

// The library's CRC waits for each multiplication before it starts the next. Folding shortens a message
// without changing its CRC, and four folds can run side by side. The library then does the rest.
const foldBytes = 256

var canFold = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ

// foldFactors move the two halves of 16 bytes on by foldBytes.
var foldFactors = [2]uint64{powerOfX(8*foldBytes + 32), powerOfX(8*foldBytes - 32)}

// powerOfX returns x^n modulo the CRC's polynomial, in the order of bits that the folding needs.
func powerOfX(n int) uint64 {
	rest := bits.Reverse32(1)
	for range n {
		rest = rest>>1 ^ crc32.IEEE&-(rest&1)
	}
	return uint64(rest) << 1
}

// foldAVX512 folds a whole number of foldBytes, of which there are at least two, into one. It inverts their first 32 bits, as the CRC does.
//
//go:noescape
func foldAVX512(folded *[foldBytes]byte, data []byte, factors *[2]uint64)

// checksum is crc32.ChecksumIEEE. It changes scratch, which must have foldBytes.
func checksum(data, scratch []byte) uint32 {
	whole := len(data) / foldBytes * foldBytes
	if !canFold || whole < 2*foldBytes {
		return crc32.ChecksumIEEE(data)
	}
	foldAVX512((*[foldBytes]byte)(scratch), data[:whole], &foldFactors)
	return crc32.Update(crc32.Update(1<<32-1, crc32.IEEETable, scratch[:foldBytes]), crc32.IEEETable, data[whole:])
}
