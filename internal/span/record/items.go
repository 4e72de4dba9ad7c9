package record

import (
	"encoding/binary"
	"fmt"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
)

type itemKind uint8

const (
	ofSpans itemKind = iota
	ofProfiles
	ofDigests
	itemKinds
)

// items is traces, profiles or digests. Each is a key of 16 bytes, a length and a body.
type items struct {
	data  []byte
	ends  [Partitions + 1]int // partition p is data[ends[p]:ends[p+1]]
	stage *stage              // until they are sorted
}

// stage holds items in the order they came.
type stage struct {
	data   []byte
	places []place
}

type place struct{ partition, size uint32 }

var stages reuse.Pool[stage]

const keyBytes = 16

// nextItem splits off the body of the first item of data, which is nil if it is damaged.
func nextItem(data []byte) (body, rest []byte) {
	if len(data) <= keyBytes {
		return nil, nil
	}
	return nextRecord(data[keyBytes:])
}

// nextRecord splits off the first bytes that come with their length. They start with
// an end time, and are nil if they are damaged.
func nextRecord(data []byte) (rec, rest []byte) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size < 8 || size > uint64(len(data)-n) {
		return nil, nil
	}
	end := n + int(size)
	return data[n:end:end], data[end:]
}

var errBadItem = fmt.Errorf("%w: an item is cut short", codec.ErrCorrupt)

// eachItem passes on each item with its partition.
func eachItem(data []byte, kind itemKind, fn func(partition int, item []byte)) error {
	hashed := [itemKinds]int{ofSpans: keyBytes, ofProfiles: 8, ofDigests: keyBytes}[kind] // a profile goes by its service alone
	const ahead = 2 << 10                                                                 // each item's length leads to the next, so the CPU cannot load them early by itself
	for all, asked := data, 0; len(data) > 0; {
		for ; asked < min(len(all)-len(data)+ahead, len(all)) && kind == ofSpans; asked += prefetch.LineBytes {
			prefetch.At(all, asked)
		}
		rec, rest := nextItem(data)
		if rec == nil {
			return errBadItem
		}
		fn(partitionOf(data[:hashed]), data[:len(data)-len(rest)])
		data = rest
	}
	return nil
}

// add stages some items.
func (it *items) add(data []byte, kind itemKind) error {
	if it.stage == nil {
		it.stage = stages.Get()
	}
	s := it.stage
	s.data = append(reuse.Reserve(s.data, len(data)), data...)
	return eachItem(data, kind, func(p int, item []byte) {
		s.places = append(s.places, place{uint32(p), uint32(len(item))})
		it.ends[p+1] += len(item)
	})
}

// sort orders the staged items by partition, and otherwise as they came.
func (it *items) sort() {
	s := it.stage
	if s == nil {
		return
	}
	for p := range Partitions {
		it.ends[p+1] += it.ends[p]
	}
	it.data = make([]byte, len(s.data))
	next, data := it.ends, s.data
	for _, at := range s.places {
		next[at.partition] += copy(it.data[next[at.partition]:], data[:at.size])
		data = data[at.size:]
	}
	s.data, s.places, it.stage = s.data[:0], s.places[:0], nil
	stages.Put(s)
}

func (it *items) size(parts PartitionSet) (n int) {
	for p := range Partitions {
		if parts.Has(p) {
			n += it.ends[p+1] - it.ends[p]
		}
	}
	return n
}

func (it *items) append(dst []byte, parts PartitionSet) []byte {
	for p := range Partitions {
		if parts.Has(p) {
			dst = append(dst, it.data[it.ends[p]:it.ends[p+1]]...)
		}
	}
	return dst
}
