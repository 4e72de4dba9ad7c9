package stitch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/span"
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

func TestEveryFieldOfAnEndComesBack(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	var l Links
	for range 2000 {
		trace, at := TraceOf(span.TraceID{byte(rng.Uint32()), byte(rng.Uint32())}), rng.Int64()
		end := func(id uint64) End {
			checks := []Check{0, trace.Check(id), trace.AskingCheck(id)}
			return End{Key: KeyOf(trace.Hash, id), Check: checks[rng.IntN(3)], Piece: rng.Uint32() >> rng.IntN(20),
				Stamp: AnchorStamp(span.Kind(rng.IntN(6)), at+rng.Int64N(1<<(10+rng.IntN(35))))}
		}
		ids := [...]uint64{rng.Uint64(), rng.Uint64(), rng.Uint64(), rng.Uint64()}
		twin, fallback, answer := end(ids[1]), end(ids[2]), end(ids[3])
		twin.Node, fallback.Piece, fallback.Key, fallback.Check = Twin, twin.Piece, fallback.Key.Fallback(), trace.Check(ids[2])|Fallbacks
		answer.Node, answer.Top, answer.Unshared = rng.Uint32N(1<<16), TopEnd(1+rng.IntN(1<<16-1)), rng.IntN(2) == 0
		twin.Stamp, answer.Stamp = twin.Stamp.Detailed(at, rng.Uint64N(3)), answer.Stamp.Lasting(uint16(rng.IntN(5000))).Detailed(at, rng.Uint64())
		l.Fragments, l.Anchors = append(l.Fragments, end(ids[0]), twin, end(ids[2])), append(l.Anchors, fallback, answer)
	}
	got, err := Decode(l.Encode(nil), false, nil)
	if err != nil || !slices.Equal(got.Fragments, l.Fragments) || !slices.Equal(got.Anchors, l.Anchors) {
		t.Fatalf("the ends differ: %v", err)
	}
}

// W134. A region that is cut off must keep these, which took 14.4 bytes each in 1672ed94. Pieces that are alike are in order of time.
func TestTheKeysOfRootServersAreSmall(t *testing.T) {
	const roots, alike, minute = 6000, 100, 60e9
	rng := rand.New(rand.NewPCG(7, 8))
	var l Links
	for piece := range uint32(roots) {
		trace, id := TraceOf(span.TraceID{byte(piece), byte(piece >> 8)}), rng.Uint64()
		end := int64(piece%alike)*minute/alike + rng.Int64N(minute/alike)
		l.Anchors = append(l.Anchors, End{Key: KeyOf(trace.Hash, id), Check: trace.AskingCheck(id), Piece: piece,
			Stamp: AnchorStamp(span.KindServer, end).Detailed(end, uint64(1+piece/1000))})
	}
	if each := float64(len(l.Encode(nil))) / roots; each > 14.5 {
		t.Errorf("each takes %.2f bytes", each)
	}
}

func TestReorderedKeysAreThoseThatWerePackedInThatOrder(t *testing.T) {
	rng, trace := rand.New(rand.NewPCG(5, 6)), TraceOf(span.TraceID{1})
	var o Reorderer
	for n := 1; n < 70; n++ {
		var sent, want Keys
		sent.Reset(trace, n, 1e18)
		want.Reset(trace, n, 1e18)
		var places []uint32
		for i, place := range rng.Perm(n) {
			sent.Spans[i] = trace.SpanKey(rng.Uint64(), AnchorStamp(span.Kind(rng.IntN(6)), 1e18-rng.Int64N(1<<(20+rng.IntN(20)))), i%2 == 0)
			if sent.Spans[i].Outlasts = Thinning(rng.IntN(4)); i%3 == 0 {
				sent.Spans[i].stamp = sent.Spans[i].stamp.Lasting(uint16(i%2)).Detailed(1e18, uint64(i))
			}
			want.Spans[place], places = sent.Spans[i], append(places, uint32(place))
		}
		withTop, packed := n%3 > 0, sent.AppendWhole(nil)
		if !withTop {
			want.Spans[0] = SpanKey{}
		}
		if !slices.Equal(o.Reorder(packed, places, withTop), want.AppendWhole(nil)) {
			t.Errorf("the keys of %d spans differ", n)
		}
		for cut := range packed {
			if o.Reorder(packed[:cut], places, withTop) != nil {
				t.Fatalf("%d of %d bytes passed for the keys of %d spans", cut, len(packed), n)
			}
		}
	}
}
