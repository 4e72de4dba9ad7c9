// Package prefetch asks the CPU to load memory that will be needed soon, without waiting for it.
//
// A load that misses the cache stalls a core for about 150 ns. A prefetch that is made early enough costs about 5.
package prefetch

import "unsafe"

// LineBytes is the size of a cache line.
const LineBytes = 64

// Of prefetches the cache line in which p begins. p may be nil.
func Of[T any](p *T) { line(uintptr(unsafe.Pointer(p))) }

// All prefetches all that p points to, if that begins a cache line. To slice an array first would load from it, as a check for nil.
func All[T any](p *T) {
	for at := uintptr(0); at < unsafe.Sizeof(*p); at += LineBytes {
		line(uintptr(unsafe.Pointer(p)) + at)
	}
}

// At prefetches s[i]. An index that is out of range does no harm.
func At[T any](s []T, i int) {
	line(uintptr(unsafe.Pointer(unsafe.SliceData(s))) + uintptr(i)*unsafe.Sizeof(s[0]))
}

// Room prefetches the next so many bytes that will be appended to b.
func Room(b []byte, bytes int) {
	for at := LineBytes; at <= bytes; at += LineBytes {
		At(b, len(b)+at)
	}
}

// Each is At for many indexes. It takes a third of the instructions, since each call of At makes its caller save and restore its registers.
func Each[T any](s []T, indexes []uint32) {
	lines(uintptr(unsafe.Pointer(unsafe.SliceData(s))), unsafe.Sizeof(s[0]), indexes)
}
