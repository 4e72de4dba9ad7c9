// Package sums is the file that dashboards read instead of a model: counts and
// duration histograms by service and by the spans' own window. A small index
// leads to one block per table and service. See docs/formats/sums.md.
package sums

import (
	"encoding/binary"
	"fmt"
	"math"
	"sort"
	"time"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/hist"
	"tracefold/internal/span"
)

var format = codec.Format{Name: "sums file", Magic: "TFSM", Version: 3}

// Table is one kind of row. Every table is indexed by service.
type Table int

// The tables, with what a row's Name is in each.
const (
	Totals     Table = iota // empty: all the service's operations
	Operations              // the operation
	Calls                   // a service that this one calls
	Callers                 // a service that calls this one
	GaveUp                  // something that the model gave up; the row has no spans
	Brief                   // empty: as Totals, with the Kind of BriefKind and no Status
	Profiles                // only in a roll-up of profiles, and not for Scan
	tables
)

// BriefKind returns the kind of a server for the requests that a service serves, and else 0.
func BriefKind(k span.Kind) span.Kind {
	if k == span.KindServer || k == span.KindConsumer {
		return span.KindServer
	}
	return 0
}

// Key tells the rows of one service and window apart. Kind and Status are set
// in Totals and Operations. In Calls and Callers, Kind is 0 for a call between
// services, and else the model.PeerKind of the callee.
type Key struct {
	Name   string
	Kind   span.Kind
	Status span.Status
}

// Value is a set of spans.
type Value struct {
	Count, Errors uint64
	Durations     hist.Histogram
	Error         float64 // the bound on percentiles
	Coarsened     bool    // the model gave something up for the service
	MayBeLow      bool    // some spans may be counted under a folded name
}

// Add adds the spans of other, which it does not keep.
func (v *Value) Add(other *Value) {
	v.Count += other.Count
	v.Errors += other.Errors
	if len(other.Durations) > 0 {
		v.Durations = v.Durations.Merge(other.Durations)
	}
	v.Error = max(v.Error, other.Error)
	v.Coarsened = v.Coarsened || other.Coarsened
	v.MayBeLow = v.MayBeLow || other.MayBeLow
}

const (
	flagCoarsened = 1 << iota
	flagMayBeLow
)

// errorUnit is the precision of Value.Error in a file.
const errorUnit = 1e6

func appendRow(dst []byte, window time.Duration, k Key, v *Value) []byte {
	dst = binary.AppendVarint(dst, window.Milliseconds())
	dst = append(codec.AppendBytes(dst, k.Name), byte(k.Kind), byte(k.Status))
	var flags byte
	if v.Coarsened {
		flags |= flagCoarsened
	}
	if v.MayBeLow {
		flags |= flagMayBeLow
	}
	var scratch [1024]byte
	value := binary.AppendUvarint(append(scratch[:0], flags), v.Count)
	value = binary.AppendUvarint(value, v.Errors)
	value = binary.AppendUvarint(value, uint64(math.Round(v.Error*errorUnit)))
	return codec.AppendBytes(dst, v.Durations.Append(value))
}

// Row is a row as Scan finds it. It is valid until the callback returns.
type Row struct {
	Window time.Time
	Name   []byte
	Kind   span.Kind
	Status span.Status

	encoded, durations []byte
	value              Value
	err                error
}

// Value decodes the row's spans, into memory that the next row reuses. It
// leaves the histogram empty unless durations is set.
func (r *Row) Value(durations bool) *Value {
	in := codec.NewReader(r.encoded)
	flags, v := in.Byte(), &r.value
	v.Coarsened, v.MayBeLow = flags&flagCoarsened != 0, flags&flagMayBeLow != 0
	v.Count, v.Errors, v.Error, v.Durations = in.Uvarint(), in.Uvarint(), float64(in.Uvarint())/errorUnit, v.Durations[:0]
	r.durations = r.encoded[len(r.encoded)-in.Len():]
	if durations {
		v.Durations = hist.Read(in, v.Durations)
	}
	if in.Err() != nil {
		r.err = in.Err()
	}
	return v
}

// Sum is some rows, added up by an Adder.
type Sum struct {
	value Value
	last  int32 // its last histogram that waits, plus one
}

// Adder adds rows to sums. It lets their histograms wait as they are stored, and
// then decodes those of one sum together. So it keeps their blocks until Reset.
type Adder struct {
	waiting []waiting
	scratch hist.Dense
}

type waiting struct {
	encoded []byte
	before  int32 // as Sum.last
}

// Add adds a row to a sum, and its histogram if durations is set.
func (a *Adder) Add(s *Sum, r *Row, durations bool) {
	s.value.Add(r.Value(false))
	if durations {
		a.waiting = append(a.waiting, waiting{r.durations, s.last})
		s.last = int32(len(a.waiting))
	}
}

// Finish returns a sum so far.
func (a *Adder) Finish(s *Sum) (*Value, error) {
	if s.last == 0 {
		return &s.value, nil
	}
	for ; s.last > 0; s.last = a.waiting[s.last-1].before {
		if !a.scratch.AddEncoded(a.waiting[s.last-1].encoded) {
			return nil, fmt.Errorf("%w: a histogram in a sums file", codec.ErrCorrupt)
		}
	}
	a.scratch.Add(s.value.Durations)
	s.value.Durations = a.scratch.Take(s.value.Durations)
	return &s.value, nil
}

// Reset lets go of the blocks. Every sum must have been finished since its last row.
func (a *Adder) Reset() {
	clear(a.waiting)
	a.waiting = a.waiting[:0]
}

// Index says where each block of a file is.
type Index struct {
	base     time.Time // rows' windows are relative to it
	names    string    // the services, sorted and joined
	nameEnds []uint32
	offsets  []uint32 // of the blocks, by table and then service, and of the file's end
}

// ReadIndex decodes the index that a file starts with.
func ReadIndex(b []byte) (*Index, error) {
	body, err := format.Unwrap(b)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(body)
	x := &Index{base: time.UnixMilli(in.Varint()).UTC(), nameEnds: make([]uint32, in.Count())}
	var names []byte
	for i := range x.nameEnds {
		names = append(names, in.Bytes()...)
		x.nameEnds[i] = uint32(len(names))
	}
	x.names = string(names)
	x.offsets = append(make([]uint32, 0, int(tables)*len(x.nameEnds)+1), uint32(len(b)))
	for offset := uint64(len(b)); len(x.offsets) < cap(x.offsets) && in.Err() == nil; {
		size := in.Uvarint()
		if offset += size; max(size, offset) > math.MaxUint32 {
			in.Fail("a block past the end")
		}
		x.offsets = append(x.offsets, uint32(offset))
	}
	return x, in.Err()
}

// Bytes is about the memory that x takes.
func (x *Index) Bytes() int { return len(x.names) + 4*(len(x.nameEnds)+len(x.offsets)) + 100 }

// Len is the number of services. They are numbered in order of name.
func (x *Index) Len() int { return len(x.nameEnds) }

// Service returns the name of service i.
func (x *Index) Service(i int) string {
	if i == 0 {
		return x.names[:x.nameEnds[0]]
	}
	return x.names[x.nameEnds[i-1]:x.nameEnds[i]]
}

// Find returns the number of a service.
func (x *Index) Find(service string) (int, bool) {
	i := sort.Search(x.Len(), func(i int) bool { return x.Service(i) >= service })
	return i, i < x.Len() && x.Service(i) == service
}

// Offset returns where the block of service i in a table starts. It ends where
// that of service i+1 starts, so i may be Len.
func (x *Index) Offset(t Table, i int) int64 { return int64(x.offsets[int(t)*x.Len()+i]) }

// How a block is stored, in its first byte. A block without rows has no bytes.
const (
	blockPlain byte = iota
	blockZstd
)

var compressor, decompressor = codec.Zstd(zstd.SpeedFastest, 1<<18, 1<<30)

// Rows returns the rows of a block, for Scan.
func Rows(block []byte) ([]byte, error) {
	switch {
	case len(block) == 0:
		return nil, nil
	case block[0] == blockPlain:
		return block[1:], nil
	}
	rows, err := decompressor.DecodeAll(block[1:], nil)
	if err != nil {
		return nil, fmt.Errorf("%w: a block of sums: %w", codec.ErrCorrupt, err)
	}
	return rows, nil
}

// Scan calls fn with each of a block's rows whose window is to be kept. It
// decodes them into r, which may be reused between calls.
func (x *Index) Scan(rows []byte, r *Row, keep func(window time.Time) bool, fn func(*Row)) error {
	in, kept := codec.NewReader(rows), false
	for last := int64(math.MinInt64); in.Len() > 0 && r.err == nil; {
		if window := in.Varint(); window != last {
			last, r.Window = window, x.base.Add(time.Duration(window)*time.Millisecond)
			kept = keep(r.Window)
		}
		r.Name, r.Kind, r.Status, r.encoded = in.Bytes(), span.Kind(in.Byte()), span.Status(in.Byte()), in.Bytes()
		if in.Err() != nil {
			return in.Err()
		}
		if kept {
			fn(r)
		}
	}
	return r.err
}
