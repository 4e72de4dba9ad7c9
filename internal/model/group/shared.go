package group

import (
	"tracefold/internal/base/codec"
	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/shared"
)

// Site is a span of a block.
type Site struct {
	Path int32
	Size int32 // of its subtree
	Up   int32 // how far back its parent is; 0 for a top
}

// Sites returns a block's spans in the memory of buf: run by run, and each tree in preorder.
func (g *Group) Sites(buf []Site, b *Block) []Site { return g.appendSites(buf[:0], b.Roots) }

func (g *Group) appendSites(dst []Site, roots []Run) []Site {
	from, n := len(dst), 0
	for _, run := range roots {
		n += int(run.Count) * int(g.Shapes[run.Shape].Size)
	}
	dst = reuse.Reserve(dst, n)[:from+n]
	g.putSites(dst[from:], roots, 0)
	return dst
}

// putSites puts those of some runs at the start of dst. The first is so far from their parent, or 0 if they are tops.
func (g *Group) putSites(dst []Site, runs []Run, up int32) {
	at, step := 0, min(up, 1)
	for _, run := range runs {
		s, first := &g.Shapes[run.Shape], at
		size := int(s.Size)
		if size > 1 {
			g.putSites(dst[at+1:at+size], s.Children, 1)
		}
		for end := at + size*int(run.Count); at < end; at += size {
			if size > 1 && at > first {
				copy(dst[at+1:at+size], dst[first+1:])
			}
			site := &dst[at]
			site.Path, site.Size, site.Up = s.Path, int32(size), up+step*int32(at)
		}
	}
}

// Scopes returns the shared values of each of a block's sites, in the memory of buf. services is by path.
func (g *Group) Scopes(buf []shared.Scope, block int, sites []Site, services []uint64, sets *shared.Sets) []shared.Scope {
	if buf = reuse.Zeroed(buf, len(sites)); g.Shared == nil {
		return buf
	}
	w := sets.Walk(g.Dictionary, g.Shared[block])
	for i, site := range sites {
		buf[i] = w.Next(buf[i-int(site.Up)], services[site.Path])
	}
	return buf
}

// AppendShared appends what ReadShared reads.
func (g *Group) AppendShared(dst []byte) []byte {
	dst = append(dst, byte(boolInt(g.Shared != nil)))
	for _, changes := range g.Shared {
		dst = codec.AppendBytes(dst, []byte(changes))
	}
	return dst
}

// ReadShared reads the group's Shared, which then points into r.
func (g *Group) ReadShared(r *codec.Reader) {
	if r.Byte() == 1 {
		for range g.Blocks {
			g.Shared = append(g.Shared, r.Bytes())
		}
	}
}

// finishMembers gives a group whose members are in their final order their changes, and hands over their links and keys.
func (b *Builder) finishMembers(g *Group, o *Options) {
	b.blockEnds = b.blockEnds[:0]
	next := 0
	for _, block := range g.Blocks {
		for top, end := uint32(0), next+int(block.Pieces); next < end; next++ {
			m := &b.members[next]
			if next+2*ahead < len(b.members) {
				b.members[next+ahead].PrefetchLogged()
				prefetch.At(b.places, int(b.members[next+ahead].first))
				prefetch.Of(&b.members[next+2*ahead].Window)
				prefetch.Of(&b.members[next+2*ahead].Step)
			}
			if b.link(m, o.FirstPiece+uint32(next), o); o.Shared && m.HasChanges() {
				from := len(b.changes)
				b.changes = m.Changes().Decode(b.changes, b.placesOf(m), !o.NoExtras)
				for i := range b.changes[from:] {
					b.changes[from+i].Place += top
				}
			}
			top += m.size
		}
		b.blockEnds = append(b.blockEnds, len(b.changes))
	}
	for i, from := 0, 0; i < len(g.Blocks) && len(b.changes) > 0; i++ {
		g.Changes, from = append(g.Changes, b.changes[from:b.blockEnds[i]]), b.blockEnds[i]
	}
}
