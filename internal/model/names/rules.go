package names

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// Many is the number of an operation's rows, or of a template's names, past which they are folded when room is short.
const Many = 100

// Counted is a row and its number of spans.
type Counted struct {
	*span.Row
	Count uint64
}

// rules say what is folded in one service. Shards and the owner choose them in the same way.
type rules struct {
	templates map[uint64]bool     // the hashes of the templates that stand for their names
	dropped   map[uint64][]string // by operation: the dimensions that it does without
}

func newRules() rules { return rules{map[uint64]bool{}, map[uint64][]string{}} }

func (r rules) clone() rules { return rules{maps.Clone(r.templates), maps.Clone(r.dropped)} }

func (r rules) drop(op uint64, key string) {
	if !slices.Contains(r.dropped[op], key) {
		r.dropped[op] = append(slices.Clip(r.dropped[op]), key)
	}
}

func templateOf(op *span.Op) *span.Op {
	if name := span.Template(op.Name); name != op.Name {
		return span.NewOp(op.Service, name, op.Kind)
	}
	return op
}

// name returns the operation that op is counted under.
func (r rules) name(op *span.Op) *span.Op {
	if len(r.templates) > 0 {
		if t := templateOf(op); r.templates[t.Hash] {
			return t
		}
	}
	return op
}

// row returns the row that a row is counted under, given its operation's new name.
func (r rules) row(row *span.Row, op *span.Op) *span.Row {
	keys := r.dropped[op.Hash]
	dropped := func(p *span.Pair) bool { return slices.Contains(keys, p.Key) }
	if len(keys) > 0 && slices.ContainsFunc(row.Dimensions, dropped) {
		return span.NewUnknownRow(op, slices.DeleteFunc(slices.Clone(row.Dimensions), dropped))
	}
	if op.Hash == row.Op.Hash {
		return row
	}
	renamed := *row
	renamed.Op, renamed.Hash = op, row.Hash-row.Op.Hash+op.Hash
	return &renamed
}

// operation is the rows of one name.
type operation struct {
	*span.Op
	rows  []Counted
	spans uint64
}

// operations is a service's rows, by the hash of their operation.
type operations map[uint64]*operation

// gather adds up rows under the rules, with the names that name gives.
func (r rules) gather(rows []Counted, name func(*span.Op) *span.Op) operations {
	return gather(rows, func(row *span.Row) *span.Row { return r.row(row, name(row.Op)) })
}

// gather adds up rows under those that fold gives.
func gather(rows []Counted, fold func(*span.Row) *span.Row) operations {
	var places, opPlaces reuse.Numbers
	places.Reset(len(rows))
	opPlaces.Reset(len(rows) / 2)
	distinct, opOf, sizes := make([]Counted, 0, len(rows)), make([]uint32, 0, len(rows)), make([]int, 0, len(rows))
	for _, c := range rows {
		row := fold(c.Row)
		at := int(places.Add(row.Hash, uint32(len(distinct))+1)) - 1
		if at == len(distinct) {
			op := opPlaces.Add(row.Op.Hash, uint32(len(sizes))+1) - 1
			distinct, opOf, sizes = append(distinct, Counted{Row: row}), append(opOf, op), reuse.Extend(sizes, int(op)+1)
			sizes[op]++
		}
		distinct[at].Count += c.Count
	}
	ops, list, free := make(operations, len(sizes)), make([]operation, len(sizes)), make([]Counted, len(distinct))
	for i, c := range distinct {
		op := &list[opOf[i]]
		if size := sizes[opOf[i]]; op.Op == nil {
			op.Op, op.rows, free, ops[c.Op.Hash] = c.Op, free[:0:size], free[size:], op
		}
		op.rows, op.spans = append(op.rows, c), op.spans+c.Count
	}
	return ops
}

func (ops operations) rows() (n int) {
	for _, op := range ops {
		n += len(op.rows)
	}
	return n
}

// family is the names that one template would stand for.
type family struct {
	template     uint64
	names, spans int
}

// families returns those of several names, with the largest and rarest first.
func (ops operations) families() []family {
	byHash := map[uint64]family{}
	for _, op := range ops {
		t := templateOf(op.Op).Hash
		byHash[t] = family{t, byHash[t].names + 1, byHash[t].spans + int(op.spans)}
	}
	maps.DeleteFunc(byHash, func(_ uint64, f family) bool { return f.names == 1 })
	score := func(f family) float64 { return float64(f.names) * float64(f.names) / float64(f.spans) }
	return slices.SortedFunc(maps.Values(byHash), func(a, b family) int {
		return cmp.Or(cmp.Compare(score(b), score(a)), cmp.Compare(a.template, b.template))
	})
}

// capNames folds templates until at most limit names are left. If templates cannot
// achieve that, it folds only those whose names seldom come twice.
func (r rules) capNames(ops operations, limit int) {
	excess := len(ops) - limit
	if excess <= 0 {
		return
	}
	families, gain := ops.families(), 0
	for _, f := range families {
		gain += f.names - 1
	}
	enough := gain >= excess
	for _, f := range families {
		if excess > 0 && (enough || f.spans < 2*f.names) {
			r.templates[f.template], excess = true, excess-(f.names-1)
		}
	}
}

// widest returns the operation's dimension that has the most values, and their number.
func (op *operation) widest() (key string, values int) {
	seen, counts := map[uint64]bool{}, map[string]int{}
	for _, row := range op.rows {
		for _, p := range row.Dimensions {
			if !seen[p.Hash] {
				seen[p.Hash], counts[p.Key] = true, counts[p.Key]+1
			}
		}
	}
	for k, n := range counts {
		if k == span.DimNested { // it goes after those that name a peer, without which calls are flagged
			n = 1
		}
		if n > values || n == values && k < key {
			key, values = k, n
		}
	}
	return key, values
}

// capRows drops the widest dimensions, each for its own operation, until at most limit rows are left.
func (r rules) capRows(ops operations, limit int) {
	for excess, before := ops.rows()-limit, 0; excess > 0 && excess != before; {
		before = excess
		widths := map[*operation]int{}
		for _, op := range ops {
			_, widths[op] = op.widest()
		}
		for _, op := range slices.SortedFunc(maps.Keys(widths), func(a, b *operation) int {
			return cmp.Or(cmp.Compare(widths[b], widths[a]), cmp.Compare(a.Hash, b.Hash))
		}) {
			if excess > 0 {
				excess -= r.narrow(op, len(op.rows)/2)
			}
		}
	}
}

// narrow drops an operation's widest dimensions until it has at most limit rows, or one. It returns how many it lost.
func (r rules) narrow(op *operation, limit int) int {
	before := len(op.rows)
	for len(op.rows) > max(limit, 1) {
		key, values := op.widest()
		if values == 0 {
			break
		}
		r.drop(op.Hash, key)
		op.rows = r.gather(op.rows, func(op *span.Op) *span.Op { return op })[op.Hash].rows
	}
	return before - len(op.rows)
}

// offend reports whether foldOffenders would fold any.
func (ops operations) offend() bool {
	for _, op := range ops {
		if len(op.rows) > Many {
			return true
		}
	}
	return len(ops) > Many && slices.ContainsFunc(ops.families(), func(f family) bool { return f.names > Many })
}

// foldOffenders folds each template and operation that has more than Many names or rows. name must follow r.
func (r rules) foldOffenders(rows []Counted, name func(*span.Op) *span.Op) operations {
	ops, before := r.gather(rows, name), len(r.templates)
	for _, f := range ops.families() {
		if f.names > Many {
			r.templates[f.template] = true
		}
	}
	if len(r.templates) > before {
		ops = r.gather(rows, name)
	}
	for _, op := range ops {
		r.narrow(op, Many)
	}
	return ops
}

// append appends the rules for merge.
func (r rules) append(dst []byte) []byte {
	dst = binary.AppendUvarint(appendHashes(dst, slices.Sorted(maps.Keys(r.templates))), uint64(len(r.dropped)))
	for op, keys := range r.dropped {
		dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, op), uint64(len(keys)))
		for _, key := range keys {
			dst = codec.AppendBytes(dst, key)
		}
	}
	return dst
}

func (r rules) merge(in *codec.Reader) {
	for _, hash := range readHashes(in) {
		r.templates[hash] = true
	}
	for range in.Count() {
		op := in.Uint64()
		for range in.Count() {
			r.drop(op, in.Text())
		}
	}
}

func appendHashes(dst []byte, hashes []uint64) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(hashes)))
	for _, hash := range hashes {
		dst = binary.LittleEndian.AppendUint64(dst, hash)
	}
	return dst
}

func readHashes(r *codec.Reader) (hashes []uint64) {
	for range r.Count() {
		hashes = append(hashes, r.Uint64())
	}
	return hashes
}
