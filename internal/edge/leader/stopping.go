package leader

import (
	"slices"
	"time"

	"tracefold/internal/edge/position"
)

// A node that is told to stop goes on for 7 to 24 s. A large region has others that have no shard, so it need not wait for the end.
// It gives such a node no new work, and has one of those replay its partitions at once, unless the window is about to be sealed.
// The node then stays for the seal, and leaves a checkpoint.

// HandOverBefore is the least time before a seal at which a stopping node's partitions are handed over.
const HandOverBefore = 12 * time.Second

// staying returns the workers without those that are stopping, if the region is large and the rest can have a tenure each. Otherwise it returns all.
func staying(st *position.State, workers []worker) []worker {
	rest := slices.DeleteFunc(slices.Clone(workers), func(w worker) bool { return w.stopping })
	if len(rest) <= wholeReplaysAbove || len(rest) < len(st.Assignments) {
		return workers
	}
	return rest
}

func hasSession(workers []worker, session string) bool {
	return slices.ContainsFunc(workers, func(w worker) bool { return w.session == session })
}

// StaysForSeal reports whether a stopping node should wait for the next seal, as a large region has left it its shard for that.
func StaysForSeal(s *position.Snapshot, schedule position.Schedule, node string) bool {
	if s.State == nil || len(s.State.Assignments) < tenuresFor(wholeReplaysAbove+1, 0) {
		return false
	}
	until := time.Duration(schedule.SealAt(s.State.Next) - s.Last().Time)
	return until > 0 && until < HandOverBefore && slices.ContainsFunc(s.State.Assignments, func(t position.Assignment) bool { return t.Node == node })
}
