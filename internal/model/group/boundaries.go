package group

import (
	"cmp"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
)

// findAnchors notes the anchors of the member that was hashed last, each at its place in the preorder of the member's shape.
func (b *Builder) findAnchors(m *member) {
	if m.Boundaries(&b.cuts); len(b.cuts.Anchors) == 0 {
		return
	}
	places := b.places(m)
	m.firstAnchor = uint32(len(b.anchors))
	for _, a := range b.cuts.Anchors {
		a.Node = places[a.Node]
		b.anchors = append(b.anchors, a)
	}
	m.endAnchor = uint32(len(b.anchors))
}

// places returns where each span of the member that was hashed last comes in the preorder of its shape.
func (b *Builder) places(m *member) []uint32 {
	nodes, paths := m.Nodes, m.paths
	b.placeOf, b.lastChild = reuse.Resize(b.placeOf, len(nodes)), reuse.Resize(b.lastChild, len(nodes))
	// At first each place is from the parent's. Most families are in their shape's order already.
	places, last, unsorted := b.placeOf, b.lastChild, b.set.upTo(len(nodes))
	places[0], last[0] = 0, 0
	for i := uint32(1); int(i) < len(nodes); i++ {
		parent := i - nodes[i].Up
		unsorted[parent/64] |= uint64(boolInt(paths[i] < last[parent]+min(nodes[i].Size()-1, 1))) << (parent % 64)
		places[i], last[parent], last[i] = nodes[i].Up, paths[i], 0
	}
	for parent := range unsorted.drain {
		children := b.family[:0]
		for c := parent + 1; c < parent+int(nodes[parent].Size()); c += int(nodes[c].Size()) {
			key := uint64(paths[c]) << 32
			if nodes[c].Size() > 1 {
				key |= uint64(b.shapeOf.Find(b.hashes[c]))
			}
			children = append(children, child{key, uint32(c)})
		}
		slices.SortStableFunc(children, func(x, y child) int { return cmp.Compare(x.key, y.key) })
		next := uint32(1)
		for _, c := range children {
			places[c.at], next = next, next+nodes[c.at].Size()
		}
		b.family = children
	}
	for i := 1; i < len(nodes); i++ {
		places[i] += places[i-int(nodes[i].Up)]
	}
	return places
}

// child is a span, by its path and shape.
type child struct {
	key uint64
	at  uint32
}

// link records a member's cut edges.
func (b *Builder) link(m *member, piece uint32, o *Options) {
	if c := &b.cuts; m.Fragment {
		if m.Boundaries(c); c.Claimed && c.Claim.Tag <= o.MaxTag {
			o.Links.Claims = append(o.Links.Claims, stitch.Claimed{Claim: c.Claim, Piece: piece})
		}
		if extra := c.Claimed && c.Check != 0; extra && o.NoExtras {
			b.LeftOut = true
		} else if (extra || !c.Claimed) && c.Key.Tag() <= o.MaxTag {
			b.ExtraKeys += boolInt(extra)
			o.Links.Fragments = append(o.Links.Fragments, stitch.End{Key: c.Key, Check: c.Check, Stamp: c.Stamp, Piece: piece})
		}
		if c.Twinned && c.Twin.Tag() <= o.MaxTag {
			o.Links.Fragments = append(o.Links.Fragments, stitch.End{Key: c.Twin, Check: c.TwinCheck, Stamp: c.Stamp, Piece: piece, Node: stitch.Twin})
		}
	}
	for _, a := range b.anchors[m.firstAnchor:m.endAnchor] {
		switch a.Piece = piece; {
		case a.Key.Tag() > o.MaxTag:
		case a.Key >= stitch.Withheld:
			goneAt := a.Key.GoneAt()
			a.Key %= stitch.Withheld
			o.Withhold(a, goneAt)
		default:
			o.Links.Anchors = append(o.Links.Anchors, a)
		}
	}
}
