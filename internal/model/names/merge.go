package names

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"tracefold/internal/codec"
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
	if dst = append(dst, byte(f.Level)); f.Level < Overflow {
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
		add(s.ops, span.NewOp(s.Name, r.Text(), readKind(r, r.Byte())), r.Uvarint())
	}
}

func add(ops map[uint64]Counted, op *span.Op, count uint64) {
	ops[op.Hash] = Counted{op, ops[op.Hash].Count + count}
}

// overflowRows is how many names keep their rows beside the overflow row.
const overflowRows = 1024

// Fold returns the least folding that leaves at most limit names, and that no shard has gone past.
func (s *Service) Fold(limit int) Fold {
	if s.level == Exact && len(s.ops) <= limit {
		return Fold{}
	}
	f := Fold{Level: Templates}
	ops, _ := s.Apply(&f)
	if s.level < Overflow && len(ops) <= limit {
		return f
	}
	f.Level = Overflow
	slices.SortStableFunc(ops, func(a, b Counted) int { return cmp.Compare(b.Count, a.Count) })
	for _, op := range ops[:min(len(ops), limit, overflowRows)] {
		f.Kept = append(f.Kept, op.Hash)
	}
	slices.Sort(f.Kept)
	for kind := range f.Other {
		f.Other[kind] = span.NewOp(s.Name, OtherOperations, span.Kind(kind)).Hash
	}
	return f
}

// Apply returns the operations that are left after folding, in order of name
// and kind, and the place among them of each one that the shards sent.
func (s *Service) Apply(f *Fold) ([]Counted, map[uint64]int) {
	folded, targets := map[uint64]Counted{}, make(map[uint64]uint64, len(s.ops))
	for hash, c := range s.ops {
		op := c.Op
		if f.Level > Exact {
			op = templateOf(op)
			if f.Apply(Ref{Hash: hash, Template: op.Hash, Kind: op.Kind}) != op.Hash {
				op = span.NewOp(s.Name, OtherOperations, op.Kind)
			}
		}
		targets[hash] = op.Hash
		add(folded, op, c.Count)
	}
	ops := slices.SortedFunc(maps.Values(folded), func(a, b Counted) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind))
	})
	final, places := make(map[uint64]int, len(ops)), make(map[uint64]int, len(targets))
	for i, op := range ops {
		final[op.Hash] = i
	}
	for hash, target := range targets {
		places[hash] = final[target]
	}
	return ops, places
}
