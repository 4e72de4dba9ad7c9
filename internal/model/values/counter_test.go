package values

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPairsAreCountedAsAnyCombinations(t *testing.T) {
	c, random := new(counter), rand.New(rand.NewPCG(1, 2))
	for range 500 {
		n, bounds := 1+random.IntN(300), [2]int{1 << random.IntN(14), 1 + random.IntN(16)}
		columns := [][]uint32{make([]uint32, n), make([]uint32, n)}
		for i := range n {
			columns[0][i], columns[1][i] = uint32(random.IntN(bounds[0])), uint32(random.IntN(bounds[1]))
		}
		limit := 1 + random.IntN(n)
		got, want := c.pairs(columns[0], columns[1], bounds[0], bounds[1], limit), c.distinct(columns, limit)
		if !slices.Equal(got.counts, want.counts) || !slices.Equal(got.firsts, want.firsts) {
			t.Fatalf("%d pairs below %v, of which %d may differ: got %v, want %v", n, bounds, limit, got, want)
		}
		c.room.Reset()
	}
}
