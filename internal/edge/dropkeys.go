package edge

import (
	"context"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/position"
	"tracefold/internal/link"
)

// followDroppedKeys has intake drop the keys that other edges drop. The shipper would otherwise take them out of
// the model, along with every route and peer that they may have fed. Segments still vouch only for this node's own keys,
// so the shipper goes on checking each model, and a key that gets in before this node hears of it does not leave the region.
func (e *Edge) followDroppedKeys(ctx context.Context, g *errgroup.Group, door *intake.Server) {
	follow := func() { door.DropAlso(link.RegionDrops(e.env.Cluster, nil)) }
	follow()
	g.Go(func() error {
		for clock.Sleep(ctx, position.Every) {
			follow()
		}
		return nil
	})
}
