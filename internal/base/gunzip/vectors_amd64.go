//go:build !purego

package gunzip

import "golang.org/x/sys/cpu"

var useVectors = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512GFNI && cpu.X86.HasBMI2

// patterns are the constants that differ from byte to byte of a vector.
type patterns struct { //nolint:unused // the assembly reads it
	counting [128]uint8
	spread   [64]uint8 // gives each word of 64 bits the three bytes from its own number on, from the top down
	seven    [64]uint8 // where in that word the seven bits from each of the top byte's end
	words    [32]uint16
}

var pattern = func() (p patterns) { //nolint:unused // the assembly reads it
	for i := range p.counting {
		p.counting[i], p.words[i%32] = uint8(i), uint16(i%32)
		p.spread[i%64], p.seven[i%64] = uint8(i%64/8+7-i%8), uint8(57-i%8)
	}
	return p
}()

// measure fills next for the bits before end, and up to the next multiple of 64.
//
//go:noescape
func measure(v *vectors, end int)

// follow adds to the n starts that there are, from a bit on. It stops past end, at a token that measure has left, or after 16 tokens within 64 bits.
//
//go:noescape
func follow(v *vectors, bit, n, end int) (stop, all int)

// split fills tokens from n starts and the end of the last, and returns how many are matches.
//
//go:noescape
func split(v *vectors, n int) (matches int)

//go:noescape
func resolveMatches(v *vectors, matches int)

// copyMatches is as expandGo.
//
//go:noescape
func copyMatches(v *vectors, dst []byte, out, matches int) int
