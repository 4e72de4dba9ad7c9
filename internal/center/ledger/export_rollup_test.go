package ledger

import (
	"context"
	"time"

	"tracefold/internal/base/scratch"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
)

// PlantRollup puts a model's sums in the place of a region's roll-up. Like one of an earlier release, they list their keys only in the index.
func (l *Ledger) PlantRollup(ctx context.Context, region string, start time.Time, length time.Duration, m *model.Model) error {
	r, err := l.region(ctx, region)
	if err != nil {
		return err
	}
	finish, _, err := sums.Begin(m, region, start, l.memory(ctx, region, start), new(scratch.File))
	if err != nil {
		return err
	}
	_, err = l.swapIn(ctx, r, &Rollup{Start: start, Length: length, Through: r.Next}, finish(), r.sameHead())
	return err
}

// DateRollups makes a region's roll-ups pass for those of release 732badbd.
func (l *Ledger) DateRollups(ctx context.Context, region string) error {
	r, err := l.region(ctx, region)
	if err != nil {
		return err
	}
	c := &change{region: region}
	for id, u := range r.rollups {
		old := *u
		old.WithLost = false
		c.put(kindRollup, id.String(), old)
	}
	_, err = l.edit(ctx, r, c, r.Horizon)
	return err
}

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
