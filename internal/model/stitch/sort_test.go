package stitch

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEndsAreSortedByKeyAndByPiece(t *testing.T) {
	for _, n := range []int{0, 1, 1000, 600_000} {
		r, ends := rand.New(rand.NewPCG(1, 2)), make([]End, n)
		for i := range ends {
			ends[i] = End{Key: Key(r.Uint64N(1 << KeyBits)), Piece: r.Uint32N(uint32(n)), Node: r.Uint32N(3)}
		}
		want := slices.SortedFunc(slices.Values(ends), func(a, b End) int { return cmp.Compare(a.Key, b.Key) })
		if SortByKey(ends); !slices.Equal(ends, want) {
			t.Errorf("%d ends are not in order of key", n)
		}
		slices.SortFunc(want, func(a, b End) int {
			return cmp.Or(cmp.Compare(a.Piece, b.Piece), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Key, b.Key))
		})
		if !slices.Equal((&Links{Fragments: ends}).SortByPiece().Fragments, want) {
			t.Errorf("%d ends are not in order of piece, node and key", n)
		}
	}
}
