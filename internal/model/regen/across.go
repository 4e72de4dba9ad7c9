package regen

// A clipped query wants its part of each trace that has a match anywhere. The match may be in another
// piece, of any window or region. So the query follows the links of every split piece in its range.

// across reports whether the query does so.
func (q *Query) across() bool { return q.Clip && q.filtered() }

// filtered reports whether a query asks more of a span than its time and region.
func (q *Query) filtered() bool {
	return q.Service != "" || q.Operation != "" || q.MinDuration > 0 || q.MaxDuration > 0 || q.Errors || len(q.NotStatus) > 0 || q.Rows != nil || len(q.Tags) > 0
}

// cutPieces calls fn with each piece in the range that may be joined to another.
func (sc *scope) cutPieces(fn func(piece)) {
	for number, h := range sc.src.catalog().Groups {
		if !sc.overlaps(&h) {
			continue
		}
		if h.Fragment {
			for n := h.First; n < h.End; n++ {
				fn(piece{sc.src, n})
			}
			continue
		}
		g := sc.group(sc.src, number)
		for _, a := range g.links.Anchors {
			fn(piece{sc.src, a.Piece})
		}
		for p := range sc.resolve(sc.entryKey(sc.src.Region, g.Window, g.entry())).children {
			if p.source == sc.src && p.number >= h.First && p.number < h.End {
				fn(p)
			}
		}
	}
}

// mayMatch reports, without assigning any, whether the pieces under a top may have a span that passes the filters.
func (s *search) mayMatch(top piece) bool {
	for joints, k := []joint{{child: top}}, 0; k < min(len(joints), maxTraceSpans); k++ {
		p := joints[k].child
		if k > 0 && p == top { // a cycle
			continue
		}
		s.step()
		g, sc := s.groupOf(p), s.scopeOf(p.source)
		key := blockKey{g.groupKey, g.blockOf(p)}
		wanted, known := s.wanted[key]
		if !known {
			wanted = sc.open() && sc.wantsBlock(g, key.block)
			s.wanted[key] = wanted
		}
		if wanted {
			return true
		}
		joints = s.children(joints, p, g)
	}
	return false
}
