// Package stacks is the model of CPU profiles. Per service, window, type and
// version it keeps one merged call tree. Thin branches are folded into their
// ancestors, and what each function spent in them is kept beside the tree, so
// pruning changes no function's self or total time.
//
//	Compact, ParseFolded  ->  Table.Add  ->  AppendPartial, Merge  ->  Encode  ->  Decode  ->  Merger
//	       intake               shard              the seal             model file        center
//
// docs/formats/stacks.md describes the bytes.
package stacks

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"tracefold/internal/codec"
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
	Nanos    uint64 // exact
	tree
}

// Key tells a service's series apart.
type Key struct {
	Window  int64
	Type    string // CPU or Wall
	Version string // the version label, or empty, or OtherVersions
}

func (k Key) compare(o Key) int {
	return cmp.Or(cmp.Compare(k.Window, o.Window), cmp.Compare(k.Type, o.Type), cmp.Compare(k.Version, o.Version))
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

// sum merges one or more series, and gives the result the key of the first. It
// changes none of them, and their order does not matter.
func sum(all []*Series) *Series {
	if len(all) == 1 {
		return all[0]
	}
	a, b := sum(all[:len(all)/2]), sum(all[len(all)/2:])
	return &Series{a.Key, a.Profiles + b.Profiles, a.Samples + b.Samples, a.Nanos + b.Nanos, mergeTrees(&a.tree, &b.tree)}
}

func appendKey(dst []byte, k Key) []byte {
	dst = append(binary.AppendVarint(dst, k.Window), byte(typeIndex(k.Type)))
	return codec.AppendBytes(dst, k.Version)
}

func readKey(r *codec.Reader) Key {
	return Key{r.Varint(), typeNames[r.Byte()&1], r.Text()}
}

// AppendSeries appends s with its key, in a form that loses nothing and is quick
// to read. It has no version or checksum: the format that holds it has both.
func AppendSeries(dst []byte, s *Series) []byte {
	return codec.AppendBytes(appendKey(dst, s.Key), pack(s))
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

// The low bits of a stored node's first number.
const (
	hasSelf = 1 << iota
	hasCut
	nodeFlagBits = iota
)

// maxPart is the most bytes that a series of maxNodes and maxNames can take.
const maxPart = 96 << 20

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// pack returns s without its key, in the form that segments, tables and partial
// models hold. It is made for speed; Encode's form is made for size.
func pack(s *Series) []byte {
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	part := appendPart((*buf)[:0], s)
	*buf = slices.Grow(part, s2.MaxEncodedLen(len(part)))
	return bytes.Clone(s2.Encode((*buf)[len(part):cap(*buf)], part))
}

func unpack(key Key, packed []byte) (*Series, error) {
	if n, err := s2.DecodedLen(packed); err != nil || n > maxPart {
		return nil, fmt.Errorf("%w: a profile's length", codec.ErrCorrupt)
	}
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	part, err := s2.Decode((*buf)[:cap(*buf)], packed)
	if err != nil {
		return nil, err
	}
	*buf = part
	return readPart(key, part)
}

func appendPart(dst []byte, s *Series) []byte {
	unit := s.unit()
	for _, v := range [...]uint64{s.Profiles, s.Samples, s.Nanos, s.slack, unit} {
		dst = binary.AppendUvarint(dst, v)
	}
	dst = text.AppendPlain(dst, s.names)
	dst = binary.AppendUvarint(dst, uint64(len(s.folded)))
	for _, f := range s.folded {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, f.self/unit), f.total/unit)
	}
	dst = binary.AppendUvarint(dst, uint64(len(s.nodes)))
	next := uint32(0) // the depth of a first child
	for _, n := range s.nodes {
		head := uint64(next-n.depth) << nodeFlagBits
		if n.self > 0 {
			head |= hasSelf
		}
		if n.cut > 0 {
			head |= hasCut
		}
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, head), uint64(n.fn))
		if n.self > 0 {
			dst = binary.AppendUvarint(dst, n.self/unit)
		}
		if n.cut > 0 {
			dst = binary.AppendUvarint(dst, n.cut/unit)
		}
		next = n.depth + 1
	}
	return dst
}

// readPart decodes what appendPart wrote.
func readPart(key Key, part []byte) (*Series, error) {
	r := codec.NewReader(part)
	s := &Series{Key: key, Profiles: r.Uvarint(), Samples: r.Uvarint(), Nanos: r.Uvarint()}
	s.slack = r.Uvarint()
	unit := r.Uvarint()
	s.names = text.ReadPlain(r)
	if n := r.Count(); n > 0 {
		s.folded = make([]times, n)
	}
	for i := range s.folded {
		s.folded[i] = times{r.Uvarint() * unit, r.Uvarint() * unit}
	}
	s.nodes = make([]node, r.Count())
	next := uint32(0)
	for i := range s.nodes {
		n, head := &s.nodes[i], r.Uvarint()
		n.depth, n.fn = next-uint32(head>>nodeFlagBits), uint32(r.Uvarint())
		if head&hasSelf != 0 {
			n.self = r.Uvarint() * unit
		}
		if head&hasCut != 0 {
			n.cut = r.Uvarint() * unit
		}
		next = n.depth + 1
	}
	if r.Len() > 0 || !s.valid(s.Nanos) {
		r.Fail("a profile's call tree")
	}
	return s, r.Err()
}
