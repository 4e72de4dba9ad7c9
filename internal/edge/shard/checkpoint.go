package shard

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

// A commit needs every tenure's work at once, so nodes that die in turn could put it off for ever. Once a death
// has held a commit up, each tenure stores its work on that window, and no later death undoes it. They go on
// with that for as long as each commit needs a checkpoint. A node that is about to stop does not wait for a death.

// ErrCheckpoint means that a tenure's partitions must be replayed after all. Whoever finds that deletes the checkpoint.
var ErrCheckpoint = peer.Sentinel("shard/checkpoint", "a checkpoint cannot be used")

var checkpointFormat = codec.Format{Name: "checkpoint", Magic: "TFCP", Version: 4}

// quickCommit is how long after a seal a node that is about to stop still counts on the commit to come first.
const quickCommit = 3 * position.Every

// PrepareToStop has the node's shards store any sealed window whose commit takes a while, so that nobody need replay it.
func (n *Node) PrepareToStop() { n.stopping.Store(true) }

// mayMissCommit reports whether the node is about to stop while a sealed window waits for its commit.
func (n *Node) mayMissCommit(s *position.Snapshot) bool {
	return n.stopping.Load() && n.cfg.Schedule.Seals(s.Last().Time-int64(quickCommit), s.State.Next)
}

// keepCheckpoints stores each window that needs a checkpoint, until ctx ends.
func (w *worker) keepCheckpoints(ctx context.Context) {
	for tried := int64(0); ; {
		snap, err := w.node.view.Await(ctx, func(s *position.Snapshot) bool {
			return (s.State.Interrupted || w.node.mayMissCommit(s)) && s.State.Next > tried
		})
		if err != nil {
			return
		}
		tried = snap.State.Next
		wanted, cancel := w.node.view.Until(ctx, func(s *position.Snapshot) bool { return s.State.Next != snap.State.Next })
		if err := w.checkpoint(wanted, tried); err != nil && wanted.Err() == nil {
			slog.Warn("A shard's work has no checkpoint, and will be done again if this node fails", "tenure", w.assignment.ID, "error", err)
		}
		cancel()
	}
}

// checkpoint waits for the worker to seal a window, and stores what it made.
func (w *worker) checkpoint(ctx context.Context, window int64) error {
	n := w.node
	s, err := w.await(ctx, window)
	if err != nil {
		return err
	}
	c := &position.Checkpoint{Assignment: w.assignment.ID, Window: window, SealAt: n.cfg.Schedule.SealAt(window), Name: "checkpoints/" + fileName(window, w.assignment.ID), Chunks: make([][]int64, len(s.chunks))}
	var file scratch.Content
	for slot, chunks := range s.chunks {
		for _, chunk := range chunks {
			if err := w.awaitMade(ctx, chunk); err != nil {
				return err
			}
			file, c.Chunks[slot] = append(file, chunk.data), append(c.Chunks[slot], int64(chunk.data.Len()))
		}
	}
	if _, err := n.view.Await(ctx, func(s *position.Snapshot) bool { return s.State.WantsCheckpoint(file.Len()) || n.mayMissCommit(s) }); err != nil {
		return err
	}
	o := s.outcome()
	file = slices.Concat(file, o.fingerprints, scratch.Content{scratch.Of(o.encode())})
	c.Size, c.Fingerprints = file.Len(), o.fingerprints.Len()
	// Each node will hold replicas of about three checkpoints. The commit must fit as well, and takes less room than those.
	if 6*c.Size > n.cfg.DiskRoom() {
		return fmt.Errorf("the disk has too little room for %d MiB", c.Size>>20)
	}
	var ref store.Ref
	if err := persist(ctx, func() (err error) { ref, err = n.store.StageContent(ctx, c.Name, file, nil); return err }); err != nil {
		w.checkScratch(err)
		return err
	}
	return n.name(ctx, c, ref)
}

// persist tries for some seconds, as the death that calls for a checkpoint may be that of etcd's leader.
func persist(ctx context.Context, try func() error) (err error) {
	const tries = 5
	for range tries {
		if err = try(); err == nil || !clock.Sleep(ctx, 2*position.Every) {
			break
		}
	}
	return err
}

// name records a checkpoint, unless its window is committed first. Its file is then of no use.
func (n *Node) name(ctx context.Context, c *position.Checkpoint, ref store.Ref) error {
	unsure := false // a transaction that failed may have named the file
	for snap := n.view.Current(); snap.State.Next == c.Window; {
		var named bool
		err := persist(ctx, func() (err error) {
			named, err = n.cluster.Txn(ctx, []coord.Cond{snap.Unchanged()}, c.Put(), ref.Op())
			unsure = unsure || err != nil
			return err
		})
		if named || err != nil {
			return err
		}
		rev := snap.StateRev
		if snap, err = n.view.Await(ctx, func(s *position.Snapshot) bool { return s.StateRev != rev }); err != nil {
			break
		}
	}
	if !unsure {
		n.store.Discard(ref)
	}
	return nil
}

func (o outcome) encode() []byte {
	result, _ := json.Marshal(o.result) // it is counts-only data
	return checkpointFormat.Wrap(nil, codec.AppendBytes(codec.AppendBytes(nil, result), o.deferred))
}

// ShareOf returns the part of a Manifest that a checkpoint stands for. It has no address, as any node can read it.
func ShareOf(c *position.Checkpoint) Share {
	share := Share{Assignment: c.Assignment, SealAt: c.SealAt}
	for _, sizes := range c.Chunks {
		share.Chunks, share.Load = append(share.Chunks, len(sizes)), append(share.Load, int(sum(sizes)))
	}
	return share
}
