package tree

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/stitch"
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
	Keys *stitch.Keys // of its spans, or nil
	shared.Logged
	// Exact has the real times of each span, or is nil. With them goes Rank, which is higher for a slower piece.
	Exact []Exact
	Rank  uint16
}

// Boundaries are the ends of a piece's split edges.
type Boundaries struct {
	Key       stitch.Key
	Check     stitch.Check
	Stamp     stitch.Stamp
	Local     bool // a fragment's sender said that its parent is in the same process
	Twinned   bool // it also has a Twin, with the same Stamp; see stitch.Twin
	Twin      stitch.Key
	TwinCheck stitch.Check
	Anchors   []stitch.End // Node is a place in the piece's log
}

// The bits of a piece's first byte.
const (
	headFragment = 1 << iota
	headKeys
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
	Shift  int64 // the windows by which it ends after its parent
	Row    uint32
	Size   uint32 // of its subtree
	Depth  uint32
	Bucket uint16 // fine
	Status span.Status
}

// Log is the pieces that one shard has for one slot.
type Log struct {
	words    []byte // one for each span
	rest     []byte // each piece's head, then its spans' extras
	flat     []byte // the keys of spans that are counted flat
	unplaced []stitch.Unplaced
	pieces   int
	window   int64
	taken    int64  // bytes
	glossary []byte // see shared.Logged
	defined  int    // how much of it has been taken
}

// Recycle gives an empty Log the buffers of one whose last chunk was taken.
func (l *Log) Recycle(done *Log) { l.words, l.rest = reuse.Buffer(done.words), reuse.Buffer(done.rest) }

// Prefetch begins to load the memory that Add will write for a piece of so many spans.
func (l *Log) Prefetch(spans int) {
	spans = min(spans, 32)
	prefetch.Room(l.words, wordBytes*spans+prefetch.LineBytes)
	prefetch.Room(l.rest, 2*wordBytes*spans+prefetch.LineBytes)
}

// Add appends a piece. It returns the bytes that the tree took, those of its keys and anchors, and those of its changes
// and exact times. piece has the places of its spans in records and timings, in preorder, with children by start.
func (l *Log) Add(h *Head, piece []int32, records []Record, timings []Timing) (tree, keys, changes int) {
	before, at := l.Pending(), len(l.words)
	keys = l.addHead(h)
	keys += l.addKeys(h.Keys)
	changes, defined := l.addChanges(h.Logged)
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
	return l.Pending() - before - keys - changes, keys, changes + defined
}

// addChanges returns the bytes that it has added to the log, and to its glossary.
func (l *Log) addChanges(found shared.Logged) (logged, defined int) {
	if len(found.Changes) == 0 {
		return 0, 0
	}
	logged, defined = len(l.rest), len(l.glossary)
	l.rest, l.glossary = codec.AppendBytes(l.rest, found.Changes), found.Glossary
	return len(l.rest) - logged, len(l.glossary) - defined
}

// addKeys returns the bytes that it has added to the log.
func (l *Log) addKeys(k *stitch.Keys) int {
	before := len(l.rest)
	if k != nil {
		l.rest = k.AppendWhole(append(l.rest, 0, 0, 0, 0))
		binary.LittleEndian.PutUint32(l.rest[before:], uint32(len(l.rest)-before-4))
	}
	return len(l.rest) - before
}

// AddFlatKeys appends the keys of some spans that are counted flat.
func (l *Log) AddFlatKeys(k *stitch.Keys) { l.flat = k.AppendWhole(l.flat) }

// AddUnplaced appends a fragment that is counted flat.
func (l *Log) AddUnplaced(u stitch.Unplaced) { l.unplaced = append(l.unplaced, u) }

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
	flags := bit(h.Fragment, headFragment) | bit(h.Keys != nil, headKeys) | bit(h.Keep, headKeep) | bit(cut, headBoundaries) | bit(h.Twinned, headTwinned) |
		bit(len(h.Changes) > 0, headChanges) | bit(h.Local, headLocal) | bit(h.Exact != nil, headExact)
	b := binary.AppendUvarint(binary.AppendVarint(append(l.rest, flags), h.Window-l.window), uint64(h.Step)<<16|uint64(h.Fraction))
	if cut {
		b = codec.BeginSized(b)
		start := len(b)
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
func (l *Log) Pending() int { return len(l.words) + len(l.rest) + len(l.flat) + 32*len(l.unplaced) }

// Take empties the log. Forest.Read reads its results, one after the other. They are valid until the next Add.
func (l *Log) Take() [][]byte {
	parts := [][]byte{binary.AppendUvarint(binary.AppendUvarint(codec.AppendBytes(nil, l.glossary[l.defined:]), uint64(l.pieces)), uint64(len(l.words))), l.words, l.rest, binary.AppendUvarint(nil, uint64(len(l.flat))), l.flat, stitch.AppendUnplaced(nil, l.unplaced)}
	*l = Log{words: l.words[:0], rest: l.rest[:0], flat: l.flat[:0], taken: l.Bytes(), glossary: l.glossary, defined: len(l.glossary)}
	return parts
}
