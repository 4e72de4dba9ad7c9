package entropy

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
)

// Writer builds one block after another. It is not safe for concurrent use.
type Writer struct {
	low, high uint64 // the arithmetic coder's interval
	coded     []byte
	raw       []byte
	pending   uint64 // raw bits that do not fill a byte yet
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

// Reset discards what was written.
func (w *Writer) Reset() {
	*w = Writer{high: math.MaxUint64, coded: w.coded[:0], raw: w.raw[:0], text: w.text[:0], contexts: w.contexts}
	w.contexts.reset()
}

// Len is about the size of the block so far, with text counted uncompressed.
func (w *Writer) Len() int { return len(w.coded) + len(w.raw) + len(w.text) + 4 }

func (w *Writer) decide(o *odds, bit uint64) {
	mid := w.low + (w.high-w.low)>>16*o.one()
	mask := -bit
	w.high ^= (w.high ^ mid) & mask
	w.low ^= (w.low ^ (mid + 1)) &^ mask
	o.learn(bit)
	for (w.low^w.high)>>32 == 0 {
		w.coded = binary.BigEndian.AppendUint32(w.coded, uint32(w.low>>32))
		w.low <<= 32
		w.high = w.high<<32 | math.MaxUint32
	}
}

// ask writes a decision and returns it.
func (w *Writer) ask(o *odds, yes bool) bool {
	var bit uint64
	if yes {
		bit = 1
	}
	w.decide(o, bit)
	return yes
}

// tree writes the low n bits of v, each with odds that depend on those before.
func (w *Writer) tree(nodes []odds, v uint64, n int) {
	for at := uint64(1); n > 0; n-- {
		bit := v >> (n - 1) & 1
		w.decide(&nodes[at], bit)
		at = at<<1 | bit
	}
}

// Bool writes one decision.
func (w *Writer) Bool(c Column, v bool) { w.ask(&w.contexts.get(c).zero, v) }

// Uint writes a number. 0 and 1 are the fastest. Numbers under 16 are learnt
// one by one, those under 512 to an eighth of an octave, the rest by octave.
func (w *Writer) Uint(c Column, v uint64) {
	x := w.contexts.get(c)
	if w.ask(&x.zero, v == 0) || w.ask(&x.one, v == 1) {
		return
	}
	length := bits.Len64(v)
	rest := length - 1
	if w.ask(&x.short, length <= shortLength) {
		w.tree(x.shortLengths[:], uint64(length-2), 3)
		n := min(rest, modelledBits)
		rest -= n
		w.tree(x.leading[length-2][:], v>>rest, n)
	} else {
		w.tree(x.longLengths[:], uint64(length-shortLength-1), 6)
	}
	w.Bits(c, v, rest)
}

// Int writes a signed number.
func (w *Writer) Int(c Column, v int64) { w.Uint(c, uint64(v<<1^v>>63)) }

// Count writes the number of items that follow. Each must write at least one
// value of its own with Bool, Uint, Int, Count or Text.
func (w *Writer) Count(c Column, n int) { w.Uint(c, uint64(n)) }

// Bits writes the low n bits of v as they are, for hashes and other noise.
func (w *Writer) Bits(_ Column, v uint64, n int) {
	for n > 0 {
		k := min(n, 32)
		w.pending |= v & (1<<k - 1) << w.nPending
		for w.nPending += k; w.nPending >= 8; w.nPending -= 8 {
			w.raw = append(w.raw, byte(w.pending))
			w.pending >>= 8
		}
		v >>= k
		n -= k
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
	// The shortest bytes that lie in the interval once zeros follow them.
	for n := 0; n <= 8; n++ {
		if v := w.high &^ (math.MaxUint64 >> (8 * n)); v >= w.low {
			w.coded = binary.BigEndian.AppendUint64(w.coded, v)[:len(w.coded)+n]
			break
		}
	}
	if w.nPending > 0 {
		w.raw = append(w.raw, byte(w.pending))
	}
	dst = appendText(codec.AppendBytes(codec.AppendBytes(dst, w.coded), w.raw), w.text)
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
