package leader

import (
	"context"
	"errors"
	"log/slog"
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
		case stands && !stored: // it was issued anew, or its window is committed
			st.Assignments[i].Session, changed = "", true
		case !stands && stored && !live(t.Session):
			st.Assignments[i].Session, changed = position.FromCheckpoint, true
		}
	}
	return changed
}

// giveUpCheckpoints has live nodes replay the partitions for which checkpoints stand in.
func (l *leader) giveUpCheckpoints(ctx context.Context, snap *position.Snapshot, cause error) error {
	slog.Warn("The work of nodes that are gone will be done again", "error", cause)
	st := *snap.State
	reissue(&st, func(t position.Assignment) bool { return t.Session == position.FromCheckpoint })
	return errors.Join(errOutdated, l.write(ctx, snap, nil, []coord.Op{st.Put()}))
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
