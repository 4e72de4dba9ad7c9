package legacy

import (
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/group"
)

// Beside its traits, each span of a block that is not timed has its duration to 9%. See group.Block.CoarseDurations.

const coarseDurationDoubts = 14

var colCoarseDuration = entropy.NewColumn("traits/grades", 8*coarseDurationDoubts)

// coarseDurationReader is the memory of readCoarseDurations.
type coarseDurationReader struct {
	pools []pool // by path
	bins  reuse.Slab[group.Bin]
	leads []int16 // by site: how far its coarse duration is above the median of its cell
}

// pool is the coarse durations that a cell has left.
type pool struct {
	left   []group.Bin
	median int
}

func (d *pool) find(coarseDuration int) (at int) {
	for at < len(d.left)-1 && int(d.left[at].Bucket) < coarseDuration {
		at++
	}
	return at
}

func (t *coarseDurationReader) fillPools(g *group.Group, b *group.Block) {
	t.pools = reuse.Resize(t.pools, len(g.Paths))
	t.bins.Reset()
	for i := range b.Cells {
		cell := &b.Cells[i]
		d, below := pool{left: t.bins.Take(len(cell.Bins))[:0]}, uint32(0)
		for _, bin := range cell.Bins {
			coarseDuration := g.CoarseDuration(cell, bin.Bucket)
			if n := len(d.left); n == 0 || d.left[n-1].Bucket != coarseDuration {
				d.left = append(d.left, group.Bin{Bucket: coarseDuration})
			}
			if d.left[len(d.left)-1].Count += bin.Count; 2*below < cell.Count {
				d.median = int(coarseDuration)
			}
			below += bin.Count
		}
		t.pools[cell.Path] = d
	}
}

// readCoarseDurations reads each span's as one of those that its cell has left. The guess is the cell's median,
// or as far from that as its parent is from its own. For a top, the top before it stands for the parent.
func (t *TraitReader) readCoarseDurations(g *group.Group, b *group.Block) {
	t.fillPools(g, b)
	b.CoarseDurations, t.leads = make([]uint16, len(t.sites)), reuse.Zeroed(t.leads, len(t.sites))
	top := 0
	for i, site := range t.sites {
		d, above, at := &t.pools[site.Path], i-int(site.Up), 0
		if site.Up == 0 {
			above, top = top, i
		}
		switch n := len(d.left); {
		case n == 0:
			t.r.Fail("a span without a duration")
			return
		case n > 1:
			miss, guesses := &t.paths[site.Path].miss, [2]int{d.find(d.median), d.find(d.median + int(t.leads[above]))}
			better := bit(miss[1] < miss[0])
			context := min(halfLog2(n)-2, 7)*coarseDurationDoubts + min(halfLog2(int(miss[better])/2), coarseDurationDoubts-1)
			at = group.Around(t.r.Below(colCoarseDuration.In(context), n), guesses[better], n)
			for k, guess := range guesses {
				miss[k] += uint16(2*max(at-guess, guess-at)) - (miss[k]+7)/8
			}
		}
		b.CoarseDurations[i], t.leads[i] = d.left[at].Bucket, int16(int(d.left[at].Bucket)-d.median)
		if d.left[at].Count--; d.left[at].Count == 0 {
			d.left = slices.Delete(d.left, at, at+1)
		}
	}
}
