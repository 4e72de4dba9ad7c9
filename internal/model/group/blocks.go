package group

import (
	"cmp"
	"slices"

	"tracefold/internal/model/hist"
	"tracefold/internal/model/tree"
)

const (
	octave = 1 << hist.FineScale
	// A block is cut at about this many spans, which bounds the work of regenerating one tree.
	blockSpans     = 1 << 18
	wideBlockSpans = 1 << 21
)

// Knobs for experiments.
var (
	BandShift   = 6
	CulpritFrom = 64
)

// makeBlocks sorts the members into their final order, and counts them.
func (b *Builder) makeBlocks(g *Group, bands bool) {
	limit := wideBlockSpans
	if bands {
		limit = blockSpans
		b.findBands()
	}
	slices.SortFunc(b.members, func(x, y member) int {
		return cmp.Compare(x.key<<16|uint64(x.Nodes[0].Bucket), y.key<<16|uint64(y.Nodes[0].Bucket))
	})
	order := newRootOrder(g, b.members)
	b.slots = tree.Resize(b.slots, len(g.Paths))
	clear(b.slots)
	for rest := b.members; len(rest) > 0; {
		n := blockLength(rest, limit)
		order.sort(rest[:n])
		g.Blocks, rest = append(g.Blocks, b.count(g, rest[:n])), rest[n:]
	}
}

// findBands keys each member by the octave of its duration. Slow trees are
// also keyed by their culprit, so that a block does not mix different causes.
func (b *Builder) findBands() {
	b.buckets = b.buckets[:0]
	for i := 0; i < len(b.members); i += 1 + len(b.members)/256 {
		b.buckets = append(b.buckets, b.members[i].Nodes[0].Bucket)
	}
	slices.Sort(b.buckets)
	slow := int(b.buckets[len(b.buckets)/2]) + CulpritFrom
	for i := range b.members {
		m := &b.members[i]
		band := int(m.Nodes[0].Bucket) >> BandShift
		if m.key = uint64(band) << 32; band<<BandShift >= slow {
			m.key |= uint64(m.paths[culprit(m.Nodes)])
		}
	}
}

// culprit returns the deepest span that takes half of its tree's time, through the longest children.
func culprit(nodes []tree.Node) (i int) {
	for {
		longest, least := i, int(nodes[0].Bucket)-octave
		for c := i + 1; c < i+int(nodes[i].Size); c += int(nodes[c].Size) {
			if int(nodes[c].Bucket) > least {
				longest, least = c, int(nodes[c].Bucket)
			}
		}
		if longest == i {
			return i
		}
		i = longest
	}
}

// blockLength returns how many members the next block takes. Those with one key are shared out evenly.
func blockLength(members []member, limit int) (n int) {
	total := 0
	for i := 0; i < len(members) && members[i].key == members[0].key; i++ {
		total += len(members[i].Nodes)
	}
	blocks := (total + limit - 1) / limit
	for left := (total + blocks - 1) / blocks; n == 0 || n < len(members) && members[n].key == members[0].key && left > 0 && len(members[n].Nodes) < limit; n++ {
		left -= len(members[n].Nodes)
	}
	return n
}

// rootOrder numbers whole shapes as the encoding does: by first use, and the frequent ones first.
type rootOrder struct {
	counts, numbers []uint32 // by shape; a number of 0 is not given yet
	next            uint32
}

func newRootOrder(g *Group, members []member) *rootOrder {
	o := &rootOrder{counts: make([]uint32, len(g.Shapes)), numbers: make([]uint32, len(g.Shapes))}
	for i := range members {
		o.counts[members[i].shape]++
	}
	return o
}

// sort puts one block's members in order of shape, then of duration.
func (o *rootOrder) sort(members []member) {
	var fresh []uint32
	for i := range members {
		if shape := members[i].shape; o.numbers[shape] == 0 {
			o.numbers[shape], fresh = 1, append(fresh, shape)
		}
	}
	slices.SortStableFunc(fresh, func(x, y uint32) int { return cmp.Compare(o.counts[y], o.counts[x]) })
	for _, shape := range fresh {
		o.next++
		o.numbers[shape] = o.next
	}
	for i := range members {
		members[i].key = uint64(o.numbers[members[i].shape])<<16 | uint64(members[i].Nodes[0].Bucket)
	}
	slices.SortFunc(members, func(x, y member) int { return cmp.Compare(x.key, y.key) })
}

// slot gathers one path's spans in one block.
type slot struct {
	places [tree.Places]uint32
	count  uint32
	at     uint32 // where its next bucket goes
}

func (b *Builder) count(g *Group, members []member) Block {
	block := Block{Pieces: uint32(len(members))}
	b.touched = b.touched[:0]
	for m := range members {
		block.Roots = appendRun(block.Roots, members[m].shape)
		for i, p := range members[m].paths {
			s := &b.slots[p]
			if s.count++; s.count == 1 {
				b.touched = append(b.touched, int32(p))
			}
			s.places[members[m].Nodes[i].Place()]++
		}
	}
	slices.Sort(b.touched)
	for _, p := range b.touched {
		b.slots[p].at, block.Spans = block.Spans, block.Spans+b.slots[p].count
	}
	b.buckets = tree.Resize(b.buckets, int(block.Spans))
	for m := range members {
		for i, p := range members[m].paths {
			b.buckets[b.slots[p].at] = members[m].Nodes[i].Bucket
			b.slots[p].at++
		}
	}
	block.Cells = make([]Cell, len(b.touched))
	var free []Bin
	for i, p := range b.touched {
		s := &b.slots[p]
		free = reserveBins(free, s.count, block.Spans-s.at)
		bins := b.bin(free, b.buckets[s.at-s.count:s.at], hist.FineScale-g.Habits[p].Scale)
		block.Cells[i], free = Cell{Bins: slices.Clip(bins), Path: p, Count: s.count, Places: s.places}, bins[len(bins):]
		*s = slot{}
	}
	return block
}

// reserveBins returns an empty slice with room for the bins of count spans, and perhaps of more that follow.
func reserveBins(free []Bin, count, more uint32) []Bin {
	if need := min(count, hist.FineBuckets); cap(free) < int(need) {
		return make([]Bin, 0, need+min(more, 2*hist.FineBuckets))
	}
	return free
}

// bin counts fine buckets at a scale that is lower by shift, into the empty bins.
func (b *Builder) bin(bins []Bin, buckets []uint16, shift uint8) []Bin {
	if len(buckets) <= 12 {
		slices.Sort(buckets)
		for _, v := range buckets {
			if n := len(bins); n > 0 && bins[n-1].Bucket == v>>shift {
				bins[n-1].Count++
			} else {
				bins = append(bins, Bin{v >> shift, 1})
			}
		}
		return bins
	}
	b.tally = tree.Resize(b.tally, hist.FineBuckets)
	lo, hi := buckets[0], buckets[0]
	for _, v := range buckets {
		b.tally[v>>shift]++
		lo, hi = min(lo, v), max(hi, v)
	}
	for v := lo >> shift; v <= hi>>shift; v++ {
		if n := b.tally[v]; n > 0 {
			bins, b.tally[v] = append(bins, Bin{v, n}), 0
		}
	}
	return bins
}
