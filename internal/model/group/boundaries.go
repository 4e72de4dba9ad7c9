package group

import (
	"cmp"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
)

// findPlaces fills in the places of the member that was hashed last.
func (b *Builder) findPlaces(m *member) {
	nodes, paths := m.Nodes, b.pathsOf(m)
	b.lastChild = reuse.Resize(b.lastChild, len(nodes))
	// At first each place is from the parent's. Most families are in their shape's order already.
	places, last, unsorted := b.placesOf(m), b.lastChild, b.set.upTo(len(nodes))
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
		sortChildren(children)
		next := uint32(1)
		for _, c := range children {
			places[c.at], next = next, next+nodes[c.at].Size()
		}
		b.family = children
	}
	for i := 1; i < len(nodes); i++ {
		places[i] += places[i-int(nodes[i].Up)]
	}
}

// child is a span, by its path and shape.
type child struct {
	key uint64
	at  uint32
}

// sortChildren keeps the order of equal ones. Most families are small, or nearly in order.
func sortChildren(children []child) {
	if len(children) > 48 {
		slices.SortFunc(children, func(x, y child) int { return cmp.Or(cmp.Compare(x.key, y.key), cmp.Compare(x.at, y.at)) })
		return
	}
	for i, c := range children {
		for ; i > 0 && children[i-1].key > c.key; i-- {
			children[i] = children[i-1]
		}
		children[i] = c
	}
}

// link records a member's split edges, and hands over its keys.
func (b *Builder) link(m *member, piece uint32, o *Options) {
	c, places := &b.boundaries, b.placesOf(m)
	if c.Anchors = c.Anchors[:0]; m.IsSplit() || m.Fragment {
		m.Boundaries(c)
	}
	if m.HasKeys() { // if the top seeks a twin, the model has its anchor
		if keys := b.reorderer.Reorder(m.PackedKeys(), places, !slices.ContainsFunc(c.Anchors, stitch.End.Seeks)); keys != nil {
			o.Keys(piece, keys)
		}
	}
	if m.Fragment {
		if c.Key.Tag() > o.MaxTag || c.Key == 0 && c.Check == 0 { // an overloaded shard took its key
			return
		}
		o.Links.Fragments = append(o.Links.Fragments, stitch.End{Key: c.Key, Check: c.Check, Stamp: c.Stamp, Piece: piece})
		if c.Twinned {
			o.Links.Fragments = append(o.Links.Fragments, stitch.End{Key: c.Twin, Check: c.TwinCheck, Stamp: c.Stamp, Piece: piece, Node: stitch.Twin})
		}
	}
	for _, a := range c.Anchors {
		if a.Piece, a.Node = piece, places[a.Node]; a.Key.Tag() <= o.MaxTag {
			o.Links.Anchors = append(o.Links.Anchors, a)
		}
	}
}
