// Package entropy packs the model's tables into blocks. Each value belongs to a
// column, and optionally to a context within it. The coder learns every
// context's distribution as it goes, so a block holds no code tables and a small
// block is cheap. A Reader must make the same calls, in the same order, as the
// Writer did.
//
//	var counts = entropy.NewColumn("cells/count", 8)
//
//	w := entropy.NewWriter()
//	w.Uint(counts.In(previous), n)
//	block := w.Finish(nil)
//
// A block has no version or checksum: the format that holds it has both.
// docs/internals/formats/block.md describes the bytes.
package entropy

import (
	"math/bits"
	"slices"
	"unsafe"

	"tracefold/internal/base/reuse"
)

// Column names one kind of value, such as "cells/count".
type Column struct {
	base, last uint32 // its first context's number, and its last context
}

// columnNames maps every context's number to its column's name.
var columnNames []string

// NewColumn declares a column with the given number of contexts, at least one.
// Call it only to initialise a package-level variable.
func NewColumn(name string, contexts int) Column {
	c := Column{base: uint32(len(columnNames)), last: uint32(contexts - 1)}
	for range contexts {
		columnNames = append(columnNames, name)
	}
	return c
}

// In returns the column in a context, which must come from what the reader
// already knows. Contexts past the last one share the last. A column used
// without In is in context 0.
func (c Column) In(context int) Column {
	return Column{base: c.base + uint32(min(uint(context), uint(c.last)))}
}

// Usage is the bytes that each column takes, by name.
type Usage map[string]float64

// odds is the adaptive probability of a flag. The zero value is even.
type odds struct {
	lean int16 // the probability of a one, in 1/65536, less a half
	seen uint8
}

// settled is the number of decisions after which odds adapt at a fixed rate.
const settled = 126

// rates[n] is the weight of a decision after n others, in 1/32768.
var rates = func() (r [256]int32) {
	for n := range r {
		r[n] = int32(32768 / (float64(n) + 1.7))
	}
	return r
}()

// one returns the probability of a one, in 1/65536. It stays 1/256 away from certainty.
func (o *odds) one() uint64 { return uint64(32768 + int32(o.lean) - int32(o.lean)>>7) }

func (o *odds) learn(bit uint64) {
	target := int32(bit)*65535 - 32768
	o.lean += int16((target - int32(o.lean)) * rates[o.seen] >> 15)
	o.seen += uint8((uint32(o.seen) - settled) >> 31) // while it is less, without a branch
}

// valuesPerByte is above what a byte can hold, as neither odds nor a tally comes nearer to certainty than 1/256.
const valuesPerByte = 1500

// A tally is the adaptive weights of 16 symbols. It has their running sums after four
// zeros, which are also words of four lanes, so that four additions count a symbol.
type tally [1 + symbols/4]uint64

func (t *tally) sums() *[4 + symbols]uint16 { return (*[4 + symbols]uint16)(unsafe.Pointer(t)) }

const (
	symbols = 16
	lanes   = 0x0001_0001_0001_0001
	// Each use of a symbol adds weight to its own. Once the total reaches mostWeight, all are halved and get floor added.
	weight, mostWeight, floor = 40, 1 << 14, 3
)

func newTally(weights ...uint16) (t tally) {
	for s, w := range weights {
		t.sums()[4+s] = t.sums()[3+s] + w
	}
	return t
}

var floors = newTally(slices.Repeat([]uint16{floor}, symbols)...)

// steps has what each symbol adds to a tally.
var steps = func() (all [symbols]tally) {
	for s := range all {
		weights := make([]uint16, symbols)
		weights[s] = weight
		all[s] = newTally(weights...)
	}
	return all
}()

// bounds returns the weight of the symbols under s, and its own.
func (t *tally) bounds(s uint) (below, own uint64) {
	sums := t.sums()
	return uint64(sums[3+s%symbols]), uint64(sums[4+s%symbols] - sums[3+s%symbols])
}

func (t *tally) total() uint64 { return uint64(t.sums()[3+symbols]) }

// find returns the symbol that holds a point under the total.
func (t *tally) find(point uint64) uint {
	const tops = lanes << 15
	p := point*lanes | tops
	return uint(bits.OnesCount64((p-t[1])&tops>>3 | (p-t[2])&tops>>2 | (p-t[3])&tops>>1 | (p-t[4])&tops))
}

func (t *tally) count(s uint) {
	step := &steps[s%symbols]
	t[1] += step[1]
	t[2] += step[2]
	t[3] += step[3]
	t[4] += step[4]
}

func (t *tally) halve() {
	for i := range t {
		t[i] = t[i]>>1&(lanes*0x7fff) + floors[i]
	}
}

// A number's first symbol is the number itself if that is under direct. The next few give its length in bits, and a second
// symbol then has the bits after its leading one. The last says that it is longer, and more symbols give its length.
// What is left of it is raw.
const (
	direct       = 8
	modelledBits = 3
	leastLength  = modelledBits + 1
	long         = symbols - 1
	longLength   = leastLength + long - direct
)

// context holds all that is learnt about one context's values.
type context struct {
	flag    odds
	first   tally
	leading [long - direct]tally
	lengths [4]tally // each but for its last symbol, which leads to the next
}

// fresh is a context that has had no value.
var fresh = func() (x context) {
	x.first = newTally(14, 8, 5, 3, 3, 2, 2, 2, 5, 4, 3, 2, 2, 1, 1, 3)
	for i := range x.leading {
		x.leading[i] = newTally(96, 96, 96, 96, 96, 96, 96, 96, 1, 1, 1, 1, 1, 1, 1, 1)
	}
	for i := range x.lengths {
		x.lengths[i] = newTally(slices.Repeat([]uint16{6}, symbols)...)
	}
	return x
}()

// contexts makes contexts on first use, and reuses their memory.
type contexts struct {
	byNumber []*context
	used     []uint32
	room     reuse.Slab[context]
}

func (cs *contexts) get(c Column) *context {
	if x := cs.byNumber[c.base]; x != nil {
		return x
	}
	return cs.open(c)
}

func (cs *contexts) open(c Column) *context {
	x := &cs.room.Take(1)[0]
	*x, cs.byNumber[c.base], cs.used = fresh, x, append(cs.used, c.base)
	return x
}

func (cs *contexts) reset() {
	for _, n := range cs.used {
		cs.byNumber[n] = nil
	}
	cs.room.Reset()
	cs.used, cs.byNumber = cs.used[:0], reuse.Extend(cs.byNumber, len(columnNames))
}
