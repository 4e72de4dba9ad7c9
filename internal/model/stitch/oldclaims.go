package stitch

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
	"tracefold/internal/span"
)

// In releases up to 1672ed94, a shard remembered its latest pieces. A fragment whose parent it had already fitted
// described that parent with a Claim. Only in a model of version 6 does it have a key too.
// No model gets claims any more, but theirs are still joined.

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

// Claimed is a fragment with a claim.
type Claimed struct {
	Claim
	Piece uint32
}

func readNames(r *entropy.Reader, claims []Claimed) {
	var last uint32
	for i := range claims {
		if !r.Bool(colName.In(1)) {
			last = uint32(r.Bits(colName, 32))
		}
		claims[i].Name, claims[i].Foreign = last, r.Bool(colName.In(2))
	}
}

func readSteps(r *entropy.Reader, claims []Claimed) {
	for i := range claims {
		claims[i].Step = uint16(r.Below(colStep, 1<<claimedStepBits))
	}
}

func readClaims(r *entropy.Reader, window int64, old bool) []Claimed {
	claims, c := make([]Claimed, r.Count(colCount)), Claimed{Claim: Claim{Window: window}}
	for i := range claims {
		c.Entry += uint32(r.Uint(colClaim))
		if !r.Bool(colClaim.In(1)) {
			if c.Shape = uint32(r.Bits(colClaim, 32)); !old {
				c.Sketch = uint32(r.Bits(colClaim, SketchBits))
			}
		}
		if !r.Bool(colClaim.In(2)) {
			c.Tag = Tag(r.Bits(colClaim, 16))
		}
		c.Linked = r.Bool(colClaim.In(4))
		c.Bucket += uint16(r.Int(colClaim.In(3)))
		c.Node += uint32(r.Int(colNode.In(2)))
		c.Piece += uint32(r.Int(colPiece.In(2)))
		claims[i] = c
	}
	return claims
}
