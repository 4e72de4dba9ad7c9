package dedup

import (
	"encoding/binary"
	"math/bits"
	"sort"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

var blockFormat = codec.Format{Name: "fingerprint block", Magic: "TFFB", Version: 2, Oldest: 1}

const (
	blockEntries = 2048
	// BytesEach is the most that a fingerprint takes in a file that has some hundreds.
	BytesEach = 10
)

// block locates the fingerprints of one group, from the hash first up to the next block's.
type block struct {
	first  uint64
	offset int64
	size   int
	filter *filter // of its hashes, if an Index has made or read the block lately
}

// blocksOf returns the range of a run's blocks that may have a hash. It is several if a block ends with the hash that begins the next.
func blocksOf(run []block, hash uint64) (from, to int) {
	to = sort.Search(len(run), func(i int) bool { return run[i].first > hash })
	for from = max(to-1, 0); from > 0 && run[from].first == hash; {
		from--
	}
	return from, to
}

// inRun reports whether a run of blocks has fp. It calls load for those that may.
func inRun(run []block, fp span.Fingerprint, load func(i int) (list, error)) (bool, error) {
	from, to := blocksOf(run, fp.Hash)
	for i := to - 1; i >= from; i-- {
		if l, err := load(i); err != nil || l.has(fp) {
			return err == nil, err
		}
	}
	return false, nil
}

// list is some fingerprints, in order of their hashes. Those of a legacy File have no checks.
type list struct {
	hashes []uint64
	checks []uint16
}

// search returns the place of the first hash that is not below one. It starts from a guess, as hashes are spread evenly.
func (l list) search(hash uint64) int {
	if len(l.hashes) == 0 || hash <= l.hashes[0] {
		return 0
	}
	first, last := l.hashes[0], l.hashes[len(l.hashes)-1]
	if hash > last {
		return len(l.hashes)
	}
	hi, lo := bits.Mul64(hash-first, uint64(len(l.hashes)-1))
	i, _ := bits.Div64(hi, lo, last-first)
	for l.hashes[i] >= hash {
		i--
	}
	for l.hashes[i] < hash {
		i++
	}
	return int(i)
}

func (l list) has(fp span.Fingerprint) bool {
	for i := l.search(fp.Hash); i < len(l.hashes) && l.hashes[i] == fp.Hash; i++ {
		if l.checks == nil || l.checks[i] == fp.Check {
			return true
		}
	}
	return false
}

// appendBlock writes the gaps between sorted hashes, each in as many bits as the widest needs, and then the checks.
func appendBlock(dst []byte, fps []span.Fingerprint) []byte {
	var all uint64
	for i := 1; i < len(fps); i++ {
		all |= fps[i].Hash - fps[i-1].Hash
	}
	width := bits.Len64(all)
	dst = append(binary.AppendUvarint(dst, uint64(len(fps))), byte(width))
	var word uint64
	used := 0
	for i := 1; i < len(fps); i++ {
		gap := fps[i].Hash - fps[i-1].Hash
		word |= gap << used
		if used += width; used >= 64 {
			dst = binary.LittleEndian.AppendUint64(dst, word)
			used -= 64
			word = gap >> (width - used)
		}
	}
	dst = binary.LittleEndian.AppendUint64(dst, word)
	for _, fp := range fps {
		dst = binary.LittleEndian.AppendUint16(dst, fp.Check)
	}
	return dst
}

func decodeBlock(b []byte, first uint64) (l list, _ error) {
	body, err := blockFormat.Unwrap(b)
	if err != nil {
		return l, err
	}
	r := codec.NewReader(body)
	n, width := r.Uvarint(), int(r.Byte())
	if n == 0 || n > blockEntries || width > 64 {
		r.Fail("bad fingerprint block header")
		return l, r.Err()
	}
	l.hashes = append(make([]uint64, 0, n), first)
	word, used := r.Uint64(), 0
	for range n - 1 {
		gap := word >> used
		if used += width; used >= 64 {
			word = r.Uint64()
			used -= 64
			gap |= word << (width - used)
		}
		first += gap & (1<<width - 1)
		l.hashes = append(l.hashes, first)
	}
	if codec.VersionOf(b) > 1 {
		l.checks = make([]uint16, n)
		for i := range l.checks {
			l.checks[i] = uint16(r.Byte()) | uint16(r.Byte())<<8
		}
	}
	return l, r.Err()
}
