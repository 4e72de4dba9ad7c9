package ledger

import (
	"context"
	"time"

	"tracefold/internal/center/sums"
	"tracefold/internal/model"
)

// PlantRollup puts a model's sums in the place of a region's roll-up. Like one of an earlier release, they list their keys only in the index.
func (l *Ledger) PlantRollup(ctx context.Context, region string, start time.Time, length time.Duration, m *model.Model) error {
	r, err := l.region(ctx, region)
	if err != nil {
		return err
	}
	finish, _, err := sums.Begin(m, region, start, l.learn(ctx))
	if err != nil {
		return err
	}
	_, err = l.swapIn(ctx, r, &Rollup{Start: start, Length: length, Through: r.Next}, finish(), r.sameHead())
	return err
}
