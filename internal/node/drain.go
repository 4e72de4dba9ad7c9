package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"tracefold/internal/base/clock"
)

// WatchDrains says when this node is drained, and removes the members that have left, until ctx ends. role is nil at the center.
//
// A leaving member is removed only once it has stopped and has no duties. So one that was killed
// half way stays a member, and is waited for, until the others have made its copies again.
func (e Env) WatchDrains(ctx context.Context, role Role) {
	if role != nil {
		e.custody.role = role
		close(e.custody.hasRole)
	}
	for told := false; clock.Sleep(ctx, time.Second); {
		self := e.Cluster.Self()
		told = told && self.Draining
		for _, m := range e.Cluster.Known() {
			hasLeft := m.Leaving && m.Session == "" && !m.Voter
			if watched := hasLeft || m.ID == self.ID && m.Draining && !told; !watched {
				continue
			}
			switch d, err := e.custody.drainDuties(ctx, m.Name); {
			case err != nil || d != Duties{}:
			case m.ID == self.ID:
				slog.Info("This node is drained, and may be stopped for good")
				told = true
			case e.Cluster.Release(ctx, m) == nil: // or else another node was first
				slog.Info("A drained node has left the group", "node", m.Name)
			}
		}
	}
}

// drainDuties returns what the group still needs a draining member for.
func (c *custody) drainDuties(ctx context.Context, name string) (Duties, error) {
	m, d, err := c.duties(ctx, name, c.drain)
	if err != nil {
		return d, err
	}
	if !m.Draining {
		return d, fmt.Errorf("the group has no draining node %q", name)
	}
	if err = awaitClosed(ctx, c.hasRole); err == nil && c.role != nil {
		d.Partitions, err = c.role.Partitions(ctx, m)
	}
	return d, err
}

// forget forgets a member, unless data would go with it. It waits for the others to close that member's segments.
func (c *custody) forget(ctx context.Context, name string) error {
	for began := time.Now(); ; {
		err := c.tryForget(ctx, name)
		if !errors.Is(err, errClosing) || time.Since(began) > closeWithin || !clock.Sleep(ctx, reviewEvery) {
			return err
		}
	}
}

// closeWithin is well within the command's own limit.
const closeWithin = 20 * time.Second

var errClosing = errors.New("the other nodes have yet to copy the last data that it acknowledged; repeat this command")

func (c *custody) tryForget(ctx context.Context, name string) error {
	unchanged, err := c.Cluster.SameMembers(ctx) // or two members could each be forgotten for the other's copies
	if err != nil {
		return err
	}
	const advice = "Start it, and stop it only once `tracefold drain %[1]s` says that it may go. If its disk is gone for good, run `tracefold forget --accept-loss %[1]s`"
	switch _, d, err := c.duties(ctx, name, loss); {
	case err != nil:
		return err
	case d.Closing:
		return fmt.Errorf("%s is not forgotten, as %w", name, errClosing)
	case d.Unproven:
		return fmt.Errorf("the node that has the only other copy of some of %s's files has yet to read them all; repeat this command", name)
	case d.Files > 0:
		return fmt.Errorf("%[1]s has data that no other node has, in %[2]d files. "+advice, name, d.Files)
	case d.Unlisted:
		return fmt.Errorf("%[1]s has not told the group what it holds, so it may have data that no other node has. "+advice, name)
	}
	return c.Cluster.Forget(ctx, name, unchanged...)
}
