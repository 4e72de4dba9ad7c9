package shard

import (
	"context"
	"slices"

	"tracefold/internal/node/peer"
)

const morePath = "/shard/more"

// openChunks is the chunks that an assignment has made of its open window so far. Merge workers fetch them ahead of the
// seal.
type openChunks struct {
	window int64
	bySlot [][]*chunk
}

// showChunks makes the open window's new chunks available to the merge workers.
func (w *worker) showChunks() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open.window != w.fit.window || !slices.EqualFunc(w.open.bySlot, w.fit.chunks, func(a, b []*chunk) bool { return len(a) == len(b) }) {
		w.open = openChunks{w.fit.window, slices.Clone(w.fit.chunks)}
		close(w.changed)
		w.changed = make(chan struct{})
	}
}

// opened returns a tenure's worker, its open chunks, and what is closed when those change. The worker is nil if the node lacks it.
func (n *Node) opened(tenure uint64) (*worker, openChunks, <-chan struct{}) {
	n.mu.Lock()
	w := n.workers[tenure]
	n.mu.Unlock()
	if w == nil {
		return nil, openChunks{}, nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w, w.open, w.changed
}

// Counts is a number of chunks for each of some slots.
type Counts map[int]int

type moreRequest struct {
	Ref
	Have Counts `json:"have"`
}

// AwaitMore returns the numbers of chunks of the slots that have more than they say, once there are any. It returns none once the window is sealed.
func (r Ref) AwaitMore(ctx context.Context, n *peer.Node, have Counts) (Counts, error) {
	return peer.CallJSON[moreRequest, Counts](ctx, n, r.Addr, morePath, moreRequest{r, have})
}

// ServeMore answers AwaitMore with await.
func ServeMore(n *peer.Node, await func(context.Context, Ref, Counts) (Counts, error)) {
	peer.HandleJSON(n, morePath, func(ctx context.Context, req moreRequest) (Counts, error) { return await(ctx, req.Ref, req.Have) })
}

func (n *Node) awaitMore(ctx context.Context, ref Ref, have Counts) (Counts, error) {
	for {
		w, open, changed := n.opened(ref.Assignment)
		if w == nil {
			return nil, errNotOwner
		}
		more := Counts{}
		for slot, count := range have {
			if open.window == ref.Window && (ChunkID{Slot: slot, Seq: count}).among(open.bySlot) != nil {
				more[slot] = len(open.bySlot[slot])
			}
		}
		if len(more) > 0 || open.window > ref.Window {
			return more, nil
		}
		select {
		case <-changed:
		case <-w.ended:
			return nil, errNotOwner
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
