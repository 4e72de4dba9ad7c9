package attrs

import (
	"sync"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// workspace is the memory that is needed only while one service is counted or merged.
type workspace struct {
	sum
	scratch
	items, logged renaming // of codes and of bundles
	bytes         []byte
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// newWorkspace returns a workspace with an empty sum.
func newWorkspace() *workspace {
	w := workspaces.Get().(*workspace)
	w.reset()
	return w
}

// release keeps a workspace for reuse, unless an offender made it large.
func (w *workspace) release() {
	clear(w.keys)
	clear(w.values)
	if cap(w.keys) <= 4*maxKeys && cap(w.values) <= 64<<10 {
		workspaces.Put(w)
	}
}

// load fills the sum with a service's counts and log.
func (w *workspace) load(s *service, c *codes) {
	if s.counted != nil {
		if err := w.addPartial(s.counted); err != nil {
			w.reset() // only with more spans than a partial can count
			w.lost.thinned = true
		}
	}
	w.lost.keys = w.lost.keys || s.lostKeys
	w.addLog(append(s.chunks, s.tail), c)
	for i := range s.remainders {
		// The log has the key, in a row or a bundle.
		w.keys[w.ids.find(mix(s.remainders[i].key)).value].remainder.merge(s.remainders[i].sketch[:])
	}
	for _, h := range s.heredity {
		key := &w.keys[resourceKey]
		if h.key != nil {
			id := w.keyOfPair(h.key, false)
			key = &w.keys[id]
		}
		for place := range h.asked {
			key.asked[place] += uint64(h.asked[place])
			key.followed[place] += uint64(h.followed[place])
		}
	}
}

// addLog adds a log's spans as rows.
func (w *workspace) addLog(log [][]uint16, c *codes) {
	firstRow, firstHit := len(w.rows), len(w.hits)
	w.items.start(len(c.items))
	w.logged.start(len(c.bundles))
	for _, chunk := range log {
		w.readRows(chunk)
	}
	// The rows' values come before the bundles', so that they have the smaller ids.
	c.touchItems(w.items.seen, w.logged.seen)
	for _, code := range w.items.seen {
		w.items.ids[code] = w.item(c.items[code])
	}
	for _, code := range w.logged.seen {
		b := &c.bundles[code]
		w.listed = w.listed[:0]
		for _, p := range c.steady[b.from:b.to] {
			w.listed = append(w.listed, w.pair(p, false))
		}
		w.logged.ids[code] = w.bundle(b.op, b.status, w.listed)
	}
	hits, ids := w.hits[firstHit:], w.items.ids
	for i, code := range hits {
		hits[i] = ids[code]
	}
	for i := firstRow; i < len(w.rows); i++ {
		w.rows[i].bundle = w.logged.ids[w.rows[i].bundle]
		w.bundles[w.rows[i].bundle].count++
	}
}

// readRows appends rows that still have the Fitter's codes.
func (w *workspace) readRows(chunk []uint16) {
	rows, hits := w.rows, w.hits
	for len(chunk) > 0 {
		head, words := uint32(chunk[0])|uint32(chunk[1])<<16, chunk[3:3+chunk[2]]
		chunk = chunk[3+len(words):]
		from := len(hits)
		for i := 0; i < len(words); i++ {
			code := uint32(words[i])
			if code >= longCode {
				i++
				code = (code-longCode)<<16 | uint32(words[i])
			}
			w.items.see(code)
			hits = append(hits, code)
		}
		w.logged.see(head >> cellWidth)
		rows = append(rows, row{head >> cellWidth, uint32(from), uint32(len(hits)), uint16(head & (1<<cellWidth - 1))})
	}
	w.rows, w.hits = rows, hits
}

// renaming gives the sum's ids to those of a Fitter's codes that one log has.
type renaming struct {
	ids  []uint32 // by code
	seen []uint32
}

func (r *renaming) start(codes int) {
	for _, code := range r.seen {
		r.ids[code] = 0
	}
	r.ids, r.seen = reuse.Resize(r.ids, codes), r.seen[:0]
}

func (r *renaming) see(code uint32) {
	if r.ids[code] == 0 {
		r.ids[code], r.seen = 1, append(r.seen, code)
	}
}

func (s *sum) item(it item) uint32 {
	if it.pair != nil {
		return s.pair(it.pair, false)
	}
	attrs := it.resource.Attrs
	s.lost.keys = s.lost.keys || len(attrs) > maxAttrs
	s.lost.values = s.lost.values || it.resource.Short
	s.listed = s.listed[:0]
	for _, p := range attrs[:min(len(attrs), maxAttrs)] {
		s.listed = append(s.listed, s.pair(p, true))
	}
	return s.resource(s.listed)
}

// keyOfPair is key, without reading the name of one that is known.
func (s *sum) keyOfPair(p *span.Pair, member bool) uint32 {
	hash := mix(p.KeyHash + uint64(bit(member)))
	if e := s.ids.find(hash); e.hash != 0 {
		return e.value
	}
	id := s.key(p.Key, member)
	*s.ids.insert(hash) = id
	return id
}

func (s *sum) pair(p *span.Pair, member bool) uint32 {
	if p.Opaque {
		return s.other(s.keyOfPair(p, member), p.Type)
	}
	return s.value(s.keyOfPair(p, member), p.Type, p.Value)
}
