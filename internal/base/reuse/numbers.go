package reuse

import (
	"math/bits"
	"slices"

	"tracefold/internal/base/prefetch"
)

// Numbers gives keys numbers other than 0. It is several times as fast as a map, and so is emptying it.
// Reset or Grow must come before any other use.
type Numbers struct {
	entries, spare []numbered
	shift          uint8
	n              int
}

type numbered struct {
	key    uint64
	number uint32
}

// Reset empties the table, and makes room for n keys.
func (t *Numbers) Reset(n int) {
	size := bits.Len(uint(2*n + 7))
	t.n, t.shift, t.entries = 0, uint8(64-size), Zeroed(t.entries, 1<<size)
}

// entry returns a key's entry, or the empty one where it belongs.
func (t *Numbers) entry(key uint64) *numbered {
	for i := t.home(key); ; i++ {
		if e := &t.entries[i&uint64(len(t.entries)-1)]; e.key == key || e.number == 0 {
			return e
		}
	}
}

// Prefetch begins to load what a look-up of a key will need.
func (t *Numbers) Prefetch(key uint64) { prefetch.At(t.entries, int(t.home(key))) }

func (t *Numbers) home(key uint64) uint64 { return key * 0x9e3779b97f4a7c15 >> (t.shift % 64) }

// Len is the number of keys.
func (t *Numbers) Len() int { return t.n }

// Find returns a key's number, or 0.
func (t *Numbers) Find(key uint64) uint32 { return t.entry(key).number }

// Add returns a key's number. If it has none, it gets the next.
func (t *Numbers) Add(key uint64, next uint32) uint32 {
	e := t.entry(key)
	if e.number != 0 {
		return e.number
	}
	*e = numbered{key, next}
	if t.n++; 2*t.n > len(t.entries) {
		t.Grow(t.n / 2)
	}
	return next
}

// Grow makes room for n more keys.
func (t *Numbers) Grow(n int) {
	if 2*(t.n+n) < len(t.entries) {
		return
	}
	old, held := t.entries, t.n
	t.entries, t.spare = t.spare, t.entries
	t.Reset(held + n)
	for _, e := range old {
		if e.number != 0 {
			*t.entry(e.key) = e
		}
	}
	const mostSpare = 1 << 16 // a larger table seldom grows through the same sizes again
	if t.n = held; cap(t.spare) > mostSpare {
		t.spare = nil
	}
}

// ShareTail drops the list all[from:], which has some hash, if an equal one came before. It returns what is left, and where the list to use begins.
// lists remembers them, and must be Reset when all is emptied.
func ShareTail[T comparable](all []T, from int, hash uint64, lists *Numbers) (_ []T, begins uint32) {
	first := lists.Add(hash, uint32(from)+1) - 1
	if end := int(first) + len(all) - from; end <= from && slices.Equal(all[first:end], all[from:]) {
		return all[:from], first
	}
	return all, uint32(from)
}
