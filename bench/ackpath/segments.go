package main

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

// segments is the product's path, with its etcd and its Keeper.
type segments struct {
	node    *segment.Node
	cluster *coord.Cluster
}

func openSegments(p plan) (*segments, error) {
	ctx := context.Background()
	slog.SetLogLoggerLevel(slog.LevelError)
	creds, err := pki.Load(p.Certificates.CA, p.Certificates.Cert, p.Certificates.Key)
	if err != nil {
		return nil, err
	}
	peers := peer.New(peer.TCP, creds)
	if err := peers.Start(ctx, p.addr(p.Index, 0)); err != nil {
		return nil, err
	}
	config := coord.Config{Name: fmt.Sprint("n", p.Index), Dir: filepath.Join(p.Dir, "coord"), Addr: p.addr(p.Index, 0), Peer: peers}
	for i := range nodeCount {
		config.Voters = append(config.Voters, coord.Voter{Name: fmt.Sprint("n", i), Addr: p.addr(i, 0), RaftAddr: p.addr(i, 1)})
	}
	cluster, err := coord.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	s := &segments{segment.New(vfs.OS(p.Dir), cluster, peers, segment.Options{Beat: p.Beat}), cluster}
	go func() { must(s.node.Run(ctx)) }()
	go cluster.Lead(ctx, "keeper", s.keep)
	return s, nil
}

// keep polls once a second, and drops what is closed.
func (s *segments) keep(ctx context.Context, fence coord.Cond) {
	for k := s.node.Keeper(fence); ctx.Err() == nil; time.Sleep(time.Second) {
		states, _ := k.Poll(ctx)
		for _, state := range states {
			if state.Closed {
				_ = k.Drop(ctx, state.ID) // or after the next Poll
			}
		}
	}
}

func (s *segments) append(ctx context.Context, frame []byte) error {
	return s.node.Append(ctx, func(dst []byte, _ bool) []byte { return append(dst, frame...) })
}

func (s *segments) leads() bool {
	holder, _ := s.cluster.Holder("keeper")
	return holder.Name == s.cluster.Self().Name
}
