// Package stitch holds what joins the pieces of a tree that was cut by a seal,
// by late spans or by a region's border.
//
// A piece whose top span lacks its parent is a fragment. It names the parent by
// a Key, and the model that holds the parent has an anchor with the same Key.
// If the parent was fitted before anyone knew that it was wanted, it has no
// anchor in its model, and the fragment also describes it with a Claim. An anchor that
// only might be wanted stays in its region, until the center sends an Ask for it.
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

// Withheld marks the Key of an anchor that no fragment is known to want, until its piece is counted.
const Withheld Key = 1 << KeyBits

// Yielding marks a Withheld key that a region gives up before it would refuse data for lack of room.
const Yielding = 2 * Withheld

// Spare marks a Withheld key whose span is no known caller, so that nothing is flagged if it is lost.
const Spare = 2 * Yielding

// Thinning says which Yielding keys a reserve does without.
type Thinning uint8

// The steps of thinning.
const (
	Unthinned Thinning = iota
	NoSpares           // the Spare ones
	Thinnest           // all: those of calls that were answered in their own piece too
)

// GoneAt returns the step that takes a marked key out of its reserve, or Unthinned if none does.
func (k Key) GoneAt() Thinning {
	switch {
	case k&Yielding == 0:
		return Unthinned
	case k&Spare != 0:
		return NoSpares
	}
	return Thinnest
}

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
func ReadKey(r *codec.Reader) Key { return Key(r.Uint64()) % (2 * Withheld) }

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

// Sketch returns what stands for a row in the Label of a sketch. No folding changes it.
func Sketch(service uint64, kind span.Kind) uint64 { return service ^ uint64(kind)<<56 }

// SketchBits is how many bits a Claim keeps of a sketch.
const SketchBits = 24

// An entry is some bits of a service's hash, and then EntryNames of an operation's.
const (
	entryBits  = 24
	EntryNames = 1<<14 - 1
)

// Entry returns what a Claim keeps of an operation. In a model of version 2, which is old, all its bits are the operation's.
func Entry(op *span.Op, old bool) uint32 {
	if old {
		return uint32(op.OldHash() >> (64 - entryBits))
	}
	return uint32(op.ServiceHash>>(64-entryBits))&^EntryNames | uint32(op.Hash>>(64-entryBits))&EntryNames
}

// Claim describes a span of an earlier piece in the same region. For counts, any piece that fits the description
// is as good as the real one. It may have other values and times, so regeneration prefers the fragment's key.
//
// The piece's rows may have been folded after its shard saw them. Then only its
// sketch is left to go by: the hash of its services, kinds and statuses.
type Claim struct {
	Window int64  // of the piece's top span, as a number of windows since 1970
	Entry  uint32 // of the top span's operation
	Shape  uint32 // the low bits of the piece's hash
	Sketch uint32 // likewise; 0 in a model of version 2
	Node   uint32 // the span's place in preorder, with children in order of their sketches and hashes
	Bucket uint16 // the top span's fine bucket
	Step   uint16 // the ClaimedStep in which the top span ended; 0 in models before version 5
	Tag    Tag
	// Name is a hash of the ids of the trace and the top span. With the Tag, it tells
	// whether two claims mean the same piece. Its lowest bit is OfFragment. It is 0 only in models before version 4.
	Name   uint32
	Linked bool // the piece is a fragment or has an anchor, so its own links carry the Tag
	// Foreign means that the span is in another service than the fragment's top. It is false in models before version 4.
	Foreign bool
}

// Flags in the word of a claim's entry.
const (
	hasSketch = 1 << 31
	hasName   = 1 << 30
	isForeign = 1 << 29
	hasStep   = 1 << 28
)

const claimedStepBits = 14

// ClaimedStep returns what a Claim keeps of a step of a window, which is never 0.
func ClaimedStep(step uint32) uint16 { return uint16(step%(1<<claimedStepBits-1)) + 1 }

// OfFragment is set in the Name of a claim on a fragment.
const OfFragment = 1

// nameOf returns the rest of a Claim's Name, given the Word of its piece's top span.
func nameOf(trace, top uint64) uint32 { return max(uint32(Mix(Mix(top)^trace))&^OfFragment, 2) }

// Allows reports whether the claim may be on a fragment, or else on a root. The two can look alike in one trace.
func (c Claim) Allows(fragment bool) bool { return c.Name == 0 || c.Name&OfFragment == bit(fragment) }

// Append appends the claim for ReadClaim.
func (c Claim) Append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(binary.AppendVarint(dst, c.Window), c.Entry|hasSketch*bit(c.Sketch != 0)|hasName*bit(c.Name != 0)|isForeign*bit(c.Foreign)|hasStep*bit(c.Step != 0))
	if c.Sketch != 0 {
		dst = binary.LittleEndian.AppendUint32(dst, c.Sketch)
	}
	if c.Name != 0 {
		dst = binary.LittleEndian.AppendUint32(dst, c.Name)
	}
	if c.Step != 0 {
		dst = binary.AppendUvarint(dst, uint64(c.Step))
	}
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint32(dst, c.Shape), uint64(c.Node)<<1|uint64(bit(c.Linked)))
	return binary.LittleEndian.AppendUint32(dst, uint32(c.Bucket)<<16|uint32(c.Tag))
}

// ReadClaim reads what Claim.Append wrote.
func ReadClaim(r *codec.Reader) Claim {
	c := Claim{Window: r.Varint(), Entry: r.Uint32()}
	if c.Entry >= hasSketch {
		c.Entry, c.Sketch = c.Entry-hasSketch, r.Uint32()
	}
	if c.Entry >= hasName {
		c.Entry, c.Name = c.Entry-hasName, r.Uint32()
	}
	if c.Entry&hasStep != 0 {
		c.Step = uint16(r.Uvarint())
	}
	c.Entry, c.Foreign, c.Shape = c.Entry%hasStep, c.Entry >= isForeign, r.Uint32()
	node, word := r.Uvarint(), r.Uint32()
	c.Node, c.Linked, c.Bucket, c.Tag = uint32(node>>1), node&1 == 1, uint16(word>>16), Tag(word)
	return c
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

// End is one end of a cut edge. Pieces are numbered through the whole model.
type End struct {
	Key   Key
	Check Check
	Piece uint32
	Node  uint32 // an anchor's place in its piece, in the preorder of its shape; for a fragment, 0 or Twin
	Stamp Stamp  // of the anchor, or of the fragment's top span
}

// Claimed is a fragment with a claim.
type Claimed struct {
	Claim
	Piece uint32
}

// Links are the ends of all cut edges in a model, or in one range of it.
type Links struct {
	Fragments, Anchors []End
	Claims             []Claimed
}

// Bytes estimates what the links take in a file.
func (l *Links) Bytes() int {
	return FragmentBytes*len(l.Fragments) + 13*len(l.Anchors) + 19*len(l.Claims)
}

// FragmentBytes is what Links.Bytes counts for a fragment's key.
const FragmentBytes = 12

// Append appends the links for Merge.
func (l *Links) Append(dst []byte) []byte {
	for _, ends := range [][]End{l.Fragments, l.Anchors} {
		dst = binary.AppendUvarint(dst, uint64(len(ends)))
		for _, e := range ends {
			dst = binary.AppendUvarint(binary.AppendUvarint(e.Key.AppendWith(dst, e.Check), uint64(e.Piece)), uint64(e.Node))
			dst = e.Stamp.Append(dst)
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
			key, check := ReadKeyWith(r)
			*ends = append(*ends, End{key, check, first + uint32(r.Uvarint()), uint32(r.Uvarint()), ReadStamp(r)})
		}
	}
	for range r.Count() {
		l.Claims = append(l.Claims, Claimed{ReadClaim(r), first + uint32(r.Uvarint())})
	}
}
