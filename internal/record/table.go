package record

import "math/rand/v2"

// slot is what the writer knows of one dictionary entry. It keeps no strings:
// a request that uses an entry also holds its content.
type slot struct {
	hash  uint64
	code  uint32 // 0 in an empty slot
	frame uint32 // the last one that defined it
}

// table maps the hash of an entry's content to its slot, by open addressing.
type table struct {
	slots      []slot
	shift      uint
	multiplier uint64 // random, so that no sender can aim at one run of slots
	used       int
	// filter has 4 bits for each slot, of which each entry sets one. It is small enough to
	// stay in the CPU's cache, and so spares most new values a miss in slots.
	filter []uint8
}

func newTable() table {
	const bits = 10
	return table{slots: make([]slot, 1<<bits), filter: make([]uint8, 1<<bits/2), shift: 64 - bits, multiplier: rand.Uint64() | 1}
}

// home is the first slot that may hold hash.
func (t *table) home(hash uint64) uint64 { return hash * t.multiplier >> (t.shift & 63) }

// bit returns the place of hash in the filter.
func (t *table) bit(hash uint64) (*uint8, uint8) { return &t.filter[t.home(hash)/2], 1 << (hash & 7) }

// mayHold is false for most hashes that the table lacks, and for no others.
func (t *table) mayHold(hash uint64) bool {
	word, bit := t.bit(hash)
	return *word&bit != 0
}

// find returns the slot of hash, or the empty one where it belongs.
func (t *table) find(hash uint64) *slot {
	for i := t.home(hash); ; i++ {
		if s := &t.slots[i&uint64(len(t.slots)-1)]; s.hash == hash || s.code == 0 {
			return s
		}
	}
}

// add stores a new slot. It invalidates the pointers that find has returned.
func (t *table) add(s slot) {
	if t.used++; 3*t.used > len(t.slots) {
		old := t.slots
		t.slots, t.filter, t.shift = make([]slot, 2*len(old)), make([]uint8, len(old)), t.shift-1
		for _, s := range old {
			if s.code != 0 {
				t.put(s)
			}
		}
	}
	t.put(s)
}

func (t *table) put(s slot) {
	word, bit := t.bit(s.hash)
	*word |= bit
	*t.find(s.hash) = s
}
