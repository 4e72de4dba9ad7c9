package values

import (
	"slices"
	"sort"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/shared"
)

// Trees is what a model's trees say of one service's spans.
type Trees struct {
	Sets      *shared.Sets
	Occupants [][]Occupant // by class: cell by cell, in the order in which they take their ordinals. One that does not vary may lack all but one
}

// Occupant is one span of a tree.
type Occupant struct {
	shared.Scope
	Moment Moment
	// Band is that of its Home. Unless it is Sure, that is only the band of some span of its cell.
	Band  uint8
	Rank  uint8 // how slow its tree is among those like it
	Flags uint8
}

// The flags of an Occupant.
const (
	Sure = 1 << iota
	FirstOfCell
)

// MaxBands is the most that a class has.
const MaxBands = 254

// find returns the column and the value that a table has for a shared one. A value that it did not keep is its key's remainder,
// or else the span would be free to take a kept value that another span needs. The value is absent if there is neither.
func (t *Table) find(key shared.Key, v shared.Value) (column int, value uint32) {
	both := t.byShared.Find(uint64(key)<<32 | uint64(v))
	if both == 0 && key != shared.Resources {
		both = t.byShared.Find(uint64(key) << 32)
	}
	return int(both % maxColumns), both / maxColumns
}

// numberShared fills in what find needs.
func (t *Table) numberShared(into *reuse.Numbers) {
	t.byShared = into
	t.byShared.Reset(len(t.pairs))
	for i, col := range t.columns {
		for v := 1; v < len(col.hashes); v++ {
			if i == resourceColumn {
				t.byShared.Add(uint64(shared.ResourceOf(col.hashes[v])), uint32(v*maxColumns))
			} else if i >= bundles {
				t.byShared.Add(uint64(col.key)<<32|uint64(shared.ValueOf(col.hashes[v])), uint32(v*maxColumns+i))
				if p := col.only[v]; p != nil && isRemainder(p) {
					t.byShared.Add(uint64(col.key)<<32, uint32(v*maxColumns+i)) // no Value is 0
				}
			}
		}
	}
}

// SharesAs has a table find its values by the hashes that they had in another, from which Without made it.
func (t *Table) SharesAs(original *Table) {
	t.byShared = original.byShared
	for i := range t.columns {
		t.columns[i].key = original.columns[i].key
	}
}

// sharedTuple returns the tuple of a factor that has the values which a tree gives a span.
func (t *Table) sharedTuple(f *factor, home *Home) int32 {
	wanted, width := make([]uint32, 0, 8), len(f.columns)
	for _, column := range f.columns {
		key, value := t.columns[column].key, uint32(absent)
		if key == shared.Resources {
			_, value = t.find(key, home.Resource)
		}
		for _, p := range home.Shared {
			if p.Key == key {
				_, value = t.find(key, p.Value)
			}
		}
		wanted = append(wanted, value)
	}
	// A busy class has every value of its first column, so the tuple is mostly where that value's number says.
	if at := int(wanted[0] - f.values[0]); at < len(f.counts) && slices.Equal(f.tuple(at), wanted) {
		return int32(at)
	}
	return int32(sort.Search(len(f.counts)-1, func(tuple int) bool {
		first := f.values[tuple*width]
		return first > wanted[0] || first == wanted[0] && slices.Compare(f.tuple(tuple), wanted) >= 0
	}))
}

// treeReader turns the scopes of a class's occupants into the values of a table's columns.
type treeReader struct {
	table   *Table
	sets    *shared.Sets
	shared  uint64        // a bit for each column for which some occupant so far has had a value
	numbers reuse.Numbers // the table's byShared
	placeOf []uint32      // by set: its place in met, plus one
	met     []shared.Set
	bySet   [maxColumns][]uint32 // by placeOf: a set's value. Those past the end are absent
	counter counter

	// Of the class at hand.
	occupants []Occupant
	starts    []uint32 // by occupant: placeOf its set
	values    [maxColumns][]uint32
	read      uint64 // a bit for each of those that is filled in
}

func (r *treeReader) begin(t *Table, memory *arena, sets *shared.Sets) {
	t.describe(memory)
	t.numberShared(&r.numbers)
	for _, set := range r.met {
		r.placeOf[set] = 0
	}
	for column := range r.bySet {
		r.bySet[column] = r.bySet[column][:0]
	}
	r.table, r.sets, r.shared, r.met = t, sets, 1<<resourceColumn, r.met[:0]
	r.placeOf = reuse.Extend(r.placeOf, sets.Len())
}

// end lets go of the model's memory.
func (r *treeReader) end() { r.table, r.sets, r.occupants = nil, nil, nil }

// turnTo makes a class the one at hand. A model has millions of sets, so each look-up misses the cache unless it is begun early.
func (r *treeReader) turnTo(occupants []Occupant) {
	const ahead = 16
	r.occupants, r.starts, r.read = occupants, reuse.Resize(r.starts, len(occupants)), 0
	known, placeOf, starts := len(r.met), r.placeOf, r.starts
	for i := range occupants {
		if i+ahead < len(occupants) {
			prefetch.At(placeOf, int(occupants[i+ahead].Set))
		}
		set := occupants[i].Set
		if placeOf[set] == 0 {
			r.met = append(r.met, set)
			placeOf[set] = uint32(len(r.met))
		}
		starts[i] = placeOf[set]
	}
	for sets, place := r.met[known:], known+1; len(sets) > 0; sets, place = sets[1:], place+1 {
		r.sets.Prefetch(sets)
		for _, p := range r.sets.Pairs(sets[0]) {
			column, v := r.table.find(p.Key, p.Value)
			if place >= len(r.bySet[column]) {
				r.bySet[column], r.shared = reuse.Extend(r.bySet[column], len(r.met)+1), r.shared|1<<column
			}
			r.bySet[column][place] = v
		}
	}
}

// column returns the value that each occupant's tree gives it, or absent. A span has that only if it has the key at all.
func (r *treeReader) column(column int) []uint32 {
	if r.read>>column&1 == 0 {
		values := reuse.Resize(r.values[column], len(r.occupants))
		if column == resourceColumn {
			for i := range values {
				_, values[i] = r.table.find(shared.Resources, r.occupants[i].Resource)
			}
		} else {
			bySet := reuse.Extend(r.bySet[column], len(r.met)+1)
			for i, place := range r.starts {
				values[i] = bySet[place]
			}
			r.bySet[column] = bySet
		}
		r.values[column], r.read = values, r.read|1<<column
	}
	return r.values[column]
}

// count returns the factor that the occupants' values make for some columns.
func (r *treeReader) count(columns []int) factor {
	var room [maxColumns]cells
	cols := room[:len(columns)]
	for j, column := range columns {
		cols[j] = cells{column, r.column(column)}
	}
	c := &r.counter
	return c.factor(r.table, &c.room, columns, cols, c.group(r.table, cols, 1<<len(cols)-1, len(r.occupants)))
}

// EachShared calls fn with the key and the hash of each value that a tree could have. A resource of one pair counts as that pair too.
func (t *Table) EachShared(fn func(shared.Key, uint64)) {
	for i, col := range t.columns {
		for v := 1; v < len(col.hashes) && (i == resourceColumn || i >= bundles); v++ {
			if fn(col.key, col.hashes[v]); i == resourceColumn && col.only[v] != nil {
				fn(shared.KeyOf(col.only[v].KeyHash), col.hashes[v])
			}
		}
	}
}
