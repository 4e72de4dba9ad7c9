// Package crc computes the checksums of hash/crc32, several times as fast where the CPU has AVX-512.
package crc

import (
	"hash/crc32"
	"math/bits"
	"sync"
)

// The polynomials of gzip and of tracefold's own formats.
var (
	IEEE       = newPolynomial(crc32.IEEE)
	Castagnoli = newPolynomial(crc32.Castagnoli)
)

// foldBytes is the step of the folding, which shortens a message without changing its CRC. The library
// waits for each multiplication before it starts the next, but four folds can run side by side.
const foldBytes = 256

// Polynomial is one kind of CRC-32.
type Polynomial struct {
	table   *crc32.Table
	factors [2]uint64 // they move the two halves of 16 bytes on by foldBytes
}

func newPolynomial(p uint32) *Polynomial {
	// power returns x^n modulo p, in the order of bits that the folding needs.
	power := func(n int) uint64 {
		rest := bits.Reverse32(1)
		for range n {
			rest = rest>>1 ^ p&-(rest&1)
		}
		return uint64(rest) << 1
	}
	return &Polynomial{crc32.MakeTable(p), [2]uint64{power(8*foldBytes + 32), power(8*foldBytes - 32)}}
}

// folds has the room for folded messages. It cannot be on the stack, as the library lets its input escape.
var folds = sync.Pool{New: func() any { return new([foldBytes]byte) }}

// Update is crc32.Update.
func (p *Polynomial) Update(sum uint32, data []byte) uint32 {
	const least = 4 * foldBytes // for less, the library is as fast
	if whole := len(data) / foldBytes * foldBytes; canFold && whole >= least {
		folded := folds.Get().(*[foldBytes]byte)
		fold(folded, data[:whole], &p.factors, ^sum)
		sum, data = crc32.Update(1<<32-1, p.table, folded[:]), data[whole:]
		folds.Put(folded)
	}
	return crc32.Update(sum, p.table, data)
}
