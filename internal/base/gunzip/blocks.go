package gunzip

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"tracefold/internal/base/crc"
)

// inflater reads the usual gzip (RFC 1951 and 1952). Its methods report whether they could; they give no reason.
type inflater struct {
	vectors vectors // first, so that its fields start cache lines
	tables
	lit, dist code
	dst, src  []byte
	out, pos  int // in bytes of dst, and in bits of src
	efforts   int // tables built and rounds run
}

// member decompresses src into dst, if it is one member with a bare header.
func (f *inflater) member(dst, src []byte) (n int, ok bool) {
	const header, trailer = 10, 8
	if len(src) < header+trailer || string(src[:4]) != "\x1f\x8b\x08\x00" {
		return 0, false
	}
	f.dst, f.src, f.out, f.pos, f.efforts = dst, src[header:], 0, 0, 0
	defer func() { f.dst, f.src = nil, nil }()
	for last := false; !last; {
		if last = f.take(1) == 1; !f.block() {
			return 0, false
		}
	}
	sizeAndSum := uint64(f.out)<<32 | uint64(crc.IEEE.Update(0, dst[:f.out]))
	return f.out, (f.pos+7)/8+trailer == len(f.src) && binary.LittleEndian.Uint64(src[len(src)-trailer:]) == sizeAndSum
}

// pays counts an effort, and reports whether efforts have been few for the input so far.
// They are many if blocks are tiny, or have no matches at which lanes could meet.
func (f *inflater) pays() bool {
	f.efforts++
	return f.efforts <= 12+f.pos/8/2048
}

// peek returns the next 57 bits. In the last 7 bytes, where only the trailer can be, it returns zeros.
func (f *inflater) peek() uint64 {
	if f.pos>>3+8 > len(f.src) {
		return 0
	}
	return binary.LittleEndian.Uint64(f.src[f.pos>>3:]) >> (f.pos & 7)
}

func (f *inflater) take(n int) int {
	v := f.peek() & (1<<n - 1)
	f.pos += n
	return int(v)
}

var fixedLengths = bytes.Join([][]byte{bytes.Repeat([]byte{8}, 144), bytes.Repeat([]byte{9}, 112),
	bytes.Repeat([]byte{7}, 24), bytes.Repeat([]byte{8}, 8), bytes.Repeat([]byte{5}, 32)}, nil)

// block decompresses the rest of a block, whose first bit has been read.
func (f *inflater) block() bool {
	const stored, fixed, dynamic = 0, 1, 2
	var room [320 + 144]uint8
	lengths, literals := fixedLengths, 288
	switch f.take(2) {
	case stored:
		f.pos = (f.pos + 7) &^ 7
		size, check := f.take(16), f.take(16)
		if size^check != 0xffff || f.pos/8+size > len(f.src) || size > len(f.dst)-f.out {
			return false
		}
		f.out, f.pos = f.out+copy(f.dst[f.out:], f.src[f.pos/8:][:size]), f.pos+8*size
		return true
	case fixed:
		if f.peek()&127 == 0 { // an empty block, with which many senders end
			f.pos += 7
			return true
		}
	case dynamic:
		literals = 257 + f.take(5)
		if lengths = f.readLengths(room[:], literals+1+f.take(5)); lengths == nil || literals > 286 || len(lengths) > literals+30 {
			return false
		}
	default:
		return false
	}
	if !f.pays() || !f.lit.init(lengths[:literals]) || !f.dist.init(lengths[literals:]) {
		return false
	}
	if useVectors {
		f.vectors.prepare(&f.lit, &f.dist)
	} else {
		f.prepareLanes(lengths, literals)
	}
	for {
		if symbol, n := f.lit.decode(f.peek()); symbol == 256 {
			f.pos += n
			return true
		}
		if useVectors && !f.vectorRound() || !useVectors && (!f.pays() || !f.round()) {
			return false
		}
	}
}

// readLengths reads the lengths of a dynamic block's codes into a zeroed buffer.
func (f *inflater) readLengths(buf []uint8, count int) []uint8 {
	var own [19]uint8
	for _, s := range []uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}[:4+f.take(4)] {
		own[s] = uint8(f.take(3))
	}
	var table [128]uint32
	if !f.dist.init(own[:]) {
		return nil
	}
	f.dist.fill(table[:], &literalEntries, 255<<8)
	const mostEach = 7 + 7 // bits of a code and its count
	for i := 0; i < count; {
		b, used := f.peek(), 0
		take := func(n int) int {
			v := int(b) & (1<<n - 1)
			b, used = b>>(n&63), used+n
			return v
		}
		for used <= mostBits-mostEach && i < count {
			e := table[b&127]
			take(int(e & 63))
			switch s := uint8(e >> 8); {
			case s < 16:
				buf[i], i = s, i+1
			case s == 16 && i > 0:
				binary.LittleEndian.PutUint64(buf[i:], uint64(buf[i-1])*0x0101010101010101)
				i += 3 + take(2)
				binary.LittleEndian.PutUint64(buf[i:], 0)
			case s == 17:
				i += 3 + take(3)
			case s == 18:
				i += 11 + take(7)
			default:
				return nil
			}
		}
		if f.pos += used; i == count {
			return buf[:count]
		}
	}
	return nil
}

// code is a canonical Huffman code. Padded to 15 bits, its codes of n bits run from limit[n-1] up to limit[n].
type code struct {
	limit, offset [16]int
	sorted        [288]uint16
}

// init reports whether the lengths make a code. Like zlib, it allows a lone code of one bit, or none.
func (c *code) init(lengths []uint8) bool {
	var count, next [16]int // next[0] ends as the number of codes, so that unused symbols sort last
	for _, n := range lengths {
		count[n&15]++
	}
	for n := 1; n < 16; n++ {
		next[n], c.offset[n] = next[0], next[0]-c.limit[n-1]>>(15-n)
		next[0], c.limit[n] = next[0]+count[n], c.limit[n-1]+count[n]<<(15-n)
	}
	for s, n := range lengths {
		c.sorted[next[n&15]] = uint16(s)
		next[n&15]++
	}
	return c.limit[15] == 1<<15 || c.limit[15] == c.limit[1] && count[1] < 2
}

// decode returns the symbol that b starts with and its length, or else 287, which is never valid.
func (c *code) decode(b uint64) (symbol, n int) {
	v := int(bits.Reverse16(uint16(b)) >> 1)
	if n = 1; v >= c.limit[rootBits] { // as for most that the tables lack
		n = rootBits + 1
	}
	for ; n < 16; n++ {
		if v < c.limit[n] {
			return int(c.sorted[c.offset[n]+v>>(15-n)]), n
		}
	}
	return 287, 0
}

// fill makes the table for codes of n bits from that for n-1 bits, twice, and the new codes.
func (c *code) fill(table []uint32, entries *[288]uint32, other uint32) {
	table[0] = other
	for n := 1; 1<<n <= len(table); n++ {
		copy(table[1<<(n-1):1<<n], table)
		for v := c.limit[n-1]; v < c.limit[n]; v += 1 << (15 - n) {
			e := entries[c.sorted[c.offset[n]+v>>(15-n)]]
			table[bits.Reverse16(uint16(v<<1))] = e + uint32(n)*min(e^other, 1)
		}
	}
}
