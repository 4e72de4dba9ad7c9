//go:build !purego

package redact

import "golang.org/x/sys/cpu"

var canSift = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI2

// sift sets a bit of passed for each place from a multiple of 64 on that passes, and clears the others. The last word of passed must not start after the text's end.
//
//go:noescape
func sift(s *sieve, text string, from int, passed []uint64)
