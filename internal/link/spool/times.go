package spool

import (
	"cmp"
	"slices"
)

// mostTimes bounds Times. Beyond it the nearest ranges are joined.
const mostTimes = 32

// Times is ranges of Unix seconds in rising order, each with its first and last. It may have seconds that were never added.
type Times [][2]int64

// With returns the times of both. The others may be in any order.
func (ts Times) With(others Times) (all Times) {
	for _, r := range slices.SortedFunc(slices.Values(slices.Concat(ts, others)), func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) }) {
		if n := len(all); n > 0 && r[0] <= all[n-1][1]+1 {
			all[n-1][1] = max(all[n-1][1], r[1])
			continue
		}
		if all = append(all, r); len(all) > mostTimes {
			nearest := 1
			for i := 2; i < len(all); i++ {
				if all[i][0]-all[i-1][1] < all[nearest][0]-all[nearest-1][1] {
					nearest = i
				}
			}
			all[nearest-1][1] = all[nearest][1]
			all = slices.Delete(all, nearest, nearest+1)
		}
	}
	return all
}

// Overlaps reports whether some second is in both.
func (ts Times) Overlaps(others Times) bool {
	return slices.ContainsFunc(ts, func(a [2]int64) bool {
		return slices.ContainsFunc(others, func(b [2]int64) bool { return a[0] <= b[1] && b[0] <= a[1] })
	})
}
