// Package sums is the file that dashboards read instead of a model: counts and
// duration histograms by service and by the spans' own window. A small index
// leads to one block per table and service. See docs/internals/formats/sums.md.
package sums

import (
	"encoding/binary"
	"fmt"
	"math"
	"sort"
	"time"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

var format = codec.Format{Name: "sums file", Magic: "TFSM", Version: 8, Oldest: 3}

// Table is one kind of row. Every table is indexed by service.
type Table int

// The tables, with what a row's Name is in each.
const (
	Totals       Table = iota // empty: all the service's operations
	Operations                // the operation
	Calls                     // a service that this one calls
	Callers                   // a service that calls this one
	GaveUp                    // something that the model gave up; the row has no spans, unless it counts unplaced fragments
	Brief                     // empty: as Totals, with the Kind of Key.Brief, no Status, and the service's version
	Profiles                  // only in a roll-up of profiles, and not for Scan
	Rows                      // the operation, with all its dimensions
	Deployments               // the service itself, for each namespace and environment, a topic that it has consumer spans for, or a service that it calls; see Known
	Timeline                  // counts by tick, for Row.Intervals; the Kind is that of Key.Brief. Only a model's own sums have it
	Suspects                  // an attribute's value that went with failures; see SuspectOf. Only a model's own sums have it
	ExactCalls                // as Calls, but the spans at each end by themselves; see exact.go
	ExactCallers              // as Callers, likewise
	tables
)

// Key tells the rows of one service and window apart.
type Key struct {
	Name string
	// Dimensions is whole in Rows. Calls and Callers have those of both ends; see AtCaller.
	// All but GaveUp have the sampling threshold, so that any sum can be weighted.
	Dimensions Dimensions
	Kind       span.Kind // in Calls and Callers, one of ToService and the like
	Status     span.Status
	Marks      Marks
}

// Marks are facts about a row's spans.
type Marks uint8

// The marks.
const (
	Unknown      Marks = 1 << iota // a dimension that is not listed may have had any value; in GaveUp, see Index.FlagMarks
	Nested                         // see model.Sum; in GaveUp, see Index.FlagMarks
	Refused                        // in Brief and Rows: requests that were turned away
	CallerSide                     // in Calls and Callers: not calls, but the callers' spans
	Withdrawn                      // spans or calls to subtract, since a join found that they count otherwise
	Open                           // calls to a service that are counted from the caller's span
	CallerFailed                   // calls that failed, though the callee's span did not
	Root                           // in Operations and Rows: see model.Adder.SplitRoots. In Calls and Callers this bit is OfTopic
)

// Served reports whether a row's spans are requests that their service served, each counted once.
func (k Key) Served() bool { return k.Kind.Serves() && k.Marks&Nested == 0 }

// Brief returns the kind of a server for requests served, and else 0.
func (k Key) Brief() span.Kind {
	if k.Served() {
		return span.KindServer
	}
	return 0
}

// Value is a set of spans.
type Value struct {
	Count, Errors uint64
	Durations     hist.Histogram
	Error         float64 // the bound on percentiles
	Coarsened     bool    // the model gave something up for the service
	MayBeLow      bool    // some spans may be counted under a folded name
	Sampled       bool    // some spans state that they stand for more than one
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
	v.Sampled = v.Sampled || other.Sampled
}

// Withdraw takes away the spans of other, down to none.
func (v *Value) Withdraw(other *Value) {
	v.Add(&Value{Error: other.Error, Coarsened: other.Coarsened, MayBeLow: other.MayBeLow, Sampled: other.Sampled})
	v.Count -= min(other.Count, v.Count)
	v.Errors -= min(other.Errors, v.Errors) // more than Count may be left of a change, as when a join finds that a call failed
	v.Durations = without(v.Durations, other.Durations)
}

// without returns h less other, in the memory of h.
func without(h, other hist.Histogram) hist.Histogram {
	rest := h[:0]
	for _, b := range h {
		for len(other) > 0 && other[0].Index < b.Index {
			other = other[1:]
		}
		if len(other) > 0 && other[0].Index == b.Index {
			b.Count -= min(other[0].Count, b.Count)
		}
		if b.Count > 0 {
			rest = append(rest, b)
		}
	}
	return rest
}

const (
	flagCoarsened = 1 << iota
	flagMayBeLow
	flagSampled
)

// errorUnit is the precision of Value.Error in a file.
const errorUnit = 1e6

func appendRow(dst []byte, window time.Duration, k Key, v *Value) []byte {
	var scratch [2048]byte
	return codec.AppendBytes(appendKey(dst, window, k), appendValue(scratch[:0], v))
}

func appendKey(dst []byte, window time.Duration, k Key) []byte {
	dst = binary.AppendVarint(dst, window.Milliseconds())
	dst = append(codec.AppendBytes(dst, k.Name), byte(k.Kind), byte(k.Status), byte(k.Marks))
	return codec.AppendBytes(dst, string(k.Dimensions))
}

func appendValue(dst []byte, v *Value) []byte {
	var flags byte
	if v.Coarsened {
		flags |= flagCoarsened
	}
	if v.MayBeLow {
		flags |= flagMayBeLow
	}
	if v.Sampled {
		flags |= flagSampled
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, flags), v.Count), v.Errors)
	return v.Durations.Append(binary.AppendUvarint(dst, uint64(math.Round(v.Error*errorUnit))))
}

// Row is a row as Scan finds it. It is valid until the callback returns.
type Row struct {
	Window time.Time
	Name   []byte
	Kind   span.Kind
	Status span.Status
	Marks  Marks

	key, dimensions    []byte
	encoded, durations []byte
	value              Value
	err                error
}

// ID returns bytes that only rows with an equal Key have.
func (r *Row) ID() []byte { return r.key }

// Key returns a copy of the row's key.
func (r *Row) Key() Key {
	return Key{string(r.Name), Dimensions(r.dimensions), r.Kind, r.Status, r.Marks}
}

// Value decodes the row's spans, into memory that the next row reuses. It
// leaves the histogram empty unless durations is set.
func (r *Row) Value(durations bool) *Value {
	in := codec.NewReader(r.encoded)
	flags, v := in.Byte(), &r.value
	v.Coarsened, v.MayBeLow, v.Sampled = flags&flagCoarsened != 0, flags&flagMayBeLow != 0, flags&flagSampled != 0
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
	// Dimensions is the keys in the table Rows that are not DefaultDimensions.
	Dimensions []string

	old       bool      // of version 3, which has no dimensions
	earlier   bool      // of version 3 or 4
	unblanked bool      // of a version before 7
	stored    Table     // the first table that its version lacks
	base      time.Time // rows' windows are relative to it
	names     string    // the services, sorted and joined
	nameEnds  []uint32
	offsets   []uint32 // of the blocks, by table and then service, and of the file's end
	partial   []int    // the services that some model of a merged file may have folded away, in order
	renamed   []int    // those with a credential in their names, in order
}

// ReadIndex decodes the index that a file starts with.
func ReadIndex(b []byte) (*Index, error) {
	body, err := format.Unwrap(b)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(body)
	x := &Index{base: time.UnixMilli(in.Varint()).UTC(), old: codec.VersionOf(b) == 3, earlier: codec.VersionOf(b) < 5}
	x.stored = [...]Table{3: Rows, 4: Deployments, 5: Timeline, 6: ExactCalls, 7: ExactCalls, 8: tables}[codec.VersionOf(b)]
	x.unblanked = codec.VersionOf(b) < 7
	if !x.old {
		for range in.Count() {
			x.Dimensions = append(x.Dimensions, string(in.Bytes()))
		}
	}
	x.nameEnds = make([]uint32, in.Count())
	var names []byte
	for i := range x.nameEnds {
		names = append(names, in.Bytes()...)
		x.nameEnds[i] = uint32(len(names))
	}
	x.names = string(names)
	x.offsets = append(make([]uint32, 0, int(x.stored)*len(x.nameEnds)+1), uint32(len(b)))
	for offset := uint64(len(b)); len(x.offsets) < cap(x.offsets) && in.Err() == nil; {
		size := in.Uvarint()
		if offset += size; max(size, offset) > math.MaxUint32 {
			in.Fail("a block past the end")
		}
		x.offsets = append(x.offsets, uint32(offset))
	}
	mayHaveCredentials := x.unblanked
	for in.Len() > 0 && in.Err() == nil {
		switch i := in.Uvarint(); {
		case i < uint64(x.Len()):
			x.partial = append(x.partial, int(i))
		case i == uint64(x.Len()):
			mayHaveCredentials = true
		default:
			in.Fail("a service past the end")
		}
	}
	if mayHaveCredentials {
		x.findCredentials()
	}
	return x, in.Err()
}

// Earlier reports whether the file is from before version 5, when no fragment without a parent was counted.
func (x *Index) Earlier() bool { return x.earlier }

// FlagMarks returns what to add to the Marks in a file's table GaveUp. Unknown there means a model that does not say who lost keys,
// and Nested means sums that took no flat span for nested, and gave the calls of those no durations.
func (x *Index) FlagMarks() Marks {
	if x.earlier {
		return Unknown | Nested
	}
	return 0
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
func (x *Index) Offset(t Table, i int) int64 {
	switch {
	case t < x.stored:
	case t == Rows:
		t = Operations
	case t == Timeline:
		t = Brief
	}
	return int64(x.offsets[min(int(t)*x.Len()+i, len(x.offsets)-1)]) // an older file lacks the last tables
}

// How a block is stored, in its first byte. A block without rows has no bytes.
const (
	blockPlain byte = iota
	blockZstd
)

var compressor, decompressor = codec.Zstd(zstd.SpeedFastest, 1<<18, 1<<30)

// Unpack returns the rows of a block, for Scan.
func Unpack(block []byte) ([]byte, error) {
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
		x.readRow(in, rows, r)
		if in.Err() != nil {
			return in.Err()
		}
		if kept {
			fn(r)
		}
	}
	return r.err
}

// readRow reads what follows a row's window. in is a reader of rows.
func (x *Index) readRow(in *codec.Reader, rows []byte, r *Row) {
	from := len(rows) - in.Len()
	r.Name, r.Kind, r.Status, r.Marks, r.dimensions = in.Bytes(), span.Kind(in.Byte()), span.Status(in.Byte()), Unknown, nil
	if !x.old {
		r.Marks, r.dimensions = Marks(in.Byte()), in.Bytes()
	}
	r.key = rows[from : len(rows)-in.Len()]
	r.encoded = in.Bytes()
}
