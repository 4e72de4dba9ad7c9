package values

import (
	"encoding/binary"

	"tracefold/internal/base/reuse"
)

// pieceSpans is the most spans that are read at once. Their values then stay in the processor's first two caches.
const pieceSpans = 1024

// piece is some consecutive spans of a row and status, read.
type piece struct {
	buckets []uint16
	callers []uint32
	strips  []strip
	// The traces that have their first span of the row here, and those that have their first of the service.
	traces, firstTraces int
}

// strip is what a piece's spans have at one position of their forms: the resource, or some attribute.
type strip struct {
	value uint32   // of them all, unless there are cells
	cells []uint32 // by span
}

// pieceMemory is what pieces are made of.
type pieceMemory struct {
	buckets reuse.Slab[uint16]
	cells   reuse.Slab[uint32]
	strips  reuse.Slab[strip]
	touched byte // keeps loads from being optimized away
}

func (m *pieceMemory) reset() {
	m.buckets.Reset()
	m.cells.Reset()
	m.strips.Reset()
}

// reader reads a row's pages.
type reader struct {
	segments []*segment // the first is the one at hand
	page     int        // its next
	span     uint32     // the first of that page
	digests  int        // how many of its digests are read
}

// read reads whole pages until it has so many spans, and reports whether they were sound.
// It calls opaque, if set, for each digest that no shard has a value for.
func (r *reader) read(o *Owner, least int, m *pieceMemory, opaque func(k *key, digest uint64)) (p piece, ok bool) {
	n, width := 0, 0
	for rest, page := r.segments, r.page; n < least && len(rest) > 0; rest, page = rest[1:], 0 {
		for width = max(width, len(rest[0].form)); n < least && page < len(rest[0].pages); page++ {
			in := rest[0].pages[page]
			n += int(in[0])
			for at := 64; at < len(in); at += 64 { // so that the waits for memory overlap
				m.touched += in[at]
			}
		}
	}
	p.buckets, p.callers, p.strips = m.buckets.Take(n), m.cells.Take(n), m.strips.Zeroed(1+width)
	for from := 0; from < n; {
		s := r.segments[0]
		page := s.pages[r.page]
		to := from + int(page[0])
		if !p.readPage(s, page[1:cap(page)], from, to, m) {
			return p, false
		}
		for ; r.digests < len(s.digests) && s.digests[r.digests].span-r.span < uint32(to-from); r.digests++ {
			d := &s.digests[r.digests]
			p.name(o, s, d, from+int(d.span-r.span), to, m, opaque)
		}
		if r.page, r.span, from = r.page+1, r.span+uint32(to-from), to; r.page == len(s.pages) {
			*r = reader{segments: r.segments[1:]}
		}
	}
	return p, true
}

// readPage reads the spans from one place of the piece up to another.
func (p *piece) readPage(s *segment, in []byte, from, to int, m *pieceMemory) bool {
	n := to - from
	heads, in := cutColumn(in, n)
	callers, in := cutColumn(in, n)
	if in == nil {
		return false
	}
	for i := range n {
		head := heads.at(i)
		p.buckets[from+i], p.callers[from+i] = uint16(min(head%newTraceOfRow, buckets-1)), callers.at(i)
		p.traces += int(head / newTraceOfRow & 1)
		p.firstTraces += int(head / newTraceOfService & 1)
	}
	for position := range p.strips {
		attr, strip := uint32(2*none), &p.strips[position]
		if position == 0 {
			attr = 1 // the resource is a variable without a key
		} else if position <= len(s.form) {
			attr = s.form[position-1]
		}
		id := attr / 2
		if attr%2 == 1 {
			var c packed
			if c, in = cutColumn(in, n); in == nil {
				return false
			}
			if c.size > 0 {
				if !s.codes.translate(p.open(strip, from, m)[from:to], &c, id) {
					return false
				}
				strip.value = strip.cells[0]
				continue
			}
			if c.least > 0 {
				id = *s.codes.of(c.least)
			}
		}
		switch {
		case id == 0:
			return false
		case from == 0:
			strip.value = id
		case strip.cells != nil || strip.value != id:
			fill(p.open(strip, from, m)[from:to], id)
		}
	}
	return true
}

// open returns a strip's cells, and makes them if need be, given how many spans it has so far.
func (p *piece) open(s *strip, spans int, m *pieceMemory) []uint32 {
	if s.cells == nil {
		s.cells = m.cells.Take(len(p.buckets))
		fill(s.cells[:spans], s.value)
	}
	return s.cells
}

func fill(cells []uint32, v uint32) {
	for i := range cells {
		cells[i] = v
	}
}

// translate gives cells the places of a column's values, or opaque for a code of 0. It reports whether all are known.
func (d *dictionary) translate(cells []uint32, c *packed, opaque uint32) bool {
	blocks, ids, data, least := d.blocks, d.ids, c.data, uint32(1)
	ids[blockCodes] = opaque
	for i := range cells {
		code := c.least + binary.LittleEndian.Uint32(data[i*c.size:])&c.mask
		id := ids[blocks[min(int(code/blockCodes), len(blocks)-1)]+code%blockCodes]
		cells[i], least = id, min(least, id)
	}
	return least > 0
}

// name gives a span the value of a digest, if any shard had that. The piece has so many spans so far.
func (p *piece) name(o *Owner, s *segment, d *digestAt, at, spans int, m *pieceMemory, opaque func(k *key, digest uint64)) {
	position := 0
	for left := int(d.variable); left >= 0; position++ {
		if position == len(s.form) {
			return
		}
		left -= int(s.form[position] % 2)
	}
	if k := o.values[s.form[position-1]/2].key; k == nil {
		return
	} else if named := o.named(d.digest); named != 0 && o.values[named].key == k {
		p.open(&p.strips[position], spans, m)[at] = named
	} else if opaque != nil {
		opaque(k, d.digest)
	}
}

// keptCells is how many values of a service are kept from its survey for its count. Rows past that are read twice.
const keptCells = 4 << 20

// pieces calls fn with each piece of a row and the place of its first span. It reports whether their pages were sound.
func (b *builder) pieces(r *row, opaque func(*key, uint64), fn func(p *piece, from int)) bool {
	from := 0
	if r.pieces != nil {
		for i := range r.pieces {
			fn(&r.pieces[i], from)
			from += len(r.pieces[i].buckets)
		}
		return true
	}
	const most = pieceSpans - pageSpans // so that whole pages fit
	left := (r.spans + most - 1) / most
	kept, in := b.pieceList.Take(left)[:0], reader{segments: r.segments}
	for ; from < r.spans; left-- {
		m := &b.kept
		if opaque == nil || m.cells.Lent() > keptCells {
			m, kept = &b.passing, nil
			m.reset()
		}
		var ok bool
		if b.piece, ok = in.read(b.Owner, (r.spans-from+left-1)/left, m, opaque); !ok {
			return false
		}
		b.lostValues = b.lostValues || len(b.piece.strips) > maxAttrs // a span is full, so intake may have left some out
		fn(&b.piece, from)
		if from += len(b.piece.buckets); kept != nil {
			kept = append(kept, b.piece)
		}
	}
	r.pieces = kept
	return true
}
