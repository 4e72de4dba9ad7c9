package sums

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/model/stitch"
)

func TestEndsAreFoundByKeyWhicheverListIsLonger(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	draw := func(n int) (keys []stitch.Key) {
		for range n {
			keys = append(keys, stitch.Key(stitch.Mix(random.Uint64N(1500))>>4^random.Uint64N(2)))
		}
		slices.Sort(keys)
		return keys
	}
	for _, sizes := range [][2]int{{0, 5}, {5, 0}, {2000, 2000}, {5000, 10}, {50_000, 5}, {10, 5000}} {
		w, keys := new(listWriter), draw(sizes[1])
		var want []string
		for i, key := range draw(sizes[0]) {
			s := side{node: node{name: fmt.Sprint(strings.Repeat("long", i%100), i)}}
			if w.add(entry{key: key, group: uint64(i), side: w.side(&s)}, nil); slices.Contains(keys, key) {
				want = append(want, s.name)
			}
		}
		file, read := w.finish(), int64(0)
		l, err := openList(int64(len(file)), func(offset, n int64) ([]byte, error) { read += n; return file[offset : offset+n], nil })
		if err != nil {
			t.Fatal(err)
		}
		ends, err := l.withKeys(keys)
		if err != nil || !slices.EqualFunc(ends, want, func(e end, name string) bool { return e.name == name }) {
			t.Errorf("%v: found %d ends of %d: %v", sizes, len(ends), len(want), err)
		}
		if sizes[0] > 1000*sizes[1] && sizes[1] > 0 && read > int64(len(file)/10) {
			t.Errorf("%v: read %d of %d bytes", sizes, read, len(file))
		}
	}
}

// cutsOf opens the two lists of a model.
func cutsOf(callees, callers []byte) (c Boundaries, err error) {
	if c.Callees, err = OpenEnds(int64(len(callees)), InMemory(callees), true, start); err == nil {
		c.Callers, err = OpenEnds(int64(len(callers)), InMemory(callers), false, start)
	}
	return c, err
}
