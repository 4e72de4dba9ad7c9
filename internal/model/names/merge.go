package names

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// Level is how far a service's rows are folded. Each level includes those before it.
type Level uint8

// The levels.
const (
	Capped    Level = iota // only as far as the caps demand
	Offenders              // the templates and operations with more than Many names or rows
	Bare                   // all dimensions
	Few                    // all but the busiest FewNames names
	Levels    = 4
)

// FewNames is how many names a service keeps at the last level.
const FewNames = 4

// Service is one service's rows, merged from all shards.
type Service struct {
	Name string

	rows   []Counted
	places reuse.Numbers // in rows, by hash, plus one
	ops    interner[*span.Op]
	pairs  interner[*span.Pair]
	rules  rules
	// The shards that turned names away, and for each operation how many of those had it.
	overflowed int
	had        map[uint64]int

	closure
	levels [Levels]*Folded
}

// Merge adds what Table.AppendService wrote.
func (s *Service) Merge(r *codec.Reader) {
	if s.had == nil {
		s.had, s.rules = map[uint64]int{}, newRules()
	}
	s.mergeRules(r)
	overflowed := r.Byte() == 1
	s.overflowed += int(bit(overflowed))
	rows := r.Count()
	s.places.Grow(rows)
	s.ops.begin(rows/2, s.known != nil)
	s.pairs.begin(rows/4, s.bare)
	var dimensions []*span.Pair
	counted := map[uint64]bool{} // in had
	for ; rows > 0 && r.Err() == nil; rows-- {
		op, first := s.ops.read(r, func(name, kind []byte) *span.Op {
			return s.admit(span.NewOp(s.Name, string(name), readKind(r, codec.NewReader(kind).Byte())))
		})
		if first && overflowed && !counted[op.Hash] {
			s.had[op.Hash], counted[op.Hash] = s.had[op.Hash]+1, true
		}
		dimensions = dimensions[:0]
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			p, _ := s.pairs.read(r, func(key, value []byte) *span.Pair { return span.NewPair(string(key), span.TypeString, string(value)) })
			dimensions = append(dimensions, p)
		}
		hash, count := op.Hash+r.Uint64(), r.Uvarint()
		if s.bare && len(dimensions) > 0 {
			dimensions, hash, count = nil, op.Hash+span.UnknownHash, count|1
		}
		at := int(s.places.Add(hash, uint32(len(s.rows))+1)) - 1
		if at == len(s.rows) {
			row := span.NewRow(op, slices.Clone(dimensions))
			if count&1 == 1 {
				row = span.NewUnknownRow(op, row.Dimensions)
			}
			if row.Hash != hash {
				r.Fail("a row that does not match its hash")
			}
			s.rows = append(reuse.Reserve(s.rows, rows), Counted{Row: row})
		}
		s.rows[at].Count += count >> 1
	}
}

// interner has one of each operation, or of each pair, that any shard has sent.
type interner[T any] struct {
	all     []T
	places  reuse.Numbers // in all, plus one
	ofShard []T           // in the order of the shard at hand
	closed  bool          // it keeps no new ones
}

// begin turns to another shard, which may have so many.
func (in *interner[T]) begin(n int, closed bool) {
	in.places.Grow(n)
	in.ofShard, in.closed = in.ofShard[:0], closed
}

// read reads a place among the shard's, and reports whether that is new. Then two texts follow, which make the thing.
func (in *interner[T]) read(r *codec.Reader, of func(a, b []byte) T) (_ T, first bool) {
	if at := r.Uvarint(); at < uint64(len(in.ofShard)) {
		return in.ofShard[at], false
	}
	texts := r.Peek()
	a, b := r.Bytes(), r.Bytes()
	hash := xxh3.Hash(texts[:len(texts)-r.Len()])
	if in.closed && in.places.Find(hash) == 0 {
		in.ofShard = append(in.ofShard, of(a, b))
		return in.ofShard[len(in.ofShard)-1], true
	}
	at := int(in.places.Add(hash, uint32(len(in.all))+1)) - 1
	if at == len(in.all) {
		in.all = append(in.all, of(a, b))
	}
	in.ofShard = append(in.ofShard, in.all[at])
	return in.all[at], true
}

// Loss says what folding did to an operation's counts. Zero means that they are exact.
type Loss uint8

// The losses, as bits.
const (
	Merged   Loss = 1 << iota // they include the spans of other names
	MayBeLow                  // some of its spans may be counted under another name
)

// Folded is a service's rows at one level.
type Folded struct {
	Fold
	service *Service
	rules   rules
	ops     operations
	others  [Kinds]*span.Op
	rows    []Counted
	places  reuse.Numbers // in rows, plus one, by the hashes that shards sent
}

// Fold returns the service's rows at a level, under a cap on names. No Merge may follow it.
func (s *Service) Fold(level Level, limit int) *Folded {
	if s.levels[level] != nil {
		return s.levels[level]
	}
	f := &Folded{service: s, rules: s.rules}
	if level > Capped {
		before := s.Fold(level-1, limit)
		f.Fold, f.rules, f.ops, f.others = before.Fold, before.rules.clone(), before.ops, before.others
	}
	switch level {
	case Capped:
		f.cap(limit)
	case Offenders:
		if !f.ops.offend() {
			f = s.levels[Capped]
		} else {
			f.foldOffenders(s.levels[Capped])
		}
	case Bare:
		f.from, f.to, f.bare = nil, nil, len(s.pairs.all) > 0
	case Few:
		if len(f.ops) > FewNames {
			f.overflow(min(FewNames, limit), 1)
		}
	}
	s.levels[level] = f
	return f
}

func (f *Folded) cap(limit int) {
	rows := f.service.rows
	if f.ops = f.rules.gather(rows, f.name); len(f.ops) > limit && f.service.known == nil {
		f.rules.capNames(f.ops, limit)
		f.ops = f.rules.gather(rows, f.name)
	}
	if len(f.ops) > limit || f.service.spilled {
		f.overflow(limit, 2)
		f.ops = f.rules.gather(rows, f.name)
	}
	if f.bare = f.service.bare; !f.bare {
		f.rules.capRows(f.ops, rowsPerName*limit)
	}
	f.describeRules()
}

// foldOffenders goes on from the level before. What an operation lost there, the name that it is now counted under lacks too.
func (f *Folded) foldOffenders(capped *Folded) {
	f.rules.foldOffenders(f.service.rows, f.name)
	for _, op := range capped.ops {
		for _, key := range capped.rules.dropped[op.Hash] {
			f.rules.drop(f.name(op.Op).Hash, key)
		}
	}
	f.ops = f.rules.gather(f.service.rows, f.name)
	f.describeRules(capped)
}

// overflow keeps only the busiest names, of those with at least some spans.
func (f *Folded) overflow(names int, least uint64) {
	f.kept, f.other = nil, nil
	for _, op := range slices.SortedFunc(maps.Values(f.ops), func(a, b *operation) int {
		return cmp.Or(cmp.Compare(b.spans, a.spans), cmp.Compare(a.Hash, b.Hash))
	}) {
		if len(f.kept) < names && op.spans >= least && op.Name != OtherOperations {
			f.kept = append(f.kept, op.Hash)
		}
	}
	slices.Sort(f.kept)
	for kind := range f.others {
		f.others[kind] = span.NewOp(f.service.Name, OtherOperations, span.Kind(kind))
		f.other = append(f.other, f.others[kind].Hash)
	}
}

// name returns the operation that op is counted under.
func (f *Folded) name(op *span.Op) *span.Op {
	op = f.rules.name(op)
	if _, ok := slices.BinarySearch(f.kept, op.Hash); !ok && len(f.other) > 0 {
		return f.others[op.Kind]
	}
	return op
}

// describeRules puts the rules in the Fold. The rows that join their operation's most usual one need no mention.
// A model may be encoded again after its rows were folded, so the Fold also knows its own rows, and those of the levels before.
func (f *Folded) describeRules(before ...*Folded) {
	f.templates, f.from, f.to = slices.Sorted(maps.Keys(f.rules.templates)), nil, nil
	if len(f.rules.dropped) == 0 || f.bare {
		return
	}
	type move struct{ op, from, to uint64 }
	var moves []move
	joined, targets := map[uint64]int{}, map[uint64]uint64{}
	for _, c := range f.service.rows {
		if op := f.name(c.Op); f.rules.dropped[op.Hash] != nil {
			m := move{op.Hash, c.Hash - c.Op.Hash + op.Hash, f.rules.row(c.Row, op).Hash}
			if moves, joined[m.to] = append(moves, m), joined[m.to]+1; joined[m.to] > joined[targets[^m.op]] {
				targets[^m.op] = m.to
			}
			moves = append(moves, move{m.op, m.to, m.to})
			for _, level := range before {
				row := level.row(c.Row)
				moves = append(moves, move{m.op, row.Hash - row.Op.Hash + op.Hash, m.to})
			}
		}
	}
	for _, m := range moves {
		if m.to != targets[^m.op] {
			targets[m.from] = m.to
		}
	}
	f.from = slices.Sorted(maps.Keys(targets))
	for _, from := range f.from {
		f.to = append(f.to, targets[from])
	}
}

// row returns the row that a row is counted under.
func (f *Folded) row(row *span.Row) *span.Row {
	if row = f.rules.row(row, f.name(row.Op)); f.bare && len(row.Dimensions) > 0 {
		return span.NewUnknownRow(row.Op, nil)
	}
	return row
}

// Rows returns the rows in order of name, kind and dimensions.
func (f *Folded) Rows() []Counted {
	if f.rows != nil {
		return f.rows
	}
	ops, sent := f.ops, f.service.rows
	if f.bare || len(f.other) > 0 {
		ops = gather(sent, f.row)
	}
	f.rows = make([]Counted, 0, len(sent))
	for _, op := range slices.SortedFunc(maps.Values(ops), func(a, b *operation) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind))
	}) {
		f.rows = append(f.rows, op.rows...)
		slices.SortFunc(f.rows[len(f.rows)-len(op.rows):], compareRows)
	}
	f.places.Reset(len(sent))
	for i, row := range f.rows {
		f.places.Add(row.Hash, uint32(i)+1)
	}
	for i := 0; i < len(sent) && !f.Empty(); i++ {
		f.places.Add(sent[i].Hash, f.places.Find(f.row(sent[i].Row).Hash))
	}
	return f.rows
}

// compareRows is for those of one operation.
func compareRows(a, b Counted) int {
	return cmp.Or(cmp.Compare(bit(a.Unknown), bit(b.Unknown)), slices.CompareFunc(a.Dimensions, b.Dimensions, comparePairs))
}

func comparePairs(a, b *span.Pair) int {
	if a == b {
		return 0
	}
	if a.KeyHash != b.KeyHash {
		return strings.Compare(a.Key, b.Key)
	}
	return strings.Compare(a.Value, b.Value)
}

// Place returns the place in Rows of a row that a shard sent, or -1.
func (f *Folded) Place(hash uint64) int {
	f.Rows()
	return int(f.places.Find(hash)) - 1
}

// Counts calls fn with the spans of each row, and returns the number of names. It is quicker than Rows, and
// approximate at the last two levels.
func (f *Folded) Counts(fn func(spans uint64)) (names int) {
	var others uint64
	for _, op := range f.ops {
		switch {
		case len(f.other) > 0 && f.name(op.Op).Hash != op.Hash:
			others += op.spans
			continue
		case f.bare:
			fn(op.spans)
		default:
			for _, row := range op.rows {
				fn(row.Count)
			}
		}
		names++
	}
	const kinds = 3
	for range kinds * bit(others > 0) {
		fn(others / kinds)
		names++
	}
	return names
}

// Loss returns what was done to the operation of one of the Rows.
func (f *Folded) Loss(op *span.Op) (l Loss) {
	s := f.service
	if op.Name == OtherOperations && (len(f.other) > 0 || s.overflowed > 0) {
		return Merged | MayBeLow
	}
	if f.rules.templates[op.Hash] {
		l = Merged
	}
	if s.overflowed > 0 && (l == Merged || s.had[op.Hash] < s.overflowed) {
		l |= MayBeLow
	}
	return l
}
