package entropy

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
)

// Writer builds one block after another. It is not safe for concurrent use.
type Writer struct {
	low, size uint64 // the range coder's interval
	carry     uint64 // out of low, into coded
	coded     []byte
	raw       []byte
	pending   uint64 // raw bits that do not fill four bytes yet
	nPending  int
	text      []byte
	contexts  contexts
}

// NewWriter returns a writer of an empty block. Reuse it: that saves allocation.
func NewWriter() *Writer {
	w := &Writer{}
	w.Reset()
	return w
}

var writers = sync.Pool{New: func() any { return NewWriter() }}

// Block returns the block that fn writes, and spares making a Writer for it.
func Block(fn func(*Writer)) []byte {
	w := writers.Get().(*Writer)
	fn(w)
	block := w.Finish(nil)
	writers.Put(w)
	return block
}

// Reset discards what was written.
func (w *Writer) Reset() {
	*w = Writer{size: math.MaxUint64, coded: w.coded[:0], raw: w.raw[:0], text: w.text[:0], contexts: w.contexts}
	w.contexts.reset()
}

// Len is about the size of the block so far, with text counted uncompressed.
func (w *Writer) Len() int { return len(w.coded) + len(w.raw) + w.nPending/8 + len(w.text) + 4 }

// narrow moves the interval's start up, and gives it a size.
func (w *Writer) narrow(skip, size uint64) {
	var carry uint64
	w.low, carry = bits.Add64(w.low, skip, 0)
	w.carry += carry
	w.size = size
}

// shift writes the interval's top 32 bits.
func (w *Writer) shift() {
	for i := len(w.coded) - 1; w.carry > 0; i-- {
		if w.coded[i]++; w.coded[i] != 0 {
			w.carry = 0
		}
	}
	w.coded = binary.BigEndian.AppendUint32(w.coded, uint32(w.low>>32))
	w.low, w.size = w.low<<32, w.size<<32
}

func (w *Writer) symbol(t *tally, s uint) {
	total := t.total()
	unit := w.size / total
	below, own := t.bounds(s)
	w.narrow(unit*below, unit*own)
	if t.count(s); total >= mostWeight {
		t.halve()
	}
	if w.size < 1<<32 {
		w.shift()
	}
}

// Bool writes a flag.
func (w *Writer) Bool(c Column, v bool) {
	var bit uint64
	if v {
		bit = 1
	}
	o := &w.contexts.get(c).flag
	ones := w.size >> 16 * o.one()
	w.narrow(ones&(bit-1), ones^(ones^(w.size-ones))&(bit-1))
	if o.learn(bit); w.size < 1<<32 {
		w.shift()
	}
}

// Uint writes a number. Those under 8 are the fastest. Numbers under 16 are learnt
// one by one, those under 1,024 to an eighth of an octave, the rest by octave.
func (w *Writer) Uint(c Column, v uint64) {
	x := w.contexts.get(c)
	if v < direct {
		w.symbol(&x.first, uint(v))
		return
	}
	length := bits.Len64(v)
	if length < longLength {
		w.symbol(&x.first, uint(length-leastLength+direct))
		w.symbol(&x.leading[length-leastLength], uint(v>>(length-leastLength))%direct)
		w.bits(v, length-leastLength)
		return
	}
	w.symbol(&x.first, long)
	for i, more := 0, length-longLength; more >= 0; i, more = i+1, more-long {
		w.symbol(&x.lengths[i], uint(min(more, long)))
	}
	w.Bits(c, v, length-1)
}

// Int writes a signed number.
func (w *Writer) Int(c Column, v int64) { w.Uint(c, uint64(v<<1^v>>63)) }

// Count writes the number of items that follow. Each must write at least one
// value of its own with Bool, Uint, Int, Count or Text.
func (w *Writer) Count(c Column, n int) { w.Uint(c, uint64(n)) }

// Bits writes the low n bits of v as they are, for hashes and other noise.
func (w *Writer) Bits(_ Column, v uint64, n int) {
	if n > 32 {
		w.bits(v, 32)
		v, n = v>>32, n-32
	}
	w.bits(v, n)
}

// bits takes at most 32.
func (w *Writer) bits(v uint64, n int) {
	w.pending |= v & (1<<(n&63) - 1) << (w.nPending & 63)
	if w.nPending += n; w.nPending >= 32 {
		w.raw, w.pending, w.nPending = binary.LittleEndian.AppendUint32(w.raw, uint32(w.pending)), w.pending>>32, w.nPending-32
	}
}

// Text writes any bytes. All text of a block is compressed together with zstd.
func (w *Writer) Text(c Column, s string) {
	w.Uint(c, uint64(len(s)))
	w.text = append(w.text, s...)
}

// The forms of a block's text.
const (
	plainText = iota
	zstdText
)

// maxText is the most text in a block that a Reader decompresses.
const maxText = 256 << 20

var compressor, decompressor = codec.Zstd(zstd.SpeedBetterCompression, 1<<20, maxText)

// Finish appends the block to dst and resets the writer. A block does not
// record its own length.
func (w *Writer) Finish(dst []byte) []byte {
	// The fewest bytes that lie in the interval once zeros follow them. Its size is at least 32 bits.
	n, below := 0, uint64(math.MaxUint64)
	for ; -w.low&below >= w.size; below >>= 8 {
		n++
	}
	w.narrow(-w.low&below, 0)
	w.shift()
	w.coded = w.coded[:len(w.coded)-4+n]
	w.raw = binary.LittleEndian.AppendUint32(w.raw, uint32(w.pending))[:len(w.raw)+(w.nPending+7)/8]

	dst = binary.AppendUvarint(dst, uint64(len(w.coded)))
	dst[len(dst)-1] |= 0x80 // see isOld
	dst = appendText(codec.AppendBytes(append(append(dst, 0), w.coded...), w.raw), w.text)
	w.Reset()
	return dst
}

func appendText(dst, text []byte) []byte {
	if len(text) == 0 {
		return dst
	}
	if len(text) >= 64 && len(text) <= maxText {
		if packed := compressor.EncodeAll(text, append(dst, zstdText)); len(packed)-len(dst) <= len(text) {
			return packed
		}
	}
	return append(append(dst, plainText), text...)
}
