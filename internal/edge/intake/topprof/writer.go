// Package topprof converts JFR recordings and OTLP profiles to pprof, so that one reader, with one set of
// rules and limits, takes every profile. It keeps only what that reader uses.
//
// Its input may be damaged. So no count in it is trusted: time and memory are bounded by the size of the input,
// and by the limit on the output. docs/reference/profiles.md says how each format is read.
package topprof

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/model/stacks"
)

// MaxBytes is the most that one pprof may take, whether it was sent as one or converted.
const MaxBytes = 16 << 20

var (
	errTooLarge = fmt.Errorf("%w: as a pprof it is over %d MiB", stacks.ErrTooLarge, MaxBytes>>20)
	errTooMany  = fmt.Errorf("%w: it has more than %d stacks, or entries in one of its tables", stacks.ErrTooLarge, stacks.MaxStacks)
)

// The fields of pprof's Profile message.
const (
	pprofSampleType = 1
	pprofSample     = 2
	pprofMapping    = 3
	pprofLocation   = 4
	pprofFunction   = 5
	pprofString     = 6
	pprofDropFrames = 7
	pprofTime       = 9
	pprofPeriodType = 11
	pprofPeriod     = 12
)

// failure keeps the first error. Once there is one, what is read or written means nothing.
type failure struct{ err error }

func (f *failure) fail(err error) {
	if f.err == nil {
		f.err = err
	}
}

// writer builds one pprof. Its methods return the id or index of what they add.
type writer struct {
	*failure
	buf, scratch []byte
	counts       [pprofString + 1]uint64 // of each table's entries
	operationKey uint64
	operations   map[string]uint64
}

func newWriter(f *failure, buf []byte) *writer {
	w := &writer{failure: f, buf: buf[:0], operations: map[string]uint64{}}
	w.text("")
	w.operationKey = w.text(stacks.OperationLabel)
	return w
}

func appendBytes(dst []byte, field protowire.Number, b []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, field, protowire.BytesType), b)
}

// appendNumbers appends fields that are numbered from first.
func appendNumbers(dst []byte, first protowire.Number, values ...uint64) []byte {
	for i, v := range values {
		if v != 0 {
			dst = binary.AppendUvarint(protowire.AppendTag(dst, first+protowire.Number(i), protowire.VarintType), v)
		}
	}
	return dst
}

func (w *writer) put(field protowire.Number, message []byte) {
	if len(w.buf)+len(message) > MaxBytes {
		w.fail(errTooLarge)
		return
	}
	w.buf = appendBytes(w.buf, field, message)
}

func (w *writer) text(s string) uint64 {
	w.put(pprofString, []byte(s))
	w.counts[pprofString]++
	return w.counts[pprofString] - 1
}

// operation is text for the name of an operation, which many samples share.
func (w *writer) operation(name []byte) uint64 {
	if len(name) > maxText { // the limit on the pprof's size then bounds the work
		return w.text(string(name))
	}
	index, known := w.operations[string(name)]
	if !known {
		index = w.text(string(name))
		w.operations[string(name)] = index
	}
	return index
}

func (w *writer) valueType(field protowire.Number, name, unit uint64) {
	w.put(field, appendNumbers(nil, 1, name, unit))
}

// entry adds a mapping, a location or a function. It has an id, then some numbers, and then the fields in rest.
func (w *writer) entry(table protowire.Number, rest []byte, numbers ...uint64) uint64 {
	w.counts[table]++
	w.scratch = append(appendNumbers(appendNumbers(w.scratch[:0], 1, w.counts[table]), 2, numbers...), rest...)
	w.put(table, w.scratch)
	return w.counts[table]
}

// appendLine appends one of a location's lines.
func appendLine(dst []byte, function, line uint64) []byte {
	var buf [2 + 2*binary.MaxVarintLen64]byte
	return appendBytes(dst, 4, appendNumbers(buf[:0], 1, function, line))
}

// sample adds a stack, given its locations' ids as varints, from the leaf. operation is a string's index, or 0.
func (w *writer) sample(locations []byte, operation uint64, values ...uint64) {
	var buf [4 * binary.MaxVarintLen64]byte
	packed := buf[:0]
	for _, v := range values {
		packed = binary.AppendUvarint(packed, v)
	}
	w.scratch = appendBytes(appendBytes(w.scratch[:0], 1, locations), 2, packed)
	if operation != 0 {
		w.scratch = appendBytes(w.scratch, 3, appendNumbers(buf[:0], 1, w.operationKey, operation))
	}
	w.put(pprofSample, w.scratch)
}

// once returns what add gave for a key, and calls it only the first time.
func once[K comparable, V any](known map[K]V, key K, add func() V) V {
	v, ok := known[key]
	if !ok {
		v = add()
		known[key] = v
	}
	return v
}
