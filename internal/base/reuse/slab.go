package reuse

import "unsafe"

// Slab lends memory until its next Reset, and lends the same again after that. The zero value is ready.
// New memory costs a page fault for each 4 KiB, which is more than most work on it.
type Slab[T any] struct {
	pages [][]T
	page  int // the next
	free  []T
	lent  int
}

// Reset takes back all that was lent.
func (s *Slab[T]) Reset() { s.page, s.free, s.lent = 0, nil, 0 }

// Lent is how many elements were taken since the last Reset.
func (s *Slab[T]) Lent() int { return s.lent }

// Take returns n elements, with whatever they held before.
func (s *Slab[T]) Take(n int) []T {
	if n > len(s.free) {
		s.turn(n)
	}
	out := s.free[:n:n]
	s.free, s.lent = s.free[n:], s.lent+n
	return out
}

// turn goes on to the first unused page that has room.
func (s *Slab[T]) turn(n int) {
	at := s.page
	for at < len(s.pages) && len(s.pages[at]) < n {
		at++
	}
	if at == len(s.pages) {
		const least, doublings = 4 << 10, 8
		var element T
		at = max(at-1, s.page) // it replaces one that is too small, so that those cannot pile up
		s.pages = append(s.pages[:at], make([]T, max(n, least<<min(s.page, doublings)/int(unsafe.Sizeof(element)))))
	}
	s.pages[s.page], s.pages[at] = s.pages[at], s.pages[s.page]
	s.free, s.page = s.pages[s.page], s.page+1
}

// Zeroed is Take with every element zero.
func (s *Slab[T]) Zeroed(n int) []T {
	out := s.Take(n)
	clear(out)
	return out
}

// Clone returns a copy of a list.
func (s *Slab[T]) Clone(list []T) []T { return append(s.Take(len(list))[:0], list...) }
