package shard

import (
	"context"
	"errors"
	"fmt"

	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// A shard may have bad paths to all holders of a range. It then asks them through a third node.

const detourPath = "/shard/detour"

var errNoDetour = peer.Sentinel("shard/no-detour", "the holder does not answer this node either")

type detour struct {
	Holder string       `json:"holder"` // its address
	Slice  sliceRequest `json:"slice"`
}

func (n *Node) askHolder(ctx context.Context, holder coord.Member, req sliceRequest) ([]byte, error) {
	if n.cfg.Detour != nil {
		if via := n.cfg.Detour(holder); via != "" {
			return peer.CallBytes(ctx, n.peer, via, detourPath, detour{holder.Addr, req})
		}
	}
	return peer.CallBytes(ctx, n.peer, holder.Addr, slicePath, req)
}

func (n *Node) serveDetour(ctx context.Context, d detour) ([]byte, error) {
	slice, err := peer.CallBytes(ctx, n.peer, d.Holder, slicePath, d.Slice)
	if !isAnswer(err) {
		return nil, fmt.Errorf("%w: %w", errNoDetour, err)
	}
	return slice, err
}

// isAnswer reports whether a request that ended so was answered by its holder, if only with an error.
// A node that is starting, or is of another term, has not looked at its copy, and will soon.
func isAnswer(err error) bool {
	_, reported := errors.AsType[*peer.Error](err)
	return err == nil || reported && !errors.Is(err, errNoDetour) && !errors.Is(err, peer.ErrOtherTerm) && !errors.Is(err, peer.ErrNoHandler)
}
