package values

import (
	"slices"

	"tracefold/internal/model/shared"
)

// A doubtful key may go with the trace, but a tree has its value only where a shard had room for a guess. Any other span gets one
// by chance. That does no harm unless the span at the other end of a cut has the key too, which only regeneration can see.

// noteChances gives each recipient a bit for each doubtful column whose value its tree does not have. homes may be nil.
func (h *ValueSet) noteChances(homes []Home) {
	for i := range h.class.factors {
		for _, column := range h.class.factors[i].columns {
			col := &h.table.columns[column]
			if !col.doubtful {
				continue
			}
			if h.byChance == nil {
				h.byChance = make([]uint64, len(h.tuples[i]))
			}
			for j := range h.byChance {
				if homes == nil || !slices.ContainsFunc(homes[j].Shared, func(p shared.Pair) bool { return p.Key == col.key }) {
					h.byChance[j] |= 1 << column
				}
			}
		}
	}
}

// Disagree reports whether a recipient has by chance a value of a key that may go with the trace, while one of another set has another.
// A placeholder may stand for any value, so it disagrees with none.
func (h *ValueSet) Disagree(recipient int32, other *ValueSet, theirs int32) bool {
	for i := 0; h.byChance != nil && i < len(h.class.factors); i++ {
		f := &h.class.factors[i]
		for j, column := range f.columns {
			if h.byChance[recipient]>>column&1 == 0 {
				continue
			}
			own := h.show(f, j, h.tuples[i])
			if their, ok := other.column(h.table.columns[column].hash); ok {
				if a, b := own.at(recipient), their.at(theirs); a != b && a != 0 && b != 0 && !own.opaque(recipient) && !their.opaque(theirs) {
					return true
				}
			}
		}
	}
	return false
}

// opaque reports whether a recipient's value is a placeholder.
func (c *shown) opaque(recipient int32) bool {
	p := c.only[0]
	if c.tuples != nil {
		p = c.only[c.values[int(c.tuples[recipient])*c.stride]]
	}
	return p != nil && p.Opaque
}
