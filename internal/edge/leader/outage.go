package leader

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

const (
	// An outage of at least longOutage windows is committed without the shards, mostIdle windows at a time.
	longOutage = 32
	mostIdle   = coord.BatchOps / 2
)

// idleWindows returns the next windows to commit, if they lie in a long outage. Their models are empty, since all earlier
// log positions are committed and later ones go into later models. It leaves out the windows that are too old for any
// late span. So an outage of any length costs at most a day of windows.
func idleWindows(schedule position.Schedule, snap *position.Snapshot) (windows []int64) {
	back, next := snap.Positions[0], snap.State.Next
	end := schedule.Of(back.Time - int64(schedule.Grace))
	if end-next < longOutage*int64(schedule.Window) && !maySealAgain(back) {
		return nil
	}
	lastEarly, firstLate := back.Since+int64(span.MaxEarly), schedule.Of(back.Time-int64(span.MaxLate))
	for ; next < end && len(windows) < mostIdle; next = schedule.End(next) {
		if next > lastEarly {
			next = max(next, firstLate)
		}
		windows = append(windows, next)
	}
	return windows
}

// maySealAgain reports whether the center may already have models for the windows between c and the log position before
// it. That is so if c is the region's first, or if it has a segment that was begun in between, under voters whose etcd
// data was given up. The center does not apply a second model of a window as usual, so later windows' spans must stay out
// of it.
func maySealAgain(c *position.Position) bool {
	return c.Seq == 1 || slices.ContainsFunc(c.Ranges, func(r position.Range) bool { return r.Since > c.Since })
}

// commitIdle commits empty models. Every tenure is issued anew, since its worker is still at the first window.
func (l *leader) commitIdle(ctx context.Context, snap *position.Snapshot, windows []int64) error {
	empty, err := model.Finish(model.Config{Window: l.Schedule.Window}, l.Budget())
	if err != nil {
		return err
	}
	st := *snap.State
	st.Next, st.CountsOnly, st.NoRoom = l.Schedule.End(windows[len(windows)-1]), nil, false
	st.Interrupted, st.OnlyOnce = false, false
	if snap.Positions[0].Seq == 1 {
		chain, err := l.Spool.Chain(ctx)
		if err != nil {
			return err
		}
		if spooled := chain.End(); !chain.Begun() && spooled.After(time.Unix(0, windows[0])) { // those have their models
			st.Next, windows = l.Schedule.End(l.Schedule.Of(spooled.UnixNano()-1)), nil
		}
	}
	reissue(&st, func(position.Assignment) bool { return true })
	unproven, err := coord.Unproven(ctx, l.Cluster)
	if err != nil {
		return err
	}
	back := snap.Positions[0] // all that it holds is still unread
	unread := time.Unix(0, slices.Min(append(waits(&st, back, unproven), back.Since)))
	staged := idleEntries(l.Schedule, windows, empty, unread)
	from, to := time.Unix(0, snap.State.Next).UTC(), time.Unix(0, st.Next).UTC()
	ops, err := l.Spool.Stage(ctx, staged...)
	if err != nil {
		return err
	}
	if err := l.write(ctx, snap, nil, append(ops, st.Put())); err != nil {
		return err
	}
	slog.Info("Committed the empty windows of an outage", "from", from, "to", to)
	l.awaitChange(ctx, snap)
	return ctx.Err()
}

// idleEntries gives each window its own mark. After a restore the center has the first few already, and drops them.
func idleEntries(schedule position.Schedule, windows []int64, empty []byte, unread time.Time) []spool.Window {
	staged := make([]spool.Window, len(windows))
	for i, w := range windows {
		down := spool.Note{Reason: downFor(schedule.Window), From: time.Unix(0, w).UTC(), To: time.Unix(0, schedule.End(w)).UTC()}
		staged[i] = spool.Window{Start: down.From, Model: empty, Marks: spool.Marks{Notes: []spool.Note{down}, Unread: unread}, MaySkip: true}
	}
	return staged
}

func downFor(d time.Duration) string {
	return fmt.Sprintf(spool.Down+" for %.0f s", max(d.Seconds(), 1))
}
