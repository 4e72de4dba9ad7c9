package stitch

import "math/bits"

// Filter is a Bloom filter with three bits in one word for each hash. A nil one is empty.
type Filter []uint64

// FilterOf returns a filter of the keys of some ends. It has about one in 100 other keys too.
func FilterOf(lists ...[]End) Filter {
	n := 0
	for _, ends := range lists {
		n += len(ends)
	}
	f := make(Filter, 1<<bits.Len(uint(n/5)))
	for _, ends := range lists {
		for _, e := range ends {
			f.add(uint64(e.Key))
		}
	}
	return f
}

func (f Filter) place(hash uint64) (word *uint64, mask uint64) {
	hash = Mix(hash) // a key's bits are not all its own
	return &f[hash>>18&uint64(len(f)-1)], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

func (f Filter) add(hash uint64) {
	word, mask := f.place(hash)
	*word |= mask
}

// Has reports whether a hash may have been added.
func (f Filter) Has(hash uint64) bool {
	if f == nil {
		return false
	}
	word, mask := f.place(hash)
	return *word&mask == mask
}
