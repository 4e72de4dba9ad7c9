package sums

import (
	"iter"
	"maps"
	"slices"
	"time"

	"tracefold/internal/model/stitch"
)

// WindowsOfKeys returns, in order, the windows of the ends that have some keys, which are in order.
func (l *Ends) WindowsOfKeys(keys []stitch.Key) ([]time.Time, error) {
	return l.windows(l.keyed, l.keyed.with(keys))
}

// WindowsOfClaims is WindowsOfKeys for claims.
func (l *Ends) WindowsOfClaims(claims map[stitch.Claim]bool) ([]time.Time, error) {
	return l.windows(l.claimed, func(yield func(int) bool) {
		for i, c := range l.Claims {
			if claims[c] && !yield(i) {
				return
			}
		}
	})
}

func (l *Ends) windows(p packedEnds, some iter.Seq[int]) ([]time.Time, error) {
	windows := map[int64]time.Time{}
	for i := range some {
		e, err := l.end(p, i)
		if err != nil {
			return nil, err
		}
		windows[e.window] = time.UnixMilli(e.window).UTC()
	}
	return slices.SortedFunc(maps.Values(windows), time.Time.Compare), nil
}
