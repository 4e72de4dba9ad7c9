package values

import "slices"

// Each shard has a segment of its own for a form, and most segments have a few spans. Every pass over a service pays for each
// attribute of each segment about what it pays for eight spans, so small segments of one form are first copied into one.

const (
	smallSegment = 32 // spans
	// mostCoalesced bounds the cells that are copied for one service.
	mostCoalesced = 4 << 20
)

// coalesce joins the small segments of each row that are neighbours and have one form. The Owner's own stay as they are.
func (b *builder) coalesce() {
	b.joined.Reset()
	b.joinedCells.Reset()
	all := b.segments[:0]
	for i := range b.rows {
		r, from := &b.rows[i], len(all)
		for rest := r.segments; len(rest) > 0; {
			s, n, cells := rest[0], 1, len(rest[0].cells)
			for ; n < len(rest) && s.joins(rest[n]); n++ {
				cells += len(rest[n].cells)
			}
			if n == 1 || b.joinedCells.Lent()+cells > mostCoalesced {
				all, rest = append(all, rest[:n]...), rest[n:]
				continue
			}
			one := &b.joined.Take(1)[0]
			*one = *s
			one.spans, one.cells = cells/s.width, b.joinedCells.Take(cells)[:0]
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

// joins reports whether two segments of a row may be copied into one.
func (s *segment) joins(other *segment) bool {
	return s.spans < smallSegment && other.spans < smallSegment && s.order>>32 == other.order>>32 && s.window == other.window && slices.Equal(s.attrs, other.attrs)
}
