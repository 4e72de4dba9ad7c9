package sums

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// Row is a row as Scan finds it. It is valid until the callback returns.
type Row struct {
	Window time.Time
	Name   []byte
	Kind   span.Kind
	Status span.Status
	Marks  Marks

	// The rest of the row is kept as places in its block. To store slices would take a write barrier each, whenever the collector runs.
	block                                                   []byte
	start, key, dimensions, keyEnd, encoded, durations, end int

	value Value
	err   error
}

// ID returns bytes that only rows with an equal Key have.
func (r *Row) ID() []byte { return r.block[r.key:r.keyEnd] }

// Stored returns the whole row as Scan reads it.
func (r *Row) Stored() []byte { return r.block[r.start:r.end] }

// Durations returns the row's histogram as hist.Read takes it, once Value has been called. It is part of the block.
func (r *Row) Durations() []byte { return r.block[r.durations:r.end] }

// Key returns a copy of the row's key.
func (r *Row) Key() Key {
	return Key{string(r.Name), Dimensions(r.block[r.dimensions:r.keyEnd]), r.Kind, r.Status, r.Marks}
}

var errRow = fmt.Errorf("%w: a row of sums", codec.ErrCorrupt)

// uvarintAt returns the number at a place, and the place after it. That is past len(b) if there is no number.
func uvarintAt[T ~string | []byte](b T, at int) (v uint64, next int) {
	for shift := 0; at < len(b) && shift < 64; shift += 7 {
		v |= uint64(b[at]&0x7f) << shift
		if at++; b[at-1] < 0x80 {
			return v, at
		}
	}
	return 0, len(b) + 1
}

// bytesAt returns the bounds of the bytes whose length is at a place. They end past len(b) if they are cut short.
func bytesAt[T ~string | []byte](b T, at int) (from, to int) {
	n, from := uvarintAt(b, at)
	return from, from + int(min(n, math.MaxInt32))
}

// Value decodes the row's spans, into memory that the next row reuses. It
// leaves the histogram empty unless durations is set.
func (r *Row) Value(durations bool) *Value {
	b, v := r.block[:r.end], &r.value
	flags, at := uvarintAt(b, r.encoded)
	v.Coarsened, v.MayBeLow, v.Sampled = flags&flagCoarsened != 0, flags&flagMayBeLow != 0, flags&flagSampled != 0
	v.Count, at = uvarintAt(b, at)
	v.Errors, at = uvarintAt(b, at)
	bound, at := uvarintAt(b, at)
	v.Error, r.durations = float64(bound)/errorUnit, min(at, r.end)
	if v.Durations = v.Durations[:0]; at > r.end {
		r.err = errRow
	} else if durations {
		in := codec.NewReader(b[at:])
		v.Durations = hist.Read(in, v.Durations)
		r.err = cmp.Or(r.err, in.Err())
	}
	return v
}

// Scan calls fn with each of a block's rows whose window is to be kept. It
// decodes them into r, which may be reused between calls.
func (x *Index) Scan(rows []byte, r *Row, keep func(window time.Time) bool, fn func(*Row)) error {
	var last uint64
	var kept bool
	for r.block, r.end = rows, 0; r.end < len(rows) && r.err == nil; {
		window, name, kind := x.findRow(rows, r)
		if r.end > len(rows) {
			return errRow
		}
		if window != last || r.start == 0 {
			last, r.Window = window, x.base.Add(time.Duration(int64(window>>1)^-int64(window&1))*time.Millisecond) // it is signed
			kept = keep(r.Window)
		}
		if !kept {
			continue
		}
		if r.Name, r.Kind, r.Status, r.Marks = rows[name:kind:kind], span.Kind(rows[kind]), span.Status(rows[kind+1]), Unknown; !x.old {
			r.Marks = Marks(rows[kind+2])
		}
		fn(r)
	}
	return r.err
}

// findRow sets the places in r to those of the row that follows it, which ends past len(rows) if it is cut short.
// It returns the row's window as it is stored, and where its name and its kind are.
func (x *Index) findRow(rows []byte, r *Row) (window uint64, name, kind int) {
	window, key := uvarintAt(rows, r.end)
	name, kind = bytesAt(rows, key)
	r.start, r.key, r.dimensions, r.keyEnd = r.end, key, kind+2, kind+2
	if !x.old {
		r.dimensions, r.keyEnd = bytesAt(rows, kind+3)
	}
	r.encoded, r.end = bytesAt(rows, r.keyEnd)
	return window, name, kind
}
