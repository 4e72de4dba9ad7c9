package entropy

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"sync"

	"tracefold/internal/base/codec"
)

// Reader decodes a block. After the first failure every read returns zero, so
// callers check Err once, before they trust the results. A damaged block may
// also decode into wrong values: check each index against its table.
type Reader struct {
	point, size uint64     // the range coder's interval, and the block's number from its start
	old         *oldReader // nil unless the block is of the first form
	coded       []byte
	at          int // in coded; zeros follow its end
	raw         []byte
	rawAt       int // in bits
	text        string
	textAt      int
	textWeight  float64 // bytes in the block per byte of text
	items       uint64  // how many more Count may announce
	contexts    contexts
	usage       Usage
	charged     float64 // the position up to which usage is counted
	err         error
	unusual     bool // it has old, usage or err, which each read would otherwise have to look for
}

// NewReader returns a reader of a block. What it returns does not alias the block.
func NewReader(block []byte) *Reader {
	r := &Reader{}
	r.Reset(block)
	return r
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

// Borrow is NewReader in memory that an earlier reader has given back. A new one has a word for every context
// of every column, which costs more than a small block does to read.
func Borrow(block []byte) *Reader {
	r := readers.Get().(*Reader)
	r.Reset(block)
	return r
}

// Release gives back a reader that was borrowed.
func (r *Reader) Release() {
	*r = Reader{contexts: r.contexts}
	readers.Put(r)
}

// Reset turns the reader to another block, reusing its memory.
func (r *Reader) Reset(block []byte) {
	in := codec.NewReader(block)
	*r = Reader{size: math.MaxUint64, coded: in.Bytes(), raw: in.Bytes(), contexts: r.contexts}
	r.contexts.reset()
	r.err = in.Err()
	r.items = valuesPerByte * uint64(len(r.coded)+8)
	r.point = r.word()<<32 | r.word()
	if isOld(block) {
		r.old = &oldReader{Reader: r, contexts: make([]*oldContext, len(columnNames))}
	}
	if r.unusual = r.err != nil || r.old != nil; in.Len() > 0 {
		r.openText(in.Byte(), in.Take(in.Len()))
	}
}

func (r *Reader) openText(form byte, stored []byte) {
	text := stored
	if form != plainText {
		var err error
		if text, err = decompressor.DecodeAll(stored, nil); err != nil || form != zstdText {
			r.Fail("bad text")
			return
		}
	}
	r.text, r.textWeight = string(text), float64(len(stored)+1)/float64(max(len(text), 1))
}

// Measure makes the reader add the bytes that it reads to u, by column, until
// the next Reset. It does nothing if u is nil.
func (r *Reader) Measure(u Usage) {
	if r.usage = u; u != nil {
		r.charged, r.unusual = r.position(), true
	}
}

// position is the number of bytes read.
func (r *Reader) position() float64 {
	return float64(r.at) + (float64(r.rawAt)-math.Log2(float64(r.size)+1))/8 + float64(r.textAt)*r.textWeight
}

func (r *Reader) charge(c Column) {
	if r.usage != nil {
		r.addUsage(c)
	}
}

func (r *Reader) addUsage(c Column) {
	now := r.position()
	r.usage[columnNames[c.base]] += now - r.charged
	r.charged = now
}

// Err returns the first failure, which wraps codec.ErrCorrupt.
func (r *Reader) Err() error { return r.err }

// Fail records that what was read makes no sense.
func (r *Reader) Fail(what string) {
	if r.err == nil {
		r.err, r.unusual = fmt.Errorf("%w: %s", codec.ErrCorrupt, what), true
	}
}

func (r *Reader) word() uint64 {
	if r.at += 4; r.at <= len(r.coded) {
		return uint64(binary.BigEndian.Uint32(r.coded[r.at-4:]))
	}
	if r.at >= len(r.coded)+12 {
		r.Fail("block cut short")
	}
	var b [4]byte
	copy(b[:], r.coded[min(r.at-4, len(r.coded)):])
	return uint64(binary.BigEndian.Uint32(b[:]))
}

func (r *Reader) shift() { r.point, r.size = r.point<<32|r.word(), r.size<<32 }

func (r *Reader) symbol(t *tally) uint {
	total := t.total()
	unit := r.size / total
	s := t.find(min(r.point/unit, total-1))
	below, own := t.bounds(s)
	r.point, r.size = r.point-unit*below, unit*own
	if t.count(s); total >= mostWeight {
		t.halve()
	}
	if r.size < 1<<32 {
		r.shift()
	}
	return s
}

func (r *Reader) flag(o *odds) bool {
	ones := r.size >> 16 * o.one()
	_, bit := bits.Sub64(r.point, ones, 0)
	r.point, r.size = r.point-ones&(bit-1), ones^(ones^(r.size-ones))&(bit-1)
	if o.learn(bit); r.size < 1<<32 {
		r.shift()
	}
	return bit == 1
}

// Bool reads what Writer.Bool wrote.
func (r *Reader) Bool(c Column) (v bool) {
	switch {
	case !r.unusual:
		return r.flag(&r.contexts.get(c).flag)
	case r.err != nil:
	case r.old != nil:
		v = r.old.flag(c)
	default:
		v = r.flag(&r.contexts.get(c).flag)
	}
	r.charge(c)
	return v
}

// Uint reads what Writer.Uint wrote.
func (r *Reader) Uint(c Column) (v uint64) {
	switch {
	case r.err != nil:
	case r.old != nil:
		v = r.old.number(c)
	default:
		x := r.contexts.get(c)
		if v = uint64(r.symbol(&x.first)); v >= direct {
			v = r.large(x, int(v))
		}
	}
	r.charge(c)
	return v
}

// large reads the rest of a number, given its first symbol.
func (r *Reader) large(x *context, first int) uint64 {
	if first < long {
		return uint64(direct+r.symbol(&x.leading[first-direct])%direct)<<(first-direct) | r.bits(first-direct)
	}
	length := longLength
	for i := 0; i < len(x.lengths) && length == longLength+i*long; i++ {
		length += int(r.symbol(&x.lengths[i]))
	}
	return r.ofLength(length)
}

// ofLength reads the raw bits of a number after its leading one.
func (r *Reader) ofLength(length int) uint64 {
	if length > 64 {
		r.Fail("number too long")
		return 0
	}
	return 1<<(length-1) | r.bits(length-1)
}

// Int reads what Writer.Int wrote.
func (r *Reader) Int(c Column) int64 {
	v := r.Uint(c)
	return int64(v>>1) ^ -int64(v&1)
}

// Below reads what Writer.Uint wrote, and fails unless it is less than n. After
// a failure it returns 0, which is no valid index if n is 0.
func (r *Reader) Below(c Column, n int) int {
	var v uint64
	if x := r.contexts.byNumber[c.base]; x == nil || r.unusual {
		v = r.Uint(c)
	} else if v = uint64(r.symbol(&x.first)); v >= direct { // most of a model is read here, and so saves a call
		v = r.large(x, int(v))
	}
	if v >= uint64(max(n, 0)) {
		r.Fail("index out of range")
		return 0
	}
	return int(v)
}

// Count reads what Writer.Count wrote. All of a block's counts together are
// bounded by its size, so the result is safe to allocate and to loop by.
func (r *Reader) Count(c Column) int {
	n := r.Uint(c)
	if n > r.items {
		r.Fail("count past the end")
		return 0
	}
	r.items -= n
	return int(n)
}

// Bits reads what Writer.Bits wrote.
func (r *Reader) Bits(c Column, n int) uint64 {
	v := r.bits(n)
	r.charge(c)
	return v
}

func (r *Reader) bits(n int) (v uint64) {
	if r.rawAt+n > 8*len(r.raw) {
		r.Fail("block cut short")
	}
	if r.err != nil {
		return 0
	}
	if at := r.rawAt >> 3; n <= 56 && at+8 <= len(r.raw) {
		v, r.rawAt = binary.LittleEndian.Uint64(r.raw[at:])>>(r.rawAt&7)&(1<<n-1), r.rawAt+n
		return v
	}
	for got := 0; got < n; {
		k := min(8-r.rawAt&7, n-got)
		v |= uint64(r.raw[r.rawAt>>3]>>(r.rawAt&7)) & (1<<k - 1) << got
		got += k
		r.rawAt += k
	}
	return v
}

// Text reads what Writer.Text wrote. The result keeps all of the block's text alive.
func (r *Reader) Text(c Column) string {
	n := r.Below(c, len(r.text)-r.textAt+1)
	r.textAt += n
	r.charge(c)
	return r.text[r.textAt-n : r.textAt]
}
