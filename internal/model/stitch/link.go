// Package stitch has what it takes to join a trace that was split between models, by a seal, by late spans or by a
// region's border. Each model then has one or more pieces of the trace, and a piece is one connected tree of spans.
//
// A piece whose top span lacks its parent is a fragment. It names the parent by a Key. Beside each model, a region keeps
// a span index with the Keys of all its spans. The center sends each region an Ask, which lists the keys that fragments
// name. For each parent that the region has, it gets back an anchor: the key, and the parent's place in its model.
//
// The package only encodes and compares. Its callers store the results.
package stitch

import (
	"encoding/binary"
	"math/bits"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// KeyBits is the length of a Key. That is too few to tell a fleet's spans apart, so each goes with a Check.
const KeyBits = 60

const (
	// Reach is how far apart in time two models may be and still have their pieces joined.
	Reach = 15 * time.Minute
	// Near is how far apart they are at most, unless a span is long or late, or a message waits.
	Near = 5 * time.Minute
)

// Key is a hash of a trace id and a span id. Its low bits are the trace's Tag.
type Key uint64

// KeyOf returns the key of a span, given the hash of its trace's id.
func KeyOf(trace, id uint64) Key {
	return Key(Mix(Mix(id)^trace)>>(64-KeyBits))&^0xffff | Key(tagOf(trace))
}

// Fallback returns the key of the anchor that takes a fragment with this key if no model has its parent: a
// span of another piece of its trace. It is its own inverse.
func (k Key) Fallback() Key { return k ^ 1<<16 }

// Tag is a short hash of a trace id. It tells apart pieces that look alike.
type Tag uint16

func tagOf(trace uint64) Tag { return Tag(trace >> 24) }

// Tag returns the tag of the key's trace.
func (k Key) Tag() Tag { return Tag(k) }

// Append appends the key for ReadKey.
func (k Key) Append(dst []byte) []byte { return binary.LittleEndian.AppendUint64(dst, uint64(k)) }

// ReadKey reads what Key.Append wrote.
func ReadKey(r *codec.Reader) Key { return Key(r.Uint64()) % (1 << KeyBits) }

// Mix scrambles a word. Stored hashes depend on it, so it must never change.
func Mix(v uint64) uint64 {
	hi, lo := bits.Mul64(v^0x9e3779b97f4a7c15, 0xd1342543de82ef95)
	hi, lo = bits.Mul64(hi^lo, 0xaf251af3b0f025b5)
	return hi ^ lo
}

// Label is the hash of one span. The hash of a subtree is the Mix of its top's
// Label plus the hashes of its children's subtrees. shift is the number of
// windows by which the span ends after its parent.
func Label(row uint64, status span.Status, shift int64) uint64 {
	return row + uint64(status) + uint64(shift)<<2
}

func bit(set bool) uint32 {
	if set {
		return 1
	}
	return 0
}

// Twin is the Node of a fragment's second end, whose key is that of its top span's own id. A server span may
// share its client's id and parent, as in Zipkin. So if a client has that key, it is the parent, whatever the first end names.
const Twin = 1

// End is one end of a split edge. Pieces are numbered through the whole model.
type End struct {
	Key   Key
	Check Check
	Piece uint32
	Node  uint32 // an anchor's place in its piece, in the preorder of its shape; for a fragment, 0 or Twin
	Stamp Stamp  // of the anchor, or of the fragment's top span
	Top   TopEnd // of an anchor from some Keys
	// Unshared says, of an anchor with a Top, that no server in its piece has its client's id.
	Unshared bool
}

// Links are the ends of all split edges in a model, or in one range of it.
type Links struct {
	Fragments, Anchors []End
	Unplaced           []Unplaced
	Claims             []Claimed // only in models before version 7
}

// Bytes estimates what the links take in a file.
func (l *Links) Bytes() int { return FragmentBytes*len(l.Fragments) + 13*len(l.Anchors) }

// FragmentBytes is what Links.Bytes counts for a fragment's key.
const FragmentBytes = 14

// Append appends the links, but for Unplaced, for Merge. The center stores this form.
func (l *Links) Append(dst []byte) []byte {
	for _, ends := range [][]End{l.Fragments, l.Anchors} {
		dst = binary.AppendUvarint(dst, uint64(len(ends)))
		for _, e := range ends {
			dst = binary.AppendUvarint(binary.AppendUvarint((e.Key|topped*Key(bit(hasTop(e)))|unshared*Key(bit(e.Unshared))).AppendWith(dst, e.Check), uint64(e.Piece)), uint64(e.Node))
			if dst = e.Stamp.Append(dst); hasTop(e) {
				dst = binary.LittleEndian.AppendUint16(dst, uint16(e.Top))
			}
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(l.Claims)))
	for _, c := range l.Claims {
		dst = binary.AppendUvarint(c.Append(dst), uint64(c.Piece))
	}
	return dst
}

// Merge adds what Append wrote, with its pieces numbered from first.
func (l *Links) Merge(r *codec.Reader, first uint32) {
	for _, ends := range []*[]End{&l.Fragments, &l.Anchors} {
		for range r.Count() {
			key, check := readFlaggedKey(r)
			e := End{Key: key % (1 << KeyBits), Check: check, Piece: uint32(min(uint64(first)+r.Uvarint(), Flat)), Node: uint32(r.Uvarint()), Stamp: ReadStamp(r)}
			if key&topped != 0 {
				e.Top, e.Unshared = TopEnd(r.Byte())|TopEnd(r.Byte())<<8, key&unshared != 0
			}
			*ends = append(*ends, e)
		}
	}
	for range r.Count() {
		l.Claims = append(l.Claims, Claimed{ReadClaim(r), first + uint32(r.Uvarint())})
	}
}
