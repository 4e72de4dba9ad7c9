package leader

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tracefold/internal/edge/merge"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
)

// A bug could make a model that cannot be decoded. So its raw data is retained until the whole model has been decoded
// once. Usually the center does that. If the center is retainFor windows behind, the region's nodes share the work. See
// journal/commit-check.md.
const retainFor = 2

// checkAndRetain checks a new model. It returns the raw data of earlier windows that must still be retained, and whether
// this window's must be too.
func (l *leader) checkAndRetain(ctx context.Context, st *position.State, merges *merge.Merges, made *merge.Made, taken model.Totals, results []shard.Result) (earlier []position.Retained, holds bool, err error) {
	if earlier, err = l.stillRetained(ctx, st, merges); err != nil {
		return nil, false, err
	}
	resumed := slices.ContainsFunc(results, func(r shard.Result) bool { return len(r.Resumed) > 0 })
	depth := model.Whole // this check adds to the data's age
	if holds = taken != (model.Totals{}) && !resumed && (st.CountsOnly == nil || !st.CountsOnly.Whole) && l.leavesToCenter(st.Next); holds {
		depth = model.Shallow
	}
	return earlier, holds, merges.Check(ctx, made, taken, depth)
}

// leavesToCenter reports whether a window's segments may stay until the center has decoded its model. If the disks are
// short, the region usually decodes the model itself, to free them at once. But if commits are late already, that check
// would delay them further, and the disks would fill faster.
func (l *leader) leavesToCenter(window int64) bool {
	_, unconfirmed := l.Spool.Usage()
	late := l.Schedule.Seals(l.View.Current().Last().Time-int64(l.Schedule.Window/3), window)
	return !l.DiskShort() || late && unconfirmed < retainFor
}

// retained returns the raw data of the commit's model.
func (c *commit) retained() position.Retained {
	h := position.Retained{Window: c.window, Segments: map[segment.ID]position.UnreadRange{}}
	for _, k := range c.snap.Positions[:c.seal.Seq+1-c.snap.Positions[0].Seq] {
		for _, r := range k.Ranges {
			skipFrom(h.Segments, r.Segment, position.UnreadRange{From: r.From, Since: cmp.Or(r.Since, k.Since)})
		}
	}
	return h
}

func (l *leader) stillRetained(ctx context.Context, st *position.State, merges *merge.Merges) (retained []position.Retained, _ error) {
	silent := false
	for _, h := range st.Retained {
		it, _, err := l.Spool.Find(ctx, time.Unix(0, h.Window))
		if err != nil {
			return nil, err
		}
		if it == nil { // confirmed
			continue
		}
		if !h.Doubted && !silent && st.Next-h.Window >= retainFor*int64(l.Schedule.Window) {
			err := merges.Decode(ctx, it.Location(), it.Taken)
			if h.Doubted = errors.Is(err, merge.ErrBadWindow); h.Doubted {
				slog.Error("A spooled model cannot be decoded, so its raw data is kept", "window", it.Start, "error", err)
			} else if err == nil {
				continue
			}
			silent = !h.Doubted && !errors.Is(err, merge.ErrLost)
		}
		retained = append(retained, h)
	}
	return retained, nil
}

// Withdraw empties a spooled model that the center cannot decode, and has its raw data published again as late data.
// It fails if that is no longer held. Any node may call it, as it writes only over the State that it read.
func Withdraw(ctx context.Context, r Region, start time.Time) error {
	snap, err := r.View.Await(ctx, func(s *position.Snapshot) bool { return s.State != nil })
	if err != nil {
		return err
	}
	i := slices.IndexFunc(snap.State.Retained, func(h position.Retained) bool { return h.Window == start.UnixNano() })
	it, unchanged, err := r.Spool.Find(ctx, start)
	if i < 0 || it == nil {
		return cmp.Or(err, errors.New("its raw data is gone"))
	}
	empty, err := model.Finish(model.Config{Window: r.Schedule.Window}, r.Budget())
	if err != nil {
		return err
	}
	st, h := *snap.State, snap.State.Retained[i]
	st.Retained, st.Skipped = slices.Delete(slices.Clone(st.Retained), i, i+1), map[segment.ID]position.UnreadRange{}
	maps.Copy(st.Skipped, snap.State.Skipped)
	since := st.Next
	for id, skip := range h.Segments {
		skipFrom(st.Skipped, id, skip)
		since = min(since, skip.Since)
	}
	// The data takes a while to be published again. New assignments forget the fingerprints that they have in memory.
	st.CountsOnly = &position.CountsOnly{Window: r.Schedule.End(r.Schedule.Of(snap.Last().Time)), Whole: true}
	reissue(&st, func(position.Assignment) bool { return true })
	ops := append(it.Withdraw(empty, spool.Recount{Since: time.Unix(0, since).UTC(), Until: time.Unix(0, st.Next).UTC()}), st.Put())
	ops = append(ops, withdrawConsumed(snap, h.Window)...)
	for _, f := range snap.Fingerprints {
		if f.Window == h.Window {
			ops = append(ops, deletion(f)...)
		}
	}
	if ok, err := r.Cluster.Txn(ctx, []coord.Cond{snap.Unchanged(), unchanged}, ops...); !ok {
		return cmp.Or(err, errOutdated)
	}
	slog.Error("A model was withdrawn. Its spans will be counted again, with only counts and percentiles", "window", start)
	return nil
}
