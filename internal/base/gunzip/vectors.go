package gunzip

import (
	"encoding/binary"

	"tracefold/internal/base/prefetch"
)

// A processor that can look 64 bytes up in a table at once needs no lanes. A token is a literal or a match, and a round takes its input through five loops:
//
//  1. measure works out, for every bit, where the next token would start if one started there.
//  2. follow picks out the true starts. It squares that map four times, so one look-up leads through 64 bits.
//  3. split decodes the literals, whose code lengths are now known, and sets the matches aside.
//  4. resolveMatches decodes their lengths and distances.
//  5. copyMatches writes the output.
//
// Only the last branches on the data. The tables here are indexed with a code's first bit at the top.
const (
	roundBytes = 1 << 10
	roundBits  = 8 * roundBytes
	roundRoom  = roundBits/2 + 96 // for matches, which take at least two bits

	// measure looks at seven bits, and at four more if those do not settle it. A size of 0 leaves the token to tokenBits.
	finerCells = 16
	isMatch    = 0x40 // in the size of a length
	isUnsure   = 0x80 // the number of a finer table is in bits 4 to 6, and in bit 0
	ofDistance = 0xc0 // is added to the size of a distance, and takes isMatch away
	inTail     = 0x20 // the distance's code starts with four ones, and distanceTail has it
)

// vectors has the tables of a block and the memory for a round. Each field fills whole cache lines.
//
//nolint:unused // the assembly reads them
type vectors struct {
	symbolSizes   [128]uint8
	finer         [16][finerCells]uint8
	distanceSizes [128]uint8
	distanceTail  [128]uint8

	// By a code's length: the first code, how many literals have it, and where those start in literals.
	firstCode, literalCount, literalStart [32]uint16
	literals                              [256]uint8
	lengths, distances                    numberCode

	in     [roundBytes + 192]byte
	next   [roundBits]uint8 // counted from the start of the bit's 64
	starts [roundBits + 96]uint16
	tokens [roundBits + 192]byte // that of a match means nothing
	// A match has its place among the tokens, and its 48 bits. Its length and distance then replace the first two thirds of those.
	places, low, middle, high [roundRoom]uint16

	sizes [1<<rootBits + 64]uint8 // scratch
}

// numberCode decodes lengths, or distances.
type numberCode struct {
	limit        [64]uint16 // as in a code
	offset       [32]uint16 // by a code's length, less 1: what turns it into a place in the others
	least, extra [32]uint16
}

// prepare makes the tables of a block.
func (v *vectors) prepare(lit, dist *code) {
	v.measureCode(lit, &v.lengths, 257, extras[:29], isMatch)
	tables := 0
	for i := range v.symbolSizes {
		if size, sure := v.commonSize(i); sure {
			v.symbolSizes[i] = size
		} else if v.symbolSizes[i] = 0; tables < len(v.finer) {
			v.symbolSizes[i], v.finer[tables] = uint8(isUnsure|tables%8<<4|tables/8), [finerCells]uint8(v.sizes[i*finerCells:])
			tables++
		}
	}
	v.measureCode(dist, &v.distances, 0, extras[32:62], ofDistance)
	const tail = 1<<rootBits - len(v.distanceTail)
	v.distanceTail = [128]uint8(v.sizes[tail:])
	for i := range v.distanceSizes {
		if size, sure := v.commonSize(i); sure {
			v.distanceSizes[i] = size
		} else if v.distanceSizes[i] = 0; i*finerCells >= tail {
			v.distanceSizes[i] = inTail
		}
	}
}

// commonSize reports whether all codes that start with seven bits have one size.
func (v *vectors) commonSize(bits int) (size uint8, ok bool) {
	cells := (*[finerCells]uint8)(v.sizes[bits*finerCells:])
	all := uint64(cells[0]) * 0x0101010101010101
	return cells[0], binary.LittleEndian.Uint64(cells[:])^all|(binary.LittleEndian.Uint64(cells[8:])^all) == 0
}

// measureCode fills sizes and numbers for a code whose symbols from first on are numbers. Those below it, but for the last, are literals.
func (v *vectors) measureCode(c *code, numbers *numberCode, first int, extras []uint64, flag uint8) {
	const cell = 1 << (15 - rootBits)
	done := 0
	fill := func(to int, size uint8) { // each run writes over what the last left after its end
		for at, all := (done+cell-1)/cell, uint64(size)*0x0101010101010101; at*cell < to; at += 32 {
			cells := (*[32]uint8)(v.sizes[at:])
			binary.LittleEndian.PutUint64(cells[:], all)
			binary.LittleEndian.PutUint64(cells[8:], all)
			binary.LittleEndian.PutUint64(cells[16:], all)
			binary.LittleEndian.PutUint64(cells[24:], all)
		}
		if done = to; to%cell != 0 {
			v.sizes[to/cell] = 0
		}
	}
	literals, others := 0, 0
	for n := 1; n < 16; n++ {
		firstCode := c.limit[n-1] >> (15 - n)
		symbols := c.sorted[c.offset[n]+firstCode : c.offset[n]+c.limit[n]>>(15-n)]
		count := 0
		if first > 0 {
			for ; count < len(symbols) && symbols[count] < 256; count++ {
				v.literals[uint8(literals+count)] = uint8(symbols[count])
			}
			v.firstCode[n], v.literalCount[n], v.literalStart[n] = uint16(firstCode), uint16(count), uint16(literals)
			literals += count
			fill(done+count<<(15-n), uint8(n))
		}
		numbers.limit[n], numbers.offset[n-1] = uint16(c.limit[n]), uint16(others-firstCode-count)
		for _, s := range symbols[count:] {
			var size uint8
			if i := int(s) - first; uint(i) < uint(len(extras)) {
				extra := uint8(extras[i] >> 8)
				numbers.least[others], numbers.extra[others], size = uint16(extras[i]>>32), uint16(extra), flag+uint8(n)+extra
			}
			others++
			fill(done+1<<(15-n), size)
		}
	}
	fill(1<<15, 0)
}

// vectorRound decodes up to roundBytes of the present block.
func (f *inflater) vectorRound() bool {
	v, from := &f.vectors, min(f.pos/8, len(f.src))
	end := 8 * min(copy(v.in[:], f.src[from:])-8, roundBytes)
	if end <= 0 {
		return false
	}
	for ahead := from + len(v.in); ahead < min(from+len(v.in)+roundBytes, len(f.src)); ahead += prefetch.LineBytes {
		prefetch.At(f.src, ahead)
	}
	measure(v, end)
	bit, n := f.pos&7, 0
	for bit < end {
		if bit, n = follow(v, bit, n, end); bit >= end {
			break
		}
		size := f.tokenBits(binary.LittleEndian.Uint64(v.in[bit/8:]) >> (bit % 8))
		if size == 0 {
			break
		}
		v.starts[n], bit, n = uint16(bit), bit+size, n+1
	}
	if v.starts[n], f.pos = uint16(bit), 8*from+bit; n == 0 {
		return false
	}
	written := 0
	if matches := split(v, n); matches > 0 {
		resolveMatches(v, matches)
		if f.out, written = copyMatches(v, f.dst, f.out, matches), int(v.places[matches-1])+1; f.out < 0 {
			return false
		}
	}
	if f.out+n-written > len(f.dst) {
		return false
	}
	f.out += copy(f.dst[f.out:], v.tokens[written:n])
	return f.pos <= 8*(len(f.src)-8)
}

// tokenBits returns the size of the token that b starts with. It is 0 at the end of a block, and for a bad code.
func (f *inflater) tokenBits(b uint64) int {
	symbol, n := f.lit.decode(b)
	if symbol < 256 {
		return n
	} else if symbol == 256 || symbol > 285 {
		return 0
	}
	n += int(uint8(extras[symbol-257] >> 8))
	if distance, more := f.dist.decode(b >> n); distance < 30 {
		return n + more + int(uint8(extras[32+distance]>>8))
	}
	return 0
}
