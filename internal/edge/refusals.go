package edge

import (
	"errors"
	"sync"
	"sync/atomic"

	"tracefold/internal/edge/intake"
)

// refusals counts the requests that a node has pushed back.
type refusals struct {
	mu  sync.Mutex
	all int64
	// all, as it was before any refusal under the cut numbered last, and under the one before it.
	last   uint64
	before [2]int64

	cause atomic.Value // of the latest, as a string; see leader.Report
}

// count adds n, given the last cut that the node has heard of. It returns all so far, and those that no cut is sure to
// have. A cut is heard some time after the leader asked for the count, so the refusals under the one before are among them.
func (r *refusals) count(n int64, cut uint64) (all, uncut int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range min(cut-min(cut, r.last), 2) {
		r.before = [2]int64{r.all, r.before[0]}
	}
	r.last, r.all = max(r.last, cut), r.all+n
	return r.all, r.all - r.before[1]
}

// Refused counts a request that was pushed back, which marks the window.
func (e *Edge) Refused() { e.refusedFor(nil) }

// refusedFor is Refused, and keeps the cause if the mark would otherwise blame the node's memory or disk.
func (e *Edge) refusedFor(err error) {
	regionWide, _ := errors.AsType[intake.RegionWide](err) // which may have ended by the cut that counts this refusal
	cause := string(regionWide)
	switch {
	case errors.Is(err, errBackfill):
		cause = "a backfill of spans that are over 15 minutes late, or 15 windows, was paced"
	case errors.Is(err, errRoutePending):
		cause = "some profiles had to wait for the first commits after an upgrade"
	case errors.Is(err, errDigestsAway), errors.Is(err, errRouteAway):
		cause = "the nodes that know whether an old request was counted could not be reached"
	}
	e.refusals.cause.Store(cause)
	e.countRefusals(1)
}

func (e *Edge) countRefusals(n int64) (all, uncut int64) {
	return e.refusals.count(n, e.view.Current().Seq())
}
