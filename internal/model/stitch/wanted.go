package stitch

import "math/bits"

// wanted is the parents that fragments wait for: their keys, and the hashes of their traces. The latest are
// in maps. The others are in filters, which may have any hash by chance, but lose none until it is out of Reach.
type wanted struct {
	latest, before map[uint64]struct{}
	most           int      // in a map
	hints          []uint64 // a bit for each hash in either, which spares most looks at them

	filter, filterBefore Filter
	filterWords          int
	filterSince          int64 // when filterBefore got its last hash, at the latest
}

// newWanted returns one that takes about so many bytes.
func newWanted(bytes int64) wanted {
	words := 1 << (bits.Len64(uint64(max(bytes/32, 64))) - 1)
	return wanted{latest: map[uint64]struct{}{}, most: words / 2, hints: make([]uint64, words/16), filterWords: words}
}

// Want notes that a fragment waits for the span with that key.
func (w *wanted) Want(trace uint64, key Key) {
	if len(w.latest) >= w.most {
		for hash := range w.before {
			if w.filter == nil {
				w.filter = make(Filter, w.filterWords)
			}
			w.filter.add(hash)
		}
		w.latest, w.before = map[uint64]struct{}{}, w.latest
		clear(w.hints)
		for hash := range w.before {
			w.hint(hash)
		}
	}
	w.latest[trace], w.latest[uint64(key)] = struct{}{}, struct{}{}
	w.hint(trace)
	w.hint(uint64(key))
}

// age drops the older filter once no parent that it has could be joined any more.
func (w *wanted) age(now int64) {
	if now-w.filterSince > int64(Reach)*4/3 {
		w.filter, w.filterBefore, w.filterSince = nil, w.filter, now
	}
}

func (w *wanted) hintsOf(hash uint64) *uint64 { return &w.hints[hash>>22&uint64(len(w.hints)-1)] }

func (w *wanted) hint(hash uint64) { *w.hintsOf(hash) |= 1 << (hash >> 16 % 64) }

// Wanted reports whether one of the latest fragments waits for a key, or for any span of the trace with that hash.
func (w *wanted) Wanted(keyOrTrace uint64) bool {
	if *w.hintsOf(keyOrTrace)>>(keyOrTrace>>16%64)&1 == 0 {
		return false
	}
	_, ok := w.latest[keyOrTrace]
	if !ok {
		_, ok = w.before[keyOrTrace]
	}
	return ok
}

// MayBeWanted is Wanted for the earlier fragments. It also says yes to some others, the more the fuller the memory is.
func (w *wanted) MayBeWanted(keyOrTrace uint64) bool {
	return w.filter.Has(keyOrTrace) || w.filterBefore.Has(keyOrTrace)
}
