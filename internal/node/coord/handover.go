package coord

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"tracefold/internal/base/clock"
)

// stuckAfter is how long etcd's leader may apply nothing of what is committed.
const stuckAfter = 3 * time.Second

// handOverIfStuck passes etcd's lead on whenever this member has stopped applying its log, as
// on a full or hung disk. Raft's heartbeats go on then, so nobody would call an election.
func (s *server) handOverIfStuck(ctx context.Context) {
	etcd := s.etcd.Server
	applied, moved := etcd.AppliedIndex(), time.Now()
	for clock.Sleep(ctx, retryEvery) {
		if now := etcd.AppliedIndex(); now != applied || now >= etcd.CommittedIndex() {
			applied, moved = now, time.Now()
		}
		if time.Since(moved) >= stuckAfter && etcd.Leader() == etcd.MemberID() && s.handOver(ctx) {
			slog.Warn("etcd leads here but applies nothing, so it has tried to hand over the lead")
		}
	}
}

// handOver tries once to pass etcd's lead to another voter, and reports whether there is any.
func (s *server) handOver(ctx context.Context) bool {
	etcd := s.etcd.Server
	others := slices.DeleteFunc(s.members(), func(m *membership.Member) bool { return m.IsLearner || m.ID == etcd.MemberID() })
	if len(others) > 0 {
		ctx, cancel := context.WithTimeout(ctx, electionWait)
		defer cancel()
		_ = etcd.MoveLeader(ctx, etcd.Lead(), uint64(others[rand.IntN(len(others))].ID)) // the callers look at who leads
	}
	return len(others) > 0
}
