package group

import (
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/tree"
)

var (
	colStand  = entropy.NewColumn("traits/stands", 4*tree.Places*tree.Places)
	colRank   = entropy.NewColumn("traits/stands", 8)
	colDetail = entropy.NewColumn("traits/stands", tree.Places+8)
)

// Stand is where one span lay against its parent. A cell only counts places, which does not say that
// the span whose clock was ahead is the one whose callee seems behind.
type Stand struct {
	Place tree.Place
	// Detail is the tree.Wait of a span that is Beyond on a Queued path; the Habit.Distance of another that is Before or Beyond;
	// and the Octave.Covered of one that is Ahead or Async.
	Detail uint8
	// Rank is how many siblings started before it, under a parent whose path Hangs. There it decides which end after the top.
	Rank uint16
}

func standOf(n *tree.Node, h *UsualStart) Stand {
	switch place := n.Place(); {
	case place == tree.Beyond && h.Queued:
		return Stand{Place: place, Detail: n.Gap}
	case place >= tree.Before:
		return Stand{Place: place, Detail: min(n.Distance(), 63)}
	case place == tree.Ahead || place == tree.Async:
		return Stand{Place: place, Detail: uint8((int(n.Gap)*Whole + 127) / 255)}
	default:
		return Stand{Place: place}
	}
}

// usualStand is what a cell's counts say of its spans' stands.
type usualStand struct {
	place        tree.Place
	sure         int // from 0 to 3, at which all have it
	wait, spread int // the median of its Waits, and the bits of their range
}

func usualStandOf(c *Cell) (u usualStand) {
	counts := [tree.Places]uint32{tree.Inside: c.Count * uint32(boolInt(c.Octaves == nil))}
	for _, o := range c.Octaves {
		for place, n := range o.Places {
			if counts[place] += n; counts[place] > counts[u.place] {
				u.place = tree.Place(place)
			}
		}
	}
	others := uint64(c.Count - counts[u.place])
	u.sure = boolInt(4*others < uint64(c.Count)) + boolInt(32*others < uint64(c.Count)) + boolInt(others == 0)
	for i, below, all := 0, uint32(0), c.beyond(); i < len(c.Waits) && 2*below < all; i++ {
		u.wait, u.spread, below = int(c.Waits[i].Bucket), log2(uint32(c.Waits[len(c.Waits)-1].Bucket-c.Waits[0].Bucket)), below+c.Waits[i].Count
	}
	return u
}

// rank codes that of a site, by how its step from the sibling before differs from the last such step of its path.
func (c *Coder) rank(b *Block, i int) {
	t := &c.traits
	site, s, next, step := t.sites[i], &b.Stands[i], 0, 0
	elder, first := &t.elders[i-int(site.Up)], site.Up == 1
	if !first {
		if next = int(elder.rank) + 1; elder.path == site.Path {
			step = elder.step
		}
	}
	context := 4*boolInt(first) + 2*boolInt(!first && elder.path == site.Path) + boolInt(!first && elder.moved)
	off := int(c.int(colRank.In(context), int64(int(s.Rank)-next-step)))
	s.Rank = uint16(next + step + off)
	*elder = elderSibling{site.Path, s.Rank, (step + off) * boolInt(!first && elder.path == site.Path), off != 0 || !first && elder.moved}
}

// elderSibling is the last child of a site that was coded.
type elderSibling struct {
	path  int32
	rank  uint16
	step  int  // by which it was past the next rank, if the one before it has its path
	moved bool // some rank of the family was not as guessed
}

// stands codes those of the block at hand.
func (c *Coder) stands(b *Block) {
	t := &c.traits
	if t.usual = reuse.Resize(t.usual, len(c.g.Paths)); c.reading() {
		b.Stands = t.stands.Zeroed(len(t.sites))
	}
	for i := range b.Cells {
		t.usual[b.Cells[i].Path] = usualStandOf(&b.Cells[i])
	}
	t.elders = reuse.Resize(t.elders, len(t.sites))
	for i, site := range t.sites {
		if site.Up > 0 && c.g.UsualStarts[t.sites[i-int(site.Up)].Path].Hangs {
			c.rank(b, i)
		}
		s, usual, h := &b.Stands[i], &t.usual[site.Path], &c.g.UsualStarts[site.Path]
		if usual.sure < 3 {
			context := (usual.sure*tree.Places+int(usual.place))*tree.Places + int(b.Stands[i-int(site.Up)].Place)
			s.Place = tree.Place(c.below(colStand.In(context), int(s.Place), tree.Places))
		} else {
			s.Place = usual.place
		}
		switch {
		case s.Place == tree.Beyond && h.Queued && usual.spread == 0:
			s.Detail = uint8(usual.wait)
		case s.Place == tree.Beyond && h.Queued:
			s.Detail = uint8(c.around(colDetail.In(tree.Places+usual.spread-1), int(s.Detail), usual.wait%256, 256))
		case s.Place >= tree.Before:
			s.Detail = uint8(c.around(colDetail.In(int(s.Place)), int(s.Detail), int(h.Distance[s.Place]%64), 64))
		case s.Place == tree.Ahead || s.Place == tree.Async:
			s.Detail = uint8(c.below(colDetail.In(int(s.Place)), int(s.Detail), Whole+1))
		}
	}
}
