package dedup

import "time"

// FindSpan is AddTrace for one key, except that it records nothing.
func (x *Index) FindSpan(trace uint64, k Key, arrival time.Duration) Verdict {
	trace = max(trace, 1)
	if x.uncommitted(trace, k) {
		return Duplicate
	}
	return x.inHolders(x.holdersOf(k), trace, k, arrival)
}
