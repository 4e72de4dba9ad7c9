package values

import (
	"slices"
	"unsafe"

	"tracefold/internal/base/prefetch"
)

// Each shard has a segment of its own for a form, and most segments have a few spans. Every pass over a service pays for each
// attribute of each segment about what it pays for eight spans, so small segments of one form are first copied into one.

const (
	smallSegment = 32 // spans
	// mostCoalesced bounds the cells that are copied for one service.
	mostCoalesced = 4 << 20
	// ahead is how many segments before their turn they are prefetched.
	ahead = 6
)

// coalesce joins the small segments of each row that are neighbours and have one form. The Owner's own stay as they are.
func (b *builder) coalesce() {
	b.joined.Reset()
	b.joinedCells.Reset()
	b.joinedAttrs.Reset()
	all, next, fetched := b.segments[:0], 0, 0
	for i := range b.rows {
		r, from := &b.rows[i], len(all)
		for rest := r.segments; len(rest) > 0; {
			for ; fetched < min(next+ahead, len(b.segments)); fetched++ {
				b.segments[fetched].prefetch()
			}
			s, n, cells := rest[0], 1, len(rest[0].cells)
			for ; n < len(rest) && s.joins(rest[n]); n++ {
				cells += len(rest[n].cells)
			}
			if next += n; s.spans >= smallSegment || b.joinedCells.Lent()+cells > mostCoalesced {
				all, rest = append(all, rest[:n]...), rest[n:]
				continue
			}
			one := &b.joined.Take(1)[0]
			*one = *s
			one.spans, one.attrs, one.cells = cells/s.width, b.joinedAttrs.Clone(s.attrs), b.joinedCells.Take(cells)[:0]
			for _, part := range rest[:n] {
				one.cells = append(one.cells, part.cells...)
			}
			all, rest = append(all, one), rest[n:]
		}
		r.segments = all[from:]
	}
	clear(b.segments[len(all):])
	b.segments = all
}

// prefetch begins to load the segment's attributes, and its first cells.
func (s *segment) prefetch() {
	const attrsInLine = prefetch.LineBytes / int(unsafe.Sizeof(attr{}))
	for i := 0; i < min(len(s.attrs), 32); i += attrsInLine {
		prefetch.At(s.attrs, i)
	}
	for i := 0; i < min(len(s.cells), 64); i += prefetch.LineBytes / 4 {
		prefetch.At(s.cells, i)
	}
}

// joins reports whether two segments of a row may be copied into one.
func (s *segment) joins(other *segment) bool {
	return s.spans < smallSegment && other.spans < smallSegment && s.order>>32 == other.order>>32 && s.window == other.window && slices.Equal(s.attrs, other.attrs)
}
