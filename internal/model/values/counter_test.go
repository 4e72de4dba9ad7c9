package values

import (
	"maps"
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

// The counter gives up early where it can, which must never be while the combinations are within the limit.
func TestCombinationsAreCountedUpToTheirLimit(t *testing.T) {
	c, random := new(counter), rand.New(rand.NewPCG(3, 4))
	for range 300 {
		n, table := 1+random.IntN(1<<random.IntN(13)), new(Table)
		cols, want := make([]cells, 1+random.IntN(5)), map[[5]uint32]uint32{}
		for j := range cols {
			cols[j], table.columns = cells{j, make([]uint32, n)}, append(table.columns, column{values: make([][]uint32, 2+random.IntN(1<<random.IntN(9)))})
		}
		for i := range n {
			var tuple [5]uint32
			for j, col := range cols {
				tuple[j] = uint32(random.IntN(len(table.columns[j].values)))
				col.values[i] = tuple[j]
			}
			want[tuple]++
		}
		for _, limit := range []int{len(want), len(want) - 1, len(want) / 2, n} {
			got := slices.Sorted(slices.Values(c.group(table, cols, 1<<len(cols)-1, limit).counts))
			if limit < len(want) && len(got) > 0 || limit >= len(want) && !slices.Equal(got, slices.Sorted(maps.Values(want))) {
				t.Fatalf("%d spans have %d combinations, of which %d may differ: got %d", n, len(want), limit, len(got))
			}
			c.room.Reset()
		}
	}
}
