package group

import (
	"math"
	"slices"

	"tracefold/internal/model/tree"
)

// Thin returns a block with a fair sample of so many of b's trees, and of each cell's
// durations and places. unit returns random numbers from 0 up to 1.
func (g *Group) Thin(b *Block, pieces uint32, unit func() float64) *Block {
	thin, trees := &Block{Pieces: pieces}, sampler(b.Pieces, pieces, unit())
	uses, spans := make([]uint32, len(g.Shapes)), make([]uint32, len(g.Paths))
	times := b.Times
	for _, run := range b.Roots {
		kept, size := uint32(0), g.Shapes[run.Shape].Size
		if b.Times == nil {
			kept = trees(run.Count)
		}
		for k := uint32(0); b.Times != nil && k < run.Count; k, times = k+1, times[size:] {
			if trees(1) > 0 {
				kept, thin.Times = kept+1, append(thin.Times, times[:size]...)
			}
		}
		if run.Count = kept; run.Count > 0 {
			thin.Roots = append(thin.Roots, run)
			uses[run.Shape] += run.Count
		}
	}
	for i, s := range slices.Backward(g.Shapes) {
		if uses[i] == 0 {
			continue
		}
		spans[s.Path], thin.Spans = spans[s.Path]+uses[i], thin.Spans+uses[i]
		for _, run := range s.Children {
			uses[run.Shape] += uses[i] * run.Count
		}
	}
	for _, c := range b.Cells {
		switch {
		case spans[c.Path] == 0:
		case b.Times != nil:
			thin.Cells = append(thin.Cells, Cell{Path: c.Path, Count: spans[c.Path]})
		default:
			thin.Cells = append(thin.Cells, thinCell(c, spans[c.Path], g.UsualStarts[c.Path].Scale, unit))
		}
	}
	if b.Times != nil {
		new(cellCounter).count(g, thin, g.Sites(nil, thin), new([]Bin))
	}
	return thin
}

func thinCell(c Cell, count uint32, scale uint8, unit func() float64) Cell {
	bins, octaves, spans := c.Bins, c.Octaves, sampler(c.Count, count, unit())
	waits, waiting := c.Waits, c.beyond()
	past := sampler(c.Count, count, 0.5)
	c.Past = slices.Clone(c.Past)
	for i := range c.Past {
		c.Past[i].Count = past(c.Past[i].Count)
	}
	c.Bins, c.Octaves, c.Waits, c.Count = nil, nil, nil, count
	for i := 0; len(bins) > 0; i++ {
		var kept uint32
		for octave := bins[0].Bucket >> scale; len(bins) > 0 && bins[0].Bucket>>scale == octave; bins = bins[1:] {
			if n := spans(bins[0].Count); n > 0 {
				c.Bins = append(c.Bins, Bin{bins[0].Bucket, n})
				kept += n
			}
		}
		if octaves != nil && kept > 0 {
			o, places := octaves[i], sampler(octaves[i].Count(), kept, unit())
			for place := range tree.Places {
				o.Places[place] = places(o.Places[place])
			}
			c.Octaves = append(c.Octaves, o)
		}
	}
	if c.OwnWaits != nil {
		some := sampler(uint32(len(c.OwnWaits)), count, unit())
		c.OwnWaits = slices.DeleteFunc(slices.Clone(c.OwnWaits), func(tree.Wait) bool { return some(1) == 0 })
	}
	if len(waits) > 0 {
		some := sampler(waiting, c.beyond(), unit())
		for _, bin := range waits {
			c.Waits = append(c.Waits, Bin{bin.Bucket, some(bin.Count)})
		}
	}
	return c
}

// sampler picks some things, evenly spaced, of a total that it is given stretch by stretch. It returns each stretch's share.
func sampler(total, some uint32, unit float64) func(stretch uint32) uint32 {
	at := min(uint64(math.Floor(unit*float64(total))), uint64(total)-1)
	return func(stretch uint32) uint32 {
		at += uint64(stretch) * uint64(some)
		n := at / uint64(total)
		at -= n * uint64(total)
		return uint32(n)
	}
}
