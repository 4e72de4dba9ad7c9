package stitch

import "math/bits"

// Memory is what a shard remembers from window to window: the parents that fragments wait for, and
// the latest pieces, for children that come late. It forgets the oldest pieces to stay in its bytes.
type Memory struct {
	wanted

	ring  []*ringPage // pieces: a header, then a word for each span
	size  uint64      // the words that ring grows to, in whole pages
	end   uint64      // words ever written
	heads []uint64    // by trace: where the last piece starts, plus one

	now, forgotten int64 // see SetTime and Forgot

	credit uint64 // the words that Recall may read
	warmed uint64 // keeps Warm's loads from being optimized away
}

const pageWords = 511

type ringPage struct {
	words   [pageWords]uint64
	written int64 // when the last of them was
}

// The words of a piece's header. Those with two names have 32 bits of each, the first above.
const (
	wordBackSpans = iota // the distance to the piece before it under the same head, or 0
	wordTrace
	wordWindow
	wordEnd
	wordEntryShape
	wordSketchBucket
	headerWords
)

func pair(high, low uint32) uint64 { return uint64(high)<<32 | uint64(low) }

// NewMemory returns an empty memory of about that many bytes at most.
func NewMemory(bytes int64) *Memory {
	size := uint64(min(max(bytes*3/4/8, pageWords), 1<<31)) / pageWords * pageWords
	return &Memory{wanted: newWanted(bytes / 4), size: size, heads: make([]uint64, 1<<bits.Len64(size/64))}
}

// SetTime gives the time of what follows, in Unix nanoseconds.
func (m *Memory) SetTime(now int64) {
	m.now = now
	m.age(now)
}

// Forgot reports whether a piece that was remembered after a time has been forgotten.
func (m *Memory) Forgot(since int64) bool { return m.forgotten != 0 && since < m.forgotten }

func (m *Memory) head(trace uint64) *uint64 { return &m.heads[trace&uint64(len(m.heads)-1)] }

// Warm loads what Wanted and Remember will need for a trace. Over many traces the cache misses overlap.
func (m *Memory) Warm(trace uint64) { m.warmed += *m.head(trace) + *m.hintsOf(trace) }

// Word is what Memory keeps of a span's id. Its lowest bit says that the span needs no claim, as when it has an anchor.
// It has 47 bits of the id: with 32, a fleet's fragment would be taken for the child of a wrong span in its trace several times a day.
func Word(id uint64, noClaim bool) uint64 { return Mix(id)&^(ServiceBits|1) | uint64(bit(noClaim)) }

// ServiceBits is where a remembered Word may have some of its service's hash.
const ServiceBits = 0xffff << 1

// Remember keeps a piece: what a claim on it would say, when its top span ended, and each span's Word, in the order of Claim.Node.
func (m *Memory) Remember(trace uint64, piece Claim, end int64, words []uint64) {
	if uint64(len(words)) > m.size/4 {
		return
	}
	head, back := m.head(trace), uint64(0)
	if *head > 0 && m.end-(*head-1) < m.size {
		back = m.end - (*head - 1)
	}
	*head, m.credit = m.end+1, min(m.credit+creditRate*uint64(len(words)), m.size)
	m.write([]uint64{pair(uint32(back), uint32(len(words))), trace, uint64(piece.Window), uint64(end),
		pair(piece.Entry, piece.Shape), pair(piece.Sketch, uint32(piece.Bucket)|bit(piece.Linked)<<16|piece.Name&OfFragment<<17|uint32(piece.Step)<<18)})
	m.write(words)
}

func (m *Memory) page(word uint64) *ringPage { return m.ring[word%m.size/pageWords] }

func (m *Memory) write(words []uint64) {
	for len(words) > 0 {
		if m.end < m.size && m.end == uint64(len(m.ring)*pageWords) {
			m.ring = append(m.ring, new(ringPage))
		}
		page := m.page(m.end)
		if m.end%pageWords == 0 {
			m.forgotten = page.written
		}
		n := copy(page.words[m.end%pageWords:], words)
		words, m.end, page.written = words[n:], m.end+uint64(n), m.now
	}
}

// What Recall may read, in words. A trace id that is reused for hours must not make each call read all of its pieces.
const (
	freeWords  = 1024 // in any call
	creditRate = 8    // more, for each span that is remembered
)

// Recall calls fn for the remembered spans of a trace, in the newest pieces first. end is that of the piece's top span.
func (m *Memory) Recall(trace uint64, fn func(word uint64, claim Claim, end int64)) {
	next, left := *m.head(trace), freeWords+m.credit
	defer func() { m.credit = min(m.credit, left) }()
	at := func(i uint32) uint64 { word := next - 1 + uint64(i); return m.page(word).words[word%pageWords] }
	for next > 0 && m.end-(next-1) <= m.size && left >= headerWords {
		left -= headerWords
		back, n := at(wordBackSpans)>>32, uint64(uint32(at(wordBackSpans)))
		if at(wordTrace) == trace && n <= left {
			shape, sketch := at(wordEntryShape), at(wordSketchBucket)
			c := Claim{Window: int64(at(wordWindow)), Entry: uint32(shape >> 32), Shape: uint32(shape), Sketch: uint32(sketch >> 32),
				Bucket: uint16(sketch), Step: uint16(uint32(sketch) >> 18), Linked: sketch>>16&1 == 1, Tag: tagOf(trace), Name: nameOf(trace, at(headerWords)) | uint32(sketch>>17)&OfFragment}
			for left -= n; uint64(c.Node) < n; c.Node++ {
				fn(at(headerWords+c.Node), c, int64(at(wordEnd)))
			}
		}
		if back == 0 {
			return
		}
		next -= back
	}
}
