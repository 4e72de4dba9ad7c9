package regen

import (
	"tracefold/internal/model/group"
	"tracefold/internal/span"
)

// Timed is a span of a tree that has times only: no ids, attributes or fragments.
type Timed struct {
	span.Span        // ID, Parent, Start and End. The ids count from 1, and the top span starts at 0.
	Path, Size int32 // Size is that of its subtree
}

// Blocks assigns single blocks, for statistics on their timing. The zero value is ready.
type Blocks struct {
	assigner assigner
	tree     []Timed
}

// Assign calls fn with each tree of a block, in preorder. The tree is reused after fn returns.
func (b *Blocks) Assign(g *group.Group, block *group.Block, seed uint64, fn func([]Timed)) {
	d := b.assigner.assign(g, block, nil, seed)
	for _, top := range d.tops {
		t := b.tree[:0]
		for i, s := range d.spans[top : top+d.spans[top].size] {
			made := Timed{span.Span{ID: uint64(i + 1)}, s.path, s.size}
			if i > 0 {
				parent := i - 1
				for parent+int(t[parent].Size) <= i {
					parent = int(t[parent].Parent) - 1
				}
				made.Parent, made.Start = t[parent].ID, t[parent].Start+s.offset
			}
			made.End = made.Start + s.duration
			t = append(t, made)
		}
		b.tree = t
		fn(t)
	}
}
