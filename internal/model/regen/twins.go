package regen

import (
	"slices"

	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// A server with its client's id, as in Zipkin, may have been fitted without that client: as a root, or under the client's parent.

// addRootTwins gives each root server that has an anchor the end by which a client with its id is its parent.
func (g *groupView) addRootTwins() {
	if g.Fragment || g.ops[0].Kind != span.KindServer {
		return
	}
	g.links.Fragments = nil
	for _, a := range g.links.Anchors {
		if a.Node == 0 && a.Names() {
			a.Node = stitch.Twin
			g.links.Fragments = append(g.links.Fragments, a)
		}
	}
}

// rootsUnder appends the roots that go under an anchor of a piece.
func (e *engine) rootsUnder(joints []joint, p piece, a stitch.End) []joint {
	for _, top := range e.anchors(anchorsKey{p.source, a.Key, true}) {
		child := piece{top.source, top.Piece}
		if top.Node != 0 || child == p || !e.isTree(child) || e.groupOf(child).Fragment {
			continue
		}
		if j, ok := e.keyed(child); ok && j.parent == p && j.node == a.Node && j.key == a.Key {
			joints = append(joints, j)
		}
	}
	return joints
}

// twins is the places of a client and its server in the trace at hand.
type twins struct{ client, server int32 }

// findTwins notes each attached client whose server is in its parent's piece, and centres it on that.
func (e *engine) findTwins() {
	spans := e.trace.Spans
	e.twins = e.twins[:0]
	for _, j := range e.joints {
		client := &spans[j.top]
		if j.top == 0 || j.fostered || client.Op.Kind != span.KindClient {
			continue
		}
		own, beside := e.groupOf(j.child).links.Within(j.child.number, j.child.number+1).Anchors, j.group.links.Within(j.parent.number, j.parent.number+1).Anchors
		for _, a := range own {
			for i := 0; a.Node == 0 && a.Names() && i < len(beside); i++ {
				b := beside[i]
				if b.Key != a.Key || !b.Check.Agrees(a.Check) || b.Node == 0 || b.Node >= uint32(e.facts[j.base].size) {
					continue
				}
				if at := j.base + int32(b.Node); spans[at].Op.Kind == span.KindServer && spans[e.facts[at].parent].Op.Kind != span.KindClient {
					e.twins = append(e.twins, twins{j.top, at})
					e.moveTo(j.top, spans[at].Start-(client.Duration()-spans[at].Duration())/2)
				}
			}
		}
	}
}

// adoptTwins puts those servers under their clients. It comes last, as the spans then no longer line up with their facts.
func (e *engine) adoptTwins() {
	if len(e.twins) == 0 {
		return
	}
	spans := e.trace.Spans
	for _, t := range e.twins {
		spans[t.server].Parent = spans[t.client].ID
	}
	places, ordered, done := map[uint64]int{}, make([]Span, 0, len(spans)), make([]bool, len(spans))
	for i := range spans {
		places[spans[i].ID] = i
	}
	for i := range spans {
		from := len(ordered)
		for at, ok := i, true; ok && !done[at]; at, ok = places[spans[at].Parent] {
			ordered, done[at] = append(ordered, spans[at]), true
		}
		slices.Reverse(ordered[from:])
	}
	copy(spans, ordered)
}
