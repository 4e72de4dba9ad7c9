package attrs

import (
	"math"

	"tracefold/internal/base/reuse"
)

// tally is a count in a row and a column of a grid.
type tally struct{ row, column, n uint32 }

// grid is tallies. Once settled they are by rising row, and no place has two.
type grid []tally

// split returns each row of a settled grid.
func (g grid) split(rows int) []grid {
	all := make([]grid, rows)
	for from, to := 0, 0; from < len(g); from = to {
		for to < len(g) && g[to].row == g[from].row {
			to++
		}
		all[g[from].row] = g[from:to]
	}
	return all
}

// counter adds up tallies one row at a time, so that it counts in one small
// array. Its memory is reused.
type counter struct {
	counts             []uint32 // by column; zeros between rows
	used               []uint32 // the columns that have a count
	nUsed              int
	starts, spanStarts []uint32
	sorted             grid
	ordered            []row
	listed             []uint32 // for any list that is being made
}

// sortInto sorts items by a small key, and returns where the items of each key start.
func sortInto[T any](dst, items []T, starts []uint32, keys int, key func(*T) uint32) []uint32 {
	starts = reuse.Zeroed(starts, keys+2)
	for i := range items {
		starts[key(&items[i])+2]++
	}
	for k := 2; k < len(starts); k++ {
		starts[k] += starts[k-1]
	}
	for i := range items {
		at := &starts[key(&items[i])+1]
		dst[*at] = items[i]
		*at++
	}
	return starts
}

// settle returns g settled, with what more adds to each row, in g's memory. more may be nil.
func (c *counter) settle(g grid, rows, columns int, more func(row uint32)) grid {
	c.sorted = reuse.Resize(c.sorted, len(g))
	c.starts = sortInto(c.sorted, g, c.starts, rows, func(t *tally) uint32 { return t.row })
	c.counts, c.used = reuse.Resize(c.counts, columns), reuse.Resize(c.used, columns+1)
	g = g[:0]
	for r := range uint32(rows) {
		for _, t := range c.sorted[c.starts[r]:c.starts[r+1]] {
			c.add(t.column, t.n)
		}
		if more != nil {
			more(r)
		}
		for _, column := range c.used[:c.nUsed] {
			g = append(g, tally{r, column, c.counts[column]})
			c.counts[column] = 0
		}
		c.nUsed = 0
	}
	return g
}

func (c *counter) add(column, n uint32) {
	c.used[c.nUsed] = column
	c.nUsed += bit(c.counts[column] == 0)
	c.counts[column] = uint32(min(uint64(c.counts[column])+uint64(n), math.MaxInt32)) // a damaged count must not wrap to 0
}

// addHits adds one for each value of some spans.
func (c *counter) addHits(spans []row, hits []uint32) {
	counts, used, n := c.counts, c.used, c.nUsed
	if 16*len(spans) < len(counts) {
		for _, r := range spans {
			for _, v := range hits[r.from:r.to] {
				used[n] = v
				n += bit(counts[v] == 0)
				counts[v]++
			}
		}
		c.nUsed = n
		return
	}
	// With many spans it is quicker to see afterwards which columns are used.
	for _, r := range spans {
		for _, v := range hits[r.from:r.to] {
			counts[v]++
		}
	}
	n = 0
	for v, count := range counts {
		used[n] = uint32(v)
		n += bit(count != 0)
	}
	c.nUsed = n
}

// count moves some of the rows' spans into the grids, and settles those.
func (s *sum) count(spans []row) {
	s.sortSpans(spans, len(s.bundles), func(r *row) uint32 { return r.bundle })
	of := func(r uint32) []row { return s.ordered[s.spanStarts[r]:s.spanStarts[r+1]] }
	addHits := func(r uint32) { s.addHits(of(r), s.hits) }
	s.byBundle = s.settle(s.byBundle, len(s.bundles), len(s.values), addHits)
	s.bundleCells = s.settle(s.bundleCells, len(s.bundles), numCells, func(bundle uint32) {
		for _, r := range of(bundle) {
			s.add(uint32(r.cell), 1)
		}
	})
	s.sortSpans(spans, numCells, func(r *row) uint32 { return uint32(r.cell) })
	s.byCell = s.settle(s.byCell, numCells, len(s.values), addHits)
}

func (c *counter) sortSpans(spans []row, keys int, key func(*row) uint32) {
	c.ordered = reuse.Resize(c.ordered, len(spans))
	c.spanStarts = sortInto(c.ordered, spans, c.spanStarts, keys, key)
}

// sample returns at most 1.5 times n of the rows, and passes on the others unless
// rest is nil. Beside an even sample it takes the first rows of each bundle, so
// that rare keys find rules too.
func (s *sum) sample(n int, rest *[]row) (sample []row) {
	taken, extra := make([]uint8, len(s.bundles)), 0
	step, wait := len(s.rows)/n+1, 0
	for _, r := range s.rows {
		rare := taken[r.bundle] < 2 && extra < n/2
		if rare {
			taken[r.bundle]++
			extra++
		}
		if wait--; rare || wait < 0 {
			sample = append(sample, r)
			wait = step - 1
		} else if rest != nil {
			*rest = append(*rest, r)
		}
	}
	return sample
}

// countMost counts all rows but a few, in which the merge may look for rules.
func (s *sum) countMost() {
	rest := s.rows[:0]
	sample := s.sample(maxRows/3, &rest)
	s.count(rest)
	s.rows = s.rows[:0]
	hits := s.hits[:0]
	for _, r := range sample {
		from := len(hits)
		hits = append(hits, s.hits[r.from:r.to]...)
		s.rows = append(s.rows, row{r.bundle, uint32(from), uint32(len(hits)), r.cell})
	}
	s.hits = hits
}
