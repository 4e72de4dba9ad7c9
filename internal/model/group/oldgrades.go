package group

import (
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/tree"
)

// In a model that has traits (see package legacy), most spans have a coarse duration. It says roughly which of its cell's durations
// a span had: its bucket at coarseDurationScale, counted from that of the cell's shortest.
const coarseDurationScale = 3

func (g *Group) coarseDurationShift(c *Cell) uint8 {
	return max(g.UsualStarts[c.Path].Scale, coarseDurationScale) - coarseDurationScale
}

// CoarseDuration returns that of one of a cell's buckets.
func (g *Group) CoarseDuration(c *Cell, bucket uint16) uint16 {
	return bucket>>g.coarseDurationShift(c) - c.Bins[0].Bucket>>g.coarseDurationShift(c)
}

// CoarseDurationBuckets returns the buckets of one of a cell's coarse durations, from one up to another.
func (g *Group) CoarseDurationBuckets(c *Cell, coarseDuration uint16) (from, to uint16) {
	shift := g.coarseDurationShift(c)
	from = (c.Bins[0].Bucket>>shift + coarseDuration) << shift
	return from, from + 1<<shift
}

// KnowsDurations reports whether a block says about how long each of its spans lasted.
func (b *Block) KnowsDurations() bool { return b.Times != nil || b.CoarseDurations != nil }

// Least returns the least that a site of a block may have lasted, given its cell. It is 0 if the block does not say.
func (g *Group) Least(b *Block, c *Cell, site int) (ns int64) {
	if b.Times != nil {
		ns, _ = g.Grid(c.Path).Bounds(b.Times[site].Bucket)
	} else if b.CoarseDurations != nil {
		bucket, _ := g.CoarseDurationBuckets(c, b.CoarseDurations[site])
		ns, _ = g.Grid(c.Path).Bounds(bucket)
	}
	return ns
}

// AppendCoarseDurations appends the group's coarse durations for a query index, if it has any.
func (g *Group) AppendCoarseDurations(dst []byte) []byte {
	p := plain{b: dst}
	if slices.ContainsFunc(g.Blocks, func(b Block) bool { return b.CoarseDurations != nil }) {
		p.coarseDurations(g)
	}
	return p.b
}

// ReadCoarseDurations reads what AppendCoarseDurations wrote, up to the end of r.
func (g *Group) ReadCoarseDurations(r *codec.Reader) {
	if r.Len() > 0 {
		(&plain{r: r}).coarseDurations(g)
	}
	for i := range g.Blocks {
		if b := &g.Blocks[i]; b.Times != nil { // which say more, though a query index of version 1 has both
			b.CoarseDurations = nil
		}
	}
}

func (p *plain) coarseDurations(g *Group) {
	for i := range g.Blocks {
		for j := range list(p, &g.Blocks[i].CoarseDurations, nil) {
			number(p, &g.Blocks[i].CoarseDurations[j])
		}
		var unused []uint32 // each span's place against its parent, which a query index of version 1 has
		for j := range list(p, &unused, nil) {
			if number(p, &unused[j]); !tree.Place(unused[j] % 8).Awaited() {
				number(p, &unused[j])
			}
		}
	}
}
