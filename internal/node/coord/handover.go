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
		if time.Since(moved) < stuckAfter || etcd.Leader() != etcd.MemberID() {
			continue
		}
		others := slices.DeleteFunc(etcd.Cluster().Members(), func(m *membership.Member) bool { return m.IsLearner || m.ID == etcd.MemberID() })
		if len(others) > 0 {
			try, cancel := context.WithTimeout(ctx, electionWait)
			err := etcd.MoveLeader(try, etcd.Lead(), uint64(others[rand.IntN(len(others))].ID))
			cancel()
			slog.Warn("etcd leads here but applies nothing, so it hands over the lead", "err", err)
		}
	}
}
