package sums

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"tracefold/internal/base/codec"
)

// Index says where each block of a file is.
type Index struct {
	// Dimensions is the keys in the table Rows that are not DefaultDimensions.
	Dimensions []string

	rootlessTotals bool // of version 8; see oldroots.go

	old       bool      // of version 3, which has no dimensions
	earlier   bool      // of version 3 or 4
	unblanked bool      // of a version before 7
	stored    Table     // the first table that its version lacks
	base      time.Time // rows' windows are relative to it
	names     string    // the services, sorted and joined
	nameEnds  []uint32
	offsets   []uint32 // of the blocks, by table and then service, and of the file's end
	// firsts has each table's place in offsets. A table without rows takes none, since a year's query holds a thousand indexes.
	firsts  [tables + 1]int
	wraps   []int // the offsets at which 32 bits run out again, as they do in a month's block
	partial []int // the services that one of the models that were added up may have folded away, in order
	renamed []int // those with a credential in their names, in order
}

// ReadIndex decodes the index that a file starts with.
func ReadIndex(b []byte) (*Index, error) {
	body, err := format.Unwrap(b)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(body)
	x := &Index{base: time.UnixMilli(in.Varint()).UTC(), old: codec.VersionOf(b) == 3, earlier: codec.VersionOf(b) < 5}
	x.stored = [...]Table{3: Rows, 4: Deployments, 5: Timeline, 6: ExactCalls, 7: ExactCalls, 8: Values, 9: tables}[codec.VersionOf(b)]
	x.unblanked, x.rootlessTotals = codec.VersionOf(b) < 7, codec.VersionOf(b) == 8
	if !x.old {
		for range in.Count() {
			x.Dimensions = append(x.Dimensions, string(in.Bytes()))
		}
	}
	x.nameEnds = make([]uint32, in.Count())
	var names []byte
	for i := range x.nameEnds {
		names = append(names, in.Bytes()...)
		x.nameEnds[i] = uint32(len(names))
	}
	x.names = string(names)
	x.readOffsets(in, uint64(len(b)))
	mayHaveCredentials := x.unblanked
	for in.Len() > 0 && in.Err() == nil {
		switch i := in.Uvarint(); {
		case i < uint64(x.Len()):
			x.partial = append(x.partial, int(i))
		case i == uint64(x.Len()):
			mayHaveCredentials = true
		default:
			in.Fail("a service past the end")
		}
	}
	if mayHaveCredentials {
		x.findCredentials()
	}
	return x, in.Err()
}

// readOffsets reads the sizes of the blocks, the first of which is at offset.
func (x *Index) readOffsets(in *codec.Reader, offset uint64) {
	offsets := append(make([]uint32, 0, int(x.stored)*x.Len()+1), uint32(offset))
	for t := range tables {
		start := offset
		for i := 0; t < x.stored && i < x.Len() && in.Err() == nil; i++ { // an older file lacks the last tables
			size := in.Uvarint()
			if offset += size; size > math.MaxUint32 {
				in.Fail("a block past the end")
			} else if int(offset>>32) > len(x.wraps) {
				x.wraps = append(x.wraps, len(offsets))
			}
			offsets = append(offsets, uint32(offset))
		}
		if offset == start {
			offsets = offsets[:x.firsts[t]+1]
		}
		x.firsts[t+1] = len(offsets) - 1
	}
	x.offsets = slices.Clone(offsets)
}

// Earlier reports whether the file is from before version 5, when no fragment without a parent was counted.
func (x *Index) Earlier() bool { return x.earlier }

// FlagMarks returns what to add to the Marks in a file's table GaveUp. Unknown there means a model that does not say who lost keys,
// and Nested means sums that took no flat span for nested, and gave the calls of those no durations.
func (x *Index) FlagMarks() Marks {
	if x.earlier {
		return Unknown | Nested
	}
	return 0
}

// Bytes is about the memory that x takes.
func (x *Index) Bytes() int { return len(x.names) + 4*(len(x.nameEnds)+len(x.offsets)) + 300 }

// Len is the number of services. They are numbered in order of name.
func (x *Index) Len() int { return len(x.nameEnds) }

// Service returns the name of service i.
func (x *Index) Service(i int) string {
	if i == 0 {
		return x.names[:x.nameEnds[0]]
	}
	return x.names[x.nameEnds[i-1]:x.nameEnds[i]]
}

// Find returns the number of a service.
func (x *Index) Find(service string) (int, bool) {
	i := sort.Search(x.Len(), func(i int) bool { return x.Service(i) >= service })
	return i, i < x.Len() && x.Service(i) == service
}

// Offset returns where the block of service i in a table starts. It ends where
// that of service i+1 starts, so i may be Len.
func (x *Index) Offset(t Table, i int) int64 {
	switch {
	case t < x.stored:
	case t == Rows:
		t = Operations
	case t == Timeline:
		t = Brief
	}
	return x.offset(min(x.firsts[t]+i, x.firsts[t+1]))
}

func (x *Index) offset(i int) int64 {
	return int64(sort.SearchInts(x.wraps, i+1))<<32 | int64(x.offsets[i])
}

// Start returns that of the file's first own window.
func (x *Index) Start() time.Time { return x.base }

// contents is what an index says of its file, but for the sizes of the blocks.
type contents struct {
	base       time.Time
	dimensions map[string]bool // see Index
	partial    map[string]bool // the services that Index.Has does not vouch for
}

func newContents(base time.Time) contents {
	return contents{base.Truncate(time.Millisecond), map[string]bool{}, map[string]bool{}}
}

// encodeIndex returns what ReadIndex reads. services is in order, and sizes has that of each block, by table and then by service.
func (c *contents) encodeIndex(services []string, sizes []byte) []byte {
	index := binary.AppendVarint(nil, c.base.UnixMilli())
	for _, list := range [][]string{slices.Sorted(maps.Keys(c.dimensions)), services} {
		index = binary.AppendUvarint(index, uint64(len(list)))
		for _, name := range list {
			index = codec.AppendBytes(index, name)
		}
	}
	index = append(index, sizes...)
	for i, name := range services {
		if c.partial[name] {
			index = binary.AppendUvarint(index, uint64(i))
		}
	}
	if slices.ContainsFunc(services, hasCredential) {
		index = binary.AppendUvarint(index, uint64(len(services)))
	}
	return format.Wrap(nil, index)
}
