package stacks

import (
	"math/bits"
	"slices"

	"tracefold/internal/base/reuse"
)

// index numbers 64-bit hashes 0, 1, 2... as they come. Equal hashes count as equal things.
type index struct {
	hashes []uint64
	slots  []uint32 // a number plus one, or 0; at most a third are in use
}

func (x *index) reset() { x.hashes, x.slots = x.hashes[:0], x.slots[:0] }

// reserve makes room for n more hashes. Slots are cleared here and not at reset,
// which also brings them into the cache before they are read at random.
func (x *index) reserve(n int) {
	if need := 3 * (len(x.hashes) + n); need > len(x.slots) {
		x.slots = reuse.Resize(x.slots, 1<<bits.Len(uint(need)))
		clear(x.slots)
		for i, hash := range x.hashes {
			*x.slot(hash) = uint32(i + 1)
		}
	}
}

// slot returns the slot that has hash, or the empty one where it would go.
func (x *index) slot(hash uint64) *uint32 {
	for at := hash >> 32; ; at++ {
		if s := &x.slots[at&uint64(len(x.slots)-1)]; *s == 0 || x.hashes[*s-1] == hash {
			return s
		}
	}
}

// add returns the number of hash. There must be room for it.
func (x *index) add(hash uint64) uint32 {
	s := x.slot(hash)
	if *s == 0 {
		x.hashes = append(x.hashes, hash)
		*s = uint32(len(x.hashes))
	}
	return *s - 1
}

// addAll sets numbers to those of hashes, and returns the places of the ones that were new, in the memory of fresh.
// Whether a hash is new takes no branch, since no predictor could know.
func (x *index) addAll(hashes []uint64, numbers, fresh []uint32) []uint32 {
	x.reserve(len(hashes))
	first := uint32(len(x.hashes))
	known, slots, n := slices.Grow(x.hashes, len(hashes)+1)[:len(x.hashes)+len(hashes)+1], x.slots, first
	fresh = reuse.Resize(fresh, len(hashes)+1)
	for i, hash := range hashes {
		known[n], fresh[n-first] = hash, uint32(i)
		for at := hash >> 32; ; at++ {
			s := &slots[at&uint64(len(slots)-1)]
			isNew := (*s - 1) >> 31
			if number := *s - 1 + (n+1)&-isNew; known[number] == hash {
				*s, numbers[i], n = number+1, number, n+isNew
				break
			}
		}
	}
	x.hashes = known[:n]
	return fresh[:n-first]
}
