package ledger

import (
	"context"
	"slices"

	"tracefold/internal/node/coord"
)

// HoldTurns keeps the owners on this node from taking any large step.
func (l *Ledger) HoldTurns() {
	for range cap(l.turns) {
		l.turns <- struct{}{}
	}
}

// JoinAll takes the steps of all regions' joins that are due.
func (l *Ledger) JoinAll(ctx context.Context) error {
	for {
		v, err := l.View(ctx)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(v.Regions, v.dueJoin)
		if i < 0 {
			return nil
		}
		if err := l.joinRegion(ctx, v, v.Regions[i], coord.Unchanged("no role", 0)); err != nil {
			return err
		}
	}
}
