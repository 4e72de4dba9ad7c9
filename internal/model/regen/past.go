package regen

import (
	"cmp"
	"math"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/group"
	"tracefold/internal/span/hist"
)

// A span is past if it ends after its tree's top. The last step of assigning moves spans
// until each tier of a cell has as many such spans as it really had. See group.Cell.Past.

// tier is the spans of one cell with like durations.
type tier struct {
	// sum is the tier that adds up the slow ones of its operation, or 0. What cannot be met in one cell is made up in another.
	sum    int32
	excess int32   // of those that are past, over the real count
	weight float32 // of its squared excess: 1 if they are slow for their operation, and else less
}

// add changes the excess by one either way, and returns the cost.
func (t *tier) add(step int32) float32 {
	t.excess += step
	return t.weight * float32(2*step*t.excess-1)
}

// ending is where a span ends.
type ending struct {
	past int64 // how long after its tree's top
	at   int32 // that of its draw
}

const (
	pastRounds = 20
	pastTries  = 8    // for each span that could move another
	pastWork   = 1500 // times the block's spans: how many may be moved on trial
	pastHeat   = 0.3  // the mean cost that a swap may add in the first round. The last two allow none.
	// slowShare of an operation's spans in a group count as slow. Those that are slow in the whole region are mostly among them.
	slowShare = 0.12
	// quickWeight is that of the other tiers. One tree can seldom suit all its spans, and people look at the slow ones.
	quickWeight = 0.03
)

// slowBuckets returns, for each path that hangs, the fine bucket from which a span is slow for its operation.
func slowBuckets(g *group.Group) []uint16 {
	type count struct {
		operation uint32
		group.Bin
	}
	var counts []count
	totals, from := map[uint32]float64{}, map[uint32]uint16{}
	for _, b := range g.Blocks {
		for _, c := range b.Cells {
			if operation := g.Paths[c.Path].Operation; g.UsualStarts[c.Path].Hangs {
				totals[operation] += float64(c.Count)
				for _, bin := range c.Bins {
					counts = append(counts, count{operation, group.Bin{Bucket: fine(g, c.Path, bin.Bucket), Count: bin.Count}})
				}
			}
		}
	}
	slices.SortFunc(counts, func(a, b count) int {
		return cmp.Or(cmp.Compare(a.operation, b.operation), cmp.Compare(b.Bucket, a.Bucket))
	})
	var wanted float64
	for k, c := range counts {
		if k == 0 || c.operation != counts[k-1].operation {
			wanted = slowShare * totals[c.operation]
		}
		if wanted > 0 {
			from[c.operation], wanted = c.Bucket, wanted-float64(c.Count)
		}
	}
	slow := make([]uint16, len(g.Paths))
	for i, p := range g.Paths {
		slow[i] = from[p.Operation]
	}
	return slow
}

func fine(g *group.Group, path int32, bucket uint16) uint16 {
	return bucket << (hist.FineScale - g.UsualStarts[path].Scale)
}

// meetPast first moves whole subtrees whose start the model leaves open, or swaps their draws. Then it moves single spans within their parents.
func (d *assigner) meetPast(b *group.Block, slow []uint16, spans []assignedSpan) {
	if !d.findTiers(b, slow, spans) {
		return
	}
	d.work = 0
	share := min(pastWork*len(spans), blockWork) / 8
	// mend applies a move to the spans that could help their tiers, within so many shares of the work. It reports whether there were any.
	mend := func(weight float32, shares int, move func(i int32)) (found bool) {
		for i := range int32(len(spans)) {
			if d.work < shares*share && d.surplus(i) && d.tierOf(i).weight == weight {
				move(i)
				found = true
			}
		}
		return found
	}
	shove := func(i int32) bool { return d.carry(i, d.shove, spans) }
	slide := func(i int32) { d.carry(i, d.slide, spans) }
	mend(1, 1, func(i int32) { shove(i) })
	mend(1, 1, slide)
	mend(quickWeight, 2, slide)
	bend := func(i int32) { d.carry(i, d.bend, spans) }
	mend(1, 3, bend)
	for round, left := 0, true; round < pastRounds && left; round++ {
		left = mend(1, 6, func(i int32) {
			if !shove(i) && !d.carry(i, d.slide, spans) {
				d.reassign(i, pastHeat*max(1-float32(round+2)/pastRounds, 0), spans)
			}
		})
	}
	for _, weight := range [...]float32{1, quickWeight, 1} { // last, as a swap of draws restores the usual order
		mend(weight, 8, func(i int32) { d.carry(i, d.reorder, spans) })
	}
	for i := range b.Cells {
		d.cross(&b.Cells[i], spans)
	}
	mend(1, 10, bend)
}

// findTiers fills in d.endings and d.tiers, and reports whether any tier is off.
func (d *assigner) findTiers(b *group.Block, slow []uint16, spans []assignedSpan) bool {
	if !slices.ContainsFunc(b.Cells, func(c group.Cell) bool { return d.g.UsualStarts[c.Path].Hangs }) {
		return false
	}
	d.endings, d.tierAt, d.tiers = reuse.Resize(d.endings, len(spans)), reuse.Zeroed(d.tierAt, len(spans)), append(d.tiers[:0], tier{})
	for i := range int32(len(spans)) {
		d.endings[i] = d.ending(i, spans)
	}
	sums, long := map[uint32]int32{}, float32(math.MaxFloat32)
	// A busy entry's slow trees may have a group to themselves, so in a block of like trees the long spans count as slow too.
	if d.draws[len(d.tops)-1] < 2*d.draws[0] {
		long = d.draws[0] / 4
	}
	for _, c := range b.Cells {
		if !d.g.UsualStarts[c.Path].Hangs {
			continue
		}
		at, counts := d.poolRanges[c.Path].to-1, c.Past
		if counts == nil {
			counts = []group.Bin{{}}
		}
		operation := d.g.Paths[c.Path].Operation
		if sums[operation] == 0 {
			sums[operation], d.tiers = int32(len(d.tiers)), append(d.tiers, tier{weight: 1})
		}
		for _, bin := range counts {
			t := tier{excess: -int32(bin.Count), weight: quickWeight}
			for ; at >= d.poolRanges[c.Path].from && d.nodes[d.pool[at]].bucket >= bin.Bucket; at-- {
				d.tierAt[at], t.excess = int32(len(d.tiers)), t.excess+int32(bit(d.endings[d.pool[at]].past > 0))
				if fine(d.g, c.Path, d.nodes[d.pool[at]].bucket) >= slow[c.Path] || d.draws[at] > long {
					t.weight, t.sum = 1, sums[operation]
				}
			}
			d.tiers = append(d.tiers, t)
			d.tiers[t.sum].excess += t.excess
		}
	}
	return slices.ContainsFunc(d.tiers, func(t tier) bool { return t.weight > 0 && t.excess != 0 })
}

// ending works out a span's, once its parent has one.
func (d *assigner) ending(i int32, spans []assignedSpan) ending {
	e := ending{at: d.nodes[i].at}
	if parent := i - d.nodes[i].up; parent < i {
		e.past = d.endings[parent].past - spans[parent].duration + spans[i].offset + spans[i].duration
	}
	return e
}

// tierOf returns a span's tier. That of a path which does not hang has no weight.
func (d *assigner) tierOf(i int32) *tier { return &d.tiers[d.tierAt[d.endings[i].at]] }

// setEnding returns what the change adds to the tiers' weighted squares.
func (d *assigner) setEnding(i int32, now ending) (cost float32) {
	count := func(step int32) {
		if t := d.tierOf(i); d.endings[i].past > 0 {
			cost += t.add(step) + d.tiers[t.sum].add(step)
		}
	}
	if was := &d.endings[i]; was.at == now.at && was.past > 0 == (now.past > 0) {
		*was = now
		return 0
	}
	count(-1)
	d.endings[i] = now
	count(1)
	return cost
}

// surplus reports whether a span's tier has too many on the span's side of the top's end.
func (d *assigner) surplus(i int32) bool {
	t := d.tierOf(i)
	return t.weight > 0 && t.excess != 0 && t.excess > 0 == (d.endings[i].past > 0)
}

// crosses reports whether a move takes a span's end to the other side of its top's.
func (d *assigner) crosses(i int32, by int64) bool {
	return d.endings[i].past > 0 != (d.endings[i].past+by > 0)
}

// move starts a subtree later, and returns the cost.
func (d *assigner) move(i int32, by int64, spans []assignedSpan) (cost float32) {
	spans[i].offset += by
	d.work += int(spans[i].size)
	for k := i; k < i+spans[i].size; k++ {
		cost += d.setEnding(k, ending{d.endings[k].past + by, d.endings[k].at})
	}
	return cost
}
