package attrs

import "slices"

// rng is a small generator (SplitMix64) that is free to seed.
type rng uint64

func (r *rng) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	return mix(uint64(*r))
}

func (r *rng) below(n uint32) uint32 { return uint32(r.next() >> 32 * uint64(n) >> 32) }

func (r *rng) float() float32 { return float32(r.next()>>40) / (1 << 24) }

// draw returns a value of p in proportion to the counts, or absent if p is empty.
func (p subset) draw(r *rng) uint32 {
	if len(p) == 1 {
		return p[0].value
	}
	at := r.below(p.total())
	for _, c := range p {
		if at < c.n {
			return c.value
		}
		at -= c.n
	}
	return absent
}

// pool is the value counts that are left of a subset.
type pool struct {
	valueCounts subset   // with counts of 0 too
	sums        []uint32 // of each blockValueCounts value counts, if there are more
	left        uint32
}

const blockValueCounts = 16

// newPool takes value counts over.
func newPool(valueCounts subset) pool {
	d := pool{valueCounts: valueCounts, left: valueCounts.total()}
	if len(valueCounts) > blockValueCounts {
		for block := range slices.Chunk(valueCounts, blockValueCounts) {
			d.sums = append(d.sums, block.total())
		}
	}
	return d
}

// peek returns the place of a value count drawn at random. The pool must not be empty.
func (d *pool) peek(r *rng) int {
	n, at := r.below(d.left), 0
	for _, sum := range d.sums {
		if n < sum {
			break
		}
		n -= sum
		at += blockValueCounts
	}
	for ; n >= d.valueCounts[at].n; at++ {
		n -= d.valueCounts[at].n
	}
	return at
}

func (d *pool) remove(at int) {
	d.valueCounts[at].n--
	d.left--
	if d.sums != nil {
		d.sums[at/blockValueCounts]--
	}
}
