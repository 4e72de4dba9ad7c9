package leader

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/position"
)

// A leader can keep its lease and yet get nothing done, for example on a hung disk. So one that makes no progress
// resigns. The cause may be one that no leader can mend, so each new leader tries for as long as all those before it
// together.
const (
	// stuckAfter is how long a leader may take over a round of publishing, or over its own part of a commit.
	stuckAfter = 40 * time.Second
	// outOfReach is how long data may be on live nodes that do not answer the leader.
	outOfReach = 20 * time.Second
	// deposeAfter leaves the next leader the time to make a log position before Silence.
	deposeAfter = Silence / 3
	// mostPatience is the longest that a leader tries, since work is also late after an outage.
	mostPatience = 3 * stuckAfter
)

// chore is the deadline of some work that only the leader does. It is safe for concurrent use.
type chore struct{ due atomic.Pointer[time.Time] }

// begin sets when the work must be done, unless it has begun already.
func (c *chore) begin(within time.Duration) { c.due.CompareAndSwap(nil, new(time.Now().Add(within))) }

func (c *chore) end() { c.due.Store(nil) }

func (c *chore) overdue() bool {
	due := c.due.Load()
	return due != nil && time.Now().After(*due)
}

// watch returns once ctx ends, or else says why another node should lead. It waits for nothing that the chores wait for.
func (l *leader) watch(ctx context.Context) error {
	for clock.Sleep(ctx, position.Every) {
		switch {
		case l.publishing.overdue():
			return fmt.Errorf("a round of cutting has taken over %s", stuckAfter)
		case l.committing.overdue():
			return fmt.Errorf("it has failed to commit a sealed window for over %s", stuckAfter)
		case l.quarantined.Load():
			return errors.New("its paths to other nodes are bad, and theirs to each other are not")
		}
	}
	return nil
}

// beginCommit starts the time for the leader's own part of committing the next window of snap: all but
// the first wait for the shards and the merge, which have limits of their own.
func (l *leader) beginCommit(snap *position.Snapshot) {
	sealed := l.Schedule.SealAt(snap.State.Next)
	earlier := time.Duration(snap.Last().Time-sealed) - time.Since(l.began) // how long the leaders before had
	l.committing.begin(min(max(stuckAfter, earlier), mostPatience))
}

// depose ends the term of any leader that makes no cuts, if this node has a bad path to it and sound ones to
// most. Such a leader may not get its resignation through to etcd, and yet keep its lease.
func (r Region) depose(ctx context.Context) {
	for clock.Sleep(ctx, position.Every) {
		holder, ok := r.Paths.leader()
		bad := r.Paths.Bad()
		if !ok || !slices.Contains(bad, holder.Session) || 2*len(bad) >= len(r.Cluster.Live()) || time.Since(r.View.Current().Heard) < deposeAfter {
			continue
		}
		if r.Cluster.Depose(ctx, Role, holder) {
			slog.Warn("Taking the lead from a node that makes no cuts, and to which the path is bad", "node", holder.Name)
			clock.Sleep(ctx, resignAfter) // the next has its time
		}
	}
}

// cutOff says why another node should lead, if data waits while live nodes do not answer this one.
// It lets a window that is sealed be committed first, so that commits go on even if no node reaches all.
func cutOff(obs observation, c *position.Position) error {
	waits := slices.ContainsFunc(c.UnknownLength, func(u position.UnknownLength) bool {
		age := time.Duration(c.Time - u.Since)
		return !u.Lost && age >= outOfReach && obs.leading >= max(outOfReach, min(age/2, mostPatience))
	})
	if st := obs.snap.State; !waits || obs.silent == 0 || st == nil || obs.schedule.Seals(c.Since, st.Next) {
		return nil
	}
	return fmt.Errorf("data waits, and %d live nodes do not answer it", obs.silent)
}
