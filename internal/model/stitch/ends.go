package stitch

import (
	"math/bits"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
)

const tagBits = 16

// endCoder has what one end in order of piece predicts of the next: those of one piece have one tag, and often one stamp.
type endCoder struct {
	last      End
	fragments []End // in order of piece, from the last end's on
}

// like returns the end that one of a piece is most like.
func (c *endCoder) like(piece uint32) (_ End, samePiece bool) {
	for len(c.fragments) > 0 && c.fragments[0].Piece < piece {
		c.fragments = c.fragments[1:]
	}
	if piece != c.last.Piece && len(c.fragments) > 0 && c.fragments[0].Piece == piece {
		return c.fragments[0], true
	}
	return c.last, piece == c.last.Piece
}

func (c *endCoder) write(w *entropy.Writer, steps entropy.Column, e End) {
	w.Uint(steps, uint64(e.Piece-c.last.Piece))
	like, samePiece := c.like(e.Piece)
	newTag, newStamp := !samePiece || e.Key.Tag() != like.Key.Tag(), !samePiece || e.Stamp != like.Stamp
	if samePiece {
		w.Bool(colKey.In(1), newTag)
		w.Bool(colKey.In(2), newStamp)
	}
	if w.Bits(colKey, uint64(e.Key>>tagBits), KeyBits-tagBits); newTag {
		w.Bits(colKey, uint64(e.Key.Tag()), tagBits)
	}
	if c.last = e; newStamp {
		e.Stamp.encode(w)
	}
}

func (c *endCoder) read(r *entropy.Reader, steps entropy.Column) End {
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

// writeEnds writes the ends, which are in order of key, in order of piece. A fragment that one of the anchors fosters follows that, without a key.
func (l *Links) writeEnds(w *entropy.Writer) {
	anchors, fostered := byPiece(l.Anchors), make([]bool, len(l.Fragments))
	wards := make([][]End, len(anchors))
	for i, a := range anchors {
		from, _ := slices.BinarySearchFunc(l.Fragments, a.Key.Fallback(), endsOfKey)
		to := from
		for ; to < len(fostered) && !fostered[to] && l.Fragments[to].Key == a.Key.Fallback(); to++ {
			fostered[to] = true
		}
		wards[i] = l.Fragments[from:to]
	}
	var others []End
	for i, f := range l.Fragments {
		if !fostered[i] {
			others = append(others, f)
		}
	}
	others = byPiece(others)

	var c endCoder
	w.Count(colCount, len(others))
	for _, f := range others {
		c.write(w, colPiece, f)
	}
	c = endCoder{fragments: others}
	w.Count(colCount, len(anchors))
	for i, a := range anchors {
		c.write(w, colPiece.In(1), a)
		w.Uint(colNode, uint64(a.Node))
		w.Count(colNode.In(1), len(wards[i]))
		for _, f := range wards[i] {
			w.Uint(colPiece.In(3), uint64(f.Piece))
			f.Stamp.encode(w)
		}
	}
}

func (l *Links) readEnds(r *entropy.Reader) {
	var c endCoder
	for n := r.Count(colCount); n > 0 && r.Err() == nil; n-- {
		l.Fragments = append(l.Fragments, c.read(r, colPiece))
	}
	c = endCoder{fragments: l.Fragments}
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

// writeTwins writes the second ends of some fragments, whose first ends predict their tags and stamps.
func writeTwins(w *entropy.Writer, twins, first []End) {
	c := endCoder{fragments: byPiece(first)}
	w.Count(colCount, len(twins))
	for _, f := range byPiece(twins) {
		c.write(w, colPiece, f)
	}
}

func (l *Links) readTwins(r *entropy.Reader) {
	c := endCoder{fragments: byPiece(l.Fragments)}
	for n := r.Count(colCount); n > 0 && r.Err() == nil; n-- {
		f := c.read(r, colPiece)
		f.Node = Twin
		l.Fragments = append(l.Fragments, f)
	}
	SortByKey(l.Fragments)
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
