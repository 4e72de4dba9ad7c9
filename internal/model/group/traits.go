package group

import (
	"cmp"
	"math"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/trait"
	"tracefold/internal/model/tree"
)

// A grade says roughly which of its cell's durations a span had: its bucket at gradeScale, counted from that of the cell's
// shortest. A cause is counted by duration at that scale, so a span needs its grade to be sure of a card with its traits.
const gradeScale = 3

// coarse returns a bucket of a path at the scale of its grades.
func (g *Group) coarse(path int32, bucket uint16) uint16 {
	return bucket >> (max(g.UsualStarts[path].Scale, gradeScale) - gradeScale)
}

// Grade returns that of a bucket, in a cell of a path whose buckets begin with least.
func (g *Group) Grade(path int32, bucket, least uint16) uint16 {
	return g.coarse(path, bucket) - g.coarse(path, least)
}

// Least returns the least duration of a grade of a cell.
func (g *Group) Least(c *Cell, grade uint16) int64 {
	lo, _ := hist.Round(min(int(g.UsualStarts[c.Path].Scale), gradeScale)).Bounds(g.coarse(c.Path, c.Bins[0].Bucket) + grade)
	return lo
}

// Site is a span of a block.
type Site struct {
	Path int32
	Up   int32 // how far back its parent is; 0 for a top
}

// Sites returns a block's spans in the memory of buf: run by run, and each tree in preorder.
func (g *Group) Sites(buf []Site, b *Block) []Site { return g.appendSites(buf[:0], b.Roots, -1) }

func (g *Group) appendSites(dst []Site, runs []Run, parent int) []Site {
	for _, run := range runs {
		s, first := &g.Shapes[run.Shape], len(dst)
		dst = g.appendSites(append(dst, Site{Path: s.Path}), s.Children, first)
		for range run.Count - 1 {
			dst = append(dst, dst[first:first+int(s.Size)]...)
		}
		for at := first; parent >= 0 && at < len(dst); at += int(s.Size) {
			dst[at].Up = int32(at - parent)
		}
	}
	return dst
}

// AppendGrades appends what AppendPlain leaves out and regeneration needs, which may be nothing.
func (g *Group) AppendGrades(dst []byte) []byte {
	p := plain{b: dst}
	if g.Blocks[0].CoarseDurations != nil {
		p.grades(g)
	}
	return p.b
}

// ReadCoarseDurations reads what AppendCoarseDurations wrote, up to the end of r.
func (g *Group) ReadCoarseDurations(r *codec.Reader) {
	if r.Len() > 0 {
		(&plain{r: r}).grades(g)
	}
}

func (p *plain) grades(g *Group) {
	for i := range g.Blocks {
		for j := range list(p, &g.Blocks[i].CoarseDurations, nil) {
			number(p, &g.Blocks[i].CoarseDurations[j])
		}
		for j := range list(p, &g.Blocks[i].Stands, nil) {
			s := &g.Blocks[i].Stands[j]
			both := uint32(s.Rank)<<3 | uint32(s.Place)
			number(p, &both)
			if s.Rank, s.Place = uint16(both>>3), tree.Place(both%8); !s.Place.Awaited() {
				number(p, &s.Detail)
			}
		}
	}
}

// traitMemory is the part of a Builder that addTraits uses.
type traitMemory struct {
	changes []trait.Change // of the group
	grades  []uint16
	stands  []Stand
	started []uint16 // by span of the member at hand: how many of its children have
	scopes  []uint64 // by span of the member at hand: a hash of the changes at and above it
	usual   []uint64 // by path: that of its last span, plus one
	least   []uint16 // by path
}

// addTraits gives a group whose members are in their final order their changes. It gives them grades and stands too, unless the spans of each path are alike.
func (b *Builder) addTraits(g *Group, noExtras bool) {
	b.changes, b.grades, b.usual = b.changes[:0], reuse.Resize(b.grades, len(b.paths)), reuse.Zeroed(b.usual, len(g.Paths))
	b.least, b.stands = reuse.Resize(b.least, len(g.Paths)), reuse.Resize(b.stands, len(b.paths))
	members, grades, stands, alike := b.members, b.grades, b.stands, true
	for i := range g.Blocks {
		block, first, top := &g.Blocks[i], len(b.changes), uint32(0)
		for _, c := range block.Cells {
			b.least[c.Path] = c.Bins[0].Bucket
		}
		for j := range members[:block.Pieces] {
			m, from := &members[j], len(b.changes)
			b.hash(m)
			places := b.places(m)
			b.started = reuse.Zeroed(b.started, len(m.paths))
			for at, path := range m.paths {
				bucket := m.Nodes[at].Bucket >> (hist.FineScale - g.UsualStarts[path].Scale)
				grades[top+places[at]] = g.Grade(int32(path), bucket, b.least[path])
				stands[top+places[at]] = standOf(&m.Nodes[at], &g.UsualStarts[path])
				if parent := at - int(m.Nodes[at].Up); at > 0 && g.UsualStarts[m.paths[parent]].Hangs {
					stands[top+places[at]].Rank, b.started[parent] = b.started[parent], min(b.started[parent], math.MaxUint16-1)+1
				}
			}
			b.changes = m.AppendChanges(b.changes)
			own := b.changes[from:]
			if noExtras {
				own = slices.DeleteFunc(own, func(c trait.Change) bool { return c.Guessed })
				b.LeftOut = b.LeftOut || from+len(own) < len(b.changes) && (len(m.Nodes) > 1 || m.IsSplit())
				b.changes = b.changes[:from+len(own)]
			}
			alike = alike && b.likeOthers(m, own)
			for k := range own {
				own[k].Place = top + places[own[k].Place]
			}
			slices.SortStableFunc(own, func(x, y trait.Change) int { return cmp.Compare(x.Place, y.Place) })
			top += uint32(len(m.paths))
		}
		g.Changes = append(g.Changes, b.changes[first:])
		block.Stands, stands = stands[:top], stands[top:]
		block.CoarseDurations, grades, members = grades[:top], grades[top:], members[block.Pieces:]
	}
	for i := 0; alike && i < len(g.Blocks); i++ {
		g.Blocks[i].CoarseDurations, g.Blocks[i].Stands = nil, nil
	}
}

// likeOthers reports whether each span of a member has the traits of the earlier ones of its path.
func (b *Builder) likeOthers(m *member, changes []trait.Change) bool {
	b.scopes = reuse.Zeroed(b.scopes, len(m.paths))
	for _, c := range changes {
		b.scopes[c.Place] += stitch.Mix(uint64(c.Value))
	}
	for i, path := range m.paths {
		if i > 0 {
			b.scopes[i] += b.scopes[i-int(m.Nodes[i].Up)]
		}
		if b.usual[path] != 0 && b.usual[path] != b.scopes[i]+1 {
			return false
		}
		b.usual[path] = b.scopes[i] + 1
	}
	return true
}
