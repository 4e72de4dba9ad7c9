package model

import (
	"cmp"
	"math"
	"slices"

	"tracefold/internal/model/call"
	"tracefold/internal/model/group"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// The cuts by which a client is joined with a server that has its id and is no fragment. See sharedids.go.

// addTwins adds those of an anchor in a block.
func (f *endFinder) addTwins(a stitch.End, root uint32, anchor *Boundary) {
	if !a.Names() {
		return
	}
	shape := f.shapeAt(root, a.Node)
	path := f.path(shape)
	own, parent := f.spanOf(path), f.unpacked.Paths[path].Parent
	c := Boundary{Key: a.Key, Check: a.Check, Group: uint64(a.Piece)<<32 | math.MaxUint32}
	switch {
	case own.Kind == span.KindClient:
		if a.Node == 0 {
			f.Callees = append(f.Callees, f.at(c, Seeker, path))
		}
		if !anchor.Open {
			f.addStrays(anchor, shape)
		}
	case own.Kind != span.KindServer || a.Unshared:
	case parent >= 0:
		m := f.paths[parent].making
		c.Caller, c.Led, c.Bucket = f.at(c, Placed, m.Caller(parent)).Row, m.Span != nil, f.tupleOf(a.Piece, path)
		f.Callers = append(f.Callers, f.at(c, Placed, path))
	case !f.unpacked.Fragment:
		c.Bucket = f.topBucket(a.Piece)
		f.Callees = append(f.Callees, f.at(c, Root, path))
	}
}

// addStrays notes the children of a client that may really be its server's: their service as its Caller, and other windows than its own as cuts.
func (f *endFinder) addStrays(client *Boundary, shape uint32) {
	var added []End
	for _, run := range f.unpacked.Shapes[shape].Children {
		path := f.path(run.Shape)
		if child := f.spanOf(path); !child.Kind.Serves() && !call.Crosses(f.spanOf(f.path(shape)), child) {
			continue
		}
		stray := f.at(Boundary{Key: client.Key, Check: client.Check, Group: client.Group}, Stray, path)
		if client.Caller = cmp.Or(client.Caller, stray.Row); client.Caller.Op.Service != stray.Row.Op.Service {
			client.Caller = client.Row
		}
		if !stray.Window.Equal(client.Window) && !slices.Contains(added, stray.End) {
			f.Callers, added = append(f.Callers, stray), append(added, stray.End)
		}
	}
}

// tupleOf returns a duration of a path in the block at hand, by a piece's rank there. It does not depend on which other anchors have come.
func (f *endFinder) tupleOf(piece uint32, path int32) uint16 {
	at := slices.IndexFunc(f.block.Cells, func(c group.Cell) bool { return c.Path == path })
	cell := &f.block.Cells[at]
	rank, bins := uint32(uint64(piece-f.base)*uint64(cell.Count)/uint64(f.block.Pieces)), cell.Bins
	for ; len(bins) > 1 && rank >= bins[0].Count; bins = bins[1:] {
		rank -= bins[0].Count
	}
	return f.unpacked.Grid(path).Index(bins[0].Bucket)
}
