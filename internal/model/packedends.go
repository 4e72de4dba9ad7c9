package model

import (
	"encoding/binary"
	"iter"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
)

// An overloaded region refuses parts of traces, so one of its models can have millions of fragments. A Boundary is large,
// but like spans differ only in a few numbers. So a Tally keeps those numbers for each, and the rest once for all that share it.

// PackedEnds is Ends in less memory.
type PackedEnds struct{ Callers, Callees Boundaries }

// Boundaries is a list of them, without their Leads.
type Boundaries []boundaryBatch

type boundaryBatch struct {
	kinds []Boundary
	ends  int
	steps []byte // for each end, the varints of how its numbers differ in their bits from those of the one before
}

// boundaryNumbers is the number of a Boundary's kind, and what that lacks.
type boundaryNumbers [7]uint64

// takeNumbers leaves only the kind of a Boundary.
func (b *Boundary) takeNumbers() boundaryNumbers {
	n := boundaryNumbers{1: uint64(b.Key), uint64(b.Check), uint64(b.Stamp), b.Group >> 32, uint64(uint32(b.Group)), uint64(b.Bucket)}
	b.putNumbers(boundaryNumbers{})
	b.Lead = nil
	return n
}

func (b *Boundary) putNumbers(n boundaryNumbers) {
	b.Key, b.Check, b.Stamp, b.Group, b.Bucket = stitch.Key(n[1]), stitch.Check(n[2]), stitch.Stamp(n[3]), n[4]<<32|n[5], uint16(n[6])
}

// batchEnds is how many boundaries may wait to be packed.
const batchEnds = 1 << 12

// take moves some ends to the end of the lists.
func (p *PackedEnds) take(e *Ends) {
	p.Callers, p.Callees = append(p.Callers, PackBoundaries(e.Callers)...), append(p.Callees, PackBoundaries(e.Callees)...)
	e.Callers, e.Callees = e.Callers[:0], e.Callees[:0]
}

// PackBoundaries returns a list of some.
func PackBoundaries(all []Boundary) Boundaries {
	if len(all) == 0 {
		return nil
	}
	batch, kinds := boundaryBatch{ends: len(all), steps: make([]byte, 0, 32*len(all))}, map[Boundary]uint64{}
	var last boundaryNumbers
	for _, b := range all {
		numbers := b.takeNumbers()
		kind, known := kinds[b]
		if !known {
			kind = uint64(len(batch.kinds))
			kinds[b], batch.kinds = kind, append(batch.kinds, b)
		}
		numbers[0] = kind
		for i, n := range numbers {
			batch.steps = binary.AppendUvarint(batch.steps, n^last[i])
		}
		last = numbers
	}
	batch.kinds, batch.steps = slices.Clone(batch.kinds), slices.Clone(batch.steps)
	return Boundaries{batch}
}

// Len returns how many there are.
func (l Boundaries) Len() (n int) {
	for _, batch := range l {
		n += batch.ends
	}
	return n
}

// All yields them in order.
func (l Boundaries) All() iter.Seq[Boundary] {
	return func(yield func(Boundary) bool) {
		for _, batch := range l {
			var numbers boundaryNumbers
			for in := codec.NewReader(batch.steps); in.Len() > 0; {
				for i := range numbers {
					numbers[i] ^= in.Uvarint()
				}
				b := batch.kinds[numbers[0]]
				if b.putNumbers(numbers); !yield(b) {
					return
				}
			}
		}
	}
}
