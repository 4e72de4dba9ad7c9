package sums

import (
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
)

// Settling looks up each end several times, by its key and by its group. Among a million ends, each look-up would miss the cache.
// But ends bear on each other only through those two, and most have only a few such relatives. So a step settles a few families at a time.

// fewEnds is how many ends are settled at once, unless one family has more. Their tables fit a core's own cache.
const fewEnds = 256

// families returns all the ends, in lists of at least so many but for the last. Those that bear on each other are in one list, in their given order.
func families(ends []*end, atLeast int) (lists [][]*end) {
	firsts := firstRelatives(ends)
	// Each family goes to the list that is open when its first end comes.
	sizes := make([]int32, len(ends))
	for _, first := range firsts {
		sizes[first]++
	}
	next, listOf, taken := []int32{0}, sizes, int32(0) // next is by list: where its next end goes
	for i, size := range sizes {
		if size > 0 && int(taken-next[len(next)-1]) >= atLeast {
			next = append(next, taken)
		}
		listOf[i], taken = int32(len(next)-1), taken+size
	}
	sorted := make([]*end, len(ends))
	for i, first := range firsts {
		at := &next[listOf[first]]
		sorted[*at] = ends[i]
		*at++
	}
	from := int32(0)
	for _, to := range next {
		lists, from = append(lists, sorted[from:to]), to
	}
	return lists
}

// firstRelatives returns, for each end, the place of the first in its family. The ends must be in the order of compareEnds.
// Those with claims all have one key, so they are in one family with whatever their parents bear on.
func firstRelatives(ends []*end) []int32 {
	const ahead = 16
	firsts, keys := make([]int32, len(ends)), make([]stitch.Key, len(ends))
	for i, e := range ends {
		if firsts[i], keys[i] = int32(i), e.key; i > 0 && e.id() == ends[i-1].id() {
			firsts[i] = firsts[i-1]
		}
	}
	find := func(i int32) int32 {
		for firsts[i] != i {
			firsts[i], i = firsts[firsts[i]], firsts[firsts[i]]
		}
		return i
	}
	var byKey reuse.Numbers
	byKey.Reset(len(ends) / 2)
	for i, key := range keys {
		byKey.Prefetch(uint64(keys[min(i+ahead, len(keys)-1)]))
		own, other := find(int32(i)), find(int32(byKey.Add(uint64(key), uint32(i)+1))-1)
		firsts[max(own, other)] = min(own, other)
	}
	for i := range firsts {
		firsts[i] = firsts[firsts[i]] // which comes earlier, and so is final
	}
	return firsts
}

// emptied returns an empty map, in the memory of another unless that is large: emptying it would then cost by its size each time.
func emptied[K comparable, V any](m map[K]V) map[K]V {
	if m == nil || len(m) > 8*fewEnds {
		return map[K]V{}
	}
	clear(m)
	return m
}
