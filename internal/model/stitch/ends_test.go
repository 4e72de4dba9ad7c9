package stitch

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEndsComeBackAndAFosteredFragmentCostsNoKey(t *testing.T) {
	const traces = 5000
	rng := rand.New(rand.NewPCG(1, 2))
	var sizes []int
	for _, fostered := range []bool{false, true} {
		var l Links
		for piece := range uint32(traces) {
			trace, stamp := rng.Uint64(), Stamp(rng.IntN(dial))
			host, ward := End{Key: KeyOf(trace, 1), Piece: piece, Stamp: stamp}, End{Key: KeyOf(trace, 2), Piece: traces + piece/2, Stamp: 7}
			anchor := End{Key: KeyOf(trace, 3), Piece: piece, Node: piece % 3, Stamp: stamp}
			if fostered {
				anchor.Key = ward.Key.Fallback()
			}
			l.Fragments, l.Anchors = append(l.Fragments, host, ward), append(l.Anchors, anchor)
			if piece%50 == 0 { // siblings, and an anchor that came twice
				l.Fragments, l.Anchors = append(l.Fragments, End{Key: ward.Key, Piece: 3 * traces}), append(l.Anchors, End{Key: anchor.Key, Piece: 2})
			}
		}
		b := l.Encode(nil)
		got, err := Decode(b, false, nil)
		if err != nil || !slices.Equal(got.Fragments, l.Fragments) || !slices.Equal(got.Anchors, l.Anchors) {
			t.Fatalf("fostered %v: the ends differ: %v", fostered, err)
		}
		sizes = append(sizes, len(b))
	}
	if sizes[0]-sizes[1] < 4*traces {
		t.Errorf("%d bytes, and %d if they are fostered", sizes[0], sizes[1])
	}
}
