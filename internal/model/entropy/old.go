package entropy

import (
	"encoding/binary"
	"math"
)

// isOld reports whether a block has the first form, which models of version 2 have. The
// second begins with a varint that has a needless last byte, which the first never does.
func isOld(block []byte) bool {
	_, n := binary.Uvarint(block)
	return n < 2 || block[n-1] != 0
}

// oldReader reads the first form, in which a number is a series of flags: is it 0, is it 1, is it short, its length
// in bits, and for a short one the first few bits after the leading one.
type oldReader struct {
	*Reader  // whose point is not from low, and whose size is one less
	low      uint64
	contexts []*oldContext
}

type oldContext struct {
	isZero, isOne, isShort odds
	shortLengths           [8]odds
	leading                [8][1 << modelledBits]odds
	longLengths            [64]odds
}

func (r *oldReader) context(c Column) *oldContext {
	if r.contexts[c.base] == nil {
		r.contexts[c.base] = new(oldContext)
	}
	return r.contexts[c.base]
}

func (r *oldReader) decide(o *odds) (bit uint64) {
	low, high := r.low, r.low+r.size
	if mid := low + r.size>>16*o.one(); r.point <= mid {
		high, bit = mid, 1
	} else {
		low = mid + 1
	}
	for o.learn(bit); (low^high)>>32 == 0; {
		low, high, r.point = low<<32, high<<32|math.MaxUint32, r.point<<32|r.word()
	}
	r.low, r.size = low, high-low
	return bit
}

func (r *oldReader) tree(nodes []odds, n int) uint64 {
	at := uint64(1)
	for range n {
		at = at<<1 | r.decide(&nodes[at])
	}
	return at - 1<<n
}

func (r *oldReader) flag(c Column) bool { return r.decide(&r.context(c).isZero) == 1 }

func (r *oldReader) number(c Column) uint64 {
	const longLength = 10
	switch x := r.context(c); {
	case r.decide(&x.isZero) == 1:
		return 0
	case r.decide(&x.isOne) == 1:
		return 1
	case r.decide(&x.isShort) == 1:
		rest := int(r.tree(x.shortLengths[:], 3)) + 1
		n := min(rest, modelledBits)
		return (1<<n|r.tree(x.leading[rest-1][:], n))<<(rest-n) | r.bits(rest-n)
	default:
		return r.ofLength(int(r.tree(x.longLengths[:], 6)) + longLength)
	}
}
