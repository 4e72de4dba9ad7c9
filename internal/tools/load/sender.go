package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/tools/load/sent"
)

// attemptTimeout is a Collector's, over gRPC. Tests raise it.
var attemptTimeout = 5 * time.Second

const (
	// shunFor is how long new requests avoid a node that did not answer, as they would behind a load balancer.
	shunFor                = 2 * time.Second
	firstWait, longestWait = 500 * time.Millisecond, 5 * time.Second
)

// sender spreads one region's requests over its nodes.
type sender struct {
	region   string
	nodes    []*node
	next     atomic.Uint64
	retryFor time.Duration
	direct   bool
}

func newSender(cfg *Config, region Region) (*sender, error) {
	s := &sender{region: region.Name, retryFor: cfg.RetryFor, direct: cfg.direct()}
	for _, addresses := range region.Nodes {
		n, err := dial(cfg, addresses)
		if err != nil {
			s.close()
			return nil, err
		}
		s.nodes = append(s.nodes, n)
	}
	return s, nil
}

func (s *sender) close() {
	for _, n := range s.nodes {
		n.close()
	}
}

// first picks the node for a first attempt: the next in turn that is not shunned.
// A direct sender keeps to a node for as long as its connection lasts, as behind a balancer of connections.
func (s *sender) first(req *request) (i int) {
	if s.direct && req.path == "" {
		if i := slices.IndexFunc(s.nodes, func(n *node) bool { return n.keeps(req.sender) }); i >= 0 {
			return i
		}
	}
	now := time.Now().UnixNano()
	for range s.nodes {
		if i = int(s.next.Add(1) % uint64(len(s.nodes))); s.nodes[i].shunnedUntil.Load() < now {
			break
		}
	}
	return i
}

// deliver sends req until it is acknowledged, rejected or given up, and notes that in req.
// A retry goes to the next node at once; only when all have failed does it wait.
func (s *sender) deliver(ctx context.Context, req *request, m *meter) {
	req.Region, req.Sent, req.Outcome = s.region, time.Now(), sent.Unanswered
	defer func() { req.Answered = time.Now() }()
	first, wait := s.first(req), firstWait
	for tries := 1; ; tries++ {
		n := s.nodes[(first+tries-1)%len(s.nodes)]
		req.Attempts++
		err := n.send(ctx, req)
		if err == nil {
			req.Outcome = sent.Acknowledged
			return
		}
		m.failed(err)
		var answer *refusal
		if !errors.As(err, &answer) {
			n.shunnedUntil.Store(time.Now().Add(shunFor).UnixNano())
			answer = &refusal{}
		} else if answer.final {
			req.Outcome = sent.Rejected
			return
		}
		if ctx.Err() != nil || time.Since(req.Sent) > s.retryFor {
			return
		}
		if tries%len(s.nodes) == 0 {
			req.ShutOut = append(req.ShutOut, time.Now().Unix())
			if !clock.Sleep(ctx, max(answer.after, wait/2+rand.N(wait))) {
				return
			}
			wait = min(wait*3/2, longestWait)
		}
	}
}
