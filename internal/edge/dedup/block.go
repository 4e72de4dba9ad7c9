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

// inRun reports whether a run of blocks has fp. It calls load for those that may.
func inRun(run []block, fp span.Fingerprint, load func(i int) (list, error)) (bool, error) {
	for i := sort.Search(len(run), func(i int) bool { return run[i].first > fp.Hash }) - 1; i >= 0; i-- {
		l, err := load(i)
		if err != nil || l.has(fp) {
			return err == nil, err
		}
		if run[i].first != fp.Hash { // else the block before may end with that hash
			break
		}
	}
	return false, nil
}

// list is some fingerprints, in order of their hashes. Those of a legacy File have no checks.
type list struct {
	hashes []uint64
	checks []uint16
}

// has searches from a guess, as hashes are spread evenly.
func (l list) has(fp span.Fingerprint) bool {
	if len(l.hashes) == 0 {
		return false
	}
	first, last := l.hashes[0], l.hashes[len(l.hashes)-1]
	if fp.Hash < first || fp.Hash > last {
		return false
	}
	hi, lo := bits.Mul64(fp.Hash-first, uint64(len(l.hashes)-1))
	i, _ := bits.Div64(hi, lo, max(last-first, 1))
	for i > 0 && l.hashes[i] >= fp.Hash {
		i--
	}
	for ; i < uint64(len(l.hashes)) && l.hashes[i] <= fp.Hash; i++ {
		if l.hashes[i] == fp.Hash && (l.checks == nil || l.checks[i] == fp.Check) {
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
