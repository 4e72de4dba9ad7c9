package sums

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/model/stitch"
)

func TestEndsThatShareAKeyOrAGroupAreSettledTogether(t *testing.T) {
	rng, parties := rand.New(rand.NewPCG(1, 2)), []*Party{{order: 0}, {order: 1}}
	for _, atLeast := range []int{1, 7, 1000} {
		var ends []*end
		for i := range 600 {
			ends = append(ends, &end{side: new(side), party: parties[rng.IntN(2)], group: rng.Uint64N(400), key: stitch.Key(rng.IntN(900)), at: uint32(i)})
		}
		slices.SortFunc(ends, compareEnds)
		var all []*end
		lists, ofKey, ofGroup := 0, map[stitch.Key]int{}, map[groupID]int{}
		for list := range families(ends, atLeast) {
			lists, all = lists+1, append(all, list...)
			if !slices.IsSortedFunc(list, compareEnds) || len(list) < atLeast && len(all) < len(ends) {
				t.Errorf("at least %d: list %d has %d ends, or they are out of order", atLeast, lists, len(list))
			}
			for _, e := range list {
				if key, group := ofKey[e.key], ofGroup[e.id()]; key != 0 && key != lists || group != 0 && group != lists {
					t.Fatalf("at least %d: an end of list %d has relatives in lists %d and %d", atLeast, lists, key, group)
				}
				ofKey[e.key], ofGroup[e.id()] = lists, lists
			}
		}
		if slices.SortFunc(all, compareEnds); !slices.Equal(all, ends) {
			t.Errorf("at least %d: the lists have %d of %d ends, or some twice", atLeast, len(all), len(ends))
		}
		if atLeast < 10 && lists < 30 {
			t.Errorf("at least %d: only %d lists", atLeast, lists)
		}
	}
}
