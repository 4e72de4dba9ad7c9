package attrs

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A list of tallies is counts by rising column. Each is a varint of twice the
// columns skipped, plus one if a varint of the count follows; otherwise the count is 1.

// eachTally calls fn with a list's tallies. Damaged bytes end the list.
func eachTally(b []byte, fn func(column, n uint32)) {
	for column := uint32(0); len(b) > 0; column++ {
		head, n := uint64(b[0]), uint64(1)
		size := 1
		if head >= 0x80 {
			if head, size = binary.Uvarint(b); size <= 0 {
				return
			}
		}
		if b = b[size:]; head&1 != 0 {
			if n, size = binary.Uvarint(b); size <= 0 {
				return
			}
			b = b[size:]
		}
		column += uint32(head >> 1)
		fn(column, uint32(n))
	}
}

// grid is a list of tallies for each row.
type grid struct {
	lists []byte
	ends  []uint32
}

func (g *grid) row(r int) []byte {
	switch {
	case r >= len(g.ends):
		return nil
	case r == 0:
		return g.lists[:g.ends[0]]
	}
	return g.lists[g.ends[r-1]:g.ends[r]]
}

func (g *grid) bytes() int { return cap(g.lists) + 4*cap(g.ends) }

// hit is one to add to a row and a column.
type hit struct{ row, column uint32 }

// adder adds hits to grids. It sorts them by row, so that it counts in one small array.
type adder struct {
	start, columns, counts []uint32
	used                   []uint64 // a bit for each column that has a count
	lists                  []byte
}

func zeroed[T any](s []T, n int) []T {
	s = slices.Grow(s[:0], n)[:n]
	clear(s)
	return s
}

// add adds hits to a grid that is to have the given size.
func (a *adder) add(g *grid, hits []hit, rows, columns int) {
	start := zeroed(a.start, rows+2)
	for _, h := range hits {
		start[h.row+2]++
	}
	for r := 2; r < len(start); r++ {
		start[r] += start[r-1]
	}
	sorted := slices.Grow(a.columns[:0], len(hits))[:len(hits)]
	for _, h := range hits {
		sorted[start[h.row+1]] = h.column
		start[h.row+1]++
	}
	a.start, a.columns = start, sorted
	a.counts, a.used = zeroed(a.counts, columns), zeroed(a.used, columns/64+1)
	lists, ends := a.lists[:0], make([]uint32, rows)
	for r := range ends {
		if fresh := sorted[start[r]:start[r+1]]; len(fresh) == 0 {
			lists = append(lists, g.row(r)...)
		} else {
			lists = a.appendSum(lists, g.row(r), fresh)
		}
		ends[r] = uint32(len(lists))
	}
	a.lists, g.lists, g.ends = lists, slices.Clone(lists), ends
}

// appendSum appends a list of tallies, with one more for each of columns.
func (a *adder) appendSum(dst, list []byte, columns []uint32) []byte {
	counts, used := a.counts, a.used
	eachTally(list, func(column, n uint32) {
		counts[column] = n
		used[column/64] |= 1 << (column % 64)
	})
	for _, column := range columns {
		counts[column]++
		used[column/64] |= 1 << (column % 64)
	}
	next := 0
	for i, word := range used {
		for ; word != 0; word &= word - 1 {
			column := 64*i + bits.TrailingZeros64(word)
			head, n := uint64(column-next)<<1, counts[column]
			switch {
			case head|uint64(n) < 0x80: // without a branch on n, which cannot be predicted
				several := (1 - n) >> 31
				dst = append(dst, byte(head)|byte(several), byte(n))
				dst = dst[:len(dst)-1+int(several)]
			case n == 1:
				dst = binary.AppendUvarint(dst, head)
			default:
				dst = binary.AppendUvarint(binary.AppendUvarint(dst, head|1), uint64(n))
			}
			counts[column], next = 0, column+1
		}
		used[i] = 0
	}
	return dst
}
