package dedup

import (
	"maps"
	"math/bits"
	"slices"
)

// Under overload nearly every span is late, and is looked for in more blocks than the cache holds. Nearly all of those are
// new. So a block that leaves the cache leaves a filter, an eighth of its size, which can tell that without reading it again.
const (
	mostFilterBytes = 64 << 20
	placeBits       = 9
)

// Allow bounds the memory of the blocks and filters that are kept for late spans. With more than they can use, it changes nothing.
func (x *Index) Allow(bytes int64) {
	blocks := min(max(bytes*2/5/blockBytes, 2*blocksTogether), cachedBlocks)
	x.filters.most = min(bytes-blocks*blockBytes, mostFilterBytes)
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
	of          map[*block]*filter
	bytes, most int64
}

// add makes a block's filter, if there is room. Look-ups go through the blocks in turn, so to replace the oldest would keep none for long enough.
func (fs *filters) add(b *block, l list) {
	if fs.of == nil {
		fs.of = map[*block]*filter{}
	}
	if fs.of[b] == nil && fs.bytes < fs.most {
		fs.of[b] = newFilter(l)
		fs.bytes += fs.of[b].bytes()
	}
}

// prune forgets those that were not used since its last call.
func (fs *filters) prune() {
	maps.DeleteFunc(fs.of, func(_ *block, f *filter) bool {
		unused := !f.used
		if f.used = false; unused {
			fs.bytes -= f.bytes()
		}
		return unused
	})
}
