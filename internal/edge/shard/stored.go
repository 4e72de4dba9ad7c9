package shard

import (
	"context"
	"encoding/json"
	"errors"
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
	"tracefold/internal/node/store"
)

// After a rolling restart, checkpoints may stand in for nearly all of a region's shards, and are read while it is behind.
// So a reader takes little memory, and gives up no checkpoint for being slow itself.

const (
	// readPiece is the most that is read at once. The store asks further holders if one is slow, and each answer takes memory.
	readPiece = 1 << 20
	// A checkpoint is given up if a piece cannot be read for awayFor while no holder has a lease, or else for silentFor.
	awayFor, silentFor = 20 * time.Second, 2 * time.Minute
)

// StoredChunk returns a chunk from its assignment's checkpoint. It refuses one that an earlier release stored. The merge
// would fail on that, blame the window's data, and keep only its counts.
func (n *Node) StoredChunk(ctx context.Context, id ChunkID) ([]byte, error) {
	c, err := n.checkpointOf(ctx, id.Assignment, id.Window)
	if err != nil {
		return nil, err
	}
	chunk, err := n.readCheckpoint(ctx, c, sum(c.Chunks[:id.Slot]...)+sum(c.Chunks[id.Slot][:id.Seq]), c.Chunks[id.Slot][id.Seq])
	if err != nil {
		return nil, err
	}
	if err := model.CheckChunk(chunk); err != nil {
		return nil, n.giveUpOtherRelease(ctx, c, err)
	}
	return chunk, nil
}

func (n *Node) storedOutcome(ctx context.Context, ref Ref) (o outcome, _ error) {
	c, err := n.checkpointOf(ctx, ref.Assignment, ref.Window)
	if err != nil {
		return o, err
	}
	data, err := n.readCheckpoint(ctx, c, sum(c.Chunks...), c.Size-sum(c.Chunks...))
	if err != nil {
		return o, err
	}
	prints := min(c.Fingerprints, int64(len(data)))
	o.fingerprints = scratch.Content{scratch.Of(data[:prints])}
	if data, err = checkpointFormat.Unwrap(data[prints:]); err == nil {
		r := codec.NewReader(data)
		err = json.Unmarshal(r.Bytes(), &o.result)
		o.deferred = r.Bytes()
	}
	if err != nil {
		return o, n.giveUpOtherRelease(ctx, c, err)
	}
	return o, nil
}

// checkpointOf returns a checkpoint's record. This node may hear of it later than the leader, or it may have been given up since.
func (n *Node) checkpointOf(ctx context.Context, tenure uint64, window int64) (*position.Checkpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, awayFor)
	defer cancel()
	snap, err := n.view.Await(ctx, func(s *position.Snapshot) bool { return s.Checkpoint(tenure) != nil && s.State.Next == window })
	if err != nil {
		return nil, fmt.Errorf("this node knows of no checkpoint of tenure %d: %w", tenure, err)
	}
	return snap.Checkpoint(tenure), nil
}

// readCheckpoint returns a part of a checkpoint's file.
func (n *Node) readCheckpoint(ctx context.Context, c *position.Checkpoint, offset, size int64) ([]byte, error) {
	data := make([]byte, 0, size)
	for moved := time.Now(); int64(len(data)) < size; {
		try, cancel := context.WithTimeout(ctx, awayFor)
		piece, err := n.store.ReadAt(try, c.Name, offset+int64(len(data)), min(size-int64(len(data)), readPiece))
		cancel()
		switch failing := time.Since(moved); {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err == nil && len(piece) == 0:
			return nil, GiveUp(ctx, n.cluster, errors.New("its file ends too soon"), c)
		case err == nil:
			data, moved = append(data, piece...), time.Now()
		case errors.Is(err, store.ErrLost), errors.Is(err, store.ErrNotFound), failing >= silentFor, failing >= awayFor && n.store.Away([]string{c.Name}):
			return nil, GiveUp(ctx, n.cluster, err, c)
		default: // its holders may be restarting too
			clock.Sleep(ctx, retryEvery)
		}
	}
	return data, nil
}

// giveUpOtherRelease gives up a checkpoint whose format is not known, and all that stand in beside it. To find those one at a time would take a replay each.
func (n *Node) giveUpOtherRelease(ctx context.Context, c *position.Checkpoint, cause error) error {
	snap := n.view.Current()
	others := slices.DeleteFunc(slices.Clone(snap.Checkpoints), func(o *position.Checkpoint) bool {
		return o.Window != c.Window || o.Assignment == c.Assignment || !snap.StandsIn(o.Assignment)
	})
	return GiveUp(ctx, n.cluster, cause, append(others, c)...)
}

// GiveUp deletes checkpoints that cannot be used, and returns their cause as ErrCheckpoint. The leader then has the
// partitions of those that stood in replayed. What fails to be deleted is found again by the next attempt.
func GiveUp(ctx context.Context, kv coord.KV, cause error, all ...*position.Checkpoint) error {
	slog.Warn("A checkpoint cannot be used, so its work will be done again if its node is gone", "checkpoints", len(all), "error", cause)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), awayFor) // the failure of another may end the caller
	defer cancel()
	var pieces [][]coord.Op
	for _, c := range all {
		pieces = append(pieces, []coord.Op{c.Delete(), store.DeleteOp(c.Name)})
	}
	_, _ = coord.Split(ctx, kv, nil, pieces)
	return fmt.Errorf("%w: %w", ErrCheckpoint, cause)
}

func sum(lists ...[]int64) (total int64) {
	for _, list := range lists {
		for _, n := range list {
			total += n
		}
	}
	return total
}
