package ledger

import (
	"context"
	"slices"
)

// AwaitJoins waits until no region has a step of its joins to take.
func (l *Ledger) AwaitJoins(ctx context.Context) error {
	v, err := l.View(ctx)
	for ; err == nil && slices.ContainsFunc(v.Regions, v.dueJoin); v, err = l.Cached(), ctx.Err() {
		select {
		case <-v.replaced:
		case <-ctx.Done():
		}
	}
	return err
}

// JoinsDue reports whether any region has a step of its joins to take.
func (v *View) JoinsDue() bool { return slices.ContainsFunc(v.Regions, v.dueJoin) }

// KeepInterval is the longest that an owner's job rests. In virtual time, each job has taken a step by then.
const KeepInterval = keepInterval
