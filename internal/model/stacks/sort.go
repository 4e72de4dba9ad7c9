package stacks

import (
	"encoding/binary"
	"math/rand/v2"
)

// keyed is a sequence that is being sorted, and the word of it that is being compared.
type keyed struct {
	word uint64
	item int32
}

// wordFunc returns a word of a sequence. It is 0 past the end, and only there.
type wordFunc func(item int32, at int) uint64

// sortSequences sorts sequences by Bentley and Sedgewick's multikey quicksort.
// Names and stacks share long prefixes, which it reads once where a comparison
// sort would read them at each comparison.
func sortSequences(items []keyed, word wordFunc) {
	loadWords(items, 0, word)
	sortFrom(items, 0, word)
}

func loadWords(items []keyed, at int, word wordFunc) {
	for i := range items {
		items[i].word = word(items[i].item, at)
	}
}

// sortFrom sorts items that are equal before the at-th word, which they hold.
func sortFrom(items []keyed, at int, word wordFunc) {
	for len(items) > 1 {
		pivot := items[len(items)/2].word
		if len(items) > 32 {
			pivot = items[rand.IntN(len(items))].word // so that no input is slow
		}
		less := partition(items, pivot)
		equal := less + partition(items[less:], pivot+1)
		sortFrom(items[:less], at, word)
		sortFrom(items[equal:], at, word)
		if items, at = items[less:equal], at+1; pivot == 0 || len(items) < 2 {
			return
		}
		loadWords(items, at, word)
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

// nameWord is seven bytes of a name, and how many of them are there.
func nameWord(name string, at int) uint64 {
	if at *= 7; at+8 <= len(name) {
		return binary.BigEndian.Uint64([]byte(name[at:at+8]))&^0xff | 7
	}
	var b [8]byte
	b[7] = byte(copy(b[:], name[min(at, len(name)):]))
	return binary.BigEndian.Uint64(b[:])
}

// stackWord is two frames of a stack.
func stackWord(frames []uint32, at int) (word uint64) {
	if at *= 2; at < len(frames) {
		word = uint64(frames[at]+1) << 32
	}
	if at+1 < len(frames) {
		word |= uint64(frames[at+1] + 1)
	}
	return word
}
