package model

import (
	"iter"
	"slices"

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
	ends  []packedBoundary
}

type packedBoundary struct {
	key    stitch.Key
	check  stitch.Check
	stamp  stitch.Stamp
	group  uint64
	kind   uint32
	bucket uint16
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
	batch, numbers := boundaryBatch{ends: make([]packedBoundary, len(all))}, map[Boundary]uint32{}
	for i, b := range all {
		end := packedBoundary{key: b.Key, check: b.Check, stamp: b.Stamp, group: b.Group, bucket: b.Bucket}
		b.Key, b.Check, b.Stamp, b.Group, b.Bucket, b.Lead = 0, 0, 0, 0, 0, nil
		var known bool
		if end.kind, known = numbers[b]; !known {
			end.kind = uint32(len(batch.kinds))
			numbers[b], batch.kinds = end.kind, append(batch.kinds, b)
		}
		batch.ends[i] = end
	}
	batch.kinds = slices.Clone(batch.kinds)
	return Boundaries{batch}
}

// Len returns how many there are.
func (l Boundaries) Len() (n int) {
	for _, batch := range l {
		n += len(batch.ends)
	}
	return n
}

// All yields them in order.
func (l Boundaries) All() iter.Seq[Boundary] {
	return func(yield func(Boundary) bool) {
		for _, batch := range l {
			for _, end := range batch.ends {
				b := batch.kinds[end.kind]
				if b.Key, b.Check, b.Stamp, b.Group, b.Bucket = end.key, end.check, end.stamp, end.group, end.bucket; !yield(b) {
					return
				}
			}
		}
	}
}
