// Package merge turns the shards' partial models of a window into the region's
// one model. Key ranges are spread over the nodes. Each node merges its ranges
// and offers their costs; one plan shares out the link's budget; then each node
// encodes its ranges.
package merge

import (
	"context"
	"crypto/rand"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/codec"
	"tracefold/internal/model"
	"tracefold/internal/peer"
	"tracefold/internal/shard"
)

const (
	offerPath  = "/merge/offer"
	encodePath = "/merge/encode"
	keepMerged = 2 * time.Minute // for a caller that never came back
)

type offerRequest struct {
	Attempt  string      `json:"attempt"`
	Ranges   []int       `json:"ranges"`
	Partials []shard.Ref `json:"partials"`
}

type encodeRequest struct {
	Attempt string `json:"attempt"`
	Plan    []byte `json:"plan"`
}

// Node merges key ranges for whoever asks, and can ask others.
type Node struct {
	cfg  model.Config
	peer *peer.Node

	// The ranges of the latest attempt, between its two calls.
	mu      sync.Mutex
	attempt string
	merged  []*model.Merger
}

// New returns a node that serves its peers.
func New(cfg model.Config, p *peer.Node) *Node {
	n := &Node{cfg: cfg, peer: p}
	peer.HandleBytes(p, offerPath, n.offer)
	peer.HandleBytes(p, encodePath, n.encode)
	return n
}

// Model returns the file of the partial models, merged on the nodes at addrs.
// It waits for partial models that are not sealed yet.
func (n *Node) Model(ctx context.Context, addrs []string, partials []shard.Ref, budget model.Budget) ([]byte, error) {
	addrs = addrs[:min(len(addrs), model.Ranges)]
	ranges := make([][]int, len(addrs))
	for r := range model.Ranges {
		ranges[r%len(addrs)] = append(ranges[r%len(addrs)], r)
	}
	gather := func(path string, request func(ranges []int) any) ([][]byte, error) {
		all := make([][]byte, model.Ranges)
		g, ctx := errgroup.WithContext(ctx)
		for i, addr := range addrs {
			g.Go(func() error {
				answer, err := peer.CallBytes(ctx, n.peer, addr, path, request(ranges[i]))
				if err != nil {
					return err
				}
				list, err := codec.ReadList(answer, len(ranges[i]))
				for j, r := range ranges[i] {
					all[r] = list[j]
				}
				return err
			})
		}
		return all, g.Wait()
	}

	attempt := rand.Text()
	offers, err := gather(offerPath, func(ranges []int) any { return offerRequest{attempt, ranges, partials} })
	if err != nil {
		return nil, err
	}
	plan, err := model.Plan(offers, budget)
	if err != nil {
		return nil, err
	}
	bodies, err := gather(encodePath, func([]int) any { return encodeRequest{attempt, plan} })
	if err != nil {
		return nil, err
	}
	return model.Assemble(n.cfg, bodies)
}

func (n *Node) offer(ctx context.Context, req offerRequest) ([]byte, error) {
	n.mu.Lock()
	n.attempt, n.merged = req.Attempt, nil
	n.mu.Unlock()

	parts := make([][][]byte, len(req.Partials)) // by partial, then by range
	g, fetching := errgroup.WithContext(ctx)
	for i, ref := range req.Partials {
		g.Go(func() (err error) {
			parts[i], err = ref.AwaitParts(fetching, n.peer, req.Ranges)
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	merged := make([]*model.Merger, len(req.Ranges))
	offers, err := eachRange(ctx, len(merged), func(r int) ([]byte, error) {
		merged[r] = model.NewMerger(n.cfg)
		for _, p := range parts {
			if err := merged[r].Add(p[r]); err != nil {
				return nil, err
			}
		}
		return merged[r].Offer(), nil
	})

	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil && n.attempt == req.Attempt {
		n.merged = merged
		time.AfterFunc(keepMerged, func() { n.take(req.Attempt) })
	}
	return offers, err
}

func (n *Node) take(attempt string) (merged []*model.Merger) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.attempt == attempt {
		merged, n.merged = n.merged, nil
	}
	return merged
}

func (n *Node) encode(ctx context.Context, req encodeRequest) ([]byte, error) {
	merged := n.take(req.Attempt)
	if merged == nil {
		return nil, errors.New("another merge has taken this one's place")
	}
	return eachRange(ctx, len(merged), func(r int) ([]byte, error) {
		defer func() { merged[r] = nil }()
		return merged[r].Encode(req.Plan)
	})
}

// eachRange lists the results of fn, run on the cores that intake can spare.
func eachRange(ctx context.Context, n int, fn func(int) ([]byte, error)) ([]byte, error) {
	results := make([][]byte, n)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(min(max(runtime.GOMAXPROCS(0)-1, 1), 4))
	for r := range n {
		g.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				results[r], err = fn(r)
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	return codec.AppendList(nil, results), nil
}
