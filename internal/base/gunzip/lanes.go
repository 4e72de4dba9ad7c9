package gunzip

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"tracefold/internal/base/prefetch"
)

// A usual inflater waits for each symbol before it can find the next, and guesses wrongly
// at the end of each run of literals. But a Huffman code finds its step again by itself.
// So several lanes start at arbitrary bits of one block and advance in turn, without branches.
// Once two lanes see a match at the same bit, the later one is known to be right from there on.
const (
	laneCount = 6
	laneBits  = 8 * 1280
	overlap   = 8 * 96  // bits that a lane reads of the next one's
	window    = 8 << 10 // bytes of input in one round
	burst     = 16      // steps of each lane between checks
	laneRoom  = 10_800  // symbols, or matches
	rootBits  = 11
	rootMask  = 1<<rootBits - 1
)

// A table's entry has the bits to consume in its low byte, the symbol in the next, and these. The sum of a step's entries moves its lane.
const (
	isRare    = 64      // a long code, the end of the block, or an error
	mostBits  = 57      // that one load is sure to have
	oneSymbol = 1 << 24 // not in the first table, whose every entry is one
	isLength  = 1 << 27 // the top half of an entry is where the next is in the second table
	advance   = 3*oneSymbol | 63
	distances = isLength >> 16
)

// cursor is a lane's place in the input, in symbols and in matches, in 16 bits each.
type cursor uint64

const symbolShift, matchShift = 24, 40

func (c cursor) bit() int    { return int(uint16(c)) }
func (c cursor) symbol() int { return int(uint16(c >> symbolShift)) }
func (c cursor) match() int  { return int(uint16(c >> matchShift)) }

// after returns where a lane is after entries with this sum.
func (c cursor) after(sum uint32) cursor {
	return c + cursor(sum&advance) + oneSymbol + cursor(sum&isLength)*(1<<matchShift/isLength)
}

// tables is sized so that no index from a cursor needs a check.
type tables struct {
	lanes   [8]cursor
	first   [rootMask + 1]uint32
	second  [2 * distances]uint32 // only literals, where any other code is a step of nothing; then distances
	extras  [512]uint64
	in      [window + 8]byte
	symbols [1<<16 + 64]byte // literals, and two for each match
	matches [1 << 16]cursor  // where each starts
}

// An extra is a length's or a distance's bits without and with its extra bits (a byte each),
// the mask of those (16 bits), and its least value.
var firstEntries, literalEntries, distanceEntries, extras = func() (first, literal, distance [288]uint32, extras [64]uint64) {
	for s := range first {
		if first[s], distance[s] = isRare, isRare; s < 256 {
			first[s], literal[s] = uint32(s<<8), uint32(s<<8|oneSymbol)
		}
	}
	for s, least := 0, 3; s < 28; s++ {
		n := max(s/4-1, 0)
		first[257+s], extras[s] = uint32(s<<8|isLength|n), uint64(least<<32|(1<<n-1)<<16|n<<8)
		least += 1 << n
	}
	first[285], extras[28] = 28<<8|isLength, 258<<32
	for s, least := 0, 1; s < 30; s++ {
		n := max(s/2-1, 0)
		distance[s], extras[32+s] = uint32((32+s)<<8|oneSymbol|n), uint64(least<<32|(1<<n-1)<<16|n<<8)
		least += 1 << n
	}
	return first, literal, distance, extras
}()

// prepareLanes makes the tables of a block, given the lengths of its codes and how many are not of distances.
func (f *inflater) prepareLanes(lengths []uint8, literals int) {
	f.lit.fill(f.first[:], &firstEntries, isRare)
	f.lit.fill(f.second[:distances], &literalEntries, 0)
	f.dist.fill(f.second[distances:], &distanceEntries, isRare)
	for i, lengths := range [][]uint8{lengths[257:literals], lengths[literals:]} {
		for s, n := range lengths {
			f.extras[32*i+s] = extras[32*i+s] + uint64(n)*0x101
		}
	}
}

// round decodes up to a window of the present block.
func (f *inflater) round() bool {
	start, end := f.pos&7, 8*min(copy(f.in[:], f.src[min(f.pos/8, len(f.src)):])-8, window-256)
	n := min(laneCount, 1+max(end, 0)/(4*overlap))
	size := min(laneBits, end/n)
	var starts, ends [laneCount]cursor
	for i := range n {
		starts[i] = cursor(start+i*size) | cursor(i*laneRoom)<<symbolShift | cursor(i*laneRoom)<<matchShift
	}
	ahead := f.pos/8 + window
	for active := copy(f.lanes[:], starts[:n]); active > 0; {
		for end := min(ahead+5*prefetch.LineBytes, len(f.src)); ahead < end; ahead += prefetch.LineBytes { // the next round's input
			prefetch.At(f.src, ahead)
		}
		before, still := f.lanes, 0
		for left := burst; left > 0; {
			var lane int
			if left, lane = steps(&f.tables, active, left); left > 0 {
				f.lanes[lane], left = f.rare(f.lanes[lane]), left-1
			}
		}
		for j, c := range f.lanes[:active] {
			i := c.symbol() / laneRoom
			if ends[i] = c; c == before[j] && c == f.rare(c) { // the later lanes are past the block's end
				n = i + 1
				break
			} else if c.bit() < min((i+1)*size+overlap, end) && c.symbol()%laneRoom < laneRoom-5*burst {
				f.lanes[still], still = c, still+1
			}
		}
		active = still
	}
	for i, from := 0, starts[0]; ; i++ {
		to, next := ends[i], cursor(0)
		if i+1 < n && to.match() > from.match() {
			last, later := f.matches[to.match()-1], f.matches[starts[i+1].match():ends[i+1].match()]
			if j := slices.IndexFunc(later, func(c cursor) bool { return c.bit() >= last.bit() }); j >= 0 && later[j].bit() == last.bit() {
				to, next = last, later[j]
			}
		}
		if !f.write(from, to) {
			return false
		}
		if from = next; next == 0 {
			f.pos += to.bit() - start
			return to.bit() != start && f.pos <= 8*(len(f.src)-8)
		}
	}
}

func (t *tables) load(c cursor) uint64 {
	return binary.LittleEndian.Uint64(t.in[uint32(c)>>3&(window-1):]) >> (c & 7)
}

// stepsGo moves each lane by four literals, or by a match and two, left times. It stops at a rare code.
func stepsGo(t *tables, active, left int) (_, lane int) {
	for _ = t.lanes[active-1]; left > 0; left-- {
		for i := range active {
			c := t.lanes[i]
			t.matches[c.match()] = c // kept only if the cursor moves past it
			b := t.load(c)
			e1 := t.first[b&rootMask]
			b >>= e1 & 63
			e2 := t.second[b&rootMask+uint64(e1>>16&distances)]
			b >>= e2 & 63
			e3 := t.second[b&rootMask]
			e4 := t.second[b>>(e3&63)&rootMask]
			sum, out := e1+e2+e3+e4, (*[4]byte)(t.symbols[c.symbol():])
			if uint8(sum) > mostBits {
				return left, i
			}
			out[0], out[1], out[2], out[3] = byte(e1>>8), byte(e2>>8), byte(e3>>8), byte(e4>>8)
			t.lanes[i] = c.after(sum)
		}
	}
	return 0, 0
}

// rare takes one literal or match without the tables. A lane that cannot go on stays.
func (f *inflater) rare(c cursor) cursor {
	b, out := f.load(c), f.symbols[c.symbol():]
	f.matches[c.match()] = c
	e := f.lit.entry(f.first[b&rootMask], b, &firstEntries)
	if out[0] = byte(e >> 8); e&isLength != 0 {
		b >>= e & 63
		d := f.dist.entry(f.second[distances+b&rootMask], b, &distanceEntries)
		out[1], e = byte(d>>8), e+d
	}
	if uint8(e) > mostBits {
		return c
	}
	return c.after(e)
}

// entry returns what a table has for b, or would have if it held long codes.
func (c *code) entry(inTable uint32, b uint64, entries *[288]uint32) uint32 {
	if inTable != isRare {
		return inTable
	}
	s, n := c.decode(b)
	return entries[s] + uint32(n)
}

// write appends to the output what a lane decoded between two places.
func (f *inflater) write(from, to cursor) bool {
	matches, at := f.matches[from.match():to.match()], from.symbol()
	if len(matches) > 0 {
		last := matches[len(matches)-1].symbol() + 2
		out := expand(&f.tables, f.dst, f.out, at, matches)
		if out < 0 {
			return false
		}
		f.out, at = out, last
	}
	if f.out+to.symbol()-at > len(f.dst) {
		return false
	}
	f.out += copy(f.dst[f.out:], f.symbols[at:to.symbol()])
	return true
}

// resolve turns each match into its count of literals before, its length and its distance, in 16 bits each.
//
//go:noinline
func resolve(t *tables, at int, matches []cursor) {
	for i, c := range matches {
		b, next := t.load(c), c.symbol()
		l, d := t.extras[t.symbols[next]], t.extras[t.symbols[next+1]]
		length := b>>(l&63)&uint64(uint32(l)>>16) + l>>32
		distance := b>>(l>>8&63)>>(d&63)&uint64(uint32(d)>>16) + d>>32
		matches[i], at = cursor(uint64(next-at)|length<<16|distance<<32), next+2
	}
}

type pieces [8][16]byte

// expandGo writes each match and the literals before it, and returns the new end: -1 for a bad distance, or no room.
func expandGo(t *tables, dst []byte, out, from int, matches []cursor) int {
	resolve(t, from, matches)
	literals := unsafe.Pointer(&t.symbols[from])
	for _, m := range matches {
		count, length, distance := int(uint16(m)), int(uint32(m)>>16), int(m>>32)
		if out+count+Slack > len(dst) {
			return -1
		}
		p, q := (*pieces)(at(dst, out)), (*pieces)(literals)
		p[0] = q[0]
		p[1] = q[1]
		p[2] = q[2]
		for i := 48; i < count; i += 16 {
			*(*[16]byte)(at(dst, out+i)) = *(*[16]byte)(unsafe.Add(literals, i))
		}
		if out, literals = out+count, unsafe.Add(literals, count+2); distance > out {
			return -1
		}
		end := out + length
		if distance < 16 {
			for ; out < end; out++ {
				dst[out] = dst[out-distance]
			}
		}
		for ; out < end; out += 64 {
			p, q = (*pieces)(at(dst, out)), (*pieces)(at(dst, out-distance))
			p[0] = q[0]
			p[1] = q[1]
			p[2] = q[2]
			p[3] = q[3]
		}
		out = end
	}
	return out
}

// at leaves the bounds to its caller.
func at(b []byte, i int) unsafe.Pointer { return unsafe.Add(unsafe.Pointer(unsafe.SliceData(b)), i) }
