package model

import (
	"encoding/binary"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
)

// Releases up to 1672ed94 wrote span indexes whose entries are anchors, not pieces. The one column has the prefixes of their keys.

const (
	oldPageAnchors = 4096
	oldStepBits    = 2
	oldStepsInByte = 8 / oldStepBits // in version 3, a byte before each group of anchors says at which step of thinning they go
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
		staying := in.Uvarint() // how many anchors no thinning takes
		if all := uint64(r.columns[0].size / stitch.PrefixBytes); staying < all {
			r.firm = r.size * int64(staying) / int64(all)
		}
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
	return r.eachOldAnchor(column, hits, func(a stitch.End, _ stitch.Thinning) { found(a) })
}

// eachOldAnchor calls fn with some anchors, which are in order, and with the step of thinning that takes each, or Unthinned if none does.
func (r *SpanIndex) eachOldAnchor(column []byte, entries []int, fn func(stitch.End, stitch.Thinning)) error {
	return r.eachPage(entries, func(p keyPage, in *codec.Reader, entries []int) {
		a, steps := stitch.End{Piece: p.firstPiece}, byte(0)
		for at := p.from; len(entries) > 0; at++ {
			if steps >>= oldStepBits; r.version >= 3 && (at-p.from)%oldStepsInByte == 0 {
				steps = in.Byte()
			}
			if a = r.readOldAnchor(in, a, stitch.PrefixAt(column, at)); at == entries[0] {
				fn(a, stitch.Thinning(steps%(1<<oldStepBits)))
				entries = entries[1:]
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

// thinOld is Thin for a file of 1672ed94, with which a region's disks may be full when it is upgraded. The result is of that
// release's version too, since its anchors lack the bits by which later ones are searched.
func (r *SpanIndex) thinOld(step stitch.Thinning) ([]byte, error) {
	if r.firm == r.size {
		return nil, nil
	}
	column, err := r.column()
	if err != nil {
		return nil, err
	}
	var w oldIndexWriter
	err = r.eachOldAnchor(column, r.allEntries(), func(a stitch.End, goneAt stitch.Thinning) {
		if goneAt == stitch.Unthinned || goneAt > step {
			a.Stamp = a.Stamp.Plain()
			w.add(a, goneAt)
		}
	})
	if err != nil || w.anchors == r.entries {
		return nil, err
	}
	return w.thinnedFile(), nil
}

// oldIndexWriter writes a span index of version 3, with all anchors in one slot.
type oldIndexWriter struct {
	column, pages, index []byte
	anchors, staying     int
	pageAt, stepsAt      int // in pages, the last page and the last byte of steps
	last                 stitch.End
}

func (w *oldIndexWriter) add(a stitch.End, goneAt stitch.Thinning) {
	place := w.anchors % oldStepsInByte
	if place == 0 {
		w.stepsAt, w.pages = len(w.pages), append(w.pages, 0)
	}
	w.pages[w.stepsAt] |= byte(goneAt) << (oldStepBits * place)
	w.column, w.pages, w.last = stitch.AppendPrefix(w.column, a.Key.Prefix()), appendOldAnchor(w.pages, w.last, a), a
	if w.anchors, w.staying = w.anchors+1, w.staying+int(bit(goneAt == stitch.Unthinned)); w.anchors%oldPageAnchors == 0 {
		w.endPage()
	}
}

func (w *oldIndexWriter) endPage() {
	if w.pageAt < len(w.pages) {
		w.index, w.pageAt, w.last = reference(w.index, w.pages[w.pageAt:]), len(w.pages), stitch.End{}
	}
}

func (w *oldIndexWriter) thinnedFile() []byte {
	const thinned, firstPiece = 1, 0
	w.endPage()
	index := append(binary.AppendUvarint(reference(nil, w.column), uint64(w.staying)), thinned)
	if w.anchors > 0 {
		index = append(binary.AppendUvarint(append(index, firstPiece), uint64(w.anchors)), w.index...)
	}
	return slices.Concat(header(spanIndexFormat.As(3), index), index, w.column, w.pages)
}

// appendOldAnchor appends what readOldAnchor reads.
func appendOldAnchor(b []byte, last, a stitch.End) []byte {
	moved, long := a.Piece != last.Piece || a.Key.Tag() != last.Key.Tag() || byte(a.Check) != byte(last.Check), a.Stamp >= lowStamp
	b = binary.AppendUvarint(b, uint64(bit(moved))|uint64(a.Key>>tagBits)%(1<<middleBits)<<middleAt|
		uint64(bit(long))<<longAt|uint64(a.Stamp%lowStamp)<<stampAt|uint64(a.Node)<<nodeAt)
	if moved {
		b = binary.LittleEndian.AppendUint16(binary.AppendUvarint(b, uint64(a.Piece-last.Piece)), uint16(a.Key.Tag()))
	}
	if long {
		b = (a.Stamp / lowStamp).Append(b)
	}
	if b = binary.LittleEndian.AppendUint16(b, uint16(a.Check>>8)); moved {
		b = append(b, byte(a.Check))
	}
	return b
}
