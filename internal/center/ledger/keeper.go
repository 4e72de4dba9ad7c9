package ledger

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
)

const (
	keepInterval = 10 * time.Second
	// giveWayAfter is how long a step may keep failing before another node tries. The fault may be this one's, such as its network.
	giveWayAfter = 30 * time.Second
)

// keep runs on the node that holds the keeper's role. To give way it lets each step finish, or a slow one might never.
func (l *Ledger) keep(ctx context.Context, fence coord.Cond) {
	var jobs sync.WaitGroup
	term, giveWay := context.WithCancel(ctx)
	defer giveWay()
	defer jobs.Wait()
	// A step reports whether there may be more to do at once.
	steps := map[string]func(context.Context, coord.Cond) (more bool, err error){
		"roll up sums": l.rollUp(false), "roll up profiles": l.rollUp(true), "look for dropped keys": l.searchUnlisted,
		"expire windows": l.expire, "deal with lost files": l.findLosses, "join cut calls": l.join,
		"note what rules have seen": l.saveSightings, "merge old records": l.merge, "drop old parts of joins": l.dropOldParts,
	}
	for name, step := range steps {
		jobs.Go(func() {
			for worked := time.Now(); term.Err() == nil; {
				rev := l.Cached().rev
				more, err := step(ctx, fence)
				if err != nil && ctx.Err() == nil {
					slog.Warn("cannot "+name, "err", err)
				}
				if err == nil {
					worked = time.Now()
				} else if term.Err() == nil && time.Since(worked) >= giveWayAfter && len(l.cluster.Live()) > 1 {
					slog.Warn("The keeper makes no progress, and gives way to another node", "cannot", name)
					giveWay()
				}
				if err != nil || !more || !l.movedPast(term, rev) {
					l.rest(term, rev)
				}
			}
		})
	}
}

// movedPast reports whether the ledger has changed since rev. A step that changed nothing would do the same again at once.
func (l *Ledger) movedPast(ctx context.Context, rev int64) bool {
	v, err := l.View(ctx)
	return err == nil && v.rev > rev
}

// rest waits a moment, and then until the ledger has moved past rev, up to keepInterval.
func (l *Ledger) rest(ctx context.Context, rev int64) {
	ctx, cancel := context.WithTimeout(ctx, keepInterval)
	defer cancel()
	clock.Sleep(ctx, keepInterval/10)
	for v := l.Cached(); v.rev == rev && ctx.Err() == nil; v = l.Cached() {
		select {
		case <-v.replaced:
		case <-ctx.Done():
		}
	}
}
