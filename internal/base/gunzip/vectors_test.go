package gunzip

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

// drawnStream writes DEFLATE as no compressor would: codes of any shape, and rare symbols as often as the others.
type drawnStream struct {
	*rand.Rand
	packed, plain []byte
	bits          int
}

func (s *drawnStream) put(value, n int) {
	for i := range n {
		if s.bits%8 == 0 {
			s.packed = append(s.packed, 0)
		}
		s.packed[s.bits/8] |= byte(value>>i&1) << (s.bits % 8)
		s.bits++
	}
}

// drawCode writes the lengths of a whole code that has one given symbol and some others. It returns its symbols, and what writes one.
func (s *drawnStream) drawCode(size, needed int) (symbols []int, write func(int)) {
	depths, deep := []int{1, 1}, s.IntN(2) == 0
	for n := 2 + s.IntN(size-1); len(depths) < n; {
		i := s.IntN(len(depths))
		if deep && depths[len(depths)-1] < 15 {
			i = len(depths) - 1
		}
		if depths[i] < 15 {
			depths[i]++
			depths = append(depths, depths[i])
		}
	}
	symbols = slices.DeleteFunc(s.Perm(size), func(symbol int) bool { return symbol == needed })
	symbols = slices.Insert(symbols[:len(depths)-1], s.IntN(len(depths)), needed)
	lengths, codes, next := make([]int, size), make([]int, size), 0
	for i, symbol := range symbols {
		lengths[symbol] = depths[i]
	}
	for n := 1; n < 16; n++ {
		for symbol := range lengths {
			if lengths[symbol] == n {
				codes[symbol], next = int(bits.Reverse16(uint16(next))), next+1<<(16-n)
			}
		}
	}
	for _, n := range lengths {
		s.put(int(bits.Reverse8(uint8(n))>>4), 4)
	}
	return symbols, func(symbol int) { s.put(codes[symbol], lengths[symbol]) }
}

// drawNumber writes the extra bits of a length or a distance, and returns it.
func (s *drawnStream) drawNumber(extra uint64) int {
	n := int(uint8(extra >> 8))
	more := s.IntN(1 << n)
	s.put(more, n)
	return int(extra>>32) + more
}

func (s *drawnStream) drawBlock(last int) {
	s.put(last|2<<1|29<<3|29<<8|15<<13, 17) // all symbols, and a code of four bits for each length
	s.put(0, 3*3)
	for range 16 {
		s.put(4, 3)
	}
	symbols, write := s.drawCode(286, 256)
	distances, writeDistance := s.drawCode(30, 0)
	if s.IntN(2) == 0 { // long stretches of the shortest tokens, or of the longest
		symbols, distances = []int{symbols[s.IntN(len(symbols))], slices.Max(symbols)}, []int{slices.Max(distances)}
	}
	for range s.IntN(3000) {
		if symbol := symbols[s.IntN(len(symbols))]; symbol < 256 {
			write(symbol)
			s.plain = append(s.plain, byte(symbol))
		} else if symbol > 256 {
			write(symbol)
			length, which := s.drawNumber(extras[symbol-257]), distances[s.IntN(len(distances))]
			writeDistance(which)
			for distance := s.drawNumber(extras[32+which]); length > 0; length-- {
				s.plain = append(s.plain, s.plain[len(s.plain)-distance])
			}
		}
	}
	write(256)
}

// The library would hide a wrong answer of the vectors, so they must take these themselves.
func TestCodesOfEveryShape(t *testing.T) {
	f, r := new(inflater), rand.New(rand.NewPCG(1, 2))
	const reach = 1 << 15
	before := make([]byte, reach)
	for i := range before {
		before[i] = byte(r.Uint32())
	}
	for i := range 300 {
		s := drawnStream{Rand: r, plain: slices.Clone(before)}
		s.packed = append([]byte("\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\x00\x00\x00\x80\xff\x7f"), before...) // a stored block
		s.bits = 8 * len(s.packed)
		s.drawBlock(0)
		s.drawBlock(1)
		src := binary.LittleEndian.AppendUint64(s.packed, uint64(len(s.plain))<<32|uint64(crc32.ChecksumIEEE(s.plain)))
		dst := make([]byte, len(s.plain)+Slack)
		bothWays(t, func(t *testing.T) {
			if _, ok := f.member(dst, src); useVectors && !ok {
				t.Fatalf("the vectors left stream %d", i)
			}
			if n, err := Into(dst, src); err != nil || !bytes.Equal(dst[:n], s.plain) {
				t.Fatalf("stream %d gave %d of %d bytes, and %v", i, n, len(s.plain), err)
			}
		})
	}
}
