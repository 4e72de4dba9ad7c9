package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

const (
	dutiesPath = "/node/duties"
	leavePath  = "/node/leave"
)

// Duties is what a group still needs a draining member for. The member is drained when there are none.
type Duties struct{ Partitions, Segments, Files int }

func (d Duties) String() string {
	return fmt.Sprintf("%d partitions, %d segments and %d stored files", d.Partitions, d.Segments, d.Files)
}

// DutyCounter counts the duties that only one role has. staying is how many members are not draining.
type DutyCounter func(ctx context.Context, m coord.Member, staying int) (Duties, error)

// WatchDrains tells commands how far a member has drained, and removes the members that have left, until ctx ends. ofRole may be nil.
//
// A leaving member is removed only once it has stopped and has no duties. So one that was killed
// half way stays a member, and is waited for, until the others have made its copies again.
func (e Env) WatchDrains(ctx context.Context, ofRole DutyCounter) {
	peer.HandleJSON(e.Peer, dutiesPath, func(ctx context.Context, name string) (Duties, error) { return e.duties(ctx, name, ofRole) })
	peer.HandleJSON(e.Peer, leavePath, func(ctx context.Context, name string) (struct{}, error) {
		return struct{}{}, e.Cluster.SetLeaving(ctx, name)
	})
	for told := false; clock.Sleep(ctx, time.Second); {
		self := e.Cluster.Self()
		told = told && self.Draining
		for _, m := range e.Cluster.Known() {
			hasLeft := m.Leaving && m.Session == "" && !m.Voter
			if watched := hasLeft || m.ID == self.ID && m.Draining && !told; !watched {
				continue
			}
			switch d, err := e.duties(ctx, m.Name, ofRole); {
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

func (e Env) duties(ctx context.Context, name string, ofRole DutyCounter) (d Duties, err error) {
	members, err := e.Cluster.Members(ctx)
	if err != nil {
		return d, err
	}
	i := slices.IndexFunc(members, func(m coord.Member) bool { return m.Name == name })
	if i < 0 || !members[i].Draining {
		return d, fmt.Errorf("the group has no draining node %q", name)
	}
	m := members[i]
	staying := len(slices.DeleteFunc(members, func(m coord.Member) bool { return m.Draining }))
	if staying == 0 {
		return d, errors.New("every node of the group is draining, so none can take over")
	}
	if ofRole != nil {
		d, err = ofRole(ctx, m, staying)
	}
	if err == nil {
		d.Files, err = e.Store.Needs(ctx, m.ID, staying)
	}
	if err == nil && d == (Duties{}) { // a record of a copy is no proof of it
		if d.Files, err = e.dependents(ctx, name, true); errors.Is(err, errUnproven) && d.Files > 0 {
			err = nil
		}
	}
	return d, err
}

// Leave drains a member, which the group then removes once it has stopped.
func (r Remote) Leave(ctx context.Context, name string) error {
	_, err := peer.CallJSON[string, struct{}](ctx, r.Peer, r.addr, leavePath, name)
	return err
}

// Duties returns what the group still needs a draining member for.
func (r Remote) Duties(ctx context.Context, name string) (Duties, error) {
	return peer.CallJSON[string, Duties](ctx, r.Peer, r.addr, dutiesPath, name)
}
