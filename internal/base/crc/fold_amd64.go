//go:build !purego

package crc

import "golang.org/x/sys/cpu"

var canFold = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ

// fold folds a whole number of foldBytes, of which there are at least two, into one. It adds start to their first 32 bits, as the CRC does.
//
//go:noescape
func fold(folded *[foldBytes]byte, data []byte, factors *[2]uint64, start uint32)
