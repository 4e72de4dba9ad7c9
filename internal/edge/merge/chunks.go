package merge

import (
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
)

// gather returns the chunks that a job names, by source and in order. It fetches those that it lacks.
func (n *Node) gather(ctx context.Context, j job) ([][][]byte, error) {
	bySource := make([][][]byte, len(j.Sources))
	g, ctx := errgroup.WithContext(ctx)
	for i, s := range j.Sources {
		g.Go(func() (err error) {
			bySource[i], err = n.chunksOf(ctx, j.slotID, s)
			return err
		})
	}
	return bySource, g.Wait()
}

// chunksOf returns one assignment's chunks of a slot. Its node may have died since the leader listed them. The rest
// then come from its checkpoint, which has the same ones.
func (n *Node) chunksOf(ctx context.Context, of slotID, s source) (chunks [][]byte, err error) {
	readRest := func(ctx context.Context, addr string) error {
		for len(chunks) < s.Chunks {
			data, err := n.chunk(ctx, addr, shard.ChunkID{Assignment: s.Assignment, Window: of.Window, Slot: of.Slot, Seq: len(chunks)})
			if err != nil {
				return err
			}
			chunks = append(chunks, data)
		}
		return nil
	}
	standsIn := func(snap *position.Snapshot) bool { return snap.StandsIn(s.Assignment) }
	if s.Addr != "" {
		alive, stop := n.View.Until(ctx, standsIn)
		defer stop()
		if err = readRest(alive, s.Addr); err == nil || n.View.Current().Checkpoint(s.Assignment) == nil {
			return chunks, err
		}
	}
	// While the shard may yet answer, a checkpoint that fails is no reason to replay anything.
	if fromStore := readRest(ctx, ""); fromStore == nil || s.Addr == "" || standsIn(n.View.Current()) {
		err = fromStore
	}
	return chunks, err
}

// chunk returns one from the node at addr, or from its checkpoint if that is "".
func (n *Node) chunk(ctx context.Context, addr string, id shard.ChunkID) ([]byte, error) {
	if addr == n.peer.Addr() && n.Own != nil {
		return n.Own(ctx, id)
	}
	n.mu.Lock()
	data, ok := n.held[id]
	n.mu.Unlock()
	if ok {
		return data, nil
	}
	// Wait for the chunk to exist before taking the semaphore, so that a late shard does not hold up the fetches from
	// others.
	if addr != "" {
		if err := id.Await(ctx, n.peer, addr); err != nil {
			return nil, err
		}
	}
	return n.fetch(ctx, n.fetches, addr, id)
}

// fetch returns a chunk that exists, and holds it if there is room.
func (n *Node) fetch(ctx context.Context, turns *semaphore.Weighted, addr string, id shard.ChunkID) (data []byte, err error) {
	if err := turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer turns.Release(1)
	if addr == "" {
		data, err = n.Stored(ctx, id)
	} else {
		data, err = id.Fetch(ctx, n.peer, addr)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if _, twice := n.held[id]; err == nil && !twice && addr != n.peer.Addr() && n.hasRoom() {
		n.held[id] = data
		n.memory.Add(int64(len(data)))
	}
	return data, err
}
