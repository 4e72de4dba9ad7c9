package query

import (
	"math"

	"tracefold/internal/model/group"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// Path is the spans of one operation under those of its parent Path.
type Path struct {
	Op *span.Op // nil at the root, whose children are the top spans
	// These count a sampled tree's spans as all those that they stand for, except in the paths of one shape.
	Count, Errors uint64
	Durations     hist.Histogram
	// Received and Failed are the spans that were really sent.
	Received, Failed uint64
	// Critical estimates the nanoseconds that the spans themselves, all together,
	// spent on their top spans' critical paths.
	Critical float64
	Children []*Path // in the order first seen, which is the order they usually start in

	byOp  map[uint64]*Path
	dealt float64 // at a top: the weighted nanoseconds of its spans in the sample
}

// maxPathDepth bounds the paths. Deeper spans' critical time counts for their ancestor.
const maxPathDepth = 48

// About what a Path takes in memory, without its buckets.
const pathBytes = 250

func (p *Path) child(op *span.Op) *Path {
	c := p.byOp[op.Hash]
	if c == nil {
		if p.byOp == nil {
			p.byOp = map[uint64]*Path{}
		}
		c = &Path{Op: op}
		p.byOp[op.Hash] = c
		p.Children = append(p.Children, c)
	}
	return c
}

func (p *Path) count(n, weighted uint64, status span.Status) {
	p.Received, p.Count = p.Received+n, p.Count+weighted
	if status == span.StatusError {
		p.Failed, p.Errors = p.Failed+n, p.Errors+weighted
	}
}

// Trees is the weighted count of a root's trees.
func (p *Path) Trees() (n uint64) {
	for _, top := range p.Children {
		n += top.Count
	}
	return n
}

// rounding makes weighted counts whole. It carries what is left to the next, so that many small ones add up right.
type rounding struct{ left float64 }

func (r *rounding) whole(weight float64, n uint64) uint64 {
	if weight == 1 {
		return n
	}
	r.left += weight * float64(n)
	rounded := math.Floor(r.left + 0.5)
	r.left -= rounded
	return uint64(rounded)
}

// addShape counts n trees of a shape under p.
func (p *Path) addShape(s *Shape, n uint64, depth int) {
	c := p.child(s.Op)
	c.count(n, n, s.Status)
	if depth < maxPathDepth {
		for _, child := range s.Children {
			c.addShape(child.Shape, n*uint64(child.Repeats), depth+1)
		}
	}
}

// Untimed returns the paths of a shape's trees, with their counts alone.
func (c Counted) Untimed() *Path {
	root := &Path{}
	root.addShape(c.Shape, c.Trees, 1)
	return root
}

func (p *Path) scaleCritical(by float64) {
	p.Critical *= by
	for _, c := range p.Children {
		c.scaleCritical(by)
	}
}

// groupPaths is a group, with what its paths are to one query.
type groupPaths struct {
	*group.Group
	roles   []role
	ops     []*span.Op // set for all but those outside
	weights []float64  // set for the tops: how many trees one of theirs stands for
}

// addCells counts a group's spans. It returns about how much memory that took.
func (p *Path) addCells(g *groupPaths, scratch *hist.Dense, r *rounding) (bytes int64) {
	cells := make([][]*group.Cell, len(g.Paths))
	for _, b := range g.Blocks {
		for i := range b.Cells {
			if c := &b.Cells[i]; g.roles[c.Path] != outside {
				cells[c.Path] = append(cells[c.Path], c)
			}
		}
	}
	var add func(parent *Path, i int32, depth int, weight float64)
	add = func(parent *Path, i int32, depth int, weight float64) {
		to, grid := parent.child(g.ops[i]), g.Grid(i)
		bytes -= bucketBytes * int64(cap(to.Durations))
		if to.Count == 0 {
			bytes += pathBytes
		}
		for _, c := range cells[i] {
			for _, bin := range c.Bins {
				n := r.whole(weight, uint64(bin.Count))
				to.count(uint64(bin.Count), n, g.Paths[i].Status)
				scratch.Count(grid.Index(bin.Bucket), n)
			}
		}
		scratch.Add(to.Durations)
		to.Durations = scratch.Take(to.Durations)
		bytes += bucketBytes * int64(cap(to.Durations))
		for child := g.Paths[i].First; child < g.Paths[i].End && depth < maxPathDepth; child++ {
			add(to, child, depth+1, weight)
		}
	}
	for i, role := range g.roles {
		if role == top {
			add(p, int32(i), 1, g.weights[i])
		}
	}
	return bytes
}

// Child returns the path of an operation under p, or nil. p may be nil.
func (p *Path) Child(op *span.Op) *Path {
	if p == nil {
		return nil
	}
	return p.byOp[op.Hash]
}
