package stitch

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
)

// Thinning says which keys a span index does without. A region gives those up before it would refuse data for lack of room.
type Thinning uint8

// The steps of thinning.
const (
	Unthinned  Thinning = iota
	NoSpares            // those of spans that are not known to call anything
	NoAnswered          // those of calls that were answered in their own piece too
	Thinnest            // and those of the tops that are a SharingRoot
)

// GoneAt returns the step that takes one of the Spans out of its span index, or Unthinned if none does.
func (k *Keys) GoneAt(i int) Thinning {
	switch s := k.Spans[i]; {
	case s.Stays:
		return Unthinned
	case k.SharingRoot && k.place(i) == 0:
		return Thinnest
	case s.Caller():
		return NoAnswered
	}
	return NoSpares
}

// Thin leaves out the keys that go at a step or before it, but for those of the Spans that are wanted, which stay for good.
// The keys that are left and not wanted lose their stamps' details. It returns the last step that took any.
func (k *Keys) Thin(step Thinning, wanted func(i int) bool) (took Thinning) {
	n, places := 0, k.Places[:0]
	for i, s := range k.Spans {
		switch {
		case s.word == 0:
			continue
		case wanted(i):
			s.Stays = true
		case s.Stays || k.GoneAt(i) > step:
			s.stamp = s.stamp.Plain()
		default:
			took = max(took, k.GoneAt(i))
			continue
		}
		k.Spans[n], places, n = s, append(places, k.place(i)), n+1
	}
	if k.Spans, k.Places = k.Spans[:n], places; k.Flat || n > 0 && places[n-1] == uint32(n-1) {
		k.Places = places[:0]
	}
	return took
}

// ThinnestBytes is about what a piece takes in a span index after all thinning.
func (p Packed) ThinnestBytes() int {
	const ofPiece, ofSpan = PrefixBytes + 6, 12
	r := codec.NewReader(p[min(PrefixBytes, len(p)):])
	n := r.Uvarint()
	spans := int(min(n>>pieceFlags, uint64(len(p))))
	r.Take(4 + 2*int(n&flatFlag))
	for i := 0; n&placesFlag != 0 && i < spans; i++ {
		r.Uvarint()
	}
	words, stamps, end, staying, hasPlaces := r.Take(8*spans), r.Peek(), 0, 0, false
	for i := range len(words) / 8 {
		form := words[8*i] % stampForms
		if end += int(stampBytes[form]); form < signedStamp || end > len(stamps) {
			continue
		}
		stays := stamps[end-1]&(shortStays>>24) != 0
		if form == wholeStamp {
			stays = Stamp(binary.LittleEndian.Uint64(stamps[end-8:]))&wholeStays != 0
		}
		if stays {
			staying, hasPlaces = staying+1, staying < i && n&flatFlag == 0
		}
	}
	return ofPiece*min(staying, 1) + staying*(ofSpan+int(bit(hasPlaces)))
}
