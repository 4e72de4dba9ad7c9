package record

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// These hashes are never stored or sent, so they may change.

const odd = 0x9e3779b97f4a7c15

// combine joins two hashes, in order.
func combine(a, b uint64) uint64 { return (a^a>>32)*odd + b }

// one turns a condition into a number without a branch.
func one(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// A text is short if it has leastShort to mostShort bytes. Four windows of
// 16 bytes then overlap as they must, so that no branch depends on its size.
const leastShort, mostShort = 16, 64

func (b *Batch) text(x extent, n note) text {
	t, size := text{from: x.from, sized: uint32(min(x.len(), maxTextBytes)) | uint32(n)<<sizeBits}, uint64(x.len())
	if data := b.bytes(x); size-leastShort > mostShort-leastShort {
		t.hash = xxh3.Hash(data)
	} else {
		p, step := unsafe.Pointer(&data[0]), stepOf(size)
		t.hash = window(window(window(window(size^odd, p, 0), p, step), p, size-16-step), p, size-16)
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
		step := stepOf(size)
		hash := window(window(size^odd, p, 2), p, 2+int(step))
		p = unsafe.Add(p, 2+size)
		t.hash = window(window(hash, p, -16-int(step)), p, -16)
	}
	return distance(&texts[0], t), int(uintptr(p) - uintptr(base))
}

func stepOf(size uint64) uint64 { return (size - 14) * 43 >> 7 }

// window adds 16 bytes to a hash.
func window[I int | uint64](hash uint64, p unsafe.Pointer, at I) uint64 {
	m := (*[16]byte)(unsafe.Add(p, at))
	high, low := bits.Mul64(binary.LittleEndian.Uint64(m[:])^0xb4c1f37a95e2680d, binary.LittleEndian.Uint64(m[8:])^hash)
	return high ^ low
}

// isShortASCII reports whether a text is short, and all ASCII.
func isShortASCII(data []byte) bool {
	size := uint64(len(data))
	if size-leastShort > mostShort-leastShort {
		return false
	}
	union := func(at uint64) uint64 {
		m := (*[16]byte)(unsafe.Add(unsafe.Pointer(&data[0]), at))
		return load(m[:]) | load(m[8:])
	}
	step := stepOf(size)
	return (union(0)|union(step)|union(size-16-step)|union(size-16))&0x8080808080808080 == 0
}

func load(b []byte) uint64 { return binary.LittleEndian.Uint64(b) }

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}
