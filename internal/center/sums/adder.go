package sums

import (
	"fmt"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/span/hist"
)

// Sum is some rows, added up by an Adder. A row can be taken away again, which leaves exactly the sum of the others.
type Sum struct {
	count, errors                      uint64
	rows, coarsened, mayBeLow, sampled int32 // how many rows it has, and how many with each flag
	bounds                             bounds
	packed                             []byte // its histogram, but for those that wait
	last                               int32  // its last histogram that waits, plus one
}

// bounds is a list of how many rows have each Value.Error. Nearly always, all have the same.
type bounds struct {
	error float64
	rows  int32
	next  *bounds
}

func (b *bounds) add(bound float64, rows int32) {
	var free *bounds
	for at := b; at != nil; at = at.next {
		if at.error == bound {
			at.rows += rows
			return
		}
		if at.rows == 0 {
			free = at
		}
	}
	if free == nil {
		b.next = &bounds{next: b.next}
		free = b.next
	}
	free.error, free.rows = bound, rows
}

// Empty reports whether the sum has no row.
func (s *Sum) Empty() bool { return s.rows == 0 }

// Count returns how many spans it has.
func (s *Sum) Count() uint64 { return s.count }

// Bytes is the memory of its settled histogram.
func (s *Sum) Bytes() int { return cap(s.packed) }

// Adder adds rows to sums. It lets copies of their histograms wait as they are stored, and
// then decodes those of one sum together. It keeps no part of a row, so a block's memory can be used for the next.
type Adder struct {
	waiting []waiting
	copies  []byte // the latest of those histograms, and room for more
}

// copiesBytes is how much room for histograms an Adder takes at once, when it has had many.
const copiesBytes = 64 << 10

func (a *Adder) copyOf(encoded []byte) []byte {
	if len(encoded) > cap(a.copies)-len(a.copies) {
		a.copies = make([]byte, 0, max(len(encoded), min(2*cap(a.copies), copiesBytes)))
	}
	a.copies = append(a.copies, encoded...)
	return a.copies[len(a.copies)-len(encoded):]
}

type waiting struct {
	encoded []byte
	before  int32 // as Sum.last
	sign    int32
}

// Add adds a row to a sum if sign is 1, and takes it away if sign is -1. That includes its histogram if durations is set.
func (a *Adder) Add(s *Sum, r *Row, sign int32, durations bool) {
	if s.add(r.Value(false), sign); durations {
		if len(a.waiting) == cap(a.waiting) { // append grows a long slice by only a quarter, and so copies it many times
			a.waiting = slices.Grow(a.waiting, len(a.waiting))
		}
		a.waiting = append(a.waiting, waiting{a.copyOf(r.Durations()), s.last, sign})
		s.last = int32(len(a.waiting))
	}
}

// add is Adder.Add for all of a value but its histogram.
func (s *Sum) add(v *Value, sign int32) {
	s.count, s.errors, s.rows = s.count+uint64(sign)*v.Count, s.errors+uint64(sign)*v.Errors, s.rows+sign
	if v.Coarsened {
		s.coarsened += sign
	}
	if v.MayBeLow {
		s.mayBeLow += sign
	}
	if v.Sampled {
		s.sampled += sign
	}
	s.bounds.add(v.Error, sign)
}

// Scratch is the memory in which one goroutine reads sums. It is large.
type Scratch struct {
	plus, minus hist.Dense
	value       Value
	packed      []byte
}

// Value returns a sum, in the memory of scratch. With settle, the sum then no longer needs the adder.
// Goroutines may call it at once for different sums.
func (a *Adder) Value(s *Sum, scratch *Scratch, settle bool) (*Value, error) {
	v := &scratch.value
	*v = Value{Count: s.count, Errors: s.errors, Durations: v.Durations[:0], Coarsened: s.coarsened > 0, MayBeLow: s.mayBeLow > 0, Sampled: s.sampled > 0}
	for b := &s.bounds; b != nil; b = b.next {
		if b.rows > 0 {
			v.Error = max(v.Error, b.error)
		}
	}
	if only := s.last - 1; only >= 0 && !settle && s.packed == nil && a.waiting[only].before == 0 && a.waiting[only].sign > 0 {
		in := codec.NewReader(a.waiting[only].encoded) // a single histogram needs no adding up
		v.Durations = hist.Read(in, v.Durations)
		return v, in.Err()
	}
	scratch.plus.AddPacked(s.packed)
	for i := s.last; i > 0; i = a.waiting[i-1].before {
		to := &scratch.plus
		if a.waiting[i-1].sign < 0 {
			to = &scratch.minus
		}
		if !to.AddEncoded(a.waiting[i-1].encoded) {
			*scratch = Scratch{}
			return nil, fmt.Errorf("%w: a histogram in a sums file", codec.ErrCorrupt)
		}
	}
	if scratch.plus.Sub(&scratch.minus); settle && s.last > 0 {
		scratch.packed = scratch.plus.Pack(scratch.packed[:0])
		if cap(s.packed) < len(scratch.packed) {
			s.packed = nil // append would double it
		}
		s.packed, s.last = append(s.packed[:0], scratch.packed...), 0
	}
	v.Durations = scratch.plus.Take(v.Durations)
	return v, nil
}

// Settle has a sum no longer need the adder.
func (a *Adder) Settle(s *Sum, scratch *Scratch) (err error) {
	if s.last > 0 {
		_, err = a.Value(s, scratch, true)
	}
	return err
}

// Reset lets go of the histograms. Every sum must have been settled since its last row.
func (a *Adder) Reset() { *a = Adder{} }
