package leader

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/merge"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// A bug could make a model that cannot be decoded. So its raw data is retained until the whole model has been decoded
// once. Usually the center does that. If the center is retainFor windows behind, the region's nodes share the work. See
// journal/commit-check.md.
const retainFor = 2

// readSpooled is how long a commit waits for an earlier model. If its holders are silent, the next commit tries again.
const readSpooled = 5 * time.Second

// checkAndHold checks a new model, and returns what its commit must hold: of earlier
// windows, and whether of this one. It holds nothing that it cannot use.
func (l *leader) checkAndHold(ctx context.Context, snap *position.Snapshot, merges *merge.Merges, w spool.Window, results []shard.Result) (earlier []position.Retained, holds bool, err error) {
	if earlier, err = l.stillRetained(ctx, snap, merges); err != nil {
		return nil, false, err
	}
	st := snap.State
	depth := model.Whole // this check adds to the data's age
	if holds = w.Taken != (model.Totals{}) && !resumed(results) && (st.CountsOnly == nil || !st.CountsOnly.Whole) && l.leavesToCenter(st.Next); holds {
		depth = model.Shallow
	}
	return earlier, holds, merges.Check(ctx, w.Model, w.Taken, depth)
}

func resumed(results []shard.Result) bool {
	return slices.ContainsFunc(results, func(r shard.Result) bool { return len(r.Resumed) > 0 })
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
	h.Coverage, h.Contested, h.Resumed = c.added.Coverage, c.contested, resumed(c.results)
	for _, k := range c.snap.Positions[:c.seal.Seq+1-c.snap.Positions[0].Seq] {
		for _, r := range k.Ranges {
			skipFrom(h.Segments, r.Segment, position.UnreadRange{From: r.From, Since: cmp.Or(r.Since, k.Since)})
		}
	}
	return h
}

func (l *leader) stillRetained(ctx context.Context, snap *position.Snapshot, merges *merge.Merges) (held []position.Retained, _ error) {
	st, silent := snap.State, false
	for _, h := range st.Retained {
		if h.Contested && !snap.Judged(h.Window) && !l.DiskShort() {
			held = append(held, h)
			continue
		}
		it, _, err := l.Spool.Find(ctx, time.Unix(0, h.Window))
		if err != nil {
			return nil, err
		}
		if it == nil { // confirmed
			continue
		}
		if !h.Doubted && !silent && st.Next-h.Window >= retainFor*int64(l.Schedule.Window) {
			reading, cancel := context.WithTimeout(ctx, readSpooled)
			file, err := l.Spool.Model(reading, it)
			if cancel(); err == nil {
				err = merges.Check(ctx, file, it.Taken, model.Whole)
			}
			if h.Doubted = errors.Is(err, merge.ErrBadWindow); h.Doubted {
				slog.Error("A spooled model cannot be decoded, so its raw data is kept", "window", it.Start, "error", err)
			} else if err == nil {
				continue
			}
			silent = !h.Doubted && !errors.Is(err, store.ErrLost)
		}
		held = append(held, h)
	}
	return held, nil
}

// Withdraw empties a spooled model that the center cannot decode, and has its raw data cut again as late data.
// It fails if that is no longer held. Any node may call it, as it writes only over the State that it read.
func Withdraw(ctx context.Context, r Region, start time.Time) error {
	return r.withdraw(ctx, start, false)
}

// Remake is Withdraw for a model of which no copy is left. It also fails if a part of the raw data is on no live node, as the model may yet turn up whole.
func Remake(ctx context.Context, r Region, start time.Time) error {
	for {
		if err := r.withdraw(ctx, start, true); !errors.Is(err, errOutdated) || !clock.Sleep(ctx, position.Every) {
			return err
		}
	}
}

// atHand fails unless each of some segments has a live holder.
func (r Region) atHand(ctx context.Context, segments map[segment.ID]position.UnreadRange) error {
	for id := range segments {
		holders, err := r.Segments.Holders(ctx, id)
		if !slices.ContainsFunc(r.Cluster.Live(), func(m coord.Member) bool { return slices.Contains(holders, m.ID) }) {
			return cmp.Or(err, errors.New("some of its raw data is on no live node"))
		}
	}
	return nil
}

// readAgain has a model's raw data cut again, and returns the earliest that it can have arrived. The tenures must be reissued.
func readAgain(st *position.State, h position.Retained) (since int64) {
	st.Retained = slices.DeleteFunc(slices.Clone(st.Retained), func(other position.Retained) bool { return other.Window == h.Window })
	skips := map[segment.ID]position.UnreadRange{}
	maps.Copy(skips, st.Skipped)
	st.Skipped, since = skips, st.Next
	for id, skip := range h.Segments {
		skipFrom(st.Skipped, id, skip)
		since = min(since, skip.Since)
	}
	return since
}

func (r Region) withdraw(ctx context.Context, start time.Time, lost bool) error {
	snap, err := r.View.Await(ctx, func(s *position.Snapshot) bool { return s.State != nil })
	if err != nil {
		return err
	}
	i := slices.IndexFunc(snap.State.Retained, func(h position.Retained) bool { return h.Window == start.UnixNano() })
	it, unchanged, err := r.Spool.Find(ctx, start)
	if i < 0 || it == nil || snap.State.Retained[i].Resumed {
		return cmp.Or(err, errors.New("its raw data is gone"))
	}
	empty, err := model.Finish(model.Config{Window: r.Schedule.Window}, r.Budget())
	if err != nil {
		return err
	}
	st, h := *snap.State, snap.State.Retained[i]
	since := readAgain(&st, h)
	st.Contested = max(st.Contested, snap.Last().Time) // the center may have counted the model after all
	// The data takes a while to be cut again. New tenures forget the fingerprints that they have in memory.
	if !lost {
		st.CountsOnly = &position.CountsOnly{Window: r.Schedule.End(r.Schedule.Of(snap.Last().Time)), Whole: true}
	} else if err := r.atHand(ctx, h.Segments); err != nil {
		return err
	}
	reissue(&st, func(position.Assignment) bool { return true })
	ops := append(it.Withdraw(empty, spool.Recount{Since: time.Unix(0, since).UTC(), Until: time.Unix(0, st.Next).UTC()}), st.Put())
	for _, r := range snap.Consumed {
		if r.ID == h.Coverage || r.Legacy() && r.Window >= h.Window { // those also have what they passed over
			ops = append(ops, r.Voided())
		}
	}
	for _, f := range snap.Fingerprints {
		if f.Window == h.Window {
			ops = append(ops, deletion(f)...)
		}
	}
	if ok, err := r.Cluster.Txn(ctx, []coord.Cond{snap.Unchanged(), unchanged}, ops...); !ok {
		return cmp.Or(err, errOutdated)
	}
	slog.Error("A model was withdrawn. Its spans will be counted again", "window", start, "only_counts_and_percentiles", !lost)
	return nil
}
