package coord

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tracefold/internal/base/clock"
)

// tend keeps a node that has joined in line with the list, whoever changed it, and whatever cut that short.
func (n *node) tend(ctx context.Context) {
	failed := map[string]time.Time{} // when each node last failed to become a voter
	for clock.Sleep(ctx, beatEvery) {
		n.followList(ctx)
		if s := n.running(); s != nil && n.report().Leading && n.votes() {
			s.admitting.Lock()
			_, err := n.conform(ctx, s)
			if s.admitting.Unlock(); err == nil {
				n.grow(ctx, failed)
			}
		}
	}
}

// followList starts or stops this node's etcd, if the list and it disagree.
func (n *node) followList(ctx context.Context) {
	if s := n.running(); s != nil && !n.votes() && n.report().Phase == voting {
		select { // the others may need its vote to remove it
		case <-s.etcd.Server.StopNotify():
		case <-time.After(deadlockWait):
		case <-ctx.Done():
			return
		}
	}
	if !n.entering.TryLock() {
		return
	}
	defer n.entering.Unlock()
	n.mu.Lock()
	current := n.testified >= max(n.list().Bootstrap, 1)
	n.mu.Unlock()
	switch votes, runs := n.votes(), n.running() != nil; {
	case votes && !runs:
		_ = n.startOver("it has become a voter")
	case !votes && runs && !current:
		_ = n.startOver("the group has gone on without this voter")
	case !votes && current && exists(n.disk.etcdDir()):
		if err := n.retire(); err != nil {
			slog.Warn("cannot remove the etcd data of a former voter", "err", err)
		}
	}
}

// retire removes the etcd data of a member that is no voter. What it knew has been compared with the log: see testify.
func (n *node) retire() error {
	n.stopServer()
	n.mu.Lock()
	n.self.Phase, n.self.Trust, n.self.Log = stopped, useless, position{}
	n.mu.Unlock()
	err := n.disk.update(func(s *state) {
		s.Trust, s.Joining, s.earlierVoters = useless, false, earlierVoters{}
		s.Epoch, s.Bootstrap, s.Promised = 0, 0, 0
	})
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(n.disk.asideDir()), os.RemoveAll(filepath.Join(n.disk.dir, ballastFile)), os.RemoveAll(n.disk.etcdDir()))
}

// grow gives a group with one voter two more, once it has the nodes. Until then it depends on one disk.
// After a failure, the next call begins with another node.
func (n *node) grow(ctx context.Context, failed map[string]time.Time) {
	for range 2 {
		l := n.list()
		able := slices.DeleteFunc(n.cluster.Live(), func(m Member) bool {
			return m.Draining || l.has(m.Name) || slices.ContainsFunc(l.Former, func(f formerVoter) bool { return f.ID == m.ID })
		})
		if len(l.Voters) > 1 && !l.Growing || len(l.Voters)+len(able) < 3 {
			return
		}
		m := slices.MinFunc(able, func(a, b Member) int { return failed[a.Name].Compare(failed[b.Name]) })
		if err := n.cluster.addVoter(ctx, m.Name, true); err != nil {
			slog.Warn("a node could not become a voter; check that it and the voters reach each other's raft ports", "node", m.Name, "err", err)
			failed[m.Name] = time.Now()
			return
		}
	}
}
