package leader

import (
	"context"
	"log/slog"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/position"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

// A model may not fit in the spool, although push-back leaves room for the open windows and the plan coarsens it. Exact
// counts are never given up, and their size is known only after the merge. The commit then waits. Meanwhile the window's
// data stays in its segments, whose room was reserved before it was acknowledged.

// noRoomInSpool is why the region pushes back meanwhile.
const noRoomInSpool = "the spool is full, as the counts of the next window do not fit until the center takes models"

// awaitRoom returns nil if a window fits the spool now. Otherwise it waits until it does, and has the window made again for the room that there is then.
func (l *leader) awaitRoom(ctx context.Context, start int64, w spool.Window) error {
	if w.Taken == (model.Totals{}) { // a window without data counts for nothing
		l.noRoom.Store(false)
		return nil
	}
	needed := int64(len(w.Model)) + spool.EntryCost
	fits := func() bool {
		used, _ := l.Spool.Usage()
		// A model that is larger than the whole bound could never go, unless it may pass through while the center answers.
		return used+needed <= l.SpoolLimit() || used == 0 && l.centerAnswers(ctx)
	}
	if fits() {
		l.noRoom.Store(false)
		return nil
	}
	slog.Warn("A window waits for room in the spool", "window", time.Unix(0, start).UTC(), "bytes", needed)
	l.noRoom.Store(true)
	l.committing.end() // another leader would do no better
	l.endMerge(ctx)
	for !fits() && ctx.Err() == nil {
		clock.Sleep(ctx, position.Every)
	}
	return errWait
}

// centerAnswers waits for the center's next answer to the shipper, and reports whether it came. The last one may be from before the link failed.
func (l *leader) centerAnswers(ctx context.Context) bool {
	for asked := time.Now(); ; {
		switch heard := l.centerHeard.Load(); {
		case heard != nil && heard.After(asked):
			return true
		case heard == nil || heard.IsZero() || !clock.Sleep(ctx, position.Every/4):
			return false
		}
	}
}

// pushback says why the spool has no room for more data, or returns "".
func (l *leader) pushback() string {
	if l.noRoom.Load() {
		return noRoomInSpool
	}
	return l.SpoolFull()
}
