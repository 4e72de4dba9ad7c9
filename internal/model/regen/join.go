package regen

import (
	"cmp"
	"slices"
	"sort"

	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// joint is a fragment under a span of another piece.
type joint struct {
	parent piece
	node   uint32
	child  piece
	lag    stitch.Lag
	key    stitch.Key    // the fragment's, if it has one
	topEnd stitch.TopEnd // of the parent's piece
	// fostered means that the fragment's parent is lost, and the span is only in its trace.
	fostered bool
	// mistimed means that the parent only stands in for the real one, which ended at another time.
	mistimed bool

	// While a trace is assembled: where the parent's piece starts among its spans, where the fragment does, and the former's group.
	base, top int32
	group     *groupView
}

func comparePieces(a, b piece) int {
	if a.source != b.source {
		return compareSources(a.source, b.source)
	}
	return cmp.Compare(a.number, b.number)
}

// parent returns the piece that holds a fragment's parent, if a source has it.
func (e *engine) parent(p piece) (piece, bool) {
	if p.number >= flatPiece {
		return piece{}, false
	}
	if j, ok := e.keyed(p); ok {
		return j.parent, j.parent != p || !j.fostered
	}
	links := e.groupOf(p).links.Within(p.number, p.number+1)
	if claims := links.Claims; len(claims) > 0 {
		parent, ok := e.resolve(e.entryKey(p.source.Region, claims[0].Window, claims[0].Entry)).parents[p]
		return parent, ok
	}
	return piece{}, false
}

// unsure reports whether a fragment's parent is there, but folding hid which span it is.
func (e *engine) unsure(p piece) bool {
	if p.number >= flatPiece {
		return false
	}
	claims := e.groupOf(p).links.Within(p.number, p.number+1).Claims
	return len(claims) > 0 && e.resolve(e.entryKey(p.source.Region, claims[0].Window, claims[0].Entry)).unsure[p]
}

// keyed returns the joint that a fragment's keys make: with a client that shares its id, or else
// with the span that has its parent's id, or else with the one that fosters it.
func (e *engine) keyed(p piece) (joint, bool) {
	for _, end := range slices.Backward(e.groupOf(p).links.Within(p.number, p.number+1).Fragments) {
		j, ok := e.anchor(p, end, end.Key)
		if !ok && end.Node != stitch.Twin {
			j, ok = e.anchor(p, end, end.Key.Fallback())
		}
		if ok {
			return j, true
		}
	}
	return joint{}, false
}

// anchor returns the joint of a fragment's end with the likeliest span that has a key. Of equals, it is the first.
func (e *engine) anchor(p piece, end stitch.End, named stitch.Key) (joint, bool) {
	var found []joint
	for _, a := range e.anchors(anchorsKey{p.source, named, named == end.Key}) {
		j := joint{parent: piece{a.source, a.Piece}, node: a.Node, child: p, lag: end.Stamp.Since(a.Stamp), key: end.Key, topEnd: a.Top, fostered: named != end.Key}
		if a.Check.Agrees(end.Check) && e.isTree(j.parent) &&
			(end.Node != stitch.Twin || e.opAt(j.parent, j.node).Kind == span.KindClient) {
			found = append(found, j)
		}
	}
	if len(found) == 0 {
		return joint{}, false
	}
	rank := func(j joint) int {
		holder, child := e.opAt(j.parent, j.node), e.opAt(p, 0)
		return call.Rank(holder.Kind, child.Kind, holder.Service != child.Service)
	}
	return slices.MinFunc(found, func(a, b joint) int { return rank(a) - rank(b) }), true
}

type anchorsKey struct {
	near     *source
	key      stitch.Key
	answered bool // those from reserves count too
}

type sourceEnd struct {
	source *source
	stitch.End
}

// anchorsLimit is how many keys and anchors the engine remembers.
const anchorsLimit = 1 << 16

// anchors returns those with a key. That searches hundreds of sources, and a split trace asks for one key many times.
func (e *engine) anchors(k anchorsKey) []sourceEnd {
	found, ok := e.anchorsOf.Get(k)
	if ok {
		return found
	}
	for _, s := range e.mayHold(k.near, k.key, k.answered) {
		_, anchors, err := s.Model.Ends(k.key)
		if check(err); k.answered {
			anchors = slices.Concat(anchors, must(s.Answered.WithKey(k.key)))
		}
		for _, a := range anchors {
			found = append(found, sourceEnd{s, a})
		}
	}
	e.anchorsOf.Add(k, found, 1+len(found))
	return found
}

// opAt returns the operation at a place in a piece, or that of its top if it has no such place.
func (e *engine) opAt(p piece, node uint32) *opView {
	g := e.groupOf(p)
	return g.ops[g.pathAt(p, node)]
}

func (g *groupView) pathAt(p piece, node uint32) int32 {
	b := sort.Search(len(g.Blocks), func(b int) bool { return g.first[b+1] > p.number })
	path, next := int32(0), g.first[b]
	for _, run := range g.Blocks[b].Roots {
		if next += run.Count; p.number >= next {
			continue
		}
		if node < g.Shapes[run.Shape].Size {
			for _, shape := range g.Descend(run.Shape, node) {
				path = g.Shapes[shape].Path
			}
		}
		break
	}
	return path
}

func (e *engine) isTree(p piece) bool { return p.number < flatPiece && e.has(p) }

// top climbs to the piece at the top of a trace. If pieces form a cycle, that is the first of them.
func (e *engine) top(p piece) (top piece) {
	const every = 16 // steps, the top is remembered, or each piece of a long chain would climb all of it
	var passed []piece
	defer func() {
		for _, p := range passed {
			e.tops[p] = top
		}
	}()
	mark := p
	for steps, limit := 0, 1; ; steps++ {
		if top, ok := e.tops[p]; ok {
			return top
		} else if steps%every == every-1 {
			passed = append(passed, p)
		}
		e.step()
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
	for _, a := range g.links.Within(p.number, p.number+1).Anchors {
		joints = e.rootsUnder(e.anchored(joints, p, a, a.Key), p, a)
		if a.Node == 0 || a.Check&stitch.Fallbacks != 0 {
			joints = e.anchored(joints, p, a, a.Key.Fallback())
		}
	}
	if g.claims == nil {
		g.claims = e.resolve(e.entryKey(p.source.Region, g.Window, g.entry()))
	}
	for _, j := range g.claims.children[p] {
		if _, twinned := e.keyed(j.child); !twinned {
			joints = append(joints, j)
		}
	}
	return joints
}

// anchored appends the fragments with a key, if they go under an anchor of a piece.
func (e *engine) anchored(joints []joint, p piece, a stitch.End, key stitch.Key) []joint {
	for _, s := range e.mayHold(p.source, key, false) {
		ends, _, err := s.Model.Ends(key)
		check(err)
		for i, end := range ends {
			child := piece{s, end.Piece}
			if child == p || !e.isTree(child) || i > 0 && ends[i-1].Piece == end.Piece { // the two ends of a span that is its own parent
				continue
			}
			if j, ok := e.keyed(child); ok && j.parent == p && j.node == a.Node && j.key == key && j.fostered == (key != a.Key) {
				joints = append(joints, j)
			}
		}
	}
	return joints
}

// lostParent returns an id for a fragment's missing parent, which it shares with its siblings.
func (e *engine) lostParent(top piece, key stitch.Key) uint64 {
	if own := e.groupOf(top).links.Within(top.number, top.number+1).Fragments; len(own) > 0 && own[0].Node != stitch.Twin {
		key ^= own[0].Key
	}
	return stitch.Mix(e.seed-1+uint64(key)) | 1
}
