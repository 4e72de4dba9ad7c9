//go:build (amd64 || arm64) && !purego

package prefetch

// line never faults, whatever the address.
func line(address uintptr)

// lines is line for base+size*index, for each index.
//
//go:noescape
func lines(base, size uintptr, indexes []uint32)
