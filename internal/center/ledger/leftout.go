package ledger

import (
	"slices"
	"time"

	"tracefold/internal/base/clock"
)

// A reader that adds up what each delivery Brought has to learn when a model that it has added ceases to count, or
// when one that it passed over begins to. It keeps a LeftOut for that.

// LeftOut has, by the hash of a model's entry, the windows for which its data does not count, in Unix nanoseconds.
type LeftOut map[string][]int64

// LeftOut returns that of the data which came due in [first, end). Data is due once both its model and its window have been delivered.
func (r *Region) LeftOut(first, end time.Time) LeftOut {
	all := LeftOut{}
	r.dueShares(first, end, func(rec *Record, window time.Time) {
		if !r.Adds(rec, window) {
			all[rec.Hash] = append(all[rec.Hash], window.UnixNano())
		}
	})
	return all
}

// Rejudged returns what has ceased to count, and what has begun to, since an earlier view had was as its LeftOut of the same range.
func (r *Region) Rejudged(was LeftOut, first, end time.Time) (ceased, begun []Piece) {
	r.dueShares(first, end, func(rec *Record, window time.Time) {
		counted, counts := !slices.Contains(was[rec.Hash], window.UnixNano()), r.Adds(rec, window)
		if counted == counts {
			return
		}
		list := &ceased
		if counts {
			list = &begun
		}
		if n := len(*list); n == 0 || (*list)[n-1].Record != rec {
			*list = append(*list, Piece{Sums: rec.Sums, Record: rec})
		}
		last := &(*list)[len(*list)-1]
		last.windows = append(last.windows, window)
	})
	return ceased, begun
}

// dueShares calls fn for each window of each model, if that came due in [first, end). Folded windows can no longer change.
func (r *Region) dueShares(first, end time.Time, fn func(rec *Record, window time.Time)) {
	for _, rec := range r.models {
		if rec.Sums.Name == "" || rec.Merged != nil || !rec.delivered().Before(end) {
			continue
		}
		from := clock.Later(r.Horizon.Sums, r.Horizon.Folded)
		if rec.delivered().Before(first) {
			from = clock.Later(from, first)
		}
		for share := range rec.Shares(from, end) {
			fn(rec, share.Window)
		}
	}
}
