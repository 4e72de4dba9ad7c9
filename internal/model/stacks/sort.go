package stacks

import (
	"encoding/binary"
	"math/rand/v2"
)

// keyed is the number of a name that is being sorted, and the word of it that is being compared.
type keyed struct {
	word uint64
	item uint32
}

// sortByName sorts items whose names are equal before a byte. Names share long
// prefixes, which it reads once where a comparison sort would at each comparison.
func sortByName(items []keyed, names []string, at int) {
	for differ := uint64(0); differ == 0; at += wordBytes {
		if len(items) < 2 {
			return
		}
		first := nameWord(names[items[0].item], at)
		for i := range items {
			items[i].word = nameWord(names[items[i].item], at)
			differ |= items[i].word ^ first
		}
		if differ|first == 0 {
			return
		}
	}
	sortByWord(items)
	for from, to := 0, 1; to <= len(items); to++ {
		if to < len(items) && items[to].word == items[from].word {
			continue
		}
		if to-from > 1 {
			sortByName(items[from:to], names, at)
		}
		from = to
	}
}

// sortByWord is a quicksort that sets equal words aside.
func sortByWord(items []keyed) {
	for len(items) > 8 {
		pivot := items[rand.IntN(len(items))].word
		less := partition(items, pivot)
		sortByWord(items[:less])
		items = items[less:]
		if less == 0 {
			items = items[partition(items, pivot+1):]
		}
	}
	for i, x := range items {
		for ; i > 0 && items[i-1].word > x.word; i-- {
			items[i] = items[i-1]
		}
		items[i] = x
	}
}

// partition moves the items under limit to the front, and counts them. It has
// no branch that depends on the data.
func partition(items []keyed, limit uint64) int {
	n := 0
	for i, x := range items {
		items[i], items[n] = items[n], x
		under := 0
		if x.word < limit {
			under = 1
		}
		n += under
	}
	return n
}

const wordBytes = 7

// nameWord is seven bytes of a name, and how many of them are there.
func nameWord(name string, at int) uint64 {
	if at+8 <= len(name) {
		return binary.BigEndian.Uint64([]byte(name[at:at+8]))&^0xff | wordBytes
	}
	if left := len(name) - at; left > 0 && len(name) >= 8 {
		return binary.BigEndian.Uint64([]byte(name[len(name)-8:]))<<(64-8*left) | uint64(left)
	}
	var b [8]byte
	b[7] = byte(copy(b[:], name[min(at, len(name)):]))
	return binary.BigEndian.Uint64(b[:])
}
