// Package group counts the trees that have one row at their top and end in one window. Such a set of trees is a group. It
// records their call paths, their shapes and their durations.
//
// A group's trees are split into blocks of similar duration. A block says how many trees have each shape, and has a
// histogram of durations, called a cell, for each call path. Package regen assigns those durations to spans. Only a timed
// block says which duration really belonged to which tree.
package group

import (
	"math"
	"slices"

	"tracefold/internal/model/shared"
	"tracefold/internal/model/tree"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// Path is a span's row and status, under those of all its ancestors.
type Path struct {
	Shift     int64 // the windows by which it ends after its parent
	Row       uint32
	Operation uint32 // equal for the rows of one operation
	Parent    int32  // -1 for the top
	// Its children are the paths from First up to End, in the order in which they usually start.
	First, End int32
	Status     span.Status
}

// Outline is what can be known of a group without decoding it.
type Outline struct {
	Window   int64 // of the top spans, as a number of windows since 1970
	Pieces   uint32
	Fragment bool   // the top spans lack their parents
	Paths    []Path // breadth first
}

// Windows returns the window of each path, in the memory of buf.
func (o *Outline) Windows(buf []int64) []int64 {
	buf = append(buf[:0], o.Window)
	for _, p := range o.Paths[1:] {
		buf = append(buf, buf[p.Parent]+p.Shift)
	}
	return buf
}

// Shares are the values that a UsualStart's Gap and Offset stand for.
var Shares = [...]float64{0.004, 0.02, 0.06, 0.15, 0.3, 0.5, 0.75, 0.95}

// Certain is the Chance of what always happens.
const Certain = 32

// Junction is the chance that a span is in the same stage as the sibling before it.
type Junction struct {
	After  int32    // see the function
	Chance [2]uint8 // if that sibling opened the stage, and if it had joined it
}

// After names a junction by the path of the sibling before. The last of several spans of one
// path has a junction of its own, as a call that follows a fan-out of like calls has other usual starts.
func After(path, before int32, last bool) int32 {
	if last && before == path {
		return path + 1
	}
	return before
}

// UsualStart is where a path's spans usually start. See tree.Timing.
type UsualStart struct {
	With []Junction // by After; those with no chance are left out
	// Distance is 0 for a place outside the parent where it never is. Otherwise
	// it is 1, or the usual bit length of the distance for Before and Beyond.
	Distance [tree.Places]uint8
	// Loop means that each span follows the last of its operation, whatever else runs beside them.
	Loop     bool
	Parallel bool // some path under it has a junction
	// Skewed means that its spans are outside their parents by their clocks alone: each is an only child, and no longer than its parent.
	Skewed bool
	// Queued means that its spans are consumers, so that its cells have their waits.
	Queued bool
	// Hangs means that its spans or their ancestors may end after their own parents, so that its cells have a Past.
	Hangs bool
	// Awaited says which ancestor, if any, usually waits for those of its spans that outlast their parents.
	Awaited tree.Finish
	// Tie is 0 unless it usually ends together with its stage. Then it is 1 plus the eighths of the time that it is last.
	Tie         uint8
	Gap, Offset uint8 // indexes into Shares: when it opens a stage, and when it joins one
	Scale       uint8 // of its cells' buckets
}

// Strays reports whether any span of the path is outside its parent.
func (h *UsualStart) Strays() bool { return h.Distance != [tree.Places]uint8{} }

// An instant amid a sibling neither opens nor ends a stage, so its Gap and Tie are free to say what it is.
const amidTie, amidGap = 1, uint8(len(Shares) - 1)

// Amid reports whether the path's instants lie strictly within a sibling. Other instants overlap none.
func (h *UsualStart) Amid() bool { return h.Tie == amidTie && h.Gap == amidGap }

// Run is a shape, repeated.
type Run struct{ Shape, Count uint32 }

// Shape is a distinct subtree. Its children's shapes have lower numbers.
type Shape struct {
	Children []Run // in order of path
	Path     int32
	Size     uint32 // in spans
}

// Bin counts the durations in one bucket.
type Bin struct {
	Bucket uint16
	Count  uint32
}

// Octave says where the spans of one octave of a cell lie against their parents.
type Octave struct {
	Places  [tree.Places]uint32
	Covered uint8 // the mean tree.Timing.Gap of those that are Ahead or Async, out of Whole
	Hidden  Level // the mean tree.Timing.Hidden of all its spans, if they are Movable
}

// Level stands for a share from 0 to 1. Levels are closer at small shares.
type Level uint8

const maxLevel = 24

// levelOf rounds its product, so that no CPU fuses it with the sum: a decoder must get the encoder's level.
func levelOf(share float64) Level {
	return Level(float64(maxLevel*math.Sqrt(min(max(share, 0), 1))) + 0.5)
}

// Share returns what the level stands for.
func (l Level) Share() float32 { return float32(l) * float32(l) / (maxLevel * maxLevel) }

// Count returns the number of spans.
func (o *Octave) Count() (n uint32) {
	for _, count := range o.Places {
		n += count
	}
	return n
}

// Movable reports whether the places leave it open how much is hidden.
func (o *Octave) Movable() bool {
	n := o.Count()
	return o.Places[tree.Inside] < n && o.Places[tree.Before]+o.Places[tree.Beyond] < n
}

// Whole is the greatest Covered.
const Whole = 12

// Cell is the spans of one path in one block.
type Cell struct {
	Bins  []Bin // rising
	Path  int32
	Count uint32
	Idle  Level // the share of their time in which the spans wait for no child, if Group.HasIdle
	// Octaves has an element for each octave with any bins. It is nil if the path is always inside.
	Octaves []Octave
	// OwnWaits has the wait of each span, in the order of the block's trees, if the path is Queued. It is 0 for one that is not Beyond its parent.
	OwnWaits []tree.Wait
	// Waits only counts them, in a model before version 5.
	Waits []Bin
	// Past counts the spans that end after their piece's top, if the path Hangs and any do.
	// Each element is a tier: the spans from its bucket up to that of the element before.
	Past []Bin
}

// beyond returns how many of the spans start after their parents have ended.
func (c *Cell) beyond() (n uint32) {
	for i := range c.Octaves {
		n += c.Octaves[i].Places[tree.Beyond]
	}
	return n
}

// Block is trees that are assigned together. They are numbered run by run, and by duration within a run.
type Block struct {
	Roots []Run
	Cells []Cell   // by path
	Ends  []uint32 // by piece: the step of the window in which its top span ended. It is nil in a group that has not kept them
	// Fractions says where in its step each top span ended, so that the pieces of a split tree can be fitted together.
	// Only timed blocks and those of fragments have it. It is 0 for a fragment that has no key, or whose top is a server and so has an exact stamp.
	Fractions       []uint16
	Times           []Time   // by Site, or nil. A block with them is timed, and its cells have only their bins
	CoarseDurations []uint16 // by Site, or nil; see coarseDurationScale
	Pieces          uint32
	Spans           uint32
}

// MaxSpans bounds one block, and so one piece.
const MaxSpans = 1 << 22

// Group is the trees of one entry row, status and window, or some of them.
type Group struct {
	*Outline
	UsualStarts []UsualStart // by path
	Shapes      []Shape
	Blocks      []Block
	// Changes has those of each block's shared values, in order of Site. A group that was read has them as Shared. Both are nil if it keeps none.
	Changes    [][]shared.Change
	Shared     []shared.Numbered
	Dictionary *shared.Dictionary // of Shared
	Old        bool               // it is from a model of version 2
}

// Grid returns what the buckets of a path's cells stand for.
func (g *Group) Grid(path int32) hist.Grid { return hist.GridOf(int(g.UsualStarts[path].Scale), g.Old) }

// Census calls fn for each whole shape, with its number of trees and whether any of its spans failed.
func (g *Group) Census(fn func(shape, trees uint32, failed bool)) {
	trees, failed := make([]uint32, len(g.Shapes)), make([]bool, len(g.Shapes))
	for _, b := range g.Blocks {
		for _, run := range b.Roots {
			trees[run.Shape] += run.Count
		}
	}
	for i, s := range g.Shapes {
		failed[i] = g.Paths[s.Path].Status == span.StatusError
		for _, run := range s.Children {
			failed[i] = failed[i] || failed[run.Shape]
		}
		if trees[i] > 0 {
			fn(uint32(i), trees[i], failed[i])
		}
	}
}

// Uses returns how often each shape occurs, as a whole tree or within one.
func (g *Group) Uses() []uint64 {
	uses := make([]uint64, len(g.Shapes))
	for i := range g.Blocks {
		for _, run := range g.Blocks[i].Roots {
			uses[run.Shape] += uint64(run.Count)
		}
	}
	for i, s := range slices.Backward(g.Shapes) {
		for _, run := range s.Children {
			uses[run.Shape] += uses[i] * uint64(run.Count)
		}
	}
	return uses
}

// Origins calls fn for each whole shape that came once, with the row that made it new:
// that of its deepest subtree which came once, by way of the largest.
func (g *Group) Origins(fn func(row uint32)) {
	uses, origins := g.Uses(), make([]uint32, len(g.Shapes))
	for i, s := range g.Shapes {
		origins[i] = g.Paths[s.Path].Row
		largest := uint32(1)
		for _, run := range s.Children {
			if size := g.Shapes[run.Shape].Size; uses[run.Shape] == 1 && size > largest {
				origins[i], largest = origins[run.Shape], size
			}
		}
		if s.Path == 0 && uses[i] == 1 {
			fn(origins[i])
		}
	}
}

// HasIdle reports whether a cell keeps its Idle: if its spans have parallel calls, which durations alone do not add up.
func (g *Group) HasIdle(c *Cell) bool { return c.Count > 1 && g.UsualStarts[c.Path].Parallel }

// Repeats reports whether a span of a path starts when the sibling before it ends, by the path's Loop.
func (g *Group) Repeats(path, before int32) bool {
	return g.UsualStarts[path].Loop && before >= 0 && g.Paths[path].Operation == g.Paths[before].Operation
}
