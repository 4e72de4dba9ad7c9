package group

import (
	"math/bits"
	"time"

	"tracefold/internal/model/entropy"
)

// A group keeps when each of its trees ended, so that a burst in one operation or one tenant regenerates where it was.
// For that a window is divided into equal steps, and a block lists the step in which each tree's top span ended.

// longestStep is half of the 5 s to which bursts are promised. The other half is left for errors within a tree.
const longestStep = 2500 * time.Millisecond

// Steps returns how many steps a window has.
func Steps(window time.Duration) uint32 { return uint32(min((window-1)/longestStep, 1<<30-1)) + 1 }

// FractionBits is the size of a time's place within its step, which is then known to 76 µs. See Block.Fractions.
const FractionBits = 15

// StepOf returns the step of a time and its fraction of that, given the nanoseconds from the start of its window.
func StepOf(offset int64, window time.Duration) (step uint32, fraction uint16) {
	hi, lo := bits.Mul64(uint64(offset), uint64(Steps(window))<<FractionBits)
	both, _ := bits.Div64(hi, lo, uint64(window))
	return uint32(both >> FractionBits), uint16(both % (1 << FractionBits))
}

// StepStart returns the first nanosecond of a step, from the start of its window. The step after the last starts at the window's end.
func StepStart(step uint32, window time.Duration) int64 {
	steps := Steps(window)
	hi, lo := bits.Mul64(uint64(min(step, steps)), uint64(window))
	offset, rest := bits.Div64(hi, lo, uint64(steps))
	return int64(offset) + int64(min(rest, 1))
}

const endContexts = 6

var (
	colHasEnds  = entropy.NewColumn("timing/ends", 1)
	colFraction = entropy.NewColumn("timing/ends", 2)
	colEnd      = entropy.NewColumn("timing/ends", endContexts)
)

// hasFractions reports whether a block that has Ends has Fractions too.
func (g *Group) hasFractions(b *Block) bool { return g.Fragment || b.Times != nil }

// ends codes Block.Ends, each as the steps forward from the one before, going round at the window's end.
// Trees of one shape and duration are in order of time, so where there are many of them most of these are 0.
func (c *Coder) ends(g *Group) {
	if !c.Bool(colHasEnds, g.Blocks[0].Ends != nil) {
		return
	}
	for i := range g.Blocks {
		b := &g.Blocks[i]
		if c.Reading() {
			b.Ends = c.read.ends.Take(int(b.Pieces))
		}
		usual := 4 * c.steps // 8 times the mean of the last few distances
		for j := 0; j < len(b.Ends) && !c.Failed(); j++ {
			context := min(max(log2(usual), 1)-1, endContexts-1)
			distance := uint32(c.Below(colEnd.In(context), int((b.Ends[j]+c.steps-c.lastEnd)%c.steps), int(c.steps)))
			c.lastEnd, usual = (c.lastEnd+distance)%c.steps, usual+min(distance, 1<<16)-(usual+7)/8
			b.Ends[j] = c.lastEnd
		}
		if c.Reading() && g.hasFractions(b) {
			b.Fractions = c.read.fractions.Take(int(b.Pieces))
		}
		for j, fraction := range b.Fractions {
			switch {
			case c.dialect.FlaggedFractions:
				b.Fractions[j] = c.flaggedFraction(fraction)
			case g.Fragment && c.Bool(colFraction.In(1), fraction == 0): // see Block.Fractions
				b.Fractions[j] = 0
			default:
				b.Fractions[j] = uint16(c.Bits(colFraction, uint64(fraction), FractionBits))
			}
		}
	}
}
