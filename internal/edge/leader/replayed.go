package leader

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/coord"
)

// keepReplayedApart tells the shards of any more position.Replayed data before a commit. It returns errOutdated if that changes the State.
func (l *leader) keepReplayedApart(ctx context.Context, snap *position.Snapshot) error {
	all, more := replayed(l.Schedule, snap, l.Segments.OfThisEpoch)
	if !more {
		return nil
	}
	st := *snap.State
	st.Replayed = all
	reissue(&st, func(position.Assignment) bool { return true })
	return errors.Join(errOutdated, l.write(ctx, snap, nil, []coord.Op{st.Put()}))
}

// replayed returns the State's Replayed with the recovered segments of snap that coverage may not speak for, and whether that is more than the shards know of.
// Cuts from before a break cannot say that their segments are recovered, so current tells those of the present epoch.
func replayed(schedule position.Schedule, snap *position.Snapshot, current func(segment.ID) bool) (all position.Replayed, more bool) {
	all = snap.State.Replayed
	writers := slices.Clone(all.Writers)
	for _, c := range snap.Positions {
		for _, r := range c.Ranges {
			uncovered := r.Recovered && !snap.State.Waits(c, r) && (snap.Answer == nil || cmp.Or(r.Since, c.Since) < snap.Answer.Since)
			// A range goes into the first window that its cut leaves unsealed, at the latest, unless it was begun after that one.
			if before := schedule.End(schedule.Of(max(c.Time-int64(schedule.Grace), cmp.Or(r.Since, c.Since)))); uncovered && before > snap.State.Next {
				all.Before, writers = max(all.Before, before), append(writers, r.Writer)
			} else if !current(r.Segment) {
				writers = append(writers, r.Writer)
			}
		}
	}
	if slices.Sort(writers); all.Before > snap.State.Next {
		all.Writers = slices.Compact(writers)
	}
	return all, all.Before > snap.State.Replayed.Before || len(all.Writers) > len(snap.State.Replayed.Writers)
}
