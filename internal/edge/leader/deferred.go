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

// updateDeferred brings the list of files of deferred records up to date. It takes out of each file the partitions that
// this model has counted, and adds the files that this window has made. It returns the times of arrival of the records in
// files that are lost.
func (c *commit) updateDeferred() (lost []int64) {
	c.state.Deferred = slices.Clone(c.state.Deferred)
	for i, r := range c.results {
		for j := range c.state.Deferred {
			f := &c.state.Deferred[j]
			switch since := slices.Min(f.Arrivals); {
			case slices.Contains(r.Resumed, f.Name):
				c.counted(since)
			case slices.Contains(r.Lost, f.Name):
				lost = append(lost, since)
			default:
				continue
			}
			f.Partitions = f.Partitions.Without(c.snap.State.Assignments[i].Partitions)
		}
		if r.Deferred != nil {
			f := *r.Deferred
			f.Dropped, f.Window, f.Coverage = droppedAtIntake(c.snap), c.window, c.added.Coverage
			c.state.Deferred, c.deferredOps = append(c.state.Deferred, f), append(c.deferredOps, r.StoredDeferred.Op())
		}
	}
	c.state.Deferred = slices.DeleteFunc(c.state.Deferred, func(f position.Deferred) bool {
		if !f.Partitions.Empty() || !coord.Fits(c.deferredOps) { // the rest stay listed until a later commit
			return false
		}
		c.deferredOps = append(c.deferredOps, store.DeleteOp(f.Name))
		return true
	})
	return lost
}

// leaveInSegments is for a window whose deferred records do not fit on the disks. It has the shards make the window
// again, and leave those records in their segments. All shards must do so, since a segment that one leaves unread is read
// again by all.
func (l *leader) leaveInSegments(ctx context.Context, snap *position.Snapshot, cause error) error {
	slog.Warn("Records whose fingerprints are away will stay in their segments", "error", cause)
	st := *snap.State
	st.NoRoom = true
	reissue(&st, func(position.Assignment) bool { return true })
	return errors.Join(errOutdated, l.write(ctx, snap, nil, []coord.Op{st.Put()}))
}
