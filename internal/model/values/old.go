package values

import "slices"

// Dialect says how the tables of an earlier release differ from today's, which the zero value stands for.
// Package legacy knows the dialect of each version.
type Dialect struct {
	// AllWindows means that a class has the spans of all windows; see Layout.ByWindow.
	AllWindows bool
	// Plain means that a table has no derived counts, no periods, and no tails of causes.
	Plain bool
	// DoubtedResources means that a table does not say which of a resource's keys may be counted short.
	DoubtedResources bool
}

// emptyTable returns the table into which a block is read. A block of no bytes says that no values are known.
func (d Dialect) emptyTable(block []byte) *Table {
	return &Table{Layout: Layout{byWindow: !d.AllWindows, plain: d.Plain, partial: len(block) == 0}}
}

// doubtResources takes any use of a resource's key whose value is not kept for one that may have had a kept value.
func (t *Table) doubtResources() {
	for i, k := range t.keys {
		t.keys[i].short = k.short || k.column == resourceColumn && slices.ContainsFunc(t.pairs[k.first:k.end], isRemainder)
	}
}
