// Package dedup is the duplicate index: the fingerprints of everything that a
// shard has counted, in memory for windows that are not yet committed and in
// immutable files for those that are.
//
// Fingerprints are grouped by the span's own end time. A resend has the end
// time of its original, so fresh spans fall in groups that old files lack and
// cost no read.
package dedup

// Group is a bucket of end times. Buckets are 4.3 s wide and repeat every 73
// minutes, so that wild clocks cannot multiply them.
type Group uint16

const (
	timeGroups = 1024
	// Profiles is the group of all profiles, whose identity need not fix their time.
	Profiles Group = timeGroups
	groups         = timeGroups + 1
)

// GroupOf returns the group of a span with the given uncorrected end time.
func GroupOf(end int64) Group { return Group(uint64(end) >> 32 % timeGroups) }

// set holds the fingerprints of one window.
type set struct {
	tables [groups]table
	n      int
}

// table is an open-addressed set of non-zero values. The home slot is the
// value's top bits and probes never wrap, so slots are nearly in sorted order.
type table struct {
	slots []uint64
	shift uint8
	n     int
}

// find returns the slot that holds fp, or the one where it belongs, which may
// be just past the end.
func (t *table) find(fp uint64) (slot int, found bool) {
	for slot = int(fp >> t.shift); slot < len(t.slots) && t.slots[slot] != 0; slot++ {
		if t.slots[slot] == fp {
			return slot, true
		}
	}
	return slot, false
}

func (t *table) has(fp uint64) bool {
	if t.n == 0 {
		return false
	}
	_, found := t.find(fp)
	return found
}

// add reports whether fp was new.
func (t *table) add(fp uint64) bool {
	if t.n >= len(t.slots)/4*3 {
		t.grow()
	}
	slot, found := t.find(fp)
	if found {
		return false
	}
	if slot == len(t.slots) {
		t.slots = append(t.slots, 0)
	}
	t.slots[slot] = fp
	t.n++
	return true
}

func (t *table) grow() {
	old, bits := t.slots, uint8(4)
	if old != nil {
		bits = 64 - t.shift + 1
	}
	const overflow = 256 // room for probes past the end, to spare a copy
	*t = table{slots: make([]uint64, 1<<bits, 1<<bits+overflow), shift: 64 - bits}
	for _, fp := range old {
		if fp != 0 {
			t.add(fp)
		}
	}
}

// appendSorted appends the values in rising order.
func (t *table) appendSorted(dst []uint64) []uint64 {
	start := len(dst)
	for _, fp := range t.slots {
		if fp == 0 {
			continue
		}
		i := len(dst)
		dst = append(dst, fp)
		for ; i > start && dst[i-1] > fp; i-- {
			dst[i] = dst[i-1]
		}
		dst[i] = fp
	}
	return dst
}
