package sums

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
)

func TestEndsAreFoundByKeyWhicheverListIsLonger(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	draw := func(n int) (keys []stitch.Key) {
		for range n {
			keys = append(keys, stitch.Key(random.IntN(3000)))
		}
		slices.Sort(keys)
		return keys
	}
	for _, sizes := range [][2]int{{0, 5}, {5, 0}, {2000, 2000}, {5000, 10}, {10, 5000}} {
		w, keys := new(endWriter), slices.Compact(draw(sizes[1]))
		var want []int
		for i, key := range draw(sizes[0]) {
			if w.add(&model.Boundary{Key: key}, 0); slices.Contains(keys, key) {
				want = append(want, i)
			}
		}
		if got := slices.Collect(packedEnds(w.keyed).with(keys)); !slices.Equal(got, want) {
			t.Errorf("%v: found %d ends of %d", sizes, len(got), len(want))
		}
	}
}
