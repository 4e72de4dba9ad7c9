package group

import "iter"

// Descend yields the place and the shape of each span from a shape's top down to the one at a place in its preorder.
func (g *Group) Descend(shape, node uint32) iter.Seq2[uint32, uint32] {
	return func(yield func(place, shape uint32) bool) {
		for place := uint32(0); yield(place, shape) && place < node; {
			place++
			for _, run := range g.Shapes[shape].Children {
				size := g.Shapes[run.Shape].Size
				if left := node - place; left < run.Count*size {
					shape, place = run.Shape, place+left/size*size
					break
				}
				place += run.Count * size
			}
		}
	}
}
