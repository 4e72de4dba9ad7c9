package attrs

import (
	"math"
	"math/bits"
)

// slots is an open-addressed table of 8-byte entries, without pointers. An
// entry's high bits are its key, and 0 is a free slot.
type slots struct {
	entries []uint64
	used    int
}

// home is the slot at which the search for a key starts.
func (t *slots) home(key uint64) int {
	return int(key*0x9e3779b97f4a7c15>>32) & (len(t.entries) - 1)
}

// find returns the entry whose bits above shift are key, or the free slot for it.
func (t *slots) find(key uint64, shift uint) *uint64 {
	for i := t.home(key); ; i = (i + 1) & (len(t.entries) - 1) {
		if e := &t.entries[i]; *e>>shift == key || *e == 0 {
			return e
		}
	}
}

// inserted notes that a free slot was filled.
func (t *slots) inserted(shift uint) {
	if t.used++; 4*t.used < 3*len(t.entries) {
		return
	}
	old := t.entries
	t.entries = make([]uint64, 2*len(old))
	for _, e := range old {
		if e != 0 {
			*t.find(e>>shift, shift) = e
		}
	}
}

func newSlots() slots { return slots{entries: make([]uint64, 16)} }

// index maps the high 48 bits of a hash to a 16-bit id.
type index struct{ slots }

// tag is the part of a hash that an index keeps. It is never 0.
func tag(hash uint64) uint64 { return hash>>16 | 1 }

func (t *index) get(hash uint64) (uint16, bool) {
	e := *t.find(tag(hash), 16)
	return uint16(e), e != 0
}

// put adds a hash that is not in the index.
func (t *index) put(hash uint64, id uint16) {
	*t.find(tag(hash), 16) = tag(hash)<<16 | uint64(id)
	t.inserted(16)
}

// counter counts pairs of a row and a column.
type counter struct{ slots }

func pairKey(row, column uint16) uint64 { return uint64(row)<<16 | uint64(column) }

// add adds n, which is not 0.
func (t *counter) add(row, column uint16, n uint32) {
	key := pairKey(row, column)
	if e := t.find(key, 32); *e != 0 {
		*e += uint64(n)
	} else {
		*e = key<<32 | uint64(n)
		t.inserted(32)
	}
}

func (t *counter) get(row, column uint16) uint32 { return uint32(*t.find(pairKey(row, column), 32)) }

// tally is one count of a row.
type tally struct {
	column uint16
	n      uint32
}

// byRow returns a function that gives the counts of any of the first n rows.
func (t *counter) byRow(n int) func(row int) []tally {
	start := make([]int32, n+2)
	for _, e := range t.entries {
		if e != 0 {
			start[e>>48+2]++
		}
	}
	for i := 2; i < len(start); i++ {
		start[i] += start[i-1]
	}
	all := make([]tally, t.used)
	for _, e := range t.entries {
		if e != 0 {
			all[start[e>>48+1]] = tally{uint16(e >> 32), uint32(e)}
			start[e>>48+1]++
		}
	}
	return func(row int) []tally { return all[start[row]:start[row+1]] }
}

// sketch estimates a number of distinct values to about 13% (HyperLogLog).
type sketch [64]uint8

func (s *sketch) add(digest uint32) {
	h := mix(uint64(digest) + 1)
	s[h&63] = max(s[h&63], uint8(bits.LeadingZeros64(h|63)+1))
}

func (s *sketch) merge(other []byte) {
	for i, r := range other {
		s[i] = max(s[i], r)
	}
}

func (s *sketch) estimate() uint32 {
	const m = float64(len(s))
	var sum, empty float64
	for _, r := range s {
		sum += math.Ldexp(1, -int(r))
		if r == 0 {
			empty++
		}
	}
	e := 0.709 * m * m / sum
	if e < 2.5*m && empty > 0 {
		e = m * math.Log(m/empty)
	}
	return uint32(min(e+0.5, math.MaxInt32))
}
