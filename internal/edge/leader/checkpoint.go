package leader

import (
	"context"
	"slices"

	"tracefold/internal/edge/position"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// standIn marks each assignment whose node is gone, and which has left a checkpoint, so that the commit reads the
// checkpoint and nobody replays it. It reports whether st changed.
func standIn(st *position.State, snap *position.Snapshot, live func(session string) bool) (changed bool) {
	st.Assignments = slices.Clone(st.Assignments)
	for i, t := range st.Assignments {
		switch stored, stands := snap.Checkpoint(t.ID) != nil, t.Session == position.FromCheckpoint; {
		case stands && !stored: // it was issued anew or given up, or its window is committed
			st.Assignments[i].Session, changed = "", true
		case !stands && stored && !live(t.Session):
			st.Assignments[i].Session, changed = position.FromCheckpoint, true
		}
	}
	return changed
}

// dropCheckpoints deletes those of committed windows, with their files. What fails is left for the next call.
func (l *leader) dropCheckpoints(ctx context.Context) {
	snap := l.View.Current()
	var pieces [][]coord.Op
	for _, c := range snap.Checkpoints {
		if c.Window < snap.State.Next {
			pieces = append(pieces, []coord.Op{c.Delete(), store.DeleteOp(c.Name)})
		}
	}
	_, _ = coord.Split(ctx, l.Cluster, []coord.Cond{l.fence}, pieces)
}
