package edge

import (
	"context"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/coord"
)

// duties is what a region needs an edge for, besides its stored files. It implements node.Role.
type duties struct {
	*segment.Node
	view *position.View
}

// Partitions counts those that are assigned to m.
func (d duties) Partitions(ctx context.Context, m coord.Member) (partitions int, _ error) {
	snap, err := d.view.Await(ctx, func(s *position.Snapshot) bool { return s.State != nil })
	if err != nil {
		return 0, err
	}
	for _, t := range snap.State.Assignments {
		if t.Node == m.Name {
			partitions += t.Partitions.Len()
		}
	}
	return partitions, nil
}
