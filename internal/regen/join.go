package regen

import (
	"cmp"

	"tracefold/internal/model/stitch"
)

// joint is a fragment under a span of another piece.
type joint struct {
	parent piece
	node   uint32
	child  piece
	lag    stitch.Stamp // from the parent's start to the fragment's, or 0 if that is not known

	// While a trace is assembled: where the parent's piece starts among its spans, and its group.
	base  int32
	group *groupView
}

func comparePieces(a, b piece) int {
	if a.source != b.source {
		return compareSources(a.source, b.source)
	}
	return cmp.Compare(a.number, b.number)
}

// within returns the stretch of a list, in order of piece, from one piece up to another.
func within[T any](list []T, from, to uint32, pieceOf func(*T) uint32) []T {
	search := func(number uint32) int {
		lo, hi := 0, len(list)
		for lo < hi {
			if mid := (lo + hi) / 2; pieceOf(&list[mid]) < number {
				lo = mid + 1
			} else {
				hi = mid
			}
		}
		return lo
	}
	return list[search(from):search(to)]
}

func endPiece(e *stitch.End) uint32       { return e.Piece }
func claimPiece(c *stitch.Claimed) uint32 { return c.Piece }

// parent returns the piece that holds a fragment's parent, if a source has it.
func (e *engine) parent(p piece) (piece, bool) {
	if p.number >= flatPiece {
		return piece{}, false
	}
	links := must(p.source.Model.LinksByPiece())
	if ends := within(links.Fragments, p.number, p.number+1, endPiece); len(ends) > 0 {
		j, ok := e.anchor(p.source, ends[0].Key)
		return j.parent, ok
	}
	if claims := within(links.Claims, p.number, p.number+1, claimPiece); len(claims) > 0 {
		parent, ok := e.resolve(entryKey{p.source.Region, claims[0].Window, claims[0].Entry}).parents[p]
		return parent, ok
	}
	return piece{}, false
}

// anchor returns the span that a key names, as seen from a source. Of several, it is the first.
func (e *engine) anchor(from *source, key stitch.Key) (joint, bool) {
	for _, s := range e.near(from) {
		if table := must(s.Model.Links()); table != nil {
			if ends := must(table.Anchors.Find(key)); len(ends) > 0 && e.isTree(piece{s, ends[0].Piece}) {
				return joint{parent: piece{s, ends[0].Piece}, node: ends[0].Node}, true
			}
		}
	}
	return joint{}, false
}

func (e *engine) isTree(p piece) bool { return p.number < flatPiece && e.has(p) }

// top climbs to the piece at the top of a trace. If pieces form a cycle, that is the first of them.
func (e *engine) top(p piece) piece {
	mark := p
	for steps, limit := 0, 1; ; steps++ {
		parent, ok := e.parent(p)
		if !ok {
			return p
		}
		if p = parent; p == mark {
			break
		}
		if steps == limit {
			mark, limit = p, 2*limit
		}
	}
	first := p
	for p, _ = e.parent(p); p != mark; p, _ = e.parent(p) {
		if comparePieces(p, first) < 0 {
			first = p
		}
	}
	return first
}

// children appends the fragments whose parents are in a piece.
func (e *engine) children(joints []joint, p piece, g *groupView) []joint {
	for _, a := range within(must(p.source.Model.LinksByPiece()).Anchors, p.number, p.number+1, endPiece) {
		for _, s := range e.near(p.source) {
			table := must(s.Model.Links())
			if table == nil {
				continue
			}
			ends := must(table.Fragments.Find(a.Key))
			if len(ends) == 0 {
				continue
			}
			j, _ := e.anchor(s, a.Key)
			for _, end := range ends {
				if j.child = (piece{s, end.Piece}); j.parent == p && j.node == a.Node && e.isTree(j.child) {
					j.lag = end.Stamp.Since(a.Stamp)
					joints = append(joints, j)
				}
			}
		}
	}
	if g.claims == nil {
		g.claims = e.resolve(entryKey{p.source.Region, g.Window, stitch.Entry(g.ops[0].Hash)})
	}
	if len(g.claims.children) > 0 {
		joints = append(joints, g.claims.children[p]...)
	}
	return joints
}
