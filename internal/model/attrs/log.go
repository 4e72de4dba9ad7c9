package attrs

import (
	"sync"

	"tracefold/internal/span"
)

// workspace is the memory that is needed only while one service is counted or merged.
type workspace struct {
	sum
	scratch
	// By a Fitter's code and bundle: the sum's id plus one. They are 0 between logs.
	valueIDs, bundleIDs    []uint32
	seenCodes, seenBundles []uint32
	bytes                  []byte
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
	w.valueIDs, w.bundleIDs = resized(w.valueIDs, len(c.items)), resized(w.bundleIDs, len(c.bundles))
	first, rows, hits, byCode := len(w.rows), w.rows, w.hits, w.valueIDs
	for _, chunk := range log {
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
				if byCode[code] == 0 {
					byCode[code], w.seenCodes = w.item(c.items[code])+1, append(w.seenCodes, code)
				}
				hits = append(hits, byCode[code]-1)
			}
			rows = append(rows, row{head >> cellWidth, uint32(from), uint32(len(hits)), uint16(head & (1<<cellWidth - 1))})
		}
	}
	w.rows, w.hits = rows, hits
	w.addLoggedBundles(rows[first:], c)
	for _, code := range w.seenCodes {
		byCode[code] = 0
	}
	w.seenCodes = w.seenCodes[:0]
}

// addLoggedBundles gives rows the sum's bundles in place of the Fitter's. It comes
// after the rows' values, so that those have the smaller ids.
func (w *workspace) addLoggedBundles(rows []row, c *codes) {
	for _, r := range rows {
		if w.bundleIDs[r.bundle] == 0 {
			w.bundleIDs[r.bundle], w.seenBundles = 1, append(w.seenBundles, r.bundle)
		}
	}
	c.touchBundles(w.seenBundles)
	for _, code := range w.seenBundles {
		b := &c.bundles[code]
		w.listed = w.listed[:0]
		for _, p := range c.steady[b.from:b.to] {
			w.listed = append(w.listed, w.pair(p, false))
		}
		w.bundleIDs[code] = w.bundle(b.op, b.status, w.listed)
	}
	for i := range rows {
		rows[i].bundle = w.bundleIDs[rows[i].bundle]
		w.bundles[rows[i].bundle].count++
	}
	for _, code := range w.seenBundles {
		w.bundleIDs[code] = 0
	}
	w.seenBundles = w.seenBundles[:0]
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
