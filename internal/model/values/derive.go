package values

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/shared"
	"tracefold/internal/span"
)

// Where the trees keep a column's value for every span of a class, the class's counts of it follow from the trees. Such counts are
// coded in a block of their own. If no tree loses anything, the model has only that block's checksum. The center then
// counts the trees' values, codes the block again, and keeps it in the query index if the checksum agrees.

// derivable returns a bit for each column whose values the center can tell apart by the hashes that trees have of them.
func (b *builder) derivable() (columns uint64) {
	if b.unshared || b.t.partial {
		return 0
	}
	whole := true // the resources are
	for _, k := range b.usedKeys {
		named := k.opaque == 0 && !k.digested && !slices.ContainsFunc(k.kept, func(at uint32) bool { return b.used[at].opaque })
		if whole = whole && (named || !k.resource); named && k.shared && k.column >= bundles &&
			b.differ(k.kept, func(v *used) shared.Value { return shared.ValueOf(v.hash) }) {
			columns |= 1 << k.column
		}
	}
	return columns | uint64(bit(whole && b.differ(b.resources, b.resourceHash)))<<resourceColumn
}

// differ reports whether no two of some values have one hash.
func (b *builder) differ(values []uint32, hash func(*used) shared.Value) bool {
	b.seen.Reset(len(values))
	for _, at := range values {
		b.seen.Add(uint64(hash(&b.used[at])), 1)
	}
	return b.seen.Len() == len(values)
}

func (b *builder) resourceHash(v *used) shared.Value {
	var sum uint64
	var number [8]byte
	for _, m := range v.members {
		_, typ, _, text, _ := splitWord([]byte(b.values[m].word), &number)
		sum += span.PairHash(b.values[m].key.hash, typ, text)
	}
	return shared.ResourceOf(sum)
}

// leading returns how many of a factor's first columns are in a set.
func (f *factor) leading(columns uint64) (n int) {
	for n < len(f.columns) && columns>>f.columns[n]&1 == 1 {
		n++
	}
	return n
}

// derivedColumns codes which of a class's set of columns follow from the trees.
func (c *coder) derivedColumns(class *Class, set uint64) {
	if c.t.plain {
		return
	}
	if !c.flag(colForms.In(3), class.derived&set == c.lastDerived&set) {
		for rest := set; rest != 0; rest &= rest - 1 {
			column := bits.TrailingZeros64(rest)
			c.lastDerived ^= uint64(bit(c.flag(colForms.In(4+int(c.lastDerived>>column&1)), (class.derived^c.lastDerived)>>column&1 == 1))) << column
		}
	}
	class.derived = c.lastDerived & set
}

// turn has the coder go on in the block of derived counts, or back in the body.
func (c *coder) turn() { c.stream, c.other = c.other, c.stream }

// derivedValue is fixedValue for a derived column.
func (c *coder) derivedValue(column int, v uint32) uint32 {
	if c.trees != nil {
		v = c.trees.column(column)[0]
	}
	c.turn()
	defer c.turn()
	return c.fixedValue(column, v)
}

// derivedTuples codes the n spans of a factor whose first few columns are derived: the tuples of those, and then how each divides among the others.
func (c *coder) derivedTuples(f *factor, few int, n uint32) {
	lead, width := &c.arena.lead, len(f.columns)
	lead.columns, lead.values, lead.counts = f.columns[:few], lead.values[:0], lead.counts[:0]
	switch {
	case c.trees != nil:
		c.trees.counter.room.Reset()
		counted := c.trees.count(lead.columns)
		lead.counts, lead.values = append(lead.counts, counted.counts...), append(lead.values, counted.values...)
	case few == width:
		lead = f
	default:
		for tuple, count := range f.counts {
			if tuple == 0 || !slices.Equal(f.tuple(tuple)[:few], f.tuple(tuple - 1)[:few]) {
				lead.values, lead.counts = append(lead.values, f.tuple(tuple)[:few]...), append(lead.counts, 0)
			}
			lead.counts[len(lead.counts)-1] += count
		}
	}
	c.turn()
	c.tuples(lead, 0, 0, len(lead.counts), n)
	if c.turn(); few == width {
		if lead != f {
			f.values, f.counts = append(f.values, lead.values...), append(f.counts, lead.counts...)
		}
		return
	}
	for tuple, from, to := 0, 0, 0; tuple < len(lead.counts) && c.ok(); tuple, from = tuple+1, to {
		for j, v := range lead.tuple(tuple) {
			c.states[f.columns[j]].known = v + 1
		}
		for c.w != nil && to < len(f.counts) && slices.Equal(f.tuple(to)[:few], lead.tuple(tuple)) {
			to++
		}
		c.tuples(f, few, from, to, lead.counts[tuple])
	}
	for _, column := range lead.columns {
		c.states[column].known = 0
	}
}

// parts is a service's block, taken apart.
type parts struct {
	layout, pairs, derived, body []byte
	checksum                     uint32 // of derived, if that is left out
	leftOut                      bool
}

func (p *parts) join() []byte {
	block := codec.AppendBytes(codec.AppendBytes(nil, p.layout), p.pairs)
	if p.leftOut {
		block = binary.LittleEndian.AppendUint32(append(block, 0), p.checksum)
	} else if p.derived != nil {
		block = codec.AppendBytes(block, p.derived)
	}
	return append(block, p.body...)
}

func partsOf(block []byte, hasDerived bool) (p parts, _ error) {
	in := codec.NewReader(block)
	if p.layout, p.pairs = in.Bytes(), in.Bytes(); hasDerived {
		if p.derived = in.Bytes(); len(p.derived) == 0 {
			p.leftOut, p.checksum = true, in.Uint32()
		}
	}
	p.body = in.Peek()
	return p, in.Err()
}

// notWorthIt is the bytes of derived counts up to which they stay in their block.
const notWorthIt = 12

// LeaveOutDerived returns the blocks without the counts that follow from the trees. All trees must have kept their shared values.
func (e Encoded) LeaveOutDerived() Encoded {
	e.Blocks = slices.Clone(e.Blocks)
	for i, block := range e.Blocks {
		if p, err := partsOf(block, true); err == nil && len(p.derived) > notWorthIt {
			p.leftOut, p.checksum = true, codec.Checksum(p.derived)
			e.Blocks[i] = p.join()
		}
	}
	return e
}

// ErrLeftOut is what Decode returns for a block that lacks its derived counts. See Arrange and Restore.
var ErrLeftOut = errors.New("some counts of values must be derived from the trees")

// ErrNotDerived means that the trees do not give the counts that were left out. Only a bug would cause that.
var ErrNotDerived = errors.New("the trees do not have the values that were counted")

// derive decodes a block that lacks its derived counts, and returns those too.
func (a *arranger) derive(room *Room, block []byte, words *Words, trees Trees) (t *Table, derived []byte, err error) {
	p, err := partsOf(block, true)
	if err != nil {
		return nil, nil, err
	}
	c := &coder{t: &Table{Layout: Layout{byWindow: true}, derived: true}, words: words, arena: room.begin(), trees: &a.treeReader, forest: trees}
	if derived = entropy.Block(func(w *entropy.Writer) { c.other.w = w; err = c.decode(p, nil) }); err != nil || codec.Checksum(derived) != p.checksum {
		return nil, nil, errors.Join(ErrNotDerived, err)
	}
	return c.t, derived, nil
}

// Restore puts derived counts back in their block. Without them it returns the block that says that no values are known.
func Restore(block, derived []byte) []byte {
	p, err := partsOf(block, true)
	if p.derived, p.leftOut = derived, false; err != nil || len(derived) == 0 {
		return nil
	}
	return p.join()
}
