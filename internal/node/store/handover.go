package store

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/node/coord"
)

// handOverStall is how long a handOver waits without progress. Some orphans are of no further use, and never get a name.
const handOverStall = 2 * awaitFor

// handOver follows the files of a node whose group has replaced its only voter, and so lost every record.
// The new voter cannot know that they exist, so it is this node that is not ready until they have their names and copies.
type handOver struct {
	files map[uint64]bool // those that it had at its start
	steps int             // the most names and second copies that those have had
	until time.Time
}

// beginHandOver returns nil unless this node has to hand its files over.
func (s *Store) beginHandOver() *handOver {
	voters := slices.DeleteFunc(s.cluster.Known(), func(m coord.Member) bool { return !m.Voter })
	if s.cluster.Self().Voter || len(voters) > 1 {
		return nil
	}
	h := &handOver{files: map[uint64]bool{}, until: time.Now().Add(handOverStall)}
	for _, id := range s.copies.ids() {
		h.files[id] = true
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.copies.filling || 2*len(s.orphans) > len(h.files) { // an ordinary restart finds a few whose names were deleted meanwhile
		return h
	}
	return nil
}

// allowForAbsence begins the wait anew unless the voter answers, as nothing is named without it.
func (h *handOver) allowForAbsence(ctx context.Context, cluster *coord.Cluster) {
	ctx, cancel := context.WithTimeout(ctx, healthEvery)
	defer cancel()
	if _, err := cluster.Members(ctx); err != nil {
		h.until = time.Now().Add(handOverStall)
	}
}

// left returns how many files are yet to be handed over, or 0 if that has stalled. The caller holds s.mu.
func (h *handOver) left(s *Store, g group) (left int) {
	for _, o := range s.orphans {
		if o.Name != foreign {
			left++
		}
	}
	steps := 0
	for _, r := range s.records {
		if !h.files[r.ID] {
			continue
		}
		if steps++; g.census(r).live < min(g.want, syncedCopies) {
			left++
		} else {
			steps++
		}
	}
	if steps > h.steps {
		h.steps, h.until = steps, time.Now().Add(handOverStall)
	}
	if time.Now().After(h.until) {
		return 0
	}
	return left
}
