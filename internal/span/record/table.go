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
}

func newTable() table {
	const bits = 10
	return table{slots: make([]slot, 1<<bits), shift: 64 - bits, multiplier: rand.Uint64() | 1}
}

// home is the first slot that may hold hash.
func (t *table) home(hash uint64) uint64 { return hash * t.multiplier >> (t.shift & 63) }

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
		t.slots = make([]slot, 2*len(old))
		t.shift--
		for _, s := range old {
			if s.code != 0 {
				*t.find(s.hash) = s
			}
		}
	}
	*t.find(s.hash) = s
}
