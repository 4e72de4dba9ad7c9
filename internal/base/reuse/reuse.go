// Package reuse gives a slice another length in the memory that it has, for
// scratch space that must not be allocated anew each time.
package reuse

import "slices"

// Resize returns a slice of length n, in the memory of s if that is enough. Its
// elements are whatever that memory held, and zero past it.
func Resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// Zeroed is Resize with every element zero.
func Zeroed[T any](s []T, n int) []T {
	s = Resize(s, n)
	clear(s)
	return s
}

// Extend returns s with zeros added up to length n, if it is shorter.
func Extend[T any](s []T, n int) []T {
	if old := len(s); old < n { // append with make would allocate under the race detector
		s = slices.Grow(s, n-old)[:n]
		clear(s[old:])
	}
	return s
}

// Reserve returns s with room for n more. It doubles, where append would grow a large slice in many small steps.
func Reserve[T any](s []T, n int) []T {
	if cap(s)-len(s) >= n {
		return s
	}
	return append(make([]T, 0, 2*len(s)+n), s...)
}

// Buffer returns b emptied, or nil if it is so large that it was probably needed only once.
func Buffer(b []byte) []byte {
	if cap(b) > 2<<20 {
		return nil
	}
	return b[:0]
}

// WithList returns a new T and a copy of a list for it to hold. If the list is short they are one object.
// The collector's work is mostly a cache miss for each object, so this halves it for those that live long.
func WithList[T, E any](list []E) (*T, []E) {
	switch n := len(list); {
	case n == 0:
		return new(T), nil
	case n <= 6:
		both := new(struct {
			head T
			room [6]E
		})
		return &both.head, append(both.room[:0:n], list...)
	case n > 12 && n <= 20:
		both := new(struct {
			head T
			room [20]E
		})
		return &both.head, append(both.room[:0:n], list...)
	}
	return new(T), slices.Clone(list)
}
