package regen

import (
	"cmp"
	"math"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/group"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/tree"
)

// assigned is the trees of one block.
type assigned struct {
	spans []assignedSpan // each tree in preorder
	tops  []int32        // in the order in which the model numbers them

	group *groupView
	block int
	seating
}

type assignedSpan struct {
	offset, duration int64 // offset is from the parent's start
	path, size       int32
}

// node is a span while it is being assigned. Its first child follows it, and its next sibling is size further on. It fills one cache line.
type node struct {
	draw
	load
	path, size int32
	shape      uint32
	up         int32 // how far back its parent is
	aim        int32 // in dealer.aims
	link       link
	follows    bool // it is a leaf that is tied to a sibling with children
	far        bool // its parent need not hold its tail
	queued     bool // for repair
}

// draw is what a cell assigns to one span.
type draw struct {
	lo     float32 // the least duration of its bucket
	hi     float32 // just under the greatest, so that a child of the next bucket never seems to fit
	need   float32 // lo, or up to hi if its children take longer
	at     int32   // the draw's place in the pool
	bucket uint16
	place  tree.Place
	detail uint8 // the octave's Covered
}

// load is what follows from a span's draw and its children; see refresh.
type load struct {
	wait      float32 // the least time for which it must wait for its children
	overrun   float32 // by which that is more than hi
	penalties float32 // that the overrun costs
	idle      float32 // by which it is less than lo, if its cell keeps that
	tail      float32 // see setTail
}

// swap swaps the draws of two spans of one shape, whose subtrees will follow.
func (d *assigner) swap(n, other *node) {
	d.exchangeDraws(n, other)
	n.load, other.load, n.far, other.far = other.load, n.load, other.far, n.far
}

func (d *assigner) exchangeDraws(n, other *node) {
	if n.draw, other.draw = other.draw, n.draw; d.poolRanges[n.path].aimed && d.aims[n.aim].swapsWith(&d.aims[other.aim]) {
		n.aim, other.aim = other.aim, n.aim
	}
}

// assigner assigns blocks, and reuses its memory from one to the next.
type assigner struct {
	random
	salt       uint64
	g          *group.Group
	aims       []aim       // one for each node, or none
	waits      []tree.Wait // by node: its own, or 0
	nodes      []node
	pool       []int32     // cell by cell, and by duration within a cell: the span that holds each draw
	draws      []float32   // by place in the pool: card.lo
	poolRanges []poolRange // by path
	tops       []int32     // where each tree starts in nodes

	numbered    []int32 // the tops in the order of their aims
	lines       []line
	keys, spare []uint64
	queue       []int32
	work        int // children visited
	gaps        []float64
	shifted     []shifted
	endings     []ending
	tiers       []tier
	tierAt      []int32 // by place in the pool
	former      []formerSpan
	stale       []bool
	turns       []turn
	timed       group.Layout
	mender
}

// poolRange is a cell's part of the pool.
type poolRange struct {
	from, to int32
	longest  float32
	owed     [2]uint8 // see joins
	follows  bool     // some of its spans do
	tails    bool     // some may have one
	aimed    bool     // likewise
	mixed    bool     // chance decided some of its links
	// If its spans are parallel: their usual idle share, and by how much their idle time is above that.
	parallel    bool
	usual, idle float32
}

// assign gives every span of a block one of its cell's durations, so that all are
// used exactly once, and children fit their parents as well as it can find.
// slow is the group's slowBuckets, or nil if it does not matter which spans end after their top.
func (d *assigner) assign(g *group.Group, b *group.Block, slow []uint16, seed uint64) *assigned {
	return d.assignAimed(g, b, slow, nil, seed)
}

// assignAimed is deal with an aim for each site, unless aims is nil.
func (d *assigner) assignAimed(g *group.Group, b *group.Block, slow []uint16, aims []aim, seed uint64) *assigned {
	if b.Times != nil {
		return d.layOut(g, b)
	}
	d.g, d.random, d.salt = g, random(stitch.Mix(seed)), seed
	d.aims = d.aims[:0]
	d.expand(b)
	if d.assignCells(b); aims != nil {
		d.takeAims(b, aims)
		d.assignCells(b)
	}
	d.repair()
	for i := range b.Cells {
		if c := &b.Cells[i]; d.poolRanges[c.Path].follows { // its leaders may have other draws now
			d.assignCell(c)
		}
	}
	out := &assigned{spans: d.layout(), tops: slices.Clone(d.tops)}
	for i := range b.Cells {
		d.shift(&b.Cells[i], out.spans)
		if h := &d.poolRanges[b.Cells[i].Path]; b.Cells[i].Octaves != nil {
			for _, holder := range d.pool[h.from:h.to] {
				d.rejoin(holder, out.spans)
			}
		}
		d.assignWaits(&b.Cells[i], out.spans)
	}
	if slow != nil {
		for i, a := range d.aims { // a gate depends on the next swaps, so they keep only as much of an aim as a p99 needs
			d.aims[i].from, d.aims[i].to = a.least, a.end
		}
		d.meetPast(b, slow, out.spans)
	}
	switch {
	case b.CoarseDurations != nil && b.Ends != nil: // each tree has its own duration already, and its time must stay with its values
	case b.CoarseDurations == nil && aims != nil:
		copy(out.tops, d.numbered)
	default:
		sortRuns(b, out.tops, func(top int32) int64 { return out.spans[top].duration })
	}
	return out
}

// sortRuns puts the tops of each of a block's runs in order of duration.
func sortRuns[T cmp.Ordered](b *group.Block, tops []int32, duration func(top int32) T) {
	for _, run := range b.Roots {
		slices.SortFunc(tops[:run.Count], func(x, y int32) int { return cmp.Compare(duration(x), duration(y)) })
		tops = tops[run.Count:]
	}
}

// assignCells assigns all of a block's cells, from the leaves up.
func (d *assigner) assignCells(b *group.Block) {
	for i := len(b.Cells) - 1; i >= 0; i-- {
		if c := &b.Cells[i]; !d.tiedLeaf(c.Path) {
			d.eachChild(b.Cells[i:], d.tiedLeaf, d.assignCell)
			d.assignCell(c)
			if p := &d.g.Paths[c.Path]; p.First < p.End {
				d.weigh(c)
			}
		}
	}
}

// expand makes a node for each span, and draws the stages.
func (d *assigner) expand(b *group.Block) {
	d.nodes, d.pool = slices.Grow(d.nodes[:0], int(b.Spans)), reuse.Resize(d.pool, int(b.Spans))
	d.poolRanges, d.draws = reuse.Resize(d.poolRanges, len(d.g.Paths)), reuse.Resize(d.draws, int(b.Spans))
	d.expandRuns(b.Roots)
	d.tops = d.tops[:0]
	for i := int32(0); int(i) < len(d.nodes); i += d.nodes[i].size {
		d.tops = append(d.tops, i)
	}
	at := int32(0)
	for _, c := range b.Cells {
		_, hi := d.g.Grid(c.Path).Bounds(c.Bins[len(c.Bins)-1].Bucket)
		d.poolRanges[c.Path] = poolRange{from: at, to: at, longest: float32(hi),
			owed: [2]uint8{uint8(d.next()), uint8(d.next())}}
		at += int32(c.Count)
	}
	for _, c := range slices.Backward(b.Cells[1:]) {
		if d.poolRanges[c.Path].tails || d.g.UsualStarts[c.Path].Awaited != tree.Alone {
			d.poolRanges[d.g.Paths[c.Path].Parent].tails = true
		}
	}
	for i := range int32(len(d.nodes)) {
		h := &d.poolRanges[d.nodes[i].path]
		d.pool[h.to] = i
		h.to++
		previous := &node{path: -1}
		for c, end := i+1, i+d.nodes[i].size; c < end; c += d.nodes[c].size {
			n := &d.nodes[c]
			n.up, n.link, previous = c-i, d.link(n.path, previous, c+n.size == end || d.nodes[c+n.size].path != n.path), n
		}
	}
	d.waits = reuse.Zeroed(d.waits, len(d.nodes))
	for i := range b.Cells { // the pool is still in the order of the trees
		for at, wait := range b.Cells[i].OwnWaits {
			d.waits[d.pool[int(d.poolRanges[b.Cells[i].Path].from)+at]] = wait
		}
	}
}

func (d *assigner) expandRuns(runs []group.Run) {
	for _, run := range runs {
		s, from := &d.g.Shapes[run.Shape], len(d.nodes)
		d.nodes = append(d.nodes, node{path: s.Path, size: int32(s.Size), shape: run.Shape})
		d.expandRuns(s.Children)
		for range run.Count - 1 {
			d.nodes = append(d.nodes, d.nodes[from:from+int(s.Size)]...)
		}
	}
}

func (d *assigner) link(path int32, after *node, last bool) link {
	switch {
	case d.g.Repeats(path, after.path):
		return repeats
	case d.joins(path, after, last):
		return joins
	}
	return opens
}

// joins draws whether a span shares the stage of the sibling before it.
func (d *assigner) joins(path int32, after *node, last bool) bool {
	junctions := d.g.UsualStarts[path].With
	if len(junctions) == 0 {
		return false
	}
	name := group.After(path, after.path, last)
	i, ok := slices.BinarySearchFunc(junctions, name, func(j group.Junction, name int32) int { return cmp.Compare(j.After, name) })
	if !ok {
		return false
	}
	// Adding up the chances gives nearly the right share even of a few spans.
	chance := junctions[i].Chance[bit(after.link != opens)]
	if chance%group.Certain == 0 {
		return chance > 0
	}
	d.poolRanges[path].mixed = true
	owed := &d.poolRanges[path].owed[bit(after.link != opens)]
	*owed = *owed%group.Certain + chance
	return *owed >= group.Certain
}

func (d *assigner) tiedLeaf(path int32) bool {
	return d.g.UsualStarts[path].Tie > 0 && d.g.Paths[path].First == d.g.Paths[path].End
}

// eachChild calls fn for the children of the first of the cells whose paths pass a test.
func (d *assigner) eachChild(cells []group.Cell, test func(path int32) bool, fn func(*group.Cell)) {
	for path, p := d.g.Paths[cells[0].Path].First, &d.g.Paths[cells[0].Path]; path < p.End; path++ {
		if test(path) {
			if at, ok := slices.BinarySearchFunc(cells, path, func(c group.Cell, path int32) int { return cmp.Compare(c.Path, path) }); ok {
				fn(&cells[at])
			}
		}
	}
}

// assignCell assigns a cell whose children are assigned.
func (d *assigner) assignCell(c *group.Cell) {
	d.assignDraws(c)
	if c.Octaves != nil && !d.g.UsualStarts[c.Path].Skewed {
		d.assignPlaces(c)
	}
}

// assignDraws assigns a cell's durations. The longer a span's children take, the longer its draw.
func (d *assigner) assignDraws(c *group.Cell) {
	h, leaf := &d.poolRanges[c.Path], d.g.Paths[c.Path].First == d.g.Paths[c.Path].End
	holders := d.pool[h.from:h.to]
	if leaf && d.g.UsualStarts[c.Path].Tie == 0 {
		if len(d.aims) == 0 { // or else they were shuffled in the first assign
			shuffle(&d.random, holders)
		}
	} else if d.keys = d.keys[:0]; len(holders) > 1 {
		for _, i := range holders {
			var proposal float32
			if leaf {
				proposal = d.leader(i)
			} else {
				proposal = (d.proposal(i, h.longest) + 1) * (1 + 0.01*float32(d.unit()))
			}
			d.keys = append(d.keys, uint64(math.Float32bits(proposal))<<32|uint64(i))
		}
		for at, key := range d.sortKeys() {
			holders[at] = int32(key)
		}
	}
	if h.aimed && len(holders) > 1 {
		d.meetAims(c, holders)
	}
	at := h.from
	for _, bin := range c.Bins {
		lo, hi := d.g.Grid(c.Path).Bounds(bin.Bucket)
		for end := at + int32(bin.Count); at < end; at++ {
			i := d.pool[at]
			d.draws[at] = float32(lo)
			d.nodes[i].draw = draw{lo: float32(lo), hi: float32(hi) * 0.99999, need: float32(lo), at: at, bucket: bin.Bucket}
		}
	}
}

// leader returns the proposal of a tied leaf: the duration of a tied sibling
// beside it that has children, or else a number that all of its parent's tied leaves share.
func (d *assigner) leader(i int32) float32 {
	parent := i - d.nodes[i].up
	const nearby = 8 // so that a wide family costs little
	for c, n := parent+1, 0; c < parent+d.nodes[parent].size && n < nearby; c, n = c+d.nodes[c].size, n+1 {
		if s := &d.nodes[c]; d.g.UsualStarts[s.path].Tie > 0 && !d.tiedLeaf(s.path) {
			d.nodes[i].follows, d.poolRanges[d.nodes[i].path].follows = true, true
			return s.lo + 1
		}
	}
	return 1 + float32(stitch.Mix(d.salt+uint64(parent))>>40)
}

// proposal is how long a span's children take, leaving out those that it cannot have waited for.
// But an only child that covers all of it counts, however long: the span timed out on it.
func (d *assigner) proposal(i int32, longest float32) (extent float32) {
	if n := d.nodes[i:]; n[0].size > 1 && n[0].size == n[1].size+1 && n[1].lo > longest && n[1].detail >= group.Whole-1 {
		return n[1].lo
	}
	s := schedule[float32]{stagger: 1}
	for c, end := i+1, i+d.nodes[i].size; c < end; c += d.nodes[c].size {
		n := &d.nodes[c]
		if start := s.next(d.g, n, n.lo); n.lo <= longest {
			extent = max(extent, start+n.lo, start+d.heldTail(n))
		}
	}
	return max(extent, s.frontier)
}

// sortKeys sorts d.keys by their top 22 bits at least.
func (d *assigner) sortKeys() []uint64 {
	if len(d.keys) < 300 {
		slices.Sort(d.keys)
		return d.keys
	}
	d.spare = reuse.Resize(d.spare, len(d.keys))
	const digit = 11
	for _, shift := range []int{63 - 2*digit, 63 - digit} {
		var starts [1<<digit + 1]int32
		for _, key := range d.keys {
			starts[key>>shift&(1<<digit-1)+1]++
		}
		for i := 1; i < len(starts); i++ {
			starts[i] += starts[i-1]
		}
		for _, key := range d.keys {
			at := &starts[key>>shift&(1<<digit-1)]
			d.spare[*at] = key
			*at++
		}
		d.keys, d.spare = d.spare, d.keys
	}
	return d.keys
}
