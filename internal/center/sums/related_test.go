package sums

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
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
		for _, list := range families(ends, atLeast) {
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

// With little memory, a step has many batches, and shares each among the cores. With much, it searches the other regions side by side.
func TestAStepFilesTheSameHoweverItIsDivided(t *testing.T) {
	const calls = 3000
	rng, start := rand.New(rand.NewPCG(7, 8)), time.Unix(1_800_000_000, 0)
	regions, callers, callees := []string{"", "east", "west"}, make([]listWriter, 3), new(listWriter)
	for i := range uint64(calls) {
		key, from, to := stitch.KeyOf(i, 1), fmt.Sprint("caller", rng.IntN(9)), fmt.Sprint("callee", rng.IntN(9))
		top := side{node: node{name: to}, window: start.UnixMilli(), Facts: model.Facts{Role: model.Top, Serving: call.Exposed}, exact: exactSide{counted: true},
			Span: call.Span{Kind: span.KindServer, Own: call.Own{Kind: span.KindServer}}}
		callees.add(entry{key: key, group: i << 32, side: callees.side(&top), bucket: uint16(900 + rng.IntN(50))}, nil)
		if i%10 == 0 {
			continue // its caller has not come
		}
		w, client := &callers[rng.IntN(3)], side{node: node{name: from}, window: start.UnixMilli(), target: node{name: "10.0.0.1", kind: ToHost}, varied: true,
			Facts: model.Facts{Role: model.Anchor, Open: true, Failed: i%7 == 0}, Span: call.Span{Kind: span.KindClient, Target: call.Request, To: "10.0.0.1"}}
		w.add(entry{key: key, group: (calls + i) << 32, side: w.side(&client), bucket: uint16(950 + rng.IntN(50))}, nil)
	}
	step := func(memory int64) (File, Orphans) {
		var parties []*Party
		for i, region := range regions {
			lists := [2][]byte{callers[i].finish()}
			if region == "" {
				lists[1] = callees.finish()
			}
			parties = append(parties, &Party{Region: region, Start: start, Came: start, Reach: stitch.Reach, Keep: everyWindow, Open: func() (b Boundaries, err error) {
				if b.Callers, err = openList(int64(len(lists[0])), InMemory(lists[0])); err == nil {
					b.Callees, err = openList(int64(len(lists[1])), InMemory(lists[1]))
				}
				return b, err
			}})
		}
		j, err := Join(parties, nil, memory)
		if err != nil {
			t.Fatal(err)
		}
		f, _, err := j.Finish(start, File{})
		if err != nil {
			t.Fatal(err)
		}
		return f, j.Orphans()[start.UnixMilli()]
	}
	want, orphans := step(4 << 30)
	if orphans.All != calls/10 || len(want.Data) < 10_000 {
		t.Fatalf("%d orphans, and %d bytes of changes", orphans.All, len(want.Data))
	}
	for _, memory := range []int64{40 << 10, 600 << 10} {
		if got, own := step(memory); !bytes.Equal(got.Data, want.Data) || own != orphans {
			t.Errorf("in %d bytes, a step files %d bytes and %+v, not %d and %+v", memory, len(got.Data), own, len(want.Data), orphans)
		}
	}
}
