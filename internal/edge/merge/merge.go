// Package merge turns the shards' partial models of a window into the region's
// one model. Nodes take key ranges as they become free, so a slow node takes
// fewer. Each merges its ranges and offers their costs; one plan shares out the
// link's budget; then each node encodes its ranges.
package merge

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/shard"
	"tracefold/internal/model"
	"tracefold/internal/node/peer"
)

const (
	offerPath   = "/merge/offer"
	encodePath  = "/merge/encode"
	mostFetches = 4                // on one node; more would only lengthen the queue that acknowledgements wait in
	keepMerged  = 10 * time.Minute // for a caller that never came back
)

// job names one key range in one attempt at one window.
type job struct {
	Attempt string `json:"attempt"`
	Range   int    `json:"range"`
}

type offerRequest struct {
	job
	Partials []shard.Ref `json:"partials"`
}

// Node merges key ranges for whoever asks, and can ask others.
type Node struct {
	cfg     model.Config
	peer    *peer.Node
	cores   background.Queue
	fetches *semaphore.Weighted

	// The ranges of the latest attempt, between their two calls.
	mu      sync.Mutex
	attempt string
	merged  map[int]*model.Merger
	sizes   model.RangeSizes // of the bodies in the last model that this node asked for
}

// New returns a node that serves its peers.
func New(cfg model.Config, p *peer.Node) *Node {
	n := &Node{cfg: cfg, peer: p, fetches: semaphore.NewWeighted(mostFetches), cores: background.NewQueue(background.Cores())}
	peer.HandleBytes(p, offerPath, n.offer)
	peer.HandleData(p, encodePath, n.encode)
	return n
}

// Model returns the file of the partial models. Each of addrs works on one range
// at a time, so a node with several cores should be listed several times. Model
// waits for partial models that are not sealed yet, and calls progress after each range.
func (n *Node) Model(ctx context.Context, addrs []string, partials []shard.Ref, budget model.Budget, progress func()) ([]byte, error) {
	addrs = addrs[:min(len(addrs), model.Ranges)]
	attempt, taken := rand.Text(), make([][]int, len(addrs))
	offers, bodies := make([][]byte, model.Ranges), make([][]byte, model.Ranges)

	n.mu.Lock()
	order := n.sizes.LargestFirst()
	n.mu.Unlock()
	var handedOut atomic.Int64
	handedOut.Store(int64(len(addrs)))
	err := each(ctx, len(addrs), func(ctx context.Context, i int) (err error) {
		for next := i; next < model.Ranges && err == nil; next = int(handedOut.Add(1)) - 1 {
			r := order[next]
			taken[i] = append(taken[i], r)
			offers[r], err = peer.CallBytes(ctx, n.peer, addrs[i], offerPath, offerRequest{job{attempt, r}, partials})
			progress()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	plan, err := background.Compute(ctx, n.cores, func() ([]byte, error) { return model.Plan(offers, budget) })
	if err != nil {
		return nil, err
	}
	err = each(ctx, len(addrs), func(ctx context.Context, i int) (err error) {
		for _, r := range taken[i] {
			if bodies[r], err = peer.CallData(ctx, n.peer, addrs[i], encodePath, job{attempt, r}, plan); err != nil {
				break
			}
			progress()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	for r, body := range bodies {
		n.sizes[r] = len(body)
	}
	n.mu.Unlock()
	return background.Compute(ctx, n.cores, func() ([]byte, error) { return model.Assemble(n.cfg, bodies) })
}

// each runs n calls of fn at once, and stops them all at the first error.
func each(ctx context.Context, n int, fn func(context.Context, int) error) error {
	g, ctx := errgroup.WithContext(ctx)
	for i := range n {
		g.Go(func() error { return fn(ctx, i) })
	}
	return g.Wait()
}

func (n *Node) offer(ctx context.Context, req offerRequest) ([]byte, error) {
	kept := n.begin(req.Attempt)
	parts := make([][]byte, len(req.Partials))
	err := each(ctx, len(parts), func(ctx context.Context, i int) (err error) {
		parts[i], err = n.fetch(ctx, req.Partials[i], req.Range)
		return err
	})
	if err != nil {
		return nil, err
	}
	m := model.NewMerger(n.cfg)
	offer, err := background.Compute(ctx, n.cores, func() ([]byte, error) {
		for _, part := range parts {
			if err := m.Add(part); err != nil {
				return nil, err
			}
		}
		return m.Offer(), nil
	})
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	kept[req.Range] = m
	return offer, nil
}

// fetch takes its turn only once the part exists, so that a late shard holds up no other's.
func (n *Node) fetch(ctx context.Context, partial shard.Ref, keyRange int) ([]byte, error) {
	if err := partial.Await(ctx, n.peer, keyRange); err != nil {
		return nil, err
	}
	if err := n.fetches.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer n.fetches.Release(1)
	return partial.Part(ctx, n.peer, keyRange)
}

// begin returns where to keep an attempt's ranges, and drops any other attempt's.
func (n *Node) begin(attempt string) map[int]*model.Merger {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.attempt != attempt {
		kept := map[int]*model.Merger{}
		n.attempt, n.merged = attempt, kept
		time.AfterFunc(keepMerged, func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			clear(kept)
		})
	}
	return n.merged
}

func (n *Node) encode(ctx context.Context, j job, plan []byte) ([]byte, error) {
	n.mu.Lock()
	var m *model.Merger
	if n.attempt == j.Attempt {
		m = n.merged[j.Range]
		delete(n.merged, j.Range)
	}
	n.mu.Unlock()
	if m == nil {
		return nil, errors.New("the merged range is no longer kept")
	}
	return background.Compute(ctx, n.cores, func() ([]byte, error) { return m.Encode(plan) })
}
