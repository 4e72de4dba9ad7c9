package node

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// useHugePages asks for huge pages where the heap will grow. Most kernels give
// them only on request, and Go makes none. The advice stays with the addresses
// after the untouched allocations are freed.
func useHugePages(bytes int64) {
	const piece = 32 << 20 // Go clears all of a piece that starts in used memory
	var held [][]byte
	for int64(len(held)+1)*piece <= bytes {
		held = append(held, make([]byte, piece))
		if unix.Madvise(held[len(held)-1], unix.MADV_HUGEPAGE) != nil {
			break // the kernel has none
		}
	}
	debug.FreeOSMemory()
}
