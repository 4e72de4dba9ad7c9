package leader

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"tracefold/internal/edge/cut"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// updateAside takes out of each file of records that were set aside the partitions that this
// model has counted, and adds the window's own files. It returns the arrivals of those that are lost.
func (c *commit) updateAside() (lost []int64) {
	c.state.Aside = slices.Clone(c.state.Aside)
	for i, r := range c.results {
		for j := range c.state.Aside {
			f := &c.state.Aside[j]
			switch since := slices.Min(f.Arrivals); {
			case slices.Contains(r.Resumed, f.Name):
				c.counted(since)
			case slices.Contains(r.Lost, f.Name):
				lost = append(lost, since)
			default:
				continue
			}
			f.Partitions = f.Partitions.Without(c.snap.State.Tenures[i].Partitions)
		}
		if r.Aside != nil {
			f := *r.Aside
			f.Dropped = droppedAtIntake(c.snap)
			c.state.Aside, c.asideOps = append(c.state.Aside, f), append(c.asideOps, r.StoredAside.Op())
		}
	}
	c.state.Aside = slices.DeleteFunc(c.state.Aside, func(f cut.Aside) bool {
		if !f.Partitions.Empty() || !coord.Fits(c.asideOps) { // the rest stay listed until a later commit
			return false
		}
		c.asideOps = append(c.asideOps, store.DeleteOp(f.Name))
		return true
	})
	return lost
}

// leaveInSegments has the shards make the next window again, with no files of records set aside.
// That goes for all of them, as a segment that one leaves is read again by all.
func (l *leader) leaveInSegments(ctx context.Context, snap *cut.Snapshot, cause error) error {
	slog.Warn("Records whose fingerprints are away will stay in their segments", "error", cause)
	st := *snap.State
	st.NoRoom = true
	reissue(&st, func(cut.Tenure) bool { return true })
	return errors.Join(errOutdated, l.write(ctx, snap, nil, []coord.Op{st.Put()}))
}
