package names

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// Ref identifies an operation without its name, with enough to fold it.
type Ref struct {
	Hash, Template, Service uint64
	Kind                    span.Kind
}

const hasTemplate = 0x80

// Append appends the reference for ReadRef.
func (f Ref) Append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, f.Hash), f.Service)
	if f.Template == f.Hash {
		return append(dst, byte(f.Kind))
	}
	return binary.LittleEndian.AppendUint64(append(dst, byte(f.Kind)|hasTemplate), f.Template)
}

// ReadRef reads what Ref.Append wrote.
func ReadRef(r *codec.Reader) Ref {
	f := Ref{Hash: r.Uint64(), Service: r.Uint64()}
	b := r.Byte()
	f.Template, f.Kind = f.Hash, readKind(r, b&^hasTemplate)
	if b&hasTemplate != 0 {
		f.Template = r.Uint64()
	}
	return f
}

func readKind(r *codec.Reader, b byte) span.Kind {
	if int(b) >= Kinds {
		r.Fail("unknown span kind")
		return 0
	}
	return span.Kind(b)
}

// Fold says under which name each operation of one service is counted.
type Fold struct {
	Level Level
	Kept  []uint64      // at Overflow, the sorted hashes of the templates that keep a row
	Other [Kinds]uint64 // and the hash of each kind's overflow row
}

// Apply returns the hash of the operation that f's service counts ref under.
func (f *Fold) Apply(ref Ref) uint64 {
	if f.Level == Exact {
		return ref.Hash
	}
	if _, kept := slices.BinarySearch(f.Kept, ref.Template); kept || f.Level == Templates {
		return ref.Template
	}
	return f.Other[ref.Kind]
}

// Append appends the fold for ReadFold.
func (f *Fold) Append(dst []byte) []byte {
	dst = append(dst, byte(f.Level))
	if f.Level < Overflow {
		return dst
	}
	dst = binary.AppendUvarint(dst, uint64(len(f.Kept)))
	for _, hash := range slices.Concat(f.Kept, f.Other[:]) {
		dst = binary.LittleEndian.AppendUint64(dst, hash)
	}
	return dst
}

// ReadFold reads what Fold.Append wrote.
func ReadFold(r *codec.Reader) Fold {
	f := Fold{Level: min(Level(r.Byte()), Overflow)}
	if f.Level == Overflow {
		for range r.Count() {
			f.Kept = append(f.Kept, r.Uint64())
		}
		for kind := range f.Other {
			f.Other[kind] = r.Uint64()
		}
	}
	return f
}

// Counted is an operation and its number of spans.
type Counted struct {
	*span.Op
	Count uint64
}

// Service is one service's names, merged from all shards.
type Service struct {
	Name  string
	level Level
	ops   map[uint64]Counted
}

// Merge adds what Table.AppendService wrote.
func (s *Service) Merge(r *codec.Reader) {
	if s.ops == nil {
		s.ops = map[uint64]Counted{}
	}
	s.level = max(s.level, min(Level(r.Byte()), Overflow))
	for range r.Count() {
		hash, name, kind := r.Uint64(), r.Bytes(), readKind(r, r.Byte())
		c := s.ops[hash]
		if c.Op == nil {
			c.Op = span.NewOp(s.Name, string(name), kind)
			if c.Hash != hash {
				r.Fail("a name that does not match its hash")
			}
		}
		s.ops[hash] = Counted{c.Op, c.Count + r.Uvarint()}
	}
}

// overflowRows is how many names keep their rows beside the overflow row.
const overflowRows = 1024

// Folded is a service's names under one Fold.
type Folded struct {
	Fold
	Ops    []Counted      // in order of name and kind
	places map[uint64]int // by the hash that shards sent
}

// Place returns the place in Ops of an operation that a shard sent, or -1.
func (f *Folded) Place(hash uint64) int {
	if place, ok := f.places[hash]; ok {
		return place
	}
	return -1
}

// Fold returns the least folding that leaves at most limit names, and that no shard has gone past.
func (s *Service) Fold(limit int) Fold {
	if s.level == Exact && len(s.ops) <= limit {
		return Fold{}
	}
	templates := map[uint64]uint64{}
	for _, op := range s.ops {
		templates[templateOf(op.Op).Hash] += op.Count
	}
	if s.level < Overflow && len(templates) <= limit {
		return Fold{Level: Templates}
	}
	busiest := slices.SortedFunc(maps.Keys(templates), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(templates[b], templates[a]), cmp.Compare(a, b))
	})
	f := Fold{Level: Overflow, Kept: busiest[:min(len(busiest), limit, overflowRows)]}
	slices.Sort(f.Kept)
	for kind := range f.Other {
		f.Other[kind] = span.NewOp(s.Name, OtherOperations, span.Kind(kind)).Hash
	}
	return f
}

// Apply folds the service's names.
func (s *Service) Apply(f Fold) *Folded {
	type sent struct {
		Counted
		hash uint64
	}
	all := make([]sent, 0, len(s.ops))
	for hash, c := range s.ops {
		if f.Level > Exact {
			c.Op = templateOf(c.Op)
			if f.Apply(Ref{Template: c.Hash, Kind: c.Kind}) != c.Hash {
				c.Op = span.NewOp(s.Name, OtherOperations, c.Kind)
			}
		}
		all = append(all, sent{c, hash})
	}
	slices.SortFunc(all, func(a, b sent) int { return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind)) })
	out := &Folded{Fold: f, places: make(map[uint64]int, len(all))}
	for _, op := range all {
		if n := len(out.Ops); n > 0 && out.Ops[n-1].Hash == op.Hash {
			out.Ops[n-1].Count += op.Count
		} else {
			out.Ops = append(out.Ops, op.Counted)
		}
		out.places[op.hash] = len(out.Ops) - 1
	}
	return out
}
