package record

import (
	"math/bits"
	"slices"
	"unsafe"

	"tracefold/internal/base/reuse"
)

// Four in five attributes of a request repeat an earlier one byte for byte. So the walk passes them through an attrTable, which keeps
// each distinct text once. All later steps read, check and look up only those, and a span has just their places.
//
// The walk only hashes each attribute. A few spans' worth are then deduplicated together,
// since a processor overlaps the turns of a short loop far better than those of a long one.

// attrTable has the attributes of a batch.
type attrTable struct {
	texts   []text     // most are distinct among the spans of one service that come together
	attrs   []uint32   // places in texts: those of each resource, and then of its spans
	infos   []attrInfo // of the texts, once describe has been called
	waiting []text     // the attributes that follow attrs

	apart   bool   // every attribute gets a text of its own
	salt    uint64 // a text is found only with the salt that it came with, so recent need not be cleared
	salts   uint64 // the last that was given out
	inUse   uint64 // a mask for the part of recent that the request is worth
	recent  [1 << recentBits]recentText
	unknown [256]uint8 // see find
}

// recentText is the last text whose hash began with some recentBits.
type recentText struct {
	check       uint64 // plus the salt, and 1 more if it must not be found
	hash, place uint32
}

// differs returns 0 if it is a text's.
func (s *recentText) differs(id ident, salt uint64) uint64 {
	return s.check ^ (id.check + salt) | uint64(s.hash^uint32(id.hash))
}

const (
	recentBits   = 10  // with 11, the table falls out of the nearest cache, and the walk takes a fifth longer
	dedupeAtOnce = 128 // they are then still in the nearest cache
)

var attrTables reuse.Pool[attrTable]

// reset empties the attrTable, and makes room for what a usual request of so many bytes has.
func (s *attrTable) reset(bytes int, apart bool) {
	s.texts, s.attrs = reuse.Reserve(s.texts[:0], bytes/128), reuse.Reserve(s.attrs[:0], bytes/32)
	s.infos, s.waiting, s.apart = s.infos[:0], reuse.Reserve(s.waiting[:0], 2*dedupeAtOnce), apart
	s.inUse = 1<<min(bits.Len(uint(bytes/128)|31), recentBits) - 1
	clear(s.recent[:s.inUse+1]) // another core may have had it last, and one sweep fetches it far sooner than look-ups would
}

// forget keeps the texts so far from being found again.
func (s *attrTable) forget() {
	s.salts += odd
	s.salt = s.salts
}

// count returns how many attributes there are.
func (s *attrTable) count() int { return len(s.attrs) + len(s.waiting) }

func (s *attrTable) size() int {
	return sizeOf(s.texts) + sizeOf(s.attrs) + sizeOf(s.infos) + sizeOf(s.waiting)
}

// takeShortGo adds a span's short fields with a tag that are next in buf, while there is room, and returns where they end.
func (s *attrTable) takeShortGo(buf []byte, pos int, tag byte, span uint32) int {
	waiting, n := s.waiting[:cap(s.waiting)], len(s.waiting)
	for ; pos+2 <= len(buf) && uint(n) < uint(len(waiting)); n++ {
		from, size := pos+2, int(buf[pos+1])
		if buf[pos] != tag || size > mostShort || from+size > len(buf) {
			break
		}
		t := &waiting[n]
		t.from, t.sized, t.firstSpan, pos = uint32(from), uint32(size), span, from+size
	}
	hashShort(buf, waiting[len(s.waiting):n])
	s.waiting = s.waiting[:n]
	return pos
}

// take adds any attribute of a span.
func (b *Batch) take(x extent, n note, span uint32) {
	b.waiting = b.appendText(b.waiting, x, n, span)
	hashShort(b.buf, b.waiting[len(b.waiting)-1:])
}

// repeat adds some texts that have their idents as attributes of a span.
func (s *attrTable) repeat(texts []text, span uint32) {
	n := len(s.waiting)
	s.waiting = reuse.Reserve(s.waiting, len(texts))[:n+len(texts)]
	for i := range texts {
		t := &s.waiting[n+i]
		t.ident, t.from, t.sized, t.firstSpan = texts[i].ident, texts[i].from, texts[i].sized, span
	}
}

// dedupe gives the waiting attributes their places.
func (s *attrTable) dedupe() {
	first := len(s.attrs)
	s.texts, s.attrs = slices.Grow(s.texts, len(s.waiting)+1), slices.Grow(s.attrs, len(s.waiting))[:s.count()]
	for done := 0; done < len(s.waiting); done += len(s.unknown) - 1 {
		waiting, places := &s.waiting[done], s.attrs[first+done:]
		s.add(waiting, places, s.unknown[:s.find(waiting, places[:min(len(places), len(s.unknown)-1)])])
	}
	s.waiting = s.waiting[:0]
}

// find sets the places of those of some attributes that recent has, and lists the n others in unknown. It has no branch.
// It leaves recent as it is, since each turn's load would otherwise wait for the store before it.
//
//go:noinline
func (s *attrTable) find(waiting *text, places []uint32) (n uint8) {
	texts, spare := unsafe.SliceData(s.texts), uint32(len(s.texts))
	for i := range places {
		t := at(waiting, i)
		last := &s.recent[t.hash>>(64-recentBits)&s.inUse]
		differs, place := last.differs(t.ident, s.salt), last.place
		if s.unknown[n] = uint8(i); differs != 0 {
			place = spare
		}
		places[i], at(texts, place).lastSpan = place, t.firstSpan
		n += uint8(one(differs != 0))
	}
	return n
}

// add sets the places of those others, and keeps the texts of the new ones. It has no branch either.
//
//go:noinline
func (s *attrTable) add(waiting *text, places []uint32, unknown []uint8) {
	texts, n, apart := unsafe.SliceData(s.texts), uint32(len(s.texts)), one(s.apart)
	for _, i := range unknown {
		t := at(waiting, int(i))
		last := &s.recent[t.hash>>(64-recentBits)&s.inUse]
		differs, place := last.differs(t.ident, s.salt), last.place
		if *at(texts, n) = *t; differs != 0 {
			place = n
		}
		*last = recentText{t.check + s.salt + apart, uint32(t.hash), place}
		places[i], at(texts, place).lastSpan = place, t.firstSpan
		n += uint32(one(differs != 0))
	}
	s.texts = s.texts[:n]
}
