// Package stacks is the model of CPU profiles. Per service, window, type and
// version it keeps one merged call tree. Thin branches are folded into their
// ancestors, and what each function spent in them is kept beside the tree, so
// pruning changes no function's self or total time.
//
//	Compact, ParseFolded  ->  Table.Add, Prepare  ->  AppendPartial, Merge  ->  Encode  ->  Decode  ->  Merger
//	       intake                   shard                   the seal             model file        center
//
// docs/internals/formats/stacks.md describes the bytes.
package stacks

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"sync"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/text"
)

// The types of time that a profile can measure.
const (
	CPU  = "cpu"
	Wall = "wall"
)

// Series is the merged profiles of one service in one window.
type Series struct {
	Key
	Profiles uint64 // how many were merged
	Samples  uint64 // exact
	Nanos    uint64 // exact. It is the total of the tree; see Time
	tree
}

// Time returns the series' nanoseconds.
func (s *Series) Time() uint64 {
	if s.Part == SamplesOnly {
		return 0
	}
	return s.Nanos
}

// Part says what a series has of its profiles. Most profiles' samples are all of one length, so one tree gives both them and the time.
// Any other profile is in two series, as one whose idle samples have no time is.
type Part uint8

// The parts.
const (
	Both Part = iota
	TimeOnly
	SamplesOnly // its tree counts a nanosecond for each
)

// Key tells a service's series apart.
type Key struct {
	Window  int64
	Type    string // CPU or Wall
	Version string // the version label, or empty, or OtherVersions
	Part    Part
}

func (k Key) compare(o Key) int {
	return cmp.Or(cmp.Compare(k.Window, o.Window), cmp.Compare(k.Type, o.Type), cmp.Compare(k.Version, o.Version), cmp.Compare(k.Part, o.Part))
}

func (k Key) unversioned() Key { return Key{Window: k.Window, Type: k.Type} }

// typeIndex numbers the types.
func typeIndex(t string) int {
	if t == Wall {
		return 1
	}
	return 0
}

var typeNames = [2]string{CPU, Wall}

func appendKey(dst []byte, k Key) []byte {
	dst = append(binary.AppendVarint(dst, k.Window), byte(typeIndex(k.Type))|byte(k.Part)<<1)
	return codec.AppendBytes(dst, k.Version)
}

func readKey(r *codec.Reader) Key {
	window, kind := r.Varint(), r.Byte()
	return Key{window, typeNames[kind&1], r.Text(), min(Part(kind>>1), SamplesOnly)}
}

// AppendSeries appends s with its key, in a form that loses nothing and is quick
// to read. It has no version or checksum: the format that holds it has both.
func AppendSeries(dst []byte, s *Series) []byte {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	return codec.AppendBytes(appendKey(dst, s.Key), p.pack(s))
}

// ReadSeries reads what AppendSeries wrote. It returns nil if r has failed.
func ReadSeries(r *codec.Reader) *Series {
	s, err := unpack(readKey(r), r.Bytes())
	if err != nil {
		r.Fail(err.Error())
		return nil
	}
	return s
}

// A stored node's head has, from its lowest bit: two flags, how many levels it is
// above a child of the node before, and its function.
const (
	hasSelf      = 1
	hasCut       = 2
	headUp       = 2
	farUp        = 63 // the number follows among the times
	headFunction = 8
	headPadding  = 6 // lets the last head be read as a word
)

func headBytes(names int) int { return 2 + bits.Len(uint(names)>>1)/8 }

// maxNameBytes is the most that a series' list of names may take, unpacked.
const maxNameBytes = 256 << 20

// packer has the memory that packing and unpacking reuse.
type packer struct{ plain, packed []byte }

var packers = sync.Pool{New: func() any { return new(packer) }}

// pack returns s without its key. The result is valid until the packer's next call.
func (p *packer) pack(s *Series) []byte {
	p.plain = text.AppendPlain(p.plain[:0], s.names)
	p.packed = codec.AppendS2(p.packed[:0], p.plain)
	p.plain = appendTree(codec.AppendBytes(p.plain[:0], p.packed), s)
	return p.plain
}

func appendTree(dst []byte, s *Series) []byte {
	unit := s.unit()
	for _, v := range [...]uint64{s.Profiles, s.Samples, s.Nanos, s.slack, unit, uint64(len(s.folded))} {
		dst = binary.AppendUvarint(dst, v)
	}
	for _, f := range s.folded {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, f.self/unit), f.total/unit)
	}
	dst = binary.AppendUvarint(dst, uint64(len(s.nodes)))
	// Heads have one width, and times come after them all, so that no branch depends on a node's head.
	next, heads := uint32(0), len(dst) // next is the depth of a first child
	width := headBytes(len(s.names))
	dst = append(dst, make([]byte, width*len(s.nodes)+headPadding)...)
	for _, n := range s.nodes {
		up := next - n.depth
		head := uint64(n.fn)<<headFunction | uint64(min(up, farUp))<<headUp | min(n.self, 1)*hasSelf | min(n.pruned, 1)*hasCut
		binary.LittleEndian.PutUint64(dst[heads:], head)
		if up >= farUp {
			dst = binary.AppendUvarint(dst, uint64(up))
		}
		if n.self > 0 {
			dst = binary.AppendUvarint(dst, n.self/unit)
		}
		if n.pruned > 0 {
			dst = binary.AppendUvarint(dst, n.pruned/unit)
		}
		next = n.depth + 1
		heads += width
	}
	return dst
}

// unpack reads what pack wrote, into memory of the series' own.
func unpack(key Key, packed []byte) (*Series, error) {
	p := packers.Get().(*packer)
	defer packers.Put(p)
	s, r := &Series{Key: key}, codec.NewReader(packed)
	var err error
	if p.plain, err = codec.ReadS2(p.plain, r.Bytes(), maxNameBytes); err != nil {
		return nil, fmt.Errorf("a profile's names: %w", err)
	}
	plain := codec.NewReader(p.plain)
	s.names = new(text.Decoder).ReadPlain(plain)
	s.Profiles, s.Samples, s.Nanos, s.slack = r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
	unit := r.Uvarint()
	s.folded = make([]times, r.Count())
	for i := range s.folded {
		s.folded[i] = times{r.Uvarint() * unit, r.Uvarint() * unit}
	}
	readNodes(r, &s.tree, unit)
	if r.Len() > 0 || !s.valid(s.Nanos) {
		r.Fail("a profile's call tree")
	}
	return s, cmp.Or(plain.Err(), r.Err())
}

func readNodes(r *codec.Reader, t *tree, unit uint64) {
	count, width := r.Count(), headBytes(len(t.names))
	heads := r.Take(width*count + headPadding)
	if r.Err() != nil {
		return
	}
	t.nodes = make([]node, count)
	next, mask := uint32(0), uint64(1)<<(8*width)-1
	for i := range t.nodes {
		head := binary.LittleEndian.Uint64(heads[i*width:]) & mask
		n, up := node{fn: uint32(head >> headFunction)}, uint32(head>>headUp&farUp)
		if up == farUp {
			up = uint32(r.Uvarint())
		}
		if head&hasSelf != 0 {
			n.self = r.Uvarint() * unit
		}
		if head&hasCut != 0 {
			n.pruned = r.Uvarint() * unit
		}
		n.depth = next - up
		t.nodes[i], next = n, n.depth+1
	}
}
