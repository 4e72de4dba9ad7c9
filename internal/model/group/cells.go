package group

import (
	"math"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/tree"
)

const waitSizes = 8

var (
	colPlaces  = entropy.NewColumn("timing/places", 2*40)
	colCovered = entropy.NewColumn("timing/places", 8)
	colHidden  = entropy.NewColumn("timing/hidden", 2*8)
	colIdle    = entropy.NewColumn("timing/idle", 5)
	colOutlast = entropy.NewColumn("timing/waits", 5)
	colWaits   = entropy.NewColumn("timing/waits", 2+2*waitSizes)
	colOwnWait = entropy.NewColumn("timing/own waits", 1+spreads)
)

// cells codes a block's durations from the leaves up, and then where its spans lie from the top down.
func (c *Coder) cells(b *Block) {
	if c.old {
		c.oldCells(b)
		return
	}
	for i := len(b.Cells) - 1; i >= 0; i-- {
		c.durations(&b.Cells[i])
	}
	for i := range b.Cells {
		c.timing(&b.Cells[i])
	}
}

// timing codes all of a cell but its bins.
func (c *Coder) timing(cell *Cell) {
	state, usualStart := &c.states[cell.Path], &c.g.UsualStarts[cell.Path]
	if usualStart.Strays() {
		c.places(cell, &state.places)
	}
	if state.past = 0; usualStart.Hangs {
		state.past = c.past(cell, c.states[c.g.Paths[cell.Path].Parent].past)
	}
	if usualStart.Queued && !c.dialect.BinnedWaits {
		c.ownWaits(cell)
	} else if usualStart.Queued {
		c.waits(cell)
	}
	if c.g.HasIdle(cell) {
		cell.Idle = c.level(colIdle.In(min(log2(uint32(state.idle)), 4)), cell.Idle, state.idle)
		state.idle = cell.Idle
	}
}

// places codes the places of a cell's spans, octave by octave. seen is about what the path has had lately.
func (c *Coder) places(cell *Cell, seen *[tree.Places]uint32) {
	usualStart := &c.g.UsualStarts[cell.Path]
	if c.Reading() {
		cell.Octaves = c.read.octaves.Take(min(len(cell.Bins), 64))[:0]
	}
	for i, bins := 0, cell.Bins; len(bins) > 0; i++ {
		var left, total uint32
		for first := bins[0].Bucket; len(bins) > 0 && bins[0].Bucket>>usualStart.Scale == first>>usualStart.Scale; bins = bins[1:] {
			left += bins[0].Count
		}
		if c.Reading() {
			cell.Octaves = append(cell.Octaves, Octave{})
		}
		for _, n := range seen {
			total += n
		}
		o := &cell.Octaves[i]
		counts := &o.Places
		for place := tree.Place(tree.Places - 1); place > tree.Inside; place-- {
			if usualStart.Distance[place] > 0 {
				counts[place] = c.some(counts[place], left, seen[place], total)
				left -= counts[place]
				total -= seen[place]
			}
		}
		counts[tree.Inside] = left
		if counts[tree.Ahead]+counts[tree.Async] > 0 {
			context := 2*min(log2(counts[tree.Ahead]+counts[tree.Async])-1, 3) + boolInt(counts[tree.Before]+counts[tree.Beyond] > 0)
			o.Covered = uint8(c.Below(colCovered.In(context), int(o.Covered), Whole+1))
		}
		if o.Movable() {
			c.hidden(o, c.g.Paths[cell.Path].Parent == 0)
		}
		for place, n := range counts {
			seen[place] = seen[place] - seen[place]/4 + 4*n
		}
	}
}

// ownWaits codes a cell's OwnWaits, each against the mean of its operation's last few. Its places say how many are not 0.
func (c *Coder) ownWaits(cell *Cell) {
	if c.Reading() {
		cell.OwnWaits = make([]tree.Wait, cell.Count)
	}
	c.times.usual = reuse.Extend(c.times.usual, len(c.precedents))
	usual, left := &c.times.usual[c.states[cell.Path].precedent].wait, int(cell.beyond())
	for rest := cell.OwnWaits; left > 0 && len(rest) > 0 && !c.Failed(); rest = rest[1:] {
		if left == len(rest) || c.Bool(colOwnWait, rest[0] > 0) {
			wait := c.around(colOwnWait.In(1+usual.context()), int(rest[0])-1, usual.value(), math.MaxUint8)
			usual.add(wait)
			rest[0], left = tree.Wait(wait+1), left-1
		}
	}
}

// waits codes a cell's Waits, from the shortest up. That one is predicted from the last cell with any.
func (c *Coder) waits(cell *Cell) {
	total := cell.beyond()
	size, bucket := min(log2(total), waitSizes-1), int64(c.leastWait)
	for i, left := 0, total; left > 0 && !c.Failed(); i++ {
		if c.Reading() {
			cell.Waits = append(cell.Waits, Bin{})
		}
		bin := &cell.Waits[i]
		if i == 0 {
			bucket += c.Int(colWaits.In(boolInt(total > 1)), int64(bin.Bucket)-bucket)
			c.leastWait = uint8(bucket)
		} else {
			bucket += 1 + int64(c.Below(colWaits.In(2+size), int(bin.Bucket)-int(bucket)-1, 256))
		}
		c.Check(bucket >= 0 && bucket < 256, "a bad wait")
		*bin = Bin{uint16(bucket), 1 + uint32(c.Below(colWaits.In(2+waitSizes+size), int(bin.Count)-1, int(left)))}
		left -= bin.Count
	}
}

// hidden codes how much of an octave is hidden, against what its own places would hide if no ancestor did.
func (c *Coder) hidden(o *Octave, underTop bool) {
	own := Whole*(o.Places[tree.Before]+o.Places[tree.Beyond]) + uint32(Whole-o.Covered)*(o.Places[tree.Ahead]+o.Places[tree.Async])
	expected := levelOf(float64(own) / float64(Whole*o.Count()))
	o.Hidden = c.level(colHidden.In(2*int(7*expected/maxLevel)+boolInt(underTop)), o.Hidden, expected)
}

func (c *Coder) level(col entropy.Column, l, expected Level) Level {
	v := int64(expected) + c.Int(col, int64(l)-int64(expected))
	c.Check(v >= 0 && v <= maxLevel, "a bad share")
	return Level(v)
}

// some codes a part of a whole, given what part of what whole it was before. It codes the rest if that should be less.
func (c *Coder) some(part, whole, before, of uint32) uint32 {
	most := 2*before > of
	if most {
		part, before = whole-part, of-before
	}
	context := min(halfLog2(uint32(16*uint64(before+1)*uint64(whole)/uint64(of+3))), 29)
	if of == 0 {
		context = 30 + min(log2(whole), 9)
	}
	part = uint32(c.Below(colPlaces.In(2*context+boolInt(whole == 1)), int(part), int(whole)+1))
	if most {
		return whole - part
	}
	return part
}
