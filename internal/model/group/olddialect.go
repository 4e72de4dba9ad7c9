package group

import "tracefold/internal/base/codec"

// Dialect says how the chunks of an earlier release differ from today's, which the zero value stands for.
// Package legacy knows the dialect of each version.
type Dialect struct {
	// BinnedWaits means that a cell has Waits, and no OwnWaits.
	BinnedWaits bool
	// FlaggedFractions means that no fraction is left out, and that a flag follows each of a fragment.
	FlaggedFractions bool
}

// SetDialect must come before the first group.
func (c *Coder) SetDialect(d Dialect) { c.dialect = d }

// flaggedFraction passes over the flag, which says that the fragment ended after the top span of its parent's piece.
func (c *Coder) flaggedFraction(fraction uint16) uint16 {
	if fraction = uint16(c.Bits(colFraction, uint64(fraction), FractionBits)); c.g.Fragment {
		c.Bool(colFraction, false)
	}
	return fraction
}

// ReadOldTimes is ReadTimes for a query index of version 1. That has no OwnWaits, and each fraction has its flag above it.
func (g *Group) ReadOldTimes(r *codec.Reader) {
	(&plain{r: r, noOwnWaits: true}).times(g)
	for _, b := range g.Blocks {
		for i := range b.Fractions {
			b.Fractions[i] %= 1 << FractionBits
		}
	}
}
