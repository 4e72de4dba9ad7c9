package ledger

import (
	"context"
	"fmt"
	"time"

	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
)

// PlantRollup stores a model's sums as a roll-up of a release up to 732badbd.
func (l *Ledger) PlantRollup(ctx context.Context, region string, start time.Time, length time.Duration, m *model.Model) error {
	r, err := l.region(ctx, region)
	if err != nil {
		return err
	}
	finish, _, err := sums.Begin(m, region, start, l.learn(ctx))
	if err != nil {
		return err
	}
	file, op, err := l.stageFile(ctx, "rollup", region, start, finish())
	if err != nil {
		return err
	}
	c := &change{region, []coord.Op{op}}
	c.put(kindRollup, fmt.Sprintf("%020d-%d-false", start.UnixNano(), length), map[string]any{"Start": start, "Length": length, "Through": r.Next, "Sums": file})
	_, err = l.edit(ctx, r, c, r.Horizon)
	return err
}

// Unused returns how many of a region's files wait to be deleted.
func (r *Region) Unused() int { return len(r.unused) }
