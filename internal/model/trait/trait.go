// Package trait follows the values that a span usually shares with its parent, such as a tenant or a pod.
//
// Package values counts by row, which does not say which values came in one trace. So each tree also keeps
// its traits, as hashes. They only choose which span gets which of a row's cards, so none can change a count.
package trait

import (
	"sort"

	"tracefold/internal/span"
)

// Value is a hash of a pair or of a whole resource. It is never 0.
type Value uint32

// ValueOf returns the Value of some pairs, given the sum of their hashes.
func ValueOf(sum uint64) Value { return Value(max(uint32(sum), 1)) }

func ofResource(r *span.Resource) Value {
	var sum uint64
	for _, p := range r.Attrs {
		sum += p.Hash
	}
	return ValueOf(sum)
}

// Family is equal for the values of one key, and for the resources of one service. It only helps to code them.
type Family uint16

// Change says that a span and those under it have a value, as far as they have its key and no Change of their own.
type Change struct {
	Place   uint32 // in preorder
	Value   Value
	Family  Family
	Guessed bool // the key is not known to go with the trace. A model does not store that
}

// Scope stands for the changes at and above a span. 0 has none.
type Scope uint32

// Link is a value, and the Scope that holds above it.
type Link struct {
	Value Value
	Above Scope
}

// Scopes holds the scopes of a model. The zero value is empty.
type Scopes struct {
	lists  [][]Link
	before []Scope // by list
	all    Scope
}

// Add takes a list whose scopes count from 1, and returns what must be added to each.
func (s *Scopes) Add(list []Link) Scope {
	s.lists, s.before, s.all = append(s.lists, list), append(s.before, s.all), s.all+Scope(len(list))
	return s.all - Scope(len(list))
}

// Append appends a scope's values, the nearest first.
func (s *Scopes) Append(dst []Value, scope Scope) []Value {
	const most = 256 // so that a very deep trace does not take its square
	if scope == 0 {
		return dst
	}
	at := sort.Search(len(s.before), func(i int) bool { return s.before[i] >= scope }) - 1
	list := s.lists[at]
	for scope -= s.before[at]; scope != 0 && len(dst) < most; scope = list[scope-1].Above {
		dst = append(dst, list[scope-1].Value)
	}
	return dst
}
