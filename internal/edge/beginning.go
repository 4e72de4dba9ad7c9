package edge

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/span/record"
)

// storeBeginning comes before every append. In a new region it first stores an empty batch that is dated at the region's first log position.
//
// A region that loses etcd's data begins again at its oldest frame. The center may have heard of the region's first window by
// then, and calls that window lost if the oldest frame is of a later one.
func (e *Edge) storeBeginning(ctx context.Context, came time.Time) error {
	if e.begun.Load() {
		return nil
	}
	all := e.view.Current().Positions
	if len(all) > 0 && all[0].Seq == 1 && !slices.ContainsFunc(all, func(c *position.Position) bool { return len(c.Ranges) > 0 }) {
		if err := e.appendFrame(ctx, came, new(record.Batch), func() int64 { return all[0].Time }, func(int) {}); err != nil {
			return err
		}
	}
	e.begun.Store(true)
	return nil
}
