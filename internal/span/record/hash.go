package record

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// These hashes are never stored or sent, so they may change.

const odd = 0x9e3779b97f4a7c15

// ident stands for a dictionary's entry, whose content is never compared. A region meets too many values for 64 bits to tell them apart.
type ident struct{ hash, check uint64 }

func identOf(content []byte) ident {
	h := xxh3.Hash128(content)
	return ident{h.Lo, h.Hi}
}

// combine joins two hashes, in order.
func combine(a, b uint64) uint64 { return (a^a>>32)*odd + b }

// one turns a condition into a number without a branch.
func one(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// A text is short if its size takes one byte.
const mostShort = 127

// appendText appends a span's text, for hashShort.
func (b *Batch) appendText(texts []text, x extent, n note, span uint32) []text {
	texts = append(texts, text{})
	t := &texts[len(texts)-1]
	t.from, t.sized, t.firstSpan = x.from, uint32(min(x.len(), maxTextBytes))|uint32(n)<<sizeBits, span
	if x.len() > mostShort {
		t.ident = identOf(b.bytes(x))
		t.hash += uint64(n) * odd
	}
	return texts
}

// text returns one text with its ident.
func (b *Batch) text(x extent, n note) text {
	texts := b.appendText(make([]text, 0, 1), x, n, 0)
	hashShort(b.buf, texts)
	return texts[0]
}

// hashShortGo gives their idents to those of some texts that are short.
func hashShortGo(buf []byte, texts []text) {
	for i := range texts {
		if t, x := &texts[i], texts[i].extent(); x.len() <= mostShort {
			t.ident = hashWindows(buf[x.from:x.to])
			t.hash += uint64(t.note()) * odd
		}
	}
}

// hashWindows hashes a text 16 bytes at a time. The last window overlaps the one before.
func hashWindows(data []byte) ident {
	size := uint64(len(data))
	if size < 16 {
		return identOf(data)
	}
	p := unsafe.Pointer(&data[0])
	id := window(ident{size ^ odd, size + odd}, p, 0)
	for end := uint64(32); end < size; end += 16 {
		id = window(id, p, end-16)
	}
	return window(id, p, size-16)
}

// window adds 16 bytes to both halves of an ident.
func window(id ident, p unsafe.Pointer, at uint64) ident {
	m := (*[16]byte)(unsafe.Add(p, at))
	a, b := binary.LittleEndian.Uint64(m[:]), binary.LittleEndian.Uint64(m[8:])
	return ident{fold(a^0xb4c1f37a95e2680d, b^id.hash), fold(a^id.check, b^0xd6e8feb86659fd93)}
}

func load(b []byte) uint64 { return binary.LittleEndian.Uint64(b) }

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}
