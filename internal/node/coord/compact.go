package coord

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.uber.org/zap"
)

// compact drops the revisions that are older than the history, until ctx ends or etcd stops.
// etcd could run this compactor itself, but starts it before the server. It then crashes the process if that start takes longer than the history.
func (s *server) compact(ctx context.Context) {
	etcd := s.etcd.Server
	compactor, _ := v3compactor.New(zap.NewNop(), v3compactor.ModePeriodic, s.history, etcd.KV(), leaderOnly{etcd}) // it fails only for an unknown mode
	compactor.Run()
	defer compactor.Stop()
	select {
	case <-ctx.Done():
	case <-etcd.StoppingNotify():
	}
}

// leaderOnly leaves compactions to the leader, whose log carries them to all voters. The others' compactors keep trying.
type leaderOnly struct{ *etcdserver.EtcdServer }

func (l leaderOnly) Compact(ctx context.Context, r *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	if l.Leader() != l.MemberID() {
		return nil, errors.New("this voter does not lead")
	}
	return l.EtcdServer.Compact(ctx, r)
}
