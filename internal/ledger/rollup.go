package ledger

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tracefold/internal/coord"
	"tracefold/internal/store"
	"tracefold/internal/sums"
)

// rollupInput is the most bytes that one step of a roll-up reads.
const rollupInput = 128 << 20

// rollUp makes the most urgent roll-up of each region, and reports whether it made any.
func (l *Ledger) rollUp(ctx context.Context, fence coord.Cond) (made bool, err error) {
	for _, cached := range l.Cached().Regions {
		if cached.dueRollup() == nil {
			continue
		}
		r, viewErr := l.region(ctx, cached.Name)
		if viewErr != nil {
			return false, viewErr
		}
		if u := r.dueRollup(); u != nil {
			done, buildErr := l.buildRollup(ctx, r, u, fence)
			made, err = made || done, errors.Join(err, buildErr)
		}
	}
	return made, err
}

// dueRollup returns a roll-up that would save queries enough reads, or nil.
//
// Late spans keep adding pieces to a span that is rolled up. The older it is,
// the more of them it takes to redo it, so that senders with scattered clocks
// cannot make the center rewrite a whole day every few minutes.
func (r *Region) dueRollup() *Rollup {
	if r.Epoch == 0 {
		return nil
	}
	// The next model mostly has a few late spans, so wait for it.
	from, to := later(Floor(r.First, time.Hour), r.Horizon.Sums), r.Next.Add(-r.Length)
	for _, length := range slices.Backward(rollupLengths) {
		counts := map[int64]int{} // of the models that add to each span
		for _, rec := range r.Records {
			var last time.Time
			for share := range r.shares(rec, Ceil(from, length), Floor(to, length)) {
				if start := Floor(share.Window, length); !start.Equal(last) {
					last = start
					if old := r.rollups[rollupID{start.UnixNano(), length}]; old == nil || !rec.Start.Before(old.Through) {
						counts[start.UnixNano()]++
					}
				}
			}
		}
		for _, start := range slices.Backward(slices.Sorted(maps.Keys(counts))) {
			need := 2
			if old := r.rollups[rollupID{start, length}]; old != nil {
				need = max(8, int(r.Next.Sub(old.end())/r.Length/4))
			}
			if counts[start] >= need {
				return &Rollup{Start: time.Unix(0, start).UTC(), Length: length, Through: r.Next}
			}
		}
	}
	return nil
}

// buildRollup makes u from the pieces that a query would read, and swaps it in.
// Models applied meanwhile are past u.Through, so queries still add them.
func (l *Ledger) buildRollup(ctx context.Context, r *Region, u *Rollup, fence coord.Cond) (bool, error) {
	var sources []sums.Source
	var file sums.File
	pieces, bytes := r.pieces(u.Start, u.end(), 0, u.Through), 0
	for i, p := range pieces {
		data, err := l.files.Get(ctx, p.Sums.Name)
		if errors.Is(err, store.ErrLost) {
			return true, l.Repair(ctx, r.Name, p.Sums.Name)
		}
		if err != nil {
			return false, err
		}
		sources = append(sources, sums.Source{File: sums.File{Data: data, IndexBytes: p.Sums.IndexBytes, Callees: p.Sums.Callees, Callers: p.Sums.Callers}, Keep: p.Keep})
		if bytes += len(data); bytes > rollupInput || i == len(pieces)-1 {
			if file, err = sums.RollUp(sources, u.Start); err != nil {
				return false, err
			}
			sources, bytes = []sums.Source{{File: file, Keep: new(Piece).Keep}}, 0
		}
	}
	c := &change{region: r.Name, ops: make([]coord.Op, 1)}
	var err error
	if u.Sums, c.ops[0], err = l.stageFile(ctx, "rollup", r.Name, u.Start, file); err != nil {
		return false, err
	}
	// Expiry may have moved on meanwhile, which does no harm. A repair does.
	latest, err := l.region(ctx, r.Name)
	if err != nil || latest.Horizon.Repairs != r.Horizon.Repairs {
		return false, err
	}
	if old := latest.rollups[u.id()]; old != nil {
		c.deleteFile(old.Sums)
	}
	c.put(kindRollup, u.id().String(), u)
	return l.edit(ctx, latest, c, latest.Horizon, fence)
}
