package stitch

import "tracefold/internal/base/codec"

// Thinning says which keys a span index does without. A region gives those up before it would refuse data for lack of room.
type Thinning uint8

// The steps of thinning.
const (
	Unthinned  Thinning = iota
	NoSpares            // those of spans that neither call nor consume anything
	NoAnswered          // those of calls that were answered in their own piece too, and of consumers
	Thinnest            // and those of root servers that may have the id of a client elsewhere, whose loss no fragment would show
)

// GoneAt returns the step that takes the key out of its span index. It is past Thinnest if none does.
func (s SpanKey) GoneAt() Thinning { return max(s.Outlasts, NoSpares*Thinning(bit(s.Caller()))) + 1 }

// Thin leaves out the keys that go at a step or before it, but for those of the Spans that are wanted, which stay for good.
// The keys that are left and not wanted lose their stamps' details. It returns the last step that took any.
func (k *Keys) Thin(step Thinning, wanted func(i int) bool) (took Thinning) {
	n, places := 0, k.Places[:0]
	for i, s := range k.Spans {
		switch {
		case s.word == 0:
			continue
		case wanted(i):
			s.Outlasts = Thinnest
		case s.GoneAt() > step:
			s.stamp = s.stamp.Plain()
		default:
			took = max(took, s.GoneAt())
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
		if end += int(stampBytes[form]); form >= signedStamp && end <= len(stamps) && Thinning(stamps[end-1]>>(shortStepAt%8)) == Thinnest {
			staying, hasPlaces = staying+1, staying < i && n&flatFlag == 0
		}
	}
	return ofPiece*min(staying, 1) + staying*(ofSpan+int(bit(hasPlaces)))
}
