package dedup

import "math/bits"

// filter is a Bloom filter of hashes, in which each hash sets two bits in each word of one bucket. It takes two
// bytes a hash, and is wrong about one absent hash in 750. A nil filter may have any hash.
type filter []bucket

type bucket [4]uint64

func newFilter(hashes int) filter { return make(filter, (hashes+15)/16) }

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// spread mixes a hash, as those of one block have their top bits in common.
func spread(hash uint64) uint64 { return fold(hash, 0x9e3779b97f4a7c15) }

func (f filter) bucketOf(hash uint64) int {
	at, _ := bits.Mul64(spread(hash), uint64(len(f)))
	return int(at)
}

// place returns a hash's bucket, and twelve bits for each word of that.
func (f filter) place(hash uint64) (*bucket, uint64) {
	return &f[f.bucketOf(hash)], fold(spread(hash), 0xd6e8feb86659fd93)
}

func twoBits(x uint64) uint64 { return 1<<(x&63) | 1<<(x>>6&63) }

func (f filter) add(hash uint64) {
	b, x := f.place(hash)
	b[0], b[1], b[2], b[3] = b[0]|twoBits(x), b[1]|twoBits(x>>12), b[2]|twoBits(x>>24), b[3]|twoBits(x>>36)
}

func (f filter) mayHave(hash uint64) bool {
	if f == nil {
		return true
	}
	b, x := f.place(hash)
	return twoBits(x)&^b[0]|twoBits(x>>12)&^b[1]|twoBits(x>>24)&^b[2]|twoBits(x>>36)&^b[3] == 0
}

// bytes includes what the filter keeps alive.
func (f filter) bytes() int64 { return 32*int64(len(f)) + 64 }

// filters bounds the memory of an Index's filters. It drops the oldest, which costs reads and changes no verdict.
type filters struct {
	limit, bytes int64
	missed       int64     // those that had to be made again lately, as in a flood of late spans. They add to the limit
	kept         []*filter // the oldest first
}

// keep counts a filter that has just been made.
func (all *filters) keep(f *filter) {
	all.kept, all.bytes = append(all.kept, f), all.bytes+f.bytes()
	for ; all.bytes > all.limit+all.missed; all.kept = all.kept[1:] {
		all.bytes -= all.kept[0].bytes()
		*all.kept[0], all.kept[0] = nil, nil
	}
}

// traceFilter has the traces of one run.
type traceFilter struct {
	filter
	matches bool // the trace that its file was last asked about
}
