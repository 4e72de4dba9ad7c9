package group

import (
	"slices"

	"tracefold/internal/model/entropy"
	"tracefold/internal/model/shared"
)

// A value that changes within a tree often changes to one that the tree has had before, as when a request comes back to
// a pod or a thread. So under the top, a change is first coded by its place among the tree's own few values.

// mostMet is how many values of one key are remembered in a tree.
const mostMet = 24

var (
	colAsLastVisit = entropy.NewColumn("shared/values", shared.MaxKeys)
	colNotMet      = entropy.NewColumn("shared/values", mostMet*shared.MaxKeys)
	colRecurring   = entropy.NewColumn("shared/values", 2*(mostMet+1)*shared.MaxKeys)
)

// The symbols of colRecurring after unchanged. Any later one is firstMet plus a place among the others that the tree has had.
const (
	notMet = iota + unchanged + 1
	firstMet
)

// treeValues is the values that one key has had in a tree.
type treeValues struct {
	tree     uint32
	met      int
	excluded uint64 // a bit for each of numbers that is small enough
	values   [mostMet]shared.Value
	numbers  [mostMet]uint32
	holding  []holding // from the top down to the span at hand
}

// holding says that one of the values holds up to some place. It is mostMet for one that is not remembered.
type holding struct {
	end   int32
	which uint8
}

// visit is the value that a key had when a tree last entered some resource.
type visit struct {
	tree, name uint32
	which      uint8
}

// current returns which value holds at a place, or mostMet.
func (t *treeValues) current(tree uint32, place int32) int {
	if t.tree != tree {
		t.tree, t.met, t.excluded, t.holding = tree, 0, 0, t.holding[:0]
	}
	for ; len(t.holding) > 0; t.holding = t.holding[:len(t.holding)-1] {
		if h := t.holding[len(t.holding)-1]; h.end > place {
			return int(h.which)
		}
	}
	return mostMet
}

// keyAt codes the change of key k at a site, if there is any. entered is not 0 if the site enters a resource, and then stands for that.
func (c *Coder) keyAt(k int, site Site, place int32, idle int, entered uint32, v shared.Value, guess *uint32) (changed bool, number uint32) {
	s := &c.shares
	t, name := &s.keys[k].treeValues, entered*shared.MaxKeys+uint32(k)
	current, last := t.current(s.tree, place), &s.visits[name*0x9e3779b1>>(32-visitBits)]
	which, coded := current, false
	if changed = v != 0; t.met > 0 && guess == nil {
		if changed {
			which = slices.Index(t.values[:t.met], v)
		}
		if entered != 0 && last.tree == s.tree && last.name == name && c.Bool(colAsLastVisit.In(k), which == int(last.which)) {
			which = int(last.which)
		} else {
			which = c.recurring(colRecurring.In(2*((mostMet+1)*k+t.met)+idle/2), which, current, t.met)
		}
		if changed, coded = which != current, which >= 0; changed && coded {
			number = t.numbers[which]
		}
	}
	if !coded {
		var symbol int
		col, excluded := colValue.In(8*k+4*boolInt(site.Up == 0)+2*boolInt(guess != nil)+idle/2), uint64(0)
		if which < 0 {
			col, excluded = colNotMet.In(mostMet*k+t.met-1), t.excluded
		}
		symbol, number = c.value(col, &s.Values[k], uint64(k), v, guess, excluded)
		if changed, which = symbol != unchanged, current; changed {
			which = t.met
		}
		if changed && t.met < mostMet {
			t.values[which], t.numbers[which], t.met, t.excluded = v, number, t.met+1, t.excluded|1<<number
		}
	}
	if changed {
		t.holding = append(t.holding, holding{place + site.Size, uint8(which)})
	}
	if entered != 0 && which < mostMet && s.inner>>k&1 == 1 {
		*last = visit{s.tree, name, uint8(which)}
	}
	return changed, number
}

// recurring codes which of so many values of a tree a span has, or -1 for another.
func (c *Coder) recurring(col entropy.Column, which, current, met int) int {
	symbol := firstMet + which - boolInt(which > current)
	if which == current {
		symbol = unchanged
	}
	switch symbol = c.Below(col, symbol, firstMet+met-boolInt(current < met)); symbol {
	case unchanged:
		return current
	case notMet:
		return -1
	}
	return symbol - firstMet + boolInt(symbol-firstMet >= current)
}
