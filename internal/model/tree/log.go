package tree

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/trait"
	"tracefold/internal/span"
)

// Head is what the log says about a whole piece.
type Head struct {
	Window   int64  // of the top span, as a number of windows since 1970
	Step     uint32 // the part of that window in which the top span ends; see group.StepOf
	Fraction uint16 // likewise
	Fragment bool   // the top span lacks its parent
	Keep     bool   // its shape is new, so it is among the last to be coarsened
	Boundaries
	Changes []trait.Change
	// Exact has the real times of each span, or is nil. With them goes Rank, which is higher for a slower piece.
	Exact []Exact
	Rank  uint16
}

// Boundaries are the ends of a piece's cut edges.
type Boundaries struct {
	Claimed   bool // a fragment names its parent by Claim, and by Key and Stamp only if it has a Check
	Claim     stitch.Claim
	Key       stitch.Key
	Check     stitch.Check
	Stamp     stitch.Stamp
	Local     bool // a fragment's sender said that its parent is in the same process
	Twinned   bool // it also has a Twin, with the same Stamp; see stitch.Twin
	Twin      stitch.Key
	TwinCheck stitch.Check
	Anchors   []stitch.End // Node is a place in the piece's log
}

// MayBeCalled reports whether a fragment's parent may be in another service.
func (c *Boundaries) MayBeCalled() bool {
	if c.Claimed {
		return c.Claim.Foreign
	}
	return !c.Local
}

// The bits of a piece's first byte.
const (
	headFragment = 1 << iota
	headClaimed
	headKeep
	headBoundaries
	headTwinned
	headChanges
	headLocal
	headExact
)

// A span's word has, from the lowest bit: its status, finish, With and place, which make the first byte; its gap; its bucket;
// whether it has extras; its depth; and its row. The extras are its depth in full, its shift and its hidden share.
const (
	finishAt   = 2
	withAt     = 4
	placeAt    = 5
	gapAt      = 8
	bucketAt   = 16
	extrasAt   = 29
	depthAt    = 30
	rowAt      = 40
	wordDepths = 1 << (rowAt - depthAt)
	wordBytes  = 8
)

// MaxRows is more than the number of any row in a log.
const MaxRows = 1 << (64 - rowAt)

// Record is what the log says about one span, besides its Timing.
type Record struct {
	Shift    int64 // the windows by which it ends after its parent
	Row      uint32
	Size     uint32 // of its subtree
	Depth    uint32
	Bucket   uint16 // fine
	Status   span.Status
	Anchored bool
}

// Log is the pieces that one shard has for one slot.
type Log struct {
	words  []byte // one for each span
	rest   []byte // each piece's head, then its spans' extras
	pieces int
	window int64
	taken  int64 // bytes
	traits trait.Log
}

// Add appends a piece, and returns the bytes that it took, apart from those of its anchors, and those of its changes and exact times. piece has the places of its spans
// in records and timings, in preorder, with children by start.
func (l *Log) Add(h *Head, piece []int32, records []Record, timings []Timing) (tree, keys, changes int) {
	before, at := l.Pending(), len(l.words)
	keys = l.addHead(h)
	changes, numbered := l.addChanges(h.Changes)
	changes += l.addExact(h)
	l.words = reuse.Reserve(l.words, wordBytes*len(piece))[:at+wordBytes*len(piece)]
	words := l.words[at:]
	for n, i := range piece {
		r, t := &records[i], &timings[i]
		word := uint64(r.Status) | uint64(t.Finish)<<finishAt | uint64(bit(t.With, 1))<<withAt | uint64(t.Place)<<placeAt |
			uint64(t.Gap)<<gapAt | uint64(r.Bucket)<<bucketAt | uint64(r.Depth%wordDepths)<<depthAt | uint64(r.Row)<<rowAt
		if uint64(t.Hidden)|uint64(r.Shift)|uint64(r.Depth/wordDepths) != 0 {
			word |= 1 << extrasAt
			l.rest = append(binary.AppendVarint(binary.AppendUvarint(l.rest, uint64(r.Depth)), r.Shift), t.Hidden)
		}
		binary.LittleEndian.PutUint64(words[wordBytes*n:], word)
	}
	l.pieces++
	return l.Pending() - before - keys - changes, keys, changes + numbered
}

// addChanges returns the bytes that it has added to the log, and those that its new values take besides.
func (l *Log) addChanges(changes []trait.Change) (logged, numbered int) {
	if len(changes) == 0 {
		return 0, 0
	}
	before := len(l.rest)
	b, numbered := l.traits.Append(codec.BeginSized(l.rest), changes)
	l.rest = codec.EndSized(b, before+1)
	return len(l.rest) - before, numbered
}

// addExact returns the bytes that it has added to the log.
func (l *Log) addExact(h *Head) int {
	if h.Exact == nil {
		return 0
	}
	before := len(l.rest)
	b := codec.BeginSized(binary.AppendUvarint(l.rest, uint64(h.Rank)))
	l.rest = codec.EndSized(appendExact(b, h.Exact), len(b))
	return len(l.rest) - before
}

// addHead returns the bytes of the anchors.
func (l *Log) addHead(h *Head) (keys int) {
	cut := h.Fragment || len(h.Anchors) > 0
	flags := bit(h.Fragment, headFragment) | bit(h.Claimed, headClaimed) | bit(h.Keep, headKeep) | bit(cut, headBoundaries) | bit(h.Twinned, headTwinned) |
		bit(len(h.Changes) > 0, headChanges) | bit(h.Local, headLocal) | bit(h.Exact != nil, headExact)
	b := binary.AppendUvarint(binary.AppendVarint(append(l.rest, flags), h.Window-l.window), uint64(h.Step)<<16|uint64(h.Fraction))
	if cut {
		b = codec.BeginSized(b)
		start := len(b)
		if h.Claimed {
			b = h.Claim.Append(b)
		}
		if h.Fragment {
			b = h.Stamp.Append(h.Key.AppendWith(b, h.Check))
		}
		if h.Twinned {
			b = h.Stamp.Append(h.Twin.AppendWith(b, h.TwinCheck))
		}
		before := len(b)
		for _, a := range h.Anchors {
			b = binary.AppendUvarint(a.Stamp.Append(a.Key.AppendWith(b, a.Check)), uint64(a.Node))
		}
		keys = len(b) - before
		b = codec.EndSized(b, start)
	}
	l.rest, l.window = b, h.Window
	return keys
}

func bit(set bool, b byte) byte {
	if set {
		return b
	}
	return 0
}

// Used reports whether the log has ever had a piece.
func (l *Log) Used() bool { return l.Bytes() > 0 }

// Bytes is about what the log has had in all.
func (l *Log) Bytes() int64 { return l.taken + int64(l.Pending()) }

// Charge adds to Bytes.
func (l *Log) Charge(bytes int64) { l.taken += bytes }

// Pending is about how many bytes Take would return.
func (l *Log) Pending() int { return len(l.words) + len(l.rest) }

// Take empties the log. Forest.Read reads its results, one after the other. They are valid until the next Add.
func (l *Log) Take() [][]byte {
	parts := [][]byte{binary.AppendUvarint(binary.AppendUvarint(l.traits.Take(), uint64(l.pieces)), uint64(len(l.words))), l.words, l.rest}
	*l = Log{words: l.words[:0], rest: l.rest[:0], taken: l.Bytes(), traits: l.traits}
	return parts
}
