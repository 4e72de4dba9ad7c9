package values

import (
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// A model has hundreds of thousands of classes, and each has a dozen short lists whose lengths are known only once they are read.
// So a reader grows each list in scratch space, and then moves it into pages that the whole table shares.

// arena is that memory.
type arena struct {
	bands   reuse.Slab[band]
	fixed   reuse.Slab[fixed]
	factors reuse.Slab[factor]
	subsets reuse.Slab[subset]
	columns reuse.Slab[int]
	counts  reuse.Slab[uint32]
	tuples  reuse.Slab[int32]

	// What only a Room has. A table that lasts gives these lists their exact sizes, as each page would be mostly empty.
	lent    bool
	classes []Class
	order   []uint64
	pairs   reuse.Slab[*span.Pair]
	words   reuse.Slab[uint64]
	forks   reuse.Slab[fork]

	// Scratch space, which no table keeps.
	class         Class
	columnsOf     [][]int // by factor
	factor, lead  factor
	subsetsAtHand []subset
}

// Room is the memory of one table after another, for a reader that goes through all of a model's services. Their tables take a gigabyte in all.
// Such a table can be counted and arranged, but no span can be assigned from it. The zero value is ready.
type Room struct{ arena }

// Rooms has those that are not in use.
var Rooms reuse.Pool[Room]

// begin returns the memory for a table, in place of the last one's. A nil Room gives new memory, which the table keeps.
func (r *Room) begin() *arena {
	if r == nil {
		return new(arena)
	}
	r.lent = true
	for _, slab := range [...]interface{ Reset() }{&r.bands, &r.fixed, &r.factors, &r.subsets, &r.columns, &r.counts, &r.pairs, &r.words, &r.forks} {
		slab.Reset()
	}
	return &r.arena
}

// listOf returns n zeros.
func listOf[T any](a *arena, from *reuse.Slab[T], n int) []T {
	if a.lent {
		return from.Zeroed(n)
	}
	return make([]T, n)
}

// beginClass lends a class the scratch space for its fixed values and its factors.
func (a *arena) beginClass(c *Class) { c.fixed, c.factors = a.class.fixed[:0], a.class.factors[:0] }

// addFactor gives such a class a factor of one column.
func (a *arena) addFactor(c *Class, column int) {
	i := len(c.factors)
	a.columnsOf = reuse.Extend(a.columnsOf, i+1)
	c.factors = append(c.factors, factor{columns: append(a.columnsOf[i][:0], column)})
}

// keepClass moves what was added since beginClass into the pages.
func (a *arena) keepClass(c *Class) {
	for i := range c.factors {
		f := &c.factors[i]
		a.columnsOf[i], f.columns = f.columns, a.columns.Clone(f.columns)
	}
	a.class.fixed, c.fixed = c.fixed, a.fixed.Clone(c.fixed)
	a.class.factors, c.factors = c.factors, a.factors.Clone(c.factors)
}

// beginFactor lends a factor the scratch space for its tuples.
func (a *arena) beginFactor(f *factor) { f.values, f.counts = a.factor.values[:0], a.factor.counts[:0] }

// keepFactor moves a factor's tuples into the pages, and sorts them into subsets.
func (a *arena) keepFactor(t *Table, f *factor, spans uint32) {
	a.factor.values, f.values = f.values, a.counts.Clone(f.values)
	a.factor.counts, f.counts = f.counts, a.counts.Clone(f.counts)
	a.subsetsAtHand = t.subset(f, a.subsetsAtHand[:0])
	if f.subsets = a.subsets.Clone(a.subsetsAtHand); a.lent {
		return
	}
	for i := range f.subsets {
		p := &f.subsets[i]
		p.tuples, p.ends = a.tuples.Take(p.size)[:0], a.counts.Take(p.size)[:0]
	}
	t.stack(f)
	f.shuffle = t.columns[f.columns[0]].shuffle(spans, 0)
}
