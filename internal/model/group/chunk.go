package group

import (
	"time"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/tree"
	"tracefold/internal/span/hist"
)

var (
	colScale     = entropy.NewColumn("cells/scale", 2)
	colGap       = entropy.NewColumn("timing/gap", 2*(len(Shares)+4))
	colDistance  = entropy.NewColumn("timing/distance", 3*tree.Places)
	colOutside   = entropy.NewColumn("timing/outside", 3*4*tree.Places)
	colJunctions = entropy.NewColumn("timing/stages", 8)
	colStrays    = entropy.NewColumn("timing/outside", 8)
	colSkewed    = entropy.NewColumn("timing/outside", 4)
	colLoop      = entropy.NewColumn("timing/stages", 4)
	colTie       = entropy.NewColumn("timing/ties", 8)
	colJunction  = entropy.NewColumn("timing/stages", 5)
)

// Coder writes or reads a chunk: groups whose outlines are known, one after another.
type Coder struct {
	leastWait uint8 // of the last cell with Waits
	stream
	ops            reuse.Numbers // by operation and status: the place in precedents, plus one
	precedents     []precedent
	usual          [2]pace // of all operations; see precedent
	old            bool
	dialect        Dialect
	steps, lastEnd uint32    // see SetWindow and ends
	oldOps         []oldCell // like precedents
	times          timeCoder
	timedBytes     int
	ExtraBytes     int // about how many of the last group's bytes Options.NoExtras would save
	shares         sharedCoder

	// Of the group at hand.
	g        *Group
	states   []pathState
	oldPaths []oldCell
	shapes   shapeCoder
	free     []Bin
	read     decoded

	// Of the last histogram that was coded by itself.
	lone, loneScale int
}

// decoded is the memory of the last group that was read.
type decoded struct {
	Group
	junctions reuse.Slab[Junction]
	octaves   reuse.Slab[Octave]
	ends      reuse.Slab[uint32]
	fractions reuse.Slab[uint16]
}

// precedent is what an operation's last path in the chunk was like.
type precedent struct {
	paces      [2]pace // without children, and with
	usualStart UsualStart
	known      bool
}

type pathState struct {
	pace
	precedent uint32
	// The time that its children in the block at hand take: in their stage so far, and in the others.
	stage, before float32
	joined        bool  // the last of them shares a stage with the next
	past          uint8 // of its last cell; see Coder.past
	idle          Level
	places        [tree.Places]uint32
}

// NewEncoder returns a Coder that writes a chunk to w.
func NewEncoder(w *entropy.Writer) *Coder {
	return (&Coder{stream: stream{entropy.Stream{W: w}}}).Reset()
}

// NewDecoder returns a Coder that reads a chunk from r. See Group.Old.
func NewDecoder(r *entropy.Reader, old bool) *Coder {
	return (&Coder{stream: stream{entropy.Stream{R: r}}, old: old}).Reset()
}

// SetWindow gives the length of the model's windows. Only then does the Coder code when trees ended, as models do since version 5.
func (c *Coder) SetWindow(length time.Duration) { c.steps = Steps(length) }

// Reset has the Coder begin another chunk, and returns it.
func (c *Coder) Reset() *Coder {
	c.ops.Reset(len(c.precedents))
	c.precedents, c.oldOps = c.precedents[:0], nil
	c.shares.reset()
	c.lastEnd, c.times.usual, c.times.lone = 0, c.times.usual[:0], runningMean{}
	c.usual, c.leastWait, c.lone, c.loneScale = [2]pace{unknown, unknown}, 0, 0, 0
	return c
}

// Encode writes a group, but for its outline and its shared values. It returns about how many of its bytes are Times, but for those of large trees.
func (c *Coder) Encode(g *Group) (timedBytes int) {
	c.timedBytes, c.ExtraBytes = 0, 0
	c.group(g)
	return c.timedBytes
}

// Decode reads the next group, which is valid until the next call.
func (c *Coder) Decode(o *Outline) (*Group, error) {
	g := &c.read.Group
	*g = Group{Outline: o, UsualStarts: reuse.Zeroed(g.UsualStarts, len(o.Paths)), Shapes: g.Shapes[:0], Blocks: g.Blocks[:0], Old: c.old}
	c.read.junctions.Reset()
	c.read.octaves.Reset()
	c.read.ends.Reset()
	c.read.fractions.Reset()
	c.times.times.Reset()
	c.free = c.free[:0]
	c.group(g)
	return g, c.R.Err()
}

func (c *Coder) group(g *Group) {
	c.g, c.states, c.times.after = g, c.states[:0], c.times.after[:0]
	for p := range g.Paths {
		next := &g.Paths[min(p+8, len(g.Paths)-1)]
		c.ops.Prefetch(uint64(next.Operation)<<2 | uint64(next.Status))
		at := int(c.ops.Add(uint64(g.Paths[p].Operation)<<2|uint64(g.Paths[p].Status), uint32(len(c.precedents))+1))
		if at > len(c.precedents) {
			c.precedents = append(c.precedents, precedent{})
		}
		c.states = append(c.states, pathState{precedent: uint32(at - 1)})
		c.usualStart(int32(p), &c.precedents[at-1])
	}
	if c.old {
		c.oldOps, c.oldPaths = reuse.Extend(c.oldOps, len(c.precedents)), reuse.Zeroed(c.oldPaths, len(g.Paths))
	}
	c.shapes.reset(c.stream, g)
	for i, left := 0, g.Pieces; left > 0 && !c.Failed(); i++ {
		if c.Reading() {
			g.Blocks = append(g.Blocks, Block{})
		}
		b := &g.Blocks[i]
		c.shapes.roots(b, left)
		if before := c.written(); c.timedBlock(b) {
			c.chargeTimes(b, c.written()-before)
		} else {
			c.cells(b)
		}
		left -= b.Pieces
	}
	if c.steps > 0 && !c.Failed() && len(g.Blocks) > 0 {
		c.ends(g)
	}
}

// chargeTimes divides the bytes of a timed block between its large trees and its others.
func (c *Coder) chargeTimes(b *Block, bytes int) {
	const binBytes = 2
	if bytes == 0 {
		return
	}
	spans, bins := 0, 0
	for _, run := range b.Roots {
		if size := int(c.g.Shapes[run.Shape].Size); size > LargeTree {
			spans += size * int(run.Count)
		}
	}
	for i := range b.Cells {
		bins += len(b.Cells[i].Bins)
	}
	large := bytes * spans / len(b.Times)
	c.timedBytes, c.ExtraBytes = c.timedBytes+bytes-large, c.ExtraBytes+large-min(large*2/5, binBytes*bins)
}

func (c *Coder) usualStart(p int32, op *precedent) {
	h, path := &c.g.UsualStarts[p], &c.g.Paths[p]
	coarser := c.Below(colScale.In(boolInt(op.known && op.usualStart.Scale < hist.FineScale)), hist.FineScale-int(h.Scale), hist.FineScale+1)
	h.Scale = uint8(hist.FineScale - coarser)
	if path.Parent < 0 {
		return
	}
	parent := &c.g.Paths[path.Parent]
	family := min(log2(uint32(parent.End-parent.First))-1, 3)
	c.junctions(h, p, parent.First, op)
	gapContext, offsetContext := len(Shares)+family, 2*len(Shares)+4+family
	if op.known {
		gapContext, offsetContext = int(op.usualStart.Gap), len(Shares)+4+int(op.usualStart.Offset)
	}
	h.Gap = uint8(c.Below(colGap.In(gapContext), int(h.Gap), len(Shares)))
	if len(h.With) > 0 {
		c.g.UsualStarts[path.Parent].Parallel = true
		h.Offset = uint8(c.Below(colGap.In(offsetContext), int(h.Offset), len(Shares)))
	}
	h.Loop = family > 0 && c.Bool(colLoop.In(2*boolInt(op.usualStart.Loop)+boolInt(len(h.With) > 0)), h.Loop)
	tieContext := 2*boolInt(len(h.With) > 0) + boolInt(p > parent.First && c.g.UsualStarts[p-1].Tie > 0)
	h.Tie = uint8(c.Below(colTie.In(4*boolInt(op.usualStart.Tie > 0)+tieContext), int(h.Tie), 10))
	strays := c.Bool(colStrays.In(4*boolInt(op.known)+2*boolInt(op.usualStart.Strays())+boolInt(family > 0)), h.Strays())
	h.Skewed = strays && c.Bool(colSkewed.In(2*boolInt(op.usualStart.Strays())+boolInt(op.usualStart.Skewed)), h.Skewed)
	for place := tree.Early; place < tree.Places && strays; place++ {
		before, seen := op.usualStart.Distance[place], 0
		if op.known {
			seen = 1 + boolInt(before > 0)
		}
		context := 4*(3*int(place)+seen) + 2*boolInt(family > 0) + boolInt(h.Distance[max(place, 2)-2] > 0)
		if c.Bool(colOutside.In(context), h.Distance[place] > 0) {
			d := int64(1)
			if place.Measured() && (!c.old || place != tree.Late) {
				d = int64(before) + c.Int(colDistance.In(3*int(place)+seen), int64(h.Distance[place])-int64(before))
			}
			c.Check(d > 0 && d < 64, "a bad distance")
			h.Distance[place] = uint8(d)
		}
	}
	if !c.old && h.Distance[tree.Async]+h.Distance[tree.Beyond] > 0 {
		h.Queued = h.Distance[tree.Beyond] > 0 && c.Bool(colOutlast.In(boolInt(op.usualStart.Queued)), h.Queued)
		if !h.Queued && path.Parent > 0 {
			h.Awaited = tree.Finish(c.Below(colOutlast.In(2+int(op.usualStart.Awaited)), int(h.Awaited), int(tree.AwaitedFar)+1))
		}
	}
	h.Hangs = !c.old && c.g.hangs(p)
	op.usualStart, op.known = *h, true
}

func (c *Coder) junctions(h *UsualStart, p, first int32, op *precedent) {
	context := boolInt(p > first)
	if op.known {
		context += 2 + 2*min(len(op.usualStart.With), 2)
	}
	n := c.Count(colJunctions.In(context), len(h.With))
	if c.Reading() && n > 0 {
		h.With = c.read.junctions.Zeroed(n)
	}
	for i, from := n-1, p+1; i >= 0 && c.Check(from >= first, "too many junctions"); i-- {
		j := &h.With[i]
		j.After = from - int32(c.Below(colJunction.In(boolInt(from > p)), int(from-j.After), int(from-first)+1))
		j.Chance[0] = Certain - uint8(c.Below(colJunction.In(2), Certain-int(j.Chance[0]), Certain+1))
		j.Chance[1] = Certain - uint8(c.Below(colJunction.In(3+boolInt(j.Chance[0] == Certain)), Certain-int(j.Chance[1]), Certain+1))
		from = j.After - 1
	}
}

func boolInt(b bool) int {
	if b {
		return 1
	}
	return 0
}
