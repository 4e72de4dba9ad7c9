package stitch

import "math/bits"

// Memory is what a shard remembers from window to window: the parents that
// fragments wait for, and the latest pieces, for children that come late. It
// forgets the oldest to stay in its bytes; a tree is then left in fragments.
type Memory struct {
	wanted, wantedBefore map[uint64]struct{} // keys, and the hashes of their traces
	maxWanted            int
	maybe                []uint64 // a bit for each of both, which spares most looks at them

	ring  []*ringPage // pieces: a header, then a word for each span
	size  uint64      // what ring grows to; a power of two
	end   uint64      // words ever written
	heads []uint64    // by trace: where the last piece starts, plus one

	credit uint64 // the words that Recall may read
	warmed uint64 // keeps Warm's loads from being optimized away
}

type ringPage [1024]uint32

// The words of a piece's header.
const (
	wordBack = iota // the distance to the piece before it under the same head, or 0
	wordTrace
	wordSpans
	wordWindowHigh
	wordWindowLow
	wordEntry
	wordShape
	wordSketch
	wordBucket
	headerWords
)

// NewMemory returns an empty memory of at most that many bytes.
func NewMemory(bytes int64) *Memory {
	size := uint64(1) << (bits.Len64(uint64(max(bytes*3/4/4, 1024))) - 1)
	return &Memory{wanted: map[uint64]struct{}{}, maxWanted: int(size / 32), maybe: make([]uint64, size/256), size: size, heads: make([]uint64, size/64)}
}

// Want notes that a fragment waits for the span with that key.
func (m *Memory) Want(trace uint64, key Key) {
	if len(m.wanted) >= m.maxWanted {
		m.wanted, m.wantedBefore = map[uint64]struct{}{}, m.wanted
		clear(m.maybe)
		for hash := range m.wantedBefore {
			m.hint(hash)
		}
	}
	m.wanted[trace], m.wanted[uint64(key)] = struct{}{}, struct{}{}
	m.hint(trace)
	m.hint(uint64(key))
}

func (m *Memory) hints(hash uint64) *uint64 { return &m.maybe[hash>>22&uint64(len(m.maybe)-1)] }

func (m *Memory) hint(hash uint64) { *m.hints(hash) |= 1 << (hash >> 16 % 64) }

// Wanted reports whether a fragment waits for a key, or for any span of the trace with that hash.
func (m *Memory) Wanted(keyOrTrace uint64) bool {
	if *m.hints(keyOrTrace)>>(keyOrTrace>>16%64)&1 == 0 {
		return false
	}
	_, ok := m.wanted[keyOrTrace]
	if !ok {
		_, ok = m.wantedBefore[keyOrTrace]
	}
	return ok
}

// Warm loads what Wanted and Remember will need for a trace. Over many traces the cache misses overlap.
func (m *Memory) Warm(trace uint64) {
	m.warmed += m.heads[trace&uint64(len(m.heads)-1)] + *m.hints(trace)
}

// Word is what Memory keeps of a span's id. Its lowest bit says that the span needs no claim, as when it has an anchor.
func Word(id uint64, noClaim bool) uint32 { return uint32(Mix(id))&^1 | bit(noClaim) }

// Remember keeps a piece: what a claim on it would say, and each span's Word, in the order of Claim.Node.
func (m *Memory) Remember(trace uint64, piece Claim, words []uint32) {
	if uint64(len(words)) > m.size/4 {
		return
	}
	head, back := &m.heads[trace%uint64(len(m.heads))], uint64(0)
	if *head > 0 && m.end-(*head-1) < m.size {
		back = m.end - (*head - 1)
	}
	*head, m.credit = m.end+1, min(m.credit+creditRate*uint64(len(words)), m.size)
	m.write([]uint32{uint32(back), uint32(trace >> 32), uint32(len(words)), uint32(piece.Window >> 32),
		uint32(piece.Window), piece.Entry, piece.Shape, piece.Sketch, uint32(piece.Bucket) | bit(piece.Linked)<<16})
	m.write(words)
}

// from returns the ring from a word to the end of its page.
func (m *Memory) from(word uint64) []uint32 {
	const pageWords = uint64(len(ringPage{}))
	return m.ring[word&(m.size-1)/pageWords][word%pageWords:]
}

func (m *Memory) write(words []uint32) {
	for len(words) > 0 {
		if m.end < m.size && m.end == uint64(len(m.ring)*len(ringPage{})) {
			m.ring = append(m.ring, new(ringPage))
		}
		n := copy(m.from(m.end), words)
		words = words[n:]
		m.end += uint64(n)
	}
}

// What Recall may read, in words. A trace id that is reused for hours must not make each call read all of its pieces.
const (
	freeWords  = 1024 // in any call
	creditRate = 8    // more, for each span that is remembered
)

// Recall calls fn for the remembered spans of a trace that have no anchor, in the newest pieces first.
func (m *Memory) Recall(trace uint64, fn func(word uint32, claim Claim)) {
	m.RecallAll(trace, func(word uint32, claim Claim) {
		if word&1 == 0 {
			fn(word, claim)
		}
	})
}

// RecallAll is Recall for spans with anchors too.
func (m *Memory) RecallAll(trace uint64, fn func(word uint32, claim Claim)) {
	next, left := m.heads[trace%uint64(len(m.heads))], freeWords+m.credit
	defer func() { m.credit = min(m.credit, left) }()
	at := func(i uint32) uint32 { return m.from(next - 1 + uint64(i))[0] }
	for next > 0 && m.end-(next-1) <= m.size && left >= headerWords {
		left -= headerWords
		if n := uint64(at(wordSpans)); at(wordTrace) == uint32(trace>>32) && n <= left {
			c := Claim{Window: int64(at(wordWindowHigh))<<32 | int64(at(wordWindowLow)), Entry: at(wordEntry),
				Shape: at(wordShape), Sketch: at(wordSketch), Bucket: uint16(at(wordBucket)), Linked: at(wordBucket)>>16 == 1, Tag: tagOf(trace), Name: nameOf(trace, at(headerWords))}
			for left -= n; uint64(c.Node) < n; c.Node++ {
				fn(at(headerWords+c.Node), c)
			}
		}
		if at(wordBack) == 0 {
			return
		}
		next -= uint64(at(wordBack))
	}
}
