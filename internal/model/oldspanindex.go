package model

import (
	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
)

// Releases up to 1672ed94 wrote span indexes whose entries are anchors, not pieces. The one column has the prefixes of their keys.

const (
	oldPageAnchors = 4096
	oldStepsInByte = 4 // in version 3, a byte before each group of anchors says at which step of thinning they go
	tagBits        = 16
	middleBits     = stitch.KeyBits - stitch.PrefixBits - tagBits // of a key, between its prefix and its tag
)

// An anchor's first number has, from the lowest bit: whether a piece and tag follow, the middle of its key,
// whether the rest of its stamp follows, the low bits of that, and its node.
const (
	middleAt = 1
	longAt   = middleAt + middleBits
	stampAt  = longAt + 1
	nodeAt   = stampAt + stitch.DialBits
	lowStamp = 1 << (nodeAt - stampAt)
)

func (r *SpanIndex) readOldIndex(in *cursor) {
	r.columns, r.firm = []blob{in.blob()}, r.size
	if r.version >= 3 {
		in.Uvarint() // how many anchors no thinning takes
		r.thinned = stitch.NoAnswered * stitch.Thinning(bit(in.Byte() != 0))
	}
	for in.Len() > 0 && in.Err() == nil {
		first := uint32(in.Uvarint())
		for end := r.entries + int(min(in.Uvarint(), uint64(r.size))); r.entries < end && in.Err() == nil; {
			to := min(r.entries+oldPageAnchors, end)
			r.pages, r.entries = append(r.pages, keyPage{in.blob(), r.entries, to, first}), to
		}
	}
}

func (r *SpanIndex) searchOld(asks []stitch.Ask, found func(stitch.End)) error {
	column, err := r.column()
	if err != nil {
		return err
	}
	hits, _, err := stitch.Match(column, asks)
	if err != nil {
		return err
	}
	return r.eachPage(hits, func(p keyPage, in *codec.Reader, hits []int) {
		a := stitch.End{Piece: p.firstPiece}
		for at := p.from; len(hits) > 0; at++ {
			if r.version >= 3 && (at-p.from)%oldStepsInByte == 0 {
				in.Byte()
			}
			if a = r.readOldAnchor(in, a, stitch.PrefixAt(column, at)); at == hits[0] {
				found(a)
				hits = hits[1:]
			}
		}
	})
}

func (r *SpanIndex) readOldAnchor(in *codec.Reader, last stitch.End, prefix uint64) stitch.End {
	v, tag := in.Uvarint(), stitch.Key(last.Key.Tag())
	a := stitch.End{Piece: last.Piece, Node: uint32(v >> nodeAt), Stamp: stitch.Stamp(v>>stampAt) % lowStamp}
	if v&1 == 1 {
		a.Piece += uint32(in.Uvarint())
		tag = stitch.Key(in.Byte()) | stitch.Key(in.Byte())<<8
	}
	if v>>longAt&1 == 1 {
		a.Stamp += stitch.ReadStamp(in) * lowStamp
	}
	if r.version > 1 {
		if a.Check = stitch.Check(in.Byte())<<8 | stitch.Check(in.Byte())<<16; v&1 == 1 {
			last.Check = stitch.Check(in.Byte())
		}
		a.Check |= last.Check & 0xff
	}
	a.Key = stitch.Key(prefix<<middleBits|v>>middleAt%(1<<middleBits))<<tagBits | tag
	return a
}
