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

// A text is short if it fills a window of 16 bytes, and its size takes one byte. Its last window overlaps the one before.
const leastShort, mostShort = 16, 127

func (b *Batch) text(x extent, n note) text {
	t, size := text{from: x.from, sized: uint32(min(x.len(), maxTextBytes)) | uint32(n)<<sizeBits}, uint64(x.len())
	if data := b.bytes(x); size-leastShort > mostShort-leastShort {
		t.ident = identOf(data)
	} else {
		p := unsafe.Pointer(&data[0])
		t.ident = window(ident{size ^ odd, size + odd}, p, 0)
		for end := uint64(32); end < size; end += 16 {
			t.ident = window(t.ident, p, end-16)
		}
		t.ident = window(t.ident, p, size-16)
	}
	t.hash += uint64(n) * odd
	return t
}

// hashShort is Batch.text for the short fields with a tag that are next in buf, one fewer than fit in texts at most. It returns
// how many there were, and where they end. It may read 2 bytes past buf. Nearly all of a request passes here.
//
//go:noinline
func hashShort(buf []byte, pos int, tag uint64, texts []text) (n, end int) {
	if len(texts) == 0 {
		return 0, pos
	}
	base := unsafe.Pointer(unsafe.SliceData(buf))
	p, t := unsafe.Add(base, pos), &texts[0]
	for stop, last := uintptr(base)+uintptr(len(buf)), &texts[len(texts)-1]; t != last; t = at(t, 1) {
		size := bits.RotateLeft64(uint64(binary.LittleEndian.Uint16((*[2]byte)(p)[:]))^tag, -8)
		if size-leastShort > mostShort-leastShort || uintptr(p)+2+uintptr(size) > stop {
			break
		}
		t.from, t.sized = uint32(uintptr(p)+2-uintptr(base)), uint32(size)
		id := window(ident{size ^ odd, size + odd}, p, 2)
		for end := uint64(32); end < size; end += 16 {
			id = window(id, p, 2+end-16)
		}
		t.ident, p = window(id, p, 2+size-16), unsafe.Add(p, 2+size)
	}
	return distance(&texts[0], t), int(uintptr(p) - uintptr(base))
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
