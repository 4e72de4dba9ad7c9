package ledger

import (
	"context"
	"fmt"
	"time"

	"tracefold/internal/base/scratch"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
)

// PlantRollup stores a model's sums as a roll-up of a release up to 0ab53f81.
func (l *Ledger) PlantRollup(ctx context.Context, region string, start time.Time, length time.Duration, m *model.Model) error {
	r, err := l.region(ctx, region)
	if err != nil {
		return err
	}
	finish, _, err := sums.Begin(m, region, start, l.memory(ctx, region, start), new(scratch.File))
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

// DateJoins makes a region's joins pass for those of release c298602d.
func (l *Ledger) DateJoins(ctx context.Context, region string) error {
	r, err := l.region(ctx, region)
	if err != nil {
		return err
	}
	c := &change{region: region}
	for _, rec := range r.Records {
		old := *rec
		old.Progress = nil
		c.put(kindWindow, old.name, old)
	}
	_, err = l.commit(ctx, c)
	return err
}
