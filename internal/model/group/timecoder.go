package group

import (
	"math/bits"
	"sort"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/tree"
	"tracefold/internal/span/hist"
)

// A span's way is its Mark, and whether its Distance is 0, positive or negative.
const ways = 3 * int(marks)

const (
	spreads      = 20
	distanceBits = tree.ExactBits + 3
)

var (
	colTimed    = entropy.NewColumn("times/order", 1)
	colTurn     = entropy.NewColumn("times/order", 4*4)
	colWay      = entropy.NewColumn("times/places", 2*(ways+1))
	colEarly    = entropy.NewColumn("times/places", 4*8)
	colOctave   = entropy.NewColumn("times/places", 2*ways)
	colDigits   = entropy.NewColumn("times/places", ways)
	colLeaf     = entropy.NewColumn("times/durations", spreads)
	colOverhead = entropy.NewColumn("times/durations", 3*spreads)
)

// timeCoder codes the Times of timed blocks.
type timeCoder struct {
	Layout
	cells  cellCounter
	usual  []usualTime // by precedent
	lone   runningMean // of the buckets of all leaves
	after  []int32     // by path: that of the sibling whose turn last came next, plus one. The first child's is kept in first
	first  []int32
	inTurn []int32
	left   remainder
	times  reuse.Slab[Time]
}

// usualTime is what the last spans of an operation and status were like.
type usualTime struct {
	bucket   runningMean // of those that wait for no child
	overhead runningMean // the fine bucket of the time that the others add to their children's
	octave   runningMean // of their distances
	wait     runningMean // of Cell.OwnWaits
	way      [2]uint8    // plus one: as the first child, and as a later one
	early    uint8       // a bit for each of the last three
	missed   uint8       // how many of the last guesses at their turns were wrong, roughly and up to 3
}

// runningMean follows the recent mean of some numbers, and their mean distance from it. Both are in 16ths.
type runningMean struct {
	mean, spread int32
	seen         uint8
}

func (m *runningMean) value() int { return int(m.mean+8) / 16 }

// context is 0 before the first number, 1 before the second, and then grows with the spread.
func (m *runningMean) context() int {
	if m.seen < 2 {
		return int(m.seen)
	}
	return min(2+halfLog2(uint32(m.spread)/16), spreads-1)
}

func (m *runningMean) add(v int) {
	const memory = 16
	off := 16*int32(v) - m.mean
	if m.seen > 0 {
		m.spread += (max(off, -off) - m.spread) / int32(m.seen)
	}
	m.seen = min(m.seen+1, memory)
	m.mean += off / int32(m.seen)
}

// timedBlock codes whether a block is timed, and if so its Times, from which a reader counts its cells.
func (c *Coder) timedBlock(b *Block) bool {
	if c.steps == 0 || c.Failed() || !c.Bool(colTimed, b.Times != nil) {
		return false
	}
	t, g := &c.times, c.g
	t.begin(g, b)
	t.usual = reuse.Extend(t.usual, len(c.precedents))
	if len(t.after) == 0 {
		t.after, t.first = reuse.Zeroed(t.after, len(g.Paths)), reuse.Zeroed(t.first, len(g.Paths))
	}
	if c.Reading() {
		b.Times = t.times.Zeroed(len(t.Sites))
	}
	for i := int32(len(t.Sites)) - 1; i >= 0 && c.Check(t.Sites[i].Size <= MaxTimed, "too large a timed tree"); i-- {
		var at cursor
		for _, child := range c.turns(b.Times, i) {
			c.position(&b.Times[child], c.usualAt(child), at.children == 0)
			t.place(&at, child, &b.Times[child])
		}
		c.bucket(&b.Times[i], i, at.extent)
		t.size(g, b.Times, i, at.extent)
	}
	if c.Reading() && !c.Failed() {
		t.cells.count(g, b, t.Sites, &c.free)
	}
	return true
}

func (c *Coder) usualAt(site int32) *usualTime {
	return &c.times.usual[c.states[c.times.Sites[site].Path].precedent]
}

// turns codes the order of a span's children, and returns them in it. Each is coded by its place among those that are left.
// The guess is the last one of the path that came next the time before.
func (c *Coder) turns(times []Time, parent int32) []int32 {
	t := &c.times
	all := t.childrenOf(parent)
	if t.inTurn = reuse.Resize(t.inTurn, len(all)); !c.Reading() {
		for k, child := range all {
			t.inTurn[times[child].Turn] = int32(k)
		}
	}
	t.left.fill(len(all))
	next, usual := &t.first[t.Sites[parent].Path], c.usualAt(parent)
	for turn := range t.inTurn {
		at := 0
		if left := len(all) - turn; left > 1 {
			guess := t.left.below(sort.Search(len(all), func(k int) bool { return t.Sites[all[k]].Path >= *next })) - 1
			if guess < 0 {
				guess = left - 1
			}
			if !c.Reading() {
				at = t.left.below(int(t.inTurn[turn]))
			}
			at = c.around(colTurn.In(4*min(log2(uint32(left))-2, 3)+int(usual.missed)), at, guess, left)
			usual.missed = uint8(min(max(int(usual.missed)-1+3*boolInt(at != guess), 0), 3))
		}
		child := all[t.left.take(at)]
		t.inTurn[turn], times[child].Turn = child, uint32(turn)
		*next = t.Sites[child].Path + 1
		next = &t.after[t.Sites[child].Path]
	}
	return t.inTurn
}

// position codes a span's Mark, Distance and Early. A distance is its length in bits, how many of those are significant, and these.
func (c *Coder) position(t *Time, usual *usualTime, first bool) {
	last := &usual.way[boolInt(!first)]
	way := c.Below(colWay.In(2*int(*last)+boolInt(first)), 3*int(t.Mark)+boolInt(t.Distance != 0)+boolInt(t.Distance < 0), ways)
	t.Mark, *last = Mark(way/3), uint8(way+1)
	t.Early = c.Bool(colEarly.In(4*int(usual.early)+2*boolInt(first)+boolInt(way%3 == 2)), t.Early)
	if usual.early = (2*usual.early + uint8(boolInt(t.Early))) % 8; way%3 == 0 {
		return
	}
	size, known := uint64(abs(t.Distance)), boolInt(usual.octave.seen > 0)
	length := 1
	if !c.Bool(colDigits.In(way), size == 1) { // it only keeps an order
		length = 2 + c.around(colOctave.In(2*way+known), bits.Len64(size)-2, usual.octave.value()*known+16*(1-known), distanceBits)
		usual.octave.add(length - 2)
	}
	digits := c.Below(colDigits.In(way), bits.Len64(size)-1-bits.TrailingZeros64(size), length)
	if zeros := length - 1 - digits; digits > 0 { // the last of them is a one
		size = 1<<(length-1) | (c.Bits(colDigits, size>>(zeros+1), digits-1)<<1|1)<<zeros
	} else {
		size = 1 << zeros
	}
	t.Distance = int64(size) * int64(3-2*(way%3))
}

// bucket codes a span's Bucket, given how long its children take.
func (c *Coder) bucket(t *Time, site int32, extent int64) {
	grid, usual := c.g.Grid(c.times.Sites[site].Path), c.usualAt(site)
	if extent <= 0 {
		guess := usual.bucket.value()
		if usual.bucket.seen == 0 {
			guess = c.times.lone.value() >> (hist.FineScale - grid.Scale)
		}
		t.Bucket = uint16(c.around(colLeaf.In(usual.bucket.context()), int(t.Bucket), min(guess, grid.Len()-1), grid.Len()))
		usual.bucket.add(int(t.Bucket))
		c.times.lone.add(int(t.Bucket) << (hist.FineScale - grid.Scale))
		return
	}
	extent = min(extent, 2*tree.MaxExact) // only in a damaged model is it more
	overhead, _ := hist.Round(hist.FineScale).Bounds(uint16(usual.overhead.value()))
	least := min(int(grid.Of(extent)), grid.Len()-1)
	guess := int(grid.Of(extent+min(overhead, tree.MaxExact))) - least
	context := 3*min(halfLog2(uint32(guess)), spreads-1) + min(max(usual.overhead.context()-10, 0)/3, 2)
	if usual.overhead.seen == 0 {
		context = 3*spreads - 1
	}
	t.Bucket = uint16(least + c.around(colOverhead.In(context), int(t.Bucket)-least, guess, grid.Len()-least))
	usual.overhead.add(int(hist.Fine(max(grid.Value(t.Bucket)-extent, extent/256))))
}
