package edge

import "sync"

// refusals counts the requests that a node has pushed back.
type refusals struct {
	mu  sync.Mutex
	all int64
	// all, as it was before any refusal under the log position numbered last, and under the one before it.
	last   uint64
	before [2]int64
}

// count adds n, given the last log position that the node has heard of. It returns all so far, and those that no log position is sure to
// have. A log position is heard some time after the leader asked for the count, so the refusals under the one before are among them.
func (r *refusals) count(n int64, position uint64) (all, uncut int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range min(position-min(position, r.last), 2) {
		r.before = [2]int64{r.all, r.before[0]}
	}
	r.last, r.all = max(r.last, position), r.all+n
	return r.all, r.all - r.before[1]
}

// Refused counts a request that was pushed back, which marks the window.
func (e *Edge) Refused() { e.countRefusals(1) }

func (e *Edge) countRefusals(n int64) (all, uncut int64) {
	return e.refusals.count(n, e.view.Current().Seq())
}
