package legacy

import (
	"math/bits"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/group"
	"tracefold/internal/model/tree"
)

// A span that has a coarse duration also has a "stand", which says where it lay against its parent. Its cell counts
// those places too, and that is all that regeneration uses. So stands are decoded only to find what follows them.

var (
	colStand  = entropy.NewColumn("traits/stands", 4*tree.Places*tree.Places)
	colRank   = entropy.NewColumn("traits/stands", 8)
	colDetail = entropy.NewColumn("traits/stands", tree.Places+8)
)

// standReader is the memory of skipStands.
type standReader struct {
	usuals []usualStand // by path
	stands []stand      // by site
}

// usualStand is what a cell's counts say of its spans' stands.
type usualStand struct {
	place  tree.Place
	sure   int // from 0 to 3, at which all have it
	spread int // the bits of the range of its Waits
}

func usualStandOf(c *group.Cell) (u usualStand) {
	counts := [tree.Places]uint32{tree.Inside: c.Count * uint32(bit(c.Octaves == nil))}
	for _, o := range c.Octaves {
		for place, n := range o.Places {
			if counts[place] += n; counts[place] > counts[u.place] {
				u.place = tree.Place(place)
			}
		}
	}
	others := uint64(c.Count - counts[u.place])
	u.sure = bit(4*others < uint64(c.Count)) + bit(32*others < uint64(c.Count)) + bit(others == 0)
	if n := len(c.Waits); n > 0 {
		u.spread = bits.Len16(c.Waits[n-1].Bucket - c.Waits[0].Bucket)
	}
	return u
}

// stand is as much of a span's stand, and of its last child's, as the contexts of later ones need.
type stand struct {
	place tree.Place
	child int32 // its path
	moved bool  // some child's rank among its siblings was not as guessed
}

func (t *TraitReader) skipStands(g *group.Group, b *group.Block) {
	t.usuals, t.stands = reuse.Resize(t.usuals, len(g.Paths)), reuse.Zeroed(t.stands, len(t.sites))
	usuals, stands := t.usuals, t.stands
	for i := range b.Cells {
		usuals[b.Cells[i].Path] = usualStandOf(&b.Cells[i])
	}
	for i, site := range t.sites {
		parent, usual := &stands[i-int(site.Up)], usuals[site.Path]
		if site.Up > 0 && g.UsualStarts[t.sites[i-int(site.Up)].Path].Hangs {
			off := t.r.Int(colRank.In(4*bit(site.Up == 1) + 2*bit(parent.child == site.Path) + bit(parent.moved)))
			parent.child, parent.moved = site.Path, parent.moved || off != 0
		}
		place := usual.place
		if usual.sure < 3 {
			place = tree.Place(t.r.Below(colStand.In((usual.sure*tree.Places+int(usual.place))*tree.Places+int(parent.place)), tree.Places))
		}
		switch stands[i].place = place; {
		case place == tree.Beyond && g.UsualStarts[site.Path].Queued:
			if usual.spread > 0 {
				t.r.Uint(colDetail.In(tree.Places + usual.spread - 1))
			}
		case place >= tree.Before || place == tree.Ahead || place == tree.Async:
			t.r.Uint(colDetail.In(int(place)))
		}
	}
}
