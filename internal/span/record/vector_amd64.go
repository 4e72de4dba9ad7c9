//go:build !purego

package record

import (
	"math/rand/v2"

	"golang.org/x/sys/cpu"
)

// Nearly every byte of a request passes through the functions here. They load a text of any usual
// length under a mask, where Go needs a loop whose end is often guessed wrong. Each has a twin in Go, which says what it does.
// journal/from-bytes-to-records.md has what they gain.
var useVectors = cpu.X86.HasAVX2 && cpu.X86.HasAES && cpu.X86.HasBMI2

// hashKeys has a key of AES for each 16 bytes of a short text. They are fixed, so that the same requests give the same frames.
var hashKeys = func() (keys [mostShort + 1]byte) { //nolint:unused // the assembly reads it
	_, _ = rand.NewChaCha8([32]byte{}).Read(keys[:]) // it never fails
	return keys
}()

// textMasks has, from place 128-n on, n bytes of ones and then zeros.
var textMasks = func() (masks [256]byte) { //nolint:unused // the assembly reads it
	copy(masks[:], blockMasks[:])
	return masks
}()

// notNumeralHalves is notNumeral as two tables, by a character's low four bits and by its high ones. It is marked if they share a bit.
var notNumeralHalves = func() (tables [2][16]byte) { //nolint:unused // the assembly reads it
	for c, marked := range notNumeral {
		tables[0][c&15] |= marked >> 7 << (c >> 4)
		tables[1][c>>4] = 1 << (c >> 4)
	}
	return tables
}()

//go:noescape
func hashShortAVX2(buf []byte, texts []text)

//go:noescape
func takeShortAVX2(s *attrTable, buf []byte, pos int, tag byte, span uint32) int

//go:noescape
func describeAVX2(buf []byte, texts []text, infos []attrInfo)

func hashShort(buf []byte, texts []text) {
	if !useVectors {
		hashShortGo(buf, texts)
	} else if len(texts) > 0 {
		hashShortAVX2(buf, texts)
	}
}

func (s *attrTable) takeShort(buf []byte, pos int, tag byte, span uint32) int {
	if !useVectors {
		return s.takeShortGo(buf, pos, tag, span)
	}
	return takeShortAVX2(s, buf, pos, tag, span)
}

func describe(buf []byte, texts []text, infos []attrInfo) {
	if !useVectors {
		describeGo(buf, texts, infos)
	} else if len(texts) > 0 {
		describeAVX2(buf, texts, infos[:len(texts)])
	}
}
