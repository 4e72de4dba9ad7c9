package supply

import (
	"context"

	"tracefold/internal/edge/ring"
	"tracefold/internal/link"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
)

// A node keeps nothing between these calls. The node that ships remembers how far each has come.
const scanPath, siftPath, estimatePath = "/real/scan", "/real/sift", "/real/estimate"

// scanRequest asks a node to search some more of its ring. The answer is a ring.Scanned, with its hits.
type scanRequest struct {
	search.Step
	After, Until int64
	Position     ring.Position
}

func (n *Node) serveScan(ctx context.Context, s scanRequest) ([]byte, error) {
	program, err := search.Compile(s.Sought, link.RegionDrops(n.cluster, n.cfg.Ring.DropKeys))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, s.Within)
	defer cancel()
	found := n.ring.Scan(ctx, ring.Scan{Program: program, Leads: s.Leads, After: s.After, Until: s.Until, From: s.Position, Want: s.Want, Pace: n.pacer.run, OnlySureSpans: true})
	return exact.PackPlain(found, found.Hits), nil
}

// siftRequest asks a node for ring.Ring.Sift.
type siftRequest struct {
	Sought search.Sought
	Traces search.Fetch
}

func (n *Node) serveSift(ctx context.Context, s siftRequest) ([]byte, error) {
	program, err := search.Compile(s.Sought, link.RegionDrops(n.cluster, n.cfg.Ring.DropKeys))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, siftTime)
	defer cancel()
	return exact.PackPlain(n.ring.Sift(ctx, program, splitIDs(s.Traces.IDs), s.Traces.From, s.Traces.To, n.pacer.run), nil), nil
}

func (n *Node) serveEstimate(ctx context.Context, s search.Sought) ([]byte, error) {
	program, err := search.Compile(s, link.RegionDrops(n.cluster, n.cfg.Ring.DropKeys))
	if err != nil {
		return nil, err
	}
	return exact.PackPlain(n.ring.Estimate(ctx, program), nil), nil
}
