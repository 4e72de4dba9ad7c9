package dedup

import (
	"slices"
	"time"
)

// FindSpan is AddTrace for one key, except that it records nothing.
func (x *Index) FindSpan(trace uint64, k Key, arrival time.Duration) Verdict {
	trace = max(trace, 1)
	if slices.ContainsFunc(x.sets, func(s *set) bool { return s.recall(trace) && s.has(k) }) {
		return Duplicate
	}
	return x.inFiles(x.holdersOf(k), trace, k, arrival)
}
