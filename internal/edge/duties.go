package edge

import (
	"context"

	"tracefold/internal/edge/position"
	"tracefold/internal/node"
	"tracefold/internal/node/coord"
)

// duties counts what the region still needs a draining edge for, besides its stored files.
func (e *Edge) duties(ctx context.Context, m coord.Member, staying int) (d node.Duties, _ error) {
	snap, err := e.view.Await(ctx, func(s *position.Snapshot) bool { return s.State != nil })
	if err != nil {
		return d, err
	}
	for _, t := range snap.State.Assignments {
		if t.Node == m.Name {
			d.Partitions += t.Partitions.Len()
		}
	}
	d.Segments, err = e.segments.Needs(ctx, m.ID, staying)
	return d, err
}
