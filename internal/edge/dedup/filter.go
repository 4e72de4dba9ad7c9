package dedup

import (
	"math/bits"
	"slices"
)

// Under overload nearly every span is late, and is looked for in more blocks than the cache holds. Nearly all of those are
// new. So a block that is written, or that leaves the cache, gets a filter. That is an eighth of its size, and can tell so without a read.
const (
	mostFilterBytes = 64 << 20
	placeBits       = 9
)

// Allow bounds the memory of the blocks and filters that are kept for late spans. With more than they can use, it changes nothing.
func (x *Index) Allow(bytes int64) {
	blocks := min(max(bytes*2/5/blockBytes, 2*blocksTogether), cachedBlocks)
	x.filters.limit(min(bytes-blocks*blockBytes, mostFilterBytes))
	x.cache.Resize(int(blocks))
}

// filter has the low 16 bits of a block's hashes, in buckets by their place in its range. It matches about one other hash in 12,000.
type filter struct {
	first  uint64
	shift  int
	starts [1<<placeBits + 1]uint16 // of each bucket in lows
	lows   []uint16
	used   bool // since the last SetFiles
}

func newFilter(l list) *filter {
	f := &filter{first: l.hashes[0], lows: make([]uint16, len(l.hashes)), used: true}
	f.shift = max(bits.Len64(l.hashes[len(l.hashes)-1]-f.first)-placeBits, 0)
	for i, hash := range l.hashes {
		f.lows[i] = uint16(hash)
		f.starts[f.bucket(hash)+1]++
	}
	for i := range 1 << placeBits {
		f.starts[i+1] += f.starts[i]
	}
	return f
}

func (f *filter) bucket(hash uint64) uint64 { return min((hash-f.first)>>f.shift, 1<<placeBits-1) }

func (f *filter) mayHave(hash uint64) bool {
	f.used = true
	b := f.bucket(hash)
	return slices.Contains(f.lows[f.starts[b]:f.starts[b+1]], uint16(hash))
}

func (f *filter) bytes() int64 { return int64(2 * (len(f.starts) + len(f.lows))) }

// filters has those of an Index.
type filters struct {
	of          []*block
	bytes, most int64
}

// add makes a block's filter, if there is room. Look-ups go through the blocks in turn, so to replace the oldest would keep none for long enough.
func (fs *filters) add(b *block, l list) {
	if b.filter == nil && fs.bytes < fs.most {
		b.filter = newFilter(l)
		fs.of, fs.bytes = append(fs.of, b), fs.bytes+b.filter.bytes()
	}
}

// limit sets the bound, and forgets the oldest filters that add would not have made under it.
func (fs *filters) limit(most int64) {
	for fs.most = most; len(fs.of) > 0 && fs.bytes-fs.of[0].filter.bytes() >= most; fs.of = fs.of[1:] {
		fs.bytes, fs.of[0].filter = fs.bytes-fs.of[0].filter.bytes(), nil
	}
}

// prune forgets those that were not used since its last call.
func (fs *filters) prune() {
	fs.of = slices.DeleteFunc(fs.of, func(b *block) bool {
		unused := !b.filter.used
		if b.filter.used = false; unused {
			fs.bytes, b.filter = fs.bytes-b.filter.bytes(), nil
		}
		return unused
	})
}
