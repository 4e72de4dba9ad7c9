package group

import (
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
)

const stepContexts = 4 * 3 * 2 * 2

var (
	colRootRuns  = entropy.NewColumn("shapes/roots", 2*12)
	colRootStep  = entropy.NewColumn("shapes/roots", 12)
	colRootCount = entropy.NewColumn("shapes/counts", 2*24)
	colFirstStep = entropy.NewColumn("shapes/children", stepContexts*4)
	colStep      = entropy.NewColumn("shapes/children", stepContexts*guessDoubts)
	colSubtree   = entropy.NewColumn("shapes/subtrees", 8*6*3)
	colRepeats   = entropy.NewColumn("shapes/repeats", 3*guessDoubts)
)

// shapeCoder codes each shape where it is first used, and later by its number within its path.
type shapeCoder struct {
	stream
	old     bool
	g       *Group
	paths   []pathShapes
	numbers []uint32 // when writing, by shape: its number plus one
	counts  []uint32 // by root number: its count in the last block that had it

	// For finding a block's cells.
	uses    []uint64
	reached []uint32
	cellOf  []uint32
	used    []int32 // paths

	// Of the group that is read.
	runs  reuse.Slab[Run]
	cells reuse.Slab[Cell]
}

type pathShapes struct {
	shapes                    []uint32 // when reading
	runs                      []Run    // of the shape that is read
	defined, uses             uint32
	leaf                      bool
	first, next, sub, repeats guess
}

func (c *shapeCoder) reset(s stream, g *Group) {
	c.stream, c.old, c.g, c.counts = s, g.Old, g, c.counts[:0]
	c.paths, c.numbers = reuse.Resize(c.paths, len(g.Paths)), reuse.Resize(c.numbers, len(g.Shapes))
	clear(c.numbers)
	c.runs.Reset()
	c.cells.Reset()
	for p := range c.paths {
		path := &g.Paths[p]
		more := path.Parent >= 0 && int32(p)+1 < g.Paths[path.Parent].End
		c.paths[p] = pathShapes{
			shapes: c.paths[p].shapes[:0],
			runs:   c.paths[p].runs,
			leaf:   path.First == path.End,
			first:  guess{value: 1},
			next:   guess{value: int32(2 * boolInt(more))},
			sub:    guess{value: 1},
		}
	}
}

// roots codes a block's runs of whole shapes: those used before, then the new ones.
func (c *shapeCoder) roots(b *Block, left uint32) {
	top, known := &c.paths[0], 0
	for known < len(b.Roots) && c.numbers[b.Roots[known].Shape] > 0 {
		known++
	}
	known = c.Below(colRootRuns.In(min(log2(top.defined), 11)), known, int(top.defined)+1)
	fresh := c.Count(colRootRuns.In(12+log2(uint32(known))), len(b.Roots)-known)
	if c.Reading() {
		b.Roots = c.runs.Zeroed(known + fresh)
	}
	var pieces, spans uint64
	number, step, previous := -1, 0, left
	for i := 0; i < len(b.Roots) && c.Check(pieces < uint64(left), "too many pieces"); i++ {
		run, context := &b.Roots[i], 24+min(halfLog2(previous), 23)
		if i < known {
			if !c.Reading() {
				step = int(c.numbers[run.Shape]) - 2 - number
			}
			room := int(top.defined) - 1 - number
			step = c.Below(colRootStep.In(log2(uint32(room/(known-i)))), step, room-(known-i-1))
			number += 1 + step
			if context = min(halfLog2(min(c.counts[number], 2*previous)), 23); c.Reading() {
				run.Shape = top.shapes[number]
			}
		} else {
			run.Shape, number = c.define(0, run.Shape), len(c.counts)
			c.counts = append(c.counts, 0)
		}
		run.Count = 1 + uint32(c.Below(colRootCount.In(context), int(run.Count)-1, int(uint64(left)-pieces)))
		c.counts[number], previous = run.Count, run.Count
		pieces += uint64(run.Count)
		spans += uint64(run.Count) * uint64(c.g.Shapes[run.Shape].Size)
		c.Check(spans <= MaxSpans, "too large a block")
	}
	if c.Reading() && c.Check(pieces > 0, "an empty block") {
		b.Pieces, b.Spans = uint32(pieces), uint32(spans)
		c.findCells(b)
	}
}

// use codes which of a path's shapes a run has, and reports whether that is a new one. need is 2 if
// nothing else could make the parent's shape new, 1 if nothing has so far, and else 0.
func (c *shapeCoder) use(p int32, shape uint32, need int) (_ uint32, fresh bool) {
	state, number := &c.paths[p], 0
	switch n := int(state.defined); {
	case n == 0:
	case state.leaf:
		number = 1
	case c.old:
		number = c.oldGuess(colOldSubRight, colOldSub.In(log2(uint32(n))), &state.sub, n+1)
	default:
		if !c.Reading() {
			number = int(c.numbers[shape])
		}
		usual := min(halfLog2(2*state.uses/uint32(n))-2, 5) // how often a shape has come
		number = c.Below(colSubtree.In((min(log2(uint32(n))-1, 7)*6+usual)*3+need), number, n+1)
	}
	if state.uses++; number == 0 {
		return c.define(p, shape), true
	}
	if c.Reading() {
		shape = state.shapes[number-1]
	}
	return shape, false
}

// define codes a new shape of a path. Each run gives its path as a step from the
// run before, plus one; a step of 0 ends the list.
func (c *shapeCoder) define(p int32, shape uint32) uint32 {
	path, size := &c.g.Paths[p], uint64(1)
	runs := c.paths[p].runs[:0]
	if !c.Reading() {
		runs = c.g.Shapes[shape].Children
	}
	need := 1 + boolInt(path.End-path.First == 1)
	for i, child, next := 0, path.First, &c.paths[p].first; path.First < path.End && !c.Failed(); i++ {
		step := 0
		if !c.Reading() && i < len(runs) {
			step = int(c.g.Shapes[runs[i].Shape].Path-child) + 1
		}
		if step = c.step(next, step, child, path.End); step == 0 {
			break
		}
		if c.Reading() {
			runs = append(runs, Run{})
		}
		child += int32(step) - 1
		run, state := &runs[i], &c.paths[child]
		used, fresh := c.use(child, run.Shape, need)
		if run.Shape = used; fresh {
			need = 0
		}
		run.Count = 1 + uint32(c.repeats(&state.repeats, int(run.Count)-1))
		if next = &state.next; c.Reading() {
			size += uint64(run.Count) * uint64(c.g.Shapes[run.Shape].Size)
			c.Check(size <= MaxSpans, "too large a shape")
		}
	}
	if c.paths[p].defined++; c.Reading() {
		shape = uint32(len(c.g.Shapes))
		c.g.Shapes, c.paths[p].runs = append(c.g.Shapes, Shape{c.runs.Clone(runs), p, uint32(size)}), runs
		c.paths[p].shapes = append(c.paths[p].shapes, shape)
	} else {
		c.numbers[shape] = c.paths[p].defined
	}
	return shape
}

// step codes a step from one child's path to another's before end.
func (c *shapeCoder) step(g *guess, step int, from, end int32) int {
	room := int(end-from) + 1
	if c.old {
		return c.oldGuess(colOldStepRight, colOldStep.In(room-2), g, room)
	}
	// A path that has had no shape is due for one. The paths of one operation mostly stand in for each other.
	to := from + max(g.value, 1) - 1
	unused, rival := g.value > 0 && c.paths[to].uses == 0, to+1 < end && c.g.Paths[to+1].Operation == c.g.Paths[to].Operation
	context := ((min(int(g.value), 3)*3+min(room-2, 2))*2+boolInt(unused))*2 + boolInt(rival)
	if g.uses == 0 {
		return c.guessed(colFirstStep.In(4*context+min(log2(c.g.Pieces)-1, 3)), g, step, room)
	}
	return c.guessed(colStep.In(guessDoubts*context+g.doubt()), g, step, room)
}

func (c *shapeCoder) repeats(g *guess, n int) int {
	if c.old {
		return c.oldGuess(colOldRepeatsRight, colOldRepeats.In(int(g.value)), g, MaxSpans)
	}
	return c.guessed(colRepeats.In(guessDoubts*min(int(g.value), 2)+g.doubt()), g, n, MaxSpans)
}

// findCells gives a block an empty cell for each path that its shapes use.
func (c *shapeCoder) findCells(b *Block) {
	c.uses = append(c.uses, make([]uint64, max(len(c.g.Shapes)-len(c.uses), 0))...)
	c.cellOf = append(c.cellOf, make([]uint32, max(len(c.g.Paths)-len(c.cellOf), 0))...)
	c.reached = c.reached[:0]
	// Breadth first, so a shape's uses are all known before it passes them on.
	reach := func(runs []Run, times uint64) {
		for _, run := range runs {
			if c.uses[run.Shape] == 0 {
				c.reached = append(c.reached, run.Shape)
			}
			c.uses[run.Shape] += times * uint64(run.Count)
		}
	}
	reach(b.Roots, 1)
	paths := c.used[:0]
	for i := 0; i < len(c.reached); i++ {
		shape, uses := &c.g.Shapes[c.reached[i]], c.uses[c.reached[i]]
		reach(shape.Children, uses)
		if c.cellOf[shape.Path] == 0 {
			paths = append(paths, shape.Path)
		}
		c.cellOf[shape.Path] += uint32(uses)
		c.uses[c.reached[i]] = 0
	}
	slices.Sort(paths)
	b.Cells, c.used = c.cells.Take(len(paths)), paths
	for i, p := range paths {
		b.Cells[i], c.cellOf[p] = Cell{Path: p, Count: c.cellOf[p]}, 0
	}
}
