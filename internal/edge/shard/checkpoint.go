package shard

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/position"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

// A commit needs every tenure's work at once, so nodes that die in turn could put it off for ever. Once a death
// has held a commit up, each tenure stores its work on that window, and no later death undoes it.

// ErrCheckpoint means that a tenure's partitions must be replayed after all.
var ErrCheckpoint = peer.Sentinel("shard/checkpoint", "a checkpoint cannot be used")

var checkpointFormat = codec.Format{Name: "checkpoint", Magic: "TFCP", Version: 4}

// keepCheckpoints stores each window that the leader wants a checkpoint of, until ctx ends.
func (w *worker) keepCheckpoints(ctx context.Context) {
	for tried := int64(0); ; {
		snap, err := w.node.view.Await(ctx, func(s *position.Snapshot) bool { return s.State.Interrupted && s.State.Next > tried })
		if err != nil {
			return
		}
		tried = snap.State.Next
		wanted, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			_, _ = w.node.view.Await(wanted, func(s *position.Snapshot) bool { return s.State.Next != snap.State.Next })
		}()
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

// StoredChunk returns a chunk from its assignment's checkpoint. It refuses one that an earlier release stored. The merge
// would fail on that, blame the window's data, and keep only its counts.
func (n *Node) StoredChunk(ctx context.Context, id ChunkID) ([]byte, error) {
	chunk, err := n.readCheckpoint(ctx, id.Assignment, id.Window, func(c *position.Checkpoint) (offset, size int64) {
		return sum(c.Chunks[:id.Slot]...) + sum(c.Chunks[id.Slot][:id.Seq]), c.Chunks[id.Slot][id.Seq]
	})
	if err != nil {
		return nil, err
	}
	if err := model.CheckChunk(chunk); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCheckpoint, err)
	}
	return chunk, nil
}

func (n *Node) storedOutcome(ctx context.Context, ref Ref) (o outcome, _ error) {
	var prints int64
	data, err := n.readCheckpoint(ctx, ref.Assignment, ref.Window, func(c *position.Checkpoint) (offset, size int64) {
		prints = c.Fingerprints
		return sum(c.Chunks...), c.Size - sum(c.Chunks...)
	})
	if err != nil {
		return o, err
	}
	prints = min(prints, int64(len(data)))
	o.fingerprints = scratch.Content{scratch.Of(data[:prints])}
	if data, err = checkpointFormat.Unwrap(data[prints:]); err == nil {
		r := codec.NewReader(data)
		err = json.Unmarshal(r.Bytes(), &o.result)
		o.deferred = r.Bytes()
	}
	if err != nil {
		return o, fmt.Errorf("%w: %w", ErrCheckpoint, err)
	}
	return o, nil
}

// readCheckpoint returns a part of a checkpoint's file. It gives up sooner than a merge does on its owners.
func (n *Node) readCheckpoint(ctx context.Context, tenure uint64, window int64, part func(*position.Checkpoint) (offset, size int64)) (data []byte, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	snap, err := n.view.Await(ctx, func(s *position.Snapshot) bool { return s.Checkpoint(tenure) != nil && s.State.Next == window })
	if err == nil {
		c := snap.Checkpoint(tenure)
		offset, size := part(c)
		data, err = n.store.ReadAt(ctx, c.Name, offset, size)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCheckpoint, err)
	}
	return data, nil
}

func sum(lists ...[]int64) (total int64) {
	for _, list := range lists {
		for _, n := range list {
			total += n
		}
	}
	return total
}
