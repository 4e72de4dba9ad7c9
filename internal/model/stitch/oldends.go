package stitch

import (
	"math/bits"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
)

// This file reads the ends of models before version 7.

// oldEndReader has what one end in order of piece predicts of the next: those of one piece have one tag, and often one stamp.
type oldEndReader struct {
	last      End
	fragments []End // in order of piece, from the last end's on
}

// like returns the end that one of a piece is most like.
func (c *oldEndReader) like(piece uint32) (_ End, samePiece bool) {
	for len(c.fragments) > 0 && c.fragments[0].Piece < piece {
		c.fragments = c.fragments[1:]
	}
	if piece != c.last.Piece && len(c.fragments) > 0 && c.fragments[0].Piece == piece {
		return c.fragments[0], true
	}
	return c.last, piece == c.last.Piece
}

func (c *oldEndReader) read(r *entropy.Reader, steps entropy.Column) End {
	piece := c.last.Piece + uint32(r.Uint(steps))
	like, samePiece := c.like(piece)
	newTag, newStamp := !samePiece || r.Bool(colKey.In(1)), !samePiece || r.Bool(colKey.In(2))
	e := End{Key: Key(r.Bits(colKey, KeyBits-tagBits)) << tagBits, Piece: piece, Stamp: like.Stamp}
	if newTag {
		e.Key |= Key(r.Bits(colKey, tagBits))
	} else {
		e.Key |= Key(like.Key.Tag())
	}
	if newStamp {
		e.Stamp = decodeStamp(r, false)
	}
	c.last = e
	return e
}

// readEnds reads those of versions 3 to 6, which are in order of piece. A fragment that an anchor fosters follows that, without a key.
func (l *Links) readEnds(r *entropy.Reader) {
	var c oldEndReader
	for n := r.Count(colCount); n > 0 && r.Err() == nil; n-- {
		l.Fragments = append(l.Fragments, c.read(r, colPiece))
	}
	c = oldEndReader{fragments: l.Fragments}
	for n := r.Count(colCount); n > 0 && r.Err() == nil; n-- {
		a := c.read(r, colPiece.In(1))
		a.Node = uint32(r.Uint(colNode))
		l.Anchors = append(l.Anchors, a)
		for wards := r.Count(colNode.In(1)); wards > 0 && r.Err() == nil; wards-- {
			l.Fragments = append(l.Fragments, End{Key: a.Key.Fallback(), Piece: uint32(r.Uint(colPiece.In(3))), Stamp: decodeStamp(r, false)})
		}
	}
	SortByKey(l.Fragments)
	SortByKey(l.Anchors)
}

// readTwins reads the second ends of some fragments, whose first ends predict their tags and stamps.
func (l *Links) readTwins(r *entropy.Reader) {
	c := oldEndReader{fragments: byPiece(l.Fragments)}
	for n := r.Count(colCount); n > 0 && r.Err() == nil; n-- {
		f := c.read(r, colPiece)
		f.Node = Twin
		l.Fragments = append(l.Fragments, f)
	}
	SortByKey(l.Fragments)
}

// readDetails reads what decodeStamp leaves out of the stamps of the ends, which are in order of key.
func (l *Links) readDetails(r *entropy.Reader) {
	optional := func(column, bits int) (v Stamp) {
		if r.Bool(colDetail.In(column)) {
			v = Stamp(r.Bits(colDetail, bits))
		}
		return v
	}
	for _, ends := range [][]End{l.Fragments, l.Anchors} {
		for i := range ends {
			if n := r.Below(colDetail, 1<<16); n > 0 {
				ends[i].Stamp = ends[i].Stamp.Lasting(uint16(n - 1))
			}
			ends[i].Stamp |= optional(1, signAt-partAt)<<partAt | optional(2, signBits)<<signAt
		}
	}
}

// readOldEnds reads those of a model of version 2: in order of key, in 2^n pages by the key's top n bits. It stops at a bad page.
func readOldEnds(in *codec.Reader, next func() *entropy.Reader) (ends []End) {
	pages := in.Count()
	if bits.OnesCount(uint(pages)) != 1 {
		in.Fail("a bad number of pages")
	}
	for i := 0; i < pages && in.Err() == nil; i++ {
		r, last := next(), End{Key: Key(i) * (1 << KeyBits / Key(pages))}
		for n := r.Count(colCount); n > 0 && r.Err() == nil; n-- {
			if step := Key(r.Uint(colKey)); step == 0 {
				last.Piece += uint32(r.Uint(colPiece.In(1)))
			} else {
				last.Key, last.Piece = last.Key+step, uint32(r.Uint(colPiece))
			}
			last.Node, last.Stamp = uint32(r.Uint(colNode)), decodeStamp(r, true)
			ends = append(ends, last)
		}
		if r.Err() != nil {
			in.Fail("a bad page of links")
		}
	}
	return ends
}
