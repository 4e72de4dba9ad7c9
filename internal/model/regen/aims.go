package regen

import (
	"cmp"
	"math"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model"
	"tracefold/internal/model/group"
	"tracefold/internal/model/values"
)

// A span's tree decides its shared values before it has a duration. If one of them is a cause, such as a slow
// tenant or pod, the center has chosen a band of durations for the span. See values/aims.go.

// aim is a values.Aim in the buckets of a span's cell. The zero value leaves its duration open.
type aim struct {
	from, to   uint16
	least, end uint16
	causes     uint16 // or 0 if it is not to be swapped
}

// The cost of a span that misses its aim, and of one that so changes a p99.
const aimPenalties, tailPenalties = 4, 1e12

func (a *aim) penalties(bucket uint16) float32 {
	switch {
	case a.to == 0 || bucket >= a.from && bucket < a.to:
		return 0
	case bucket < a.least || bucket >= a.end:
		return tailPenalties
	}
	return aimPenalties
}

// aims returns the durations that some of a block's spans should be assigned, so that their causes keep their latency. It is by site, or nil.
func (g *groupView) aims(block int) (all []aim) {
	b := &g.Blocks[block]
	if b.CoarseDurations != nil {
		return coarseDurationAims(g.Group, b)
	} else if b.Times != nil {
		return nil
	}
	type aimedCell struct {
		rest  []values.Aim
		edges []uint16 // the first bucket of each band
	}
	var cells []aimedCell // by path
	g.loadAims(b)
	for _, c := range b.Cells {
		if !g.mayAim(&c) {
			continue
		}
		service := must(g.ops[c.Path].service.Aims())
		if service == nil {
			continue
		}
		if class := g.classIn(service.Layout, c.Path); service.Has(class) {
			counts := make([]uint32, service.Bands(class))
			model.CountBands(counts, g.Group, &c, service.Layout, class)
			aims, edges := service.Append(make([]values.Aim, 0, c.Count), class, g.ordinals(nil, service.Layout, c.Path, class, block), counts), make([]uint16, len(counts), len(counts)+1)
			for band := range edges {
				least, _ := service.Bounds(class, band)
				edges[band] = g.Grid(c.Path).Of(least)
			}
			edges = append(edges, math.MaxUint16)
			if slices.ContainsFunc(aims, func(a values.Aim) bool {
				return a.To != 0 && (edges[a.From] > c.Bins[0].Bucket || edges[a.To] <= c.Bins[len(c.Bins)-1].Bucket)
			}) {
				cells = reuse.Extend(cells, len(g.Paths))
				cells[c.Path] = aimedCell{aims, edges}
			}
		}
	}
	if cells == nil {
		return nil
	}
	all = make([]aim, b.Spans)
	for i, site := range g.Sites(make([]group.Site, 0, b.Spans), b) {
		if c := &cells[site.Path]; len(c.rest) > 0 {
			a := c.rest[0]
			all[i], c.rest = aim{c.edges[a.From], c.edges[a.To], c.edges[a.Least], c.edges[a.End], a.Causes}, c.rest[1:]
		}
	}
	return all
}

func (g *groupView) mayAim(c *group.Cell) bool {
	return len(c.Bins) != 1 && len(g.places) > 0 && len(g.places[c.Path]) >= 2
}

// coarseDurationAims is aims for a block that has CoarseDurations.
func coarseDurationAims(g *group.Group, b *group.Block) []aim {
	all := make([]aim, b.Spans)
	for i, site := range g.Sites(make([]group.Site, 0, b.Spans), b) {
		all[i].end = math.MaxUint16
		all[i].from, all[i].to = g.CoarseDurationBuckets(&b.Cells[cellOf(b.Cells, site.Path)], b.CoarseDurations[i])
	}
	return all
}

// takeAims numbers the trees of a block that has been assigned once, and gives their spans the aims of their sites.
// With CoarseDurations those are in the order of the nodes, as each span has one.
func (d *assigner) takeAims(b *group.Block, bySite []aim) {
	d.aims, d.numbered = reuse.Resize(d.aims, len(d.nodes)), append(d.numbered[:0], d.tops...)
	if b.CoarseDurations == nil {
		sortRuns(b, d.numbered, func(top int32) float32 { return d.nodes[top].lo })
	}
	for _, top := range d.numbered {
		bySite = bySite[copy(d.aims[top:top+d.nodes[top].size], bySite):]
	}
	for i := range d.nodes {
		n := &d.nodes[i]
		n.aim, n.far = int32(i), false
		d.poolRanges[n.path].aimed = d.poolRanges[n.path].aimed || d.aims[i].to != 0
		n.load = load{} // or the second assign would count their idle time wrongly
	}
}

// line is the spans of a cell that are aimed at the same draws.
type line struct {
	from, to int32    // those draws, as places in the cell
	spans    []uint64 // those that have none yet, with their turn in the low bits, rising
}

// meetAims takes a cell's spans in the order in which they would get its durations, and changes that by as little as meets their aims.
func (d *assigner) meetAims(c *group.Cell, holders []int32) {
	const turnBits = 24
	d.keys, d.spare, d.queue = d.keys[:0], d.spare[:0], append(d.queue[:0], holders...)
	for turn, i := range holders {
		if a := &d.aims[d.nodes[i].aim]; a.causes != 0 {
			d.keys = append(d.keys, uint64(a.causes)<<48|uint64(turn))
			d.spare = append(d.spare, uint64(a.causes)<<48|uint64(a.from)<<32|uint64(d.nodes[i].aim))
		}
	}
	// Of spans with the same causes, the longer takes the longer aim.
	slices.Sort(d.keys)
	slices.Sort(d.spare)
	for k, key := range d.keys {
		d.nodes[holders[int32(key)]].aim = int32(d.spare[k])
	}
	d.keys, d.spare = d.keys[:0], d.spare[:0]
	for turn, i := range holders {
		if a := &d.aims[d.nodes[i].aim]; a.to != 0 {
			d.keys = append(d.keys, (uint64(a.from)<<16|uint64(a.to))<<turnBits|uint64(turn))
		} else {
			d.spare = append(d.spare, uint64(turn))
		}
	}
	if len(d.keys) == 0 {
		return
	}
	slices.Sort(d.keys)
	place := func(bucket uint16) (n int32) {
		at, _ := slices.BinarySearchFunc(c.Bins, bucket, func(b group.Bin, bucket uint16) int { return cmp.Compare(b.Bucket, bucket) })
		for _, b := range c.Bins[:at] {
			n += int32(b.Count)
		}
		return n
	}
	d.lines = append(d.lines[:0], line{0, int32(len(holders)), d.spare})
	for rest := d.keys; len(rest) > 0; {
		both := rest[0] >> turnBits
		n, _ := slices.BinarySearch(rest, (both+1)<<turnBits)
		d.lines, rest = append(d.lines, line{place(uint16(both >> 16)), place(uint16(both)), rest[:n]}), rest[n:]
	}
	// From the longest down, a draw goes to the last span that may have it. But once the
	// spans that need some draw or a longer one are as many as those draws, it must go to one of them.
	for at := int32(len(holders)) - 1; at >= 0; at-- {
		best, latest, waiting := 0, -2, int32(0)
		for k := len(d.lines) - 1; k >= 0; k-- {
			l := &d.lines[k]
			turn := int(l.spans[len(l.spans)-1] % (1 << turnBits))
			if l.to <= at {
				turn = -1
			}
			if turn > latest {
				best, latest = k, turn
			}
			if waiting += int32(len(l.spans)); waiting > at-l.from && latest >= 0 {
				break
			}
		}
		l := &d.lines[best]
		if holders[at], l.spans = d.queue[l.spans[len(l.spans)-1]%(1<<turnBits)], l.spans[:len(l.spans)-1]; len(l.spans) == 0 {
			d.lines = slices.Delete(d.lines, best, best+1)
		}
	}
}

// aimCost returns the cost of a swap of two spans' draws, by how many more of them then miss their aims.
func (d *assigner) aimCost(i, j int32) float32 {
	m, n := &d.nodes[i], &d.nodes[j]
	if !d.poolRanges[m.path].aimed {
		return 0
	}
	a, b := &d.aims[m.aim], &d.aims[n.aim]
	if a.swapsWith(b) {
		return 0
	}
	return d.penalty * ((a.penalties(n.bucket) - a.penalties(m.bucket)) + (b.penalties(m.bucket) - b.penalties(n.bucket)))
}

// swapsWith reports whether two spans' aims go with their draws.
func (a *aim) swapsWith(other *aim) bool { return a.causes != 0 && a.causes == other.causes }
