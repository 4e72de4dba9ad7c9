package model

import (
	"tracefold/internal/span"
)

// Candidate says why a trace would make a good exemplar. Zero means that it would not.
type Candidate uint8

// The reasons. Each is usually given a few times per entry operation and window.
const (
	CandidateError Candidate = 1 << iota // a span failed
	CandidateSlow                        // it is its entry's slowest so far
	CandidateShape                       // its entry was busy in the last window, and did not have this shape
)

const (
	candidates = 3  // errors and shapes, per entry and window
	busyPieces = 32 // make an entry busy
)

// entryState is what a Fitter keeps for an operation at the top of pieces.
type entryState struct {
	op, template, spans uint64
	pieces              uint32
	slowest             uint16
	errors, shapes      uint8
}

// novelty is the busy entries and the shapes of this window and the last, as sets of hashes.
type novelty struct{ now, before *bitSet }

type bitSet [1 << 15]uint64

func (s *bitSet) has(hash uint64) bool {
	return s != nil && s[hash>>6%uint64(len(s))]&(1<<(hash&63)) != 0
}

func (s *bitSet) add(hash uint64) { s[hash>>6%uint64(len(s))] |= 1 << (hash & 63) }

func (f *Fitter) entry(top int32) *entryState {
	row := &f.rows[f.records[top].Row]
	if row.entry == nil {
		ref := &f.names.Entries[f.records[top].Row].Ref
		if f.entries[ref.Op] == nil {
			f.entries[ref.Op] = &entryState{op: ref.Op, template: ref.Template}
		}
		row.entry = f.entries[ref.Op]
	}
	return row.entry
}

// judge counts a piece under its entry, and says what is notable about it.
func (f *Fitter) judge(e *entryState, piece []int32) (n Candidate) {
	top, op, shape := &f.records[piece[0]], e.op, f.hashes[piece[0]]
	if f.novel.now == nil {
		f.novel.now = new(bitSet)
	}
	if e.pieces++; e.pieces == busyPieces {
		f.novel.now.add(op)
	}
	if top.Bucket > e.slowest {
		n |= CandidateSlow
	}
	if e.shapes < candidates && f.novel.before.has(op) && !f.novel.before.has(shape) && !f.novel.now.has(shape) {
		n |= CandidateShape
		e.shapes++
	}
	e.slowest = max(e.slowest, top.Bucket)
	f.novel.now.add(shape)
	for i := 0; i < len(piece) && e.errors < candidates; i++ {
		if f.records[piece[i]].Status == span.StatusError {
			e.errors++
			return n | CandidateError
		}
	}
	return n
}
