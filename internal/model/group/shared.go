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
func (g *Group) Sites(buf []Site, b *Block) []Site { return g.appendSites(buf[:0], b.Roots, -1) }

func (g *Group) appendSites(dst []Site, runs []Run, parent int) []Site {
	for _, run := range runs {
		s, first := &g.Shapes[run.Shape], len(dst)
		if dst = append(dst, Site{Path: s.Path, Size: int32(s.Size)}); len(s.Children) > 0 {
			dst = g.appendSites(dst, s.Children, first)
		}
		for range run.Count - 1 {
			dst = append(dst, dst[first:first+int(s.Size)]...)
		}
		for at := first; parent >= 0 && at < len(dst); at += int(s.Size) {
			dst[at].Up = int32(at - parent)
		}
	}
	return dst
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
	b.changes, b.blockEnds = b.changes[:0], b.blockEnds[:0]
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
