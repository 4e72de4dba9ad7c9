package group

import (
	"slices"

	"tracefold/internal/model/entropy"
	"tracefold/internal/span/hist"
)

// This file reads the shapes and durations of a model of version 2.

const oldDensities, oldStages, oldHistories = 28, 4, 32

var (
	colOldCentre = entropy.NewColumn("cells/centre", 4*8*3)
	colOldStride = entropy.NewColumn("cells/strides", oldDensities*oldStages)
	colOldCount  = entropy.NewColumn("cells/counts", oldDensities+16)

	colOldStepRight    = entropy.NewColumn("shapes/children", oldHistories)
	colOldStep         = entropy.NewColumn("shapes/children", 6)
	colOldSubRight     = entropy.NewColumn("shapes/subtrees", oldHistories)
	colOldSub          = entropy.NewColumn("shapes/subtrees", 16)
	colOldRepeatsRight = entropy.NewColumn("shapes/repeats", oldHistories)
	colOldRepeats      = entropy.NewColumn("shapes/repeats", 4)
)

// oldGuess reads a number under n: whether g is right, and if not, the number.
// g.uses is a leading 1, and then a bit for each of the last few times: was it wrong?
func (s stream) oldGuess(right, wrong entropy.Column, g *guess, n int) int {
	v, history := int(g.value), max(g.uses, 1)<<1
	if !s.R.Bool(right.In(int(g.uses))) {
		if v, history = s.Below(wrong, 0, n), history|1; g.uses <= 1 || g.uses&1 == 1 {
			g.value = int32(v)
		}
	}
	if g.uses = history; history >= oldHistories {
		g.uses = history%(oldHistories/2) + oldHistories/2
	}
	if !s.Check(v < n, "a guess out of range") {
		return 0
	}
	return v
}

// oldCell is what a path's last cell was like, in fine buckets.
type oldCell struct {
	count       uint32
	centre      int32 // its median
	belowParent int32 // the parent's centre less its own
	spread      int32 // between its quartiles, or 0 if that is unknown
}

func (c *Coder) oldCells(b *Block) {
	for i := range b.Cells {
		cell := &b.Cells[i]
		own, ofOp := &c.oldPaths[cell.Path], &c.oldOps[c.states[cell.Path].precedent]
		last, source := *own, 0
		if last.count == 0 {
			last, source = *ofOp, 1+boolInt(ofOp.count == 0)
		}
		var parent int32
		if p := c.g.Paths[cell.Path].Parent; p >= 0 {
			parent = c.oldPaths[p].centre
		}
		expected, context := last.expect(parent, source, cell.Count)
		now := c.oldBins(cell, c.g.UsualStarts[cell.Path].Scale, expected, context, last.spread)
		c.timing(cell)
		now.belowParent = parent - now.centre
		*own, *ofOp = now, now
	}
}

// expect predicts the next cell's centre, and says how sure that is.
func (last *oldCell) expect(parent int32, source int, count uint32) (centre int32, context int) {
	size := min(log2(count)-1, 4) / 2
	switch near := log2(uint32(max(last.belowParent, -last.belowParent))); {
	case source == 2:
		return parent, 3*31 + size
	case parent > 0 && near <= 6:
		return parent - last.belowParent, 3*(8*source+near) + size
	case parent > 0 && parent < last.centre:
		return parent, 3*(8*source+7) + size
	}
	return last.centre, 3*(16+4*source+min(log2(uint32(last.spread))/2, 3)) + size
}

// oldBins reads a cell's median bin, then the bins from there downwards and upwards.
func (c *Coder) oldBins(cell *Cell, scale uint8, expected int32, context int, spread int32) oldCell {
	shift := hist.FineScale - scale
	w := oldWalk{r: c.R, limit: hist.Exponential(int(scale)).Len(), bins: room(&c.free, int(min(cell.Count, hist.FineBuckets)))}
	bucket := int(expected>>shift) + int(c.R.Int(colOldCentre.In(context)))
	if !c.Check(bucket >= 0 && bucket < w.limit, "a bad bucket") {
		return oldCell{}
	}
	if w.stride = float32(max(spread>>shift, 1)) * 2 / float32(cell.Count); spread == 0 {
		w.stride = float32(int(octave)>>shift) * 2 / float32(cell.Count)
	}
	// Each half has its own count in the median's bin, so the halves' sizes are known.
	lowHalf, highHalf, before := (cell.Count+1)/2, cell.Count/2, w.stride
	w.bins = append(w.bins, Bin{uint16(bucket), 1 + w.count(lowHalf)})
	low, near := w.half(bucket, -1, lowHalf, lowHalf-w.bins[0].Count)
	if w.stride = before; lowHalf > 2 {
		w.stride = near
	}
	highShare := w.count(highHalf + 1)
	w.bins[0].Count += highShare
	slices.Reverse(w.bins)
	high, _ := w.half(bucket, 1, highHalf, highHalf-highShare)
	if cell.Bins = take(&c.free, len(w.bins)); cell.Count >= 4 {
		spread = max(int32(high-low)<<shift, 1)
	}
	return oldCell{count: cell.Count, centre: int32(bucket) << shift, spread: spread}
}

type oldWalk struct {
	r      *entropy.Reader
	bins   []Bin
	limit  int
	stride float32 // the expected buckets from one span to the next
}

// half reads the bins on one side. It returns the quartile's bucket, and the mean stride up to there.
func (w *oldWalk) half(from, direction int, total, left uint32) (quartile int, near float32) {
	bucket, weight := from, float32(1)
	quartile, near = from, 0.5/float32(max(total-left, 1))
	for left > 0 && w.r.Err() == nil {
		room, stage := bucket, 0
		if direction > 0 {
			room = w.limit - 1 - bucket
		}
		if left <= 4 && total > 2*left {
			stage = oldStages - log2(left)
		}
		density := min(halfLog2(uint32(min(w.stride, 1e6)*16)), oldDensities-1)
		step := 1 + entropy.Stream{R: w.r}.Below(colOldStride.In(stage*oldDensities+density), 0, room)
		count := 1 + w.count(left)
		if bucket += direction * step; w.r.Err() == nil {
			w.bins = append(w.bins, Bin{uint16(bucket), count})
		}
		if 2*left > total {
			quartile, near = bucket, float32(direction*(bucket-from))/float32(total-left+count)
		}
		weight = float32(weight*0.7) + float32(count)
		w.stride += (float32(step) - float32(w.stride*float32(count))) / weight
		left -= count
	}
	return quartile, near
}

func (w *oldWalk) count(limit uint32) uint32 {
	return uint32(entropy.Stream{R: w.r}.Below(colOldCount.In(halfLog2(uint32(min(8/w.stride, 1e9)))), 0, int(limit)))
}
