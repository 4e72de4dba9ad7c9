// Package sums is the file that dashboards read instead of a model: counts and
// duration histograms by service and by the spans' own window. A small index
// leads to one block per table and service. See docs/internals/formats/sums.md.
//
// A file never changes once it is written. Sums add up, so late spans and joined calls are further files, and a query
// takes the total. The ledger stores them, and makes a lost one again from its model.
package sums

import (
	"encoding/binary"
	"math"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

var format = codec.Format{Name: "sums file", Magic: "TFSM", Version: 9, Oldest: 3}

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
	Profiles                  // only in a block of details, and not for Scan
	Rows                      // the operation, with all its dimensions
	Deployments               // the service itself, for each namespace and environment, a topic that it has consumer spans for, or a service that it calls; see Known
	Timeline                  // counts by tick, for Row.Intervals; the Kind is that of Key.Brief. Blocks with longer steps than windows lack it
	Suspects                  // an attribute's value that went with failures; see SuspectOf. Those blocks lack it too
	ExactCalls                // as Calls, but the spans at each end by themselves; see exact.go
	ExactCallers              // as Callers, likewise
	Values                    // an attribute and its value; see ValueOf. Only a block of details has it
	CallCounts                // as Calls, without durations and most dimensions; see counts.go
	ExactCounts               // as ExactCalls, likewise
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
	Root                           // in Operations, Rows and, since version 9, Totals: see model.Adder.SplitRoots. In Calls and Callers this bit is OfTopic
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
	return appendID(binary.AppendVarint(dst, window.Milliseconds()), k)
}

// appendID appends the Row.ID of a key.
func appendID(dst []byte, k Key) []byte {
	dst = append(codec.AppendBytes(dst, k.Name), byte(k.Kind), byte(k.Status), byte(k.Marks))
	return codec.AppendBytes(dst, string(k.Dimensions))
}

func (v *Value) flags() (flags byte) {
	if v.Coarsened {
		flags |= flagCoarsened
	}
	if v.MayBeLow {
		flags |= flagMayBeLow
	}
	if v.Sampled {
		flags |= flagSampled
	}
	return flags
}

func appendValue(dst []byte, v *Value) []byte {
	return appendCounts(dst, v.flags(), v.Count, v.Errors, uint64(math.Round(v.Error*errorUnit)), v.Durations)
}

func appendCounts(dst []byte, flags byte, count, errors, bound uint64, durations hist.Histogram) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, flags), count), errors)
	return durations.Append(binary.AppendUvarint(dst, bound))
}
