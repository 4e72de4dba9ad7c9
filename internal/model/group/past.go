package group

import (
	"iter"

	"tracefold/internal/model/entropy"
	"tracefold/internal/model/tree"
)

// Whether a span ends after its piece's top follows from many durations and waits, which are assigned apart.
// So a cell keeps the outcome: how many do, in tiers of duration that are finest for its slowest spans.

const tierSizes, tierShares = 4, 8

var (
	colPast  = entropy.NewColumn("timing/past", 3*waitSizes)
	colTiers = entropy.NewColumn("timing/past", tierSizes*tierShares)
)

// hangs works out UsualStart.Hangs, once the path and its ancestors have their distances.
func (g *Group) hangs(path int32) bool {
	trails := func(h *UsualStart) bool {
		return h.Distance[tree.Late]|h.Distance[tree.Async]|h.Distance[tree.Beyond] > 0
	}
	parent := g.Paths[path].Parent
	return parent >= 0 && (g.UsualStarts[parent].Hangs || trails(&g.UsualStarts[parent]) || trails(&g.UsualStarts[path]))
}

// tiers yields each tier's bins and its number of spans, from the slowest down. Each has at least an eighth as many as all above it.
func (c *Cell) tiers() iter.Seq2[[]Bin, uint32] {
	return func(yield func([]Bin, uint32) bool) {
		var above, size uint32
		for i, end := len(c.Bins)-1, len(c.Bins); i >= 0; i-- {
			if size += c.Bins[i].Count; 8*size >= above || i == 0 {
				if !yield(c.Bins[i:end], size) {
					return
				}
				above, size, end = above+size, 0, i
			}
		}
	}
}

// countPast makes a cell's Past from its spans.
func (b *Builder) countPast(c *Cell, spans []uint32, shift uint8) []Bin {
	var total uint32
	for _, v := range spans {
		total += v >> 8 & tree.PastTop
	}
	if total == 0 {
		return nil
	}
	past := room(&b.bins, len(c.Bins))
	if total == c.Count {
		return take(&b.bins, len(append(past, Bin{Count: total})))
	}
	for _, v := range spans {
		b.tally[v>>shift] += v >> 8 & tree.PastTop
	}
	for bins := range c.tiers() {
		tier := Bin{Bucket: bins[0].Bucket}
		for _, bin := range bins {
			tier.Count += b.tally[bin.Bucket]
			b.tally[bin.Bucket] = 0
		}
		past = append(past, tier)
	}
	return take(&b.bins, len(past))
}

// past codes a cell's Past: the total, and then what that leaves open of each tier. It returns 0 if
// no span is past, 1 if some are and 2 if all are. above is that result for the cell of its parents.
func (c *Coder) past(cell *Cell, above uint8) uint8 {
	var left uint32
	for _, tier := range cell.Past {
		left += tier.Count
	}
	// Under spans that are all past, most are.
	turn := func(n uint32) uint32 { return [3]uint32{n, n, cell.Count - n}[above] }
	left = turn(uint32(c.Below(colPast.In(3*min(log2(cell.Count), waitSizes-1)+int(above)), int(turn(left)), int(cell.Count)+1)))
	switch left {
	case 0:
		return 0
	case cell.Count:
		if c.Reading() {
			cell.Past = take(&c.free, len(append(room(&c.free, 1), Bin{Count: left})))
		}
		return 2
	}
	rest, i := cell.Count, 0
	for bins, size := range cell.tiers() {
		if c.Reading() {
			cell.Past = append(cell.Past, Bin{Bucket: bins[0].Bucket})
		}
		context := tierShares*min(log2(size)-1, tierSizes-1) + int(tierShares*uint64(left)/uint64(rest+1))
		rest -= size
		tier, least := &cell.Past[i], left-min(left, rest)
		tier.Count = least + uint32(c.Below(colTiers.In(context), int(tier.Count)-int(least), int(min(size, left)-least)+1))
		left -= tier.Count
		i++
	}
	return 1
}
