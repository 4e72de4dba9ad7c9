package shard

import (
	"math/bits"
	"slices"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
)

// allocator hands out free numbers in rising order, and wraps around to 0 at the end. So things that are allocated at
// about the same time lie together in memory, as in a log. Unlike in a log, one that stays long does not keep its
// neighbours from being reused.
type allocator struct {
	free []uint64 // a bit for each number
	used int
	at   int // in free
}

// limit is more than any number that was handed out.
func (a *allocator) limit() int { return 64 * len(a.free) }

func (a *allocator) take() int32 {
	for a.at == len(a.free) || a.free[a.at] == 0 {
		a.advance()
	}
	word := a.free[a.at]
	a.free[a.at], a.used = word&(word-1), a.used+1
	return int32(64*a.at + bits.TrailingZeros64(word))
}

// advance keeps at least an eighth of the numbers free, so that a search is short. If most are
// free it turns back early, and drops those at the end once they are released.
func (a *allocator) advance() {
	const all = ^uint64(0)
	a.at = min(a.at+1, len(a.free))
	switch {
	case a.at == len(a.free) && a.used >= a.limit()/8*7:
		a.free = append(a.free, all)
	case a.at == len(a.free):
		a.at = 0
	case 64*a.at > 3*a.used+slabCells:
		for len(a.free) > a.at && a.free[len(a.free)-1] == all {
			a.free = a.free[:len(a.free)-1]
		}
		a.at = 0
	}
}

func (a *allocator) release(n int32) {
	a.free[uint32(n)/64] |= 1 << (uint32(n) % 64)
	a.used--
}

const (
	cellBytes = 256
	slabCells = 4096
)

type cell [cellBytes]byte

// arena holds many growing byte strings in linked cells. It has no pointers
// for the collector to follow, and growth copies nothing.
type arena struct {
	cells allocator
	slabs [][]cell // not pointers to arrays, whose checks for nil would each load a slab's first cell
	next  []int32  // by cell; apart from the cells, so that following a chain waits for none of them
}

// chain is one string in an arena. The zero value is empty.
type chain struct{ head, tail, size int32 }

func (a *arena) at(i int32) *cell { return &a.slabs[uint32(i)/slabCells][uint32(i)%slabCells] }

// prefetchEnd begins to load what appending so many bytes to a chain will write.
func (a *arena) prefetchEnd(c chain, bytes int) {
	at := int(uint8(c.size))
	if at == 0 || at+bytes > cellBytes {
		prefetch.At(a.next, int(c.tail))
	}
	if at > 0 {
		tail := a.at(c.tail)
		prefetch.Of(&tail[at])
		prefetch.Of(&tail[min(at+prefetch.LineBytes, cellBytes-1)])
		prefetch.Of(&tail[min(at+bytes, cellBytes-1)])
	}
}

// bytes returns the memory that is in use by chains.
func (a *arena) bytes() int { return a.cells.used * (cellBytes + 8) }

// held returns all of the arena's memory, whether or not it is in use.
func (a *arena) held() int { return len(a.slabs) * slabCells * (cellBytes + 8) }

func (a *arena) append(c *chain, b []byte) {
	for len(b) > 0 {
		at := uint8(c.size)
		if at == 0 {
			a.grow(c)
		}
		n := copy(a.at(c.tail)[at:], b)
		c.size += int32(n)
		b = b[n:]
	}
}

func (a *arena) grow(c *chain) {
	i := a.cells.take()
	if slabs := (a.cells.limit() + slabCells - 1) / slabCells; slabs > len(a.slabs) {
		a.slabs, a.next = append(a.slabs, make([]cell, slabCells)), reuse.Extend(a.next, slabs*slabCells)
	} else if slabs < len(a.slabs) {
		a.slabs = slices.Delete(a.slabs, slabs, len(a.slabs))
	}
	const ahead = 8
	if soon := int(i) + ahead; soon < a.cells.limit() && a.cells.free[soon/64]>>(soon%64)&1 != 0 {
		prefetch.All(a.at(int32(soon)))
	}
	if c.size == 0 {
		c.head = i
	} else {
		a.next[c.tail] = i
	}
	c.tail = i
}

// warmLinks loads the links of some chains, which it uses up. It takes a step in each at a time, so that the waits for memory overlap.
func (a *arena) warmLinks(chains []chain) {
	for len(chains) > 1 {
		for _, c := range chains {
			prefetch.At(a.next, int(c.head))
		}
		longer := chains[:0]
		for _, c := range chains {
			if c.size > 2*cellBytes {
				longer = append(longer, chain{head: a.next[c.head], size: c.size - cellBytes})
			}
		}
		chains = longer
	}
}

// appendCells appends the cells of a chain.
func (a *arena) appendCells(cells []int32, c chain) []int32 {
	cells = append(cells, c.head)
	for i, left := c.head, c.size; left > cellBytes; left -= cellBytes {
		i = a.next[i]
		cells = append(cells, i)
	}
	return cells
}

// read returns the content of some cells, in buf if that is large enough.
func (a *arena) read(buf []byte, cells []int32) []byte {
	buf = reuse.Resize(buf, len(cells)*cellBytes)
	for _, i := range cells {
		prefetch.All(a.at(i))
	}
	for n, i := range cells {
		*(*cell)(buf[n*cellBytes:]) = *a.at(i)
	}
	return buf
}
