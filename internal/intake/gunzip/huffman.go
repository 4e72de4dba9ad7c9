package gunzip

import "math/bits"

// entry is what the next bits of the input mean.
//
//	bits 0-7    how many to consume: the code and its extra bits
//	bits 8-11   the length of the code alone
//	bits 12-15  the flags below; none means a length or a distance
//	bits 16-31  the literal, the least length or distance, or where the second table starts
type entry uint32

const (
	isLiteral entry = 1 << 15
	isLink    entry = 1 << 14 // the code is longer than rootBits
	isEnd     entry = 1 << 13
	isInvalid entry = 1 << 12
)

const (
	maxCodeBits = 15
	// A table is indexed by this many bits, and a longer code continues in a second table.
	literalBits, distanceBits, lengthsBits = 10, 8, 7
	// tableSize is room for the first table, and for a second one for every two symbols.
	tableSize = 1 << 13
)

type table [tableSize]entry

// find looks up the code at the bottom of b.
func (t *table) find(b uint64, rootBits uint) entry {
	e := t[b&(1<<rootBits-1)]
	if e&isLink != 0 {
		e = t[(uint64(e>>16)+b>>rootBits&(1<<(maxCodeBits-rootBits)-1)&(1<<(e&15)-1))%tableSize]
	}
	return e
}

// value adds the extra bits that follow the code in b.
func (e entry) value(b uint64) int {
	return int(e>>16) + int(b&(1<<(e&63)-1)>>(e>>8&15))
}

// The meaning of each symbol of the three alphabets, with its number of extra bits.
var literalSymbols, distanceSymbols, lengthsSymbols = func() (lit [288]entry, dist [32]entry, lengths [19]entry) {
	for s := range 256 {
		lit[s] = isLiteral | entry(s)<<16
	}
	for s, least := 0, 3; s < 28; s++ {
		extra := max(s/4-1, 0)
		lit[257+s] = entry(least<<16 | extra)
		least += 1 << extra
	}
	lit[256], lit[285], lit[286], lit[287] = isEnd, 258<<16, isInvalid, isInvalid
	for s, least := 0, 1; s < 30; s++ {
		extra := max(s/2-1, 0)
		dist[s] = entry(least<<16 | extra)
		least += 1 << extra
	}
	dist[30], dist[31] = isInvalid, isInvalid
	for s := range lengths {
		lengths[s] = entry(s) << 16
	}
	return lit, dist, lengths
}()

// build fills t with the canonical code that has these lengths, and reports
// whether there is one. Like zlib, it also allows a lone code of one bit, or none.
func (t *table) build(lengths []uint8, symbols []entry, rootBits int) bool {
	var counts, next [maxCodeBits + 1]int
	for _, n := range lengths {
		counts[n&15]++
	}
	used, space, longest := 0, 0, 0
	for n := 1; n <= maxCodeBits; n++ {
		next[n], used, space = used, used+counts[n], 2*space+counts[n]
		if counts[n] > 0 {
			longest = n
		}
	}
	if space != 1<<maxCodeBits && (used > 1 || longest > 1) {
		return false
	}
	var sorted [len(literalSymbols)]uint16 // by length, then symbol: the order of their codes
	for s, n := range lengths {
		if n != 0 {
			sorted[next[n&15]] = uint16(s)
			next[n&15]++
		}
	}

	// The table for codes of n bits is that for n-1 bits twice, plus the new codes.
	t[0] = isInvalid
	code, order := 0, sorted[:]
	for n := 1; n <= rootBits; n, code = n+1, code<<1 {
		copy(t[1<<(n-1):1<<n], t[:1<<(n-1)])
		for _, s := range order[:counts[n]] {
			t[reverse(code, n)] = symbols[s] + entry(n<<8|n)
			code++
		}
		order = order[counts[n]:]
	}

	free, subBits := 1<<rootBits, longest-rootBits
	for n := rootBits + 1; n <= longest; n, code = n+1, code<<1 {
		for _, s := range order[:counts[n]] {
			index := reverse(code, n)
			root := &t[index&(1<<rootBits-1)]
			if *root&isLink == 0 {
				*root, free = isLink|entry(free<<16|subBits), free+1<<subBits
			}
			for i := index >> rootBits; i < 1<<subBits; i += 1 << (n - rootBits) {
				t[int(*root>>16)+i] = symbols[s] + entry(n<<8|n)
			}
			code++
		}
		order = order[counts[n]:]
	}
	return true
}

// reverse returns a code of n bits as it lies in the input.
func reverse(code, n int) int { return int(bits.Reverse16(uint16(code)) >> (16 - n)) }

var fixedLiterals, fixedDistances = func() (lit, dist *table) {
	var lengths [len(literalSymbols)]uint8
	for s := range lengths {
		switch {
		case s >= 144 && s < 256:
			lengths[s] = 9
		case s >= 256 && s < 280:
			lengths[s] = 7
		default:
			lengths[s] = 8
		}
	}
	lit, dist = new(table), new(table)
	lit.build(lengths[:], literalSymbols[:], literalBits)
	for s := range distanceSymbols {
		lengths[s] = 5
	}
	dist.build(lengths[:len(distanceSymbols)], distanceSymbols[:], distanceBits)
	return lit, dist
}()
