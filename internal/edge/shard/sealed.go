package shard

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/link/coverage"
	"tracefold/internal/model"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

const (
	sharePath  = "/shard/share"
	resultPath = "/shard/result"
	chunkPath  = "/shard/chunk"
)

// sealed is all that one tenure has made of one window. It is kept until the window is committed.
type sealed struct {
	bytes        int64 // about what its chunks hold
	window       int64
	chunks       [][]*chunk    // by slot
	scratch      *scratch.File // has their data
	load         []int         // see Share
	fingerprints *dedup.Sealed
	deferred     []byte // the file of what was set aside, if anything was
	result       Result // without its files
}

// chunk is some of a slot's data. It never changes once it is made.
type chunk struct {
	made chan struct{} // closed once data is set
	data scratch.Piece
}

func (c *chunk) set(data scratch.Piece) {
	c.data = data
	close(c.made)
}

// ChunkID names a chunk. No other has the name, since a shard that starts again is a new assignment.
type ChunkID struct {
	Assignment uint64 `json:"tenure"`
	Window     int64  `json:"window"`
	Slot       int    `json:"slot"` // a share of the model's keys
	Seq        int    `json:"seq"`
}

// among returns the chunk from those of its assignment and window, or nil.
func (id ChunkID) among(chunks [][]*chunk) *chunk {
	if uint(id.Slot) >= uint(len(chunks)) || uint(id.Seq) >= uint(len(chunks[id.Slot])) {
		return nil
	}
	return chunks[id.Slot][id.Seq]
}

// ChunkList names the chunks that make a window's model.
type ChunkList struct {
	Window int64
	Shares []Share
}

// Share is one tenure's part of a Manifest.
type Share struct {
	Addr       string `json:"-"`
	Assignment uint64 `json:"tenure"`
	SealAt     int64  `json:"seal_at"` // how far it has read. That depends on its node's grace, which can change
	Chunks     []int  `json:"chunks"`  // how many, by slot
	Load       []int  `json:"load"`    // the bytes that each slot had in the window before, if the tenure made that
}

// Load returns how much work to expect of each slot that the chunks are in.
func (m ChunkList) Load() (load []int) {
	for _, s := range m.Shares {
		load = append(load, make([]int, max(len(s.Chunks)-len(load), 0))...)
		for slot, bytes := range s.Load[:min(len(s.Load), len(s.Chunks))] {
			load[slot] += bytes
		}
	}
	return load
}

// Ref names one assignment's work on one window.
type Ref struct {
	Addr       string `json:"addr"` // of the node that holds the assignment
	Assignment uint64 `json:"tenure"`
	Window     int64  `json:"window"`
	// FromCheckpoint asks any node for the Result in the assignment's checkpoint.
	FromCheckpoint bool `json:"from_checkpoint,omitempty"`
}

// Result is what must be committed along with a tenure's chunks.
type Result struct {
	Taken        model.Totals        `json:"taken"`        // what the chunks hold
	Fingerprints *dedup.File         `json:"fingerprints"` // nil if there are none
	Stored       store.Ref           `json:"stored"`       // that file, staged
	Blind        bool                `json:"blind"`        // duplicates may have been counted
	BadClocks    []position.Reading  `json:"bad_clocks"`
	Digests      dedup.Digests       `json:"digests,omitempty"`  // of the requests that it read
	Repeated     *position.Period    `json:"repeated,omitempty"` // when data counts that a bad clock may hide as a resend; it includes its end
	Writers      position.Writers    `json:"writers"`
	Skipped      []Skip              `json:"skipped"`
	Consumed     position.ConsumedBy `json:"consumed"`
	Took         coverage.Ranges     `json:"took"`       // see coverage.Record
	Dropped      bool                `json:"dropped"`    // it has dropped a duplicate
	Unreadable   int                 `json:"unreadable"` // acknowledged profiles that are in no model

	Deferred       *position.Deferred `json:"aside"`        // nil if nothing was set aside
	StoredDeferred store.Ref          `json:"stored_aside"` // that file, staged
	// Resumed names the earlier Aside files that the tenure has read, and Lost those that are gone for good.
	Resumed []string `json:"resumed"`
	Lost    []string `json:"lost"`
}

// AwaitShare returns once the window is sealed. Its chunks may still be in the making.
func (r Ref) AwaitShare(ctx context.Context, n *peer.Node) (Share, error) {
	share, err := peer.CallJSON[Ref, Share](ctx, n, r.Addr, sharePath, r)
	share.Addr = r.Addr
	return share, err
}

// AwaitResult returns once the window is sealed, and the files that go with it are durable.
func (r Ref) AwaitResult(ctx context.Context, n *peer.Node) (Result, error) {
	return peer.CallJSON[Ref, Result](ctx, n, r.Addr, resultPath, r)
}

type chunkRequest struct {
	ChunkID
	OnlyWait bool `json:"only_wait,omitempty"`
}

// Await returns once the chunk exists on the node at addr.
func (id ChunkID) Await(ctx context.Context, n *peer.Node, addr string) error {
	_, err := peer.CallBytes(ctx, n, addr, chunkPath, chunkRequest{id, true})
	return err
}

// Fetch returns the chunk, once it exists.
func (id ChunkID) Fetch(ctx context.Context, n *peer.Node, addr string) ([]byte, error) {
	return peer.CallBytes(ctx, n, addr, chunkPath, chunkRequest{id, false})
}

// ServeChunks answers Await and Fetch with get, which waits for the chunk to exist.
func ServeChunks(n *peer.Node, get func(context.Context, ChunkID) ([]byte, error)) {
	peer.HandleBytes(n, chunkPath, func(ctx context.Context, req chunkRequest) ([]byte, error) {
		data, err := get(ctx, req.ChunkID)
		if req.OnlyWait {
			return nil, err
		}
		return data, err
	})
}

// Chunk returns a chunk of one of the node's tenures, once it exists. It must not be changed.
func (n *Node) Chunk(ctx context.Context, id ChunkID) ([]byte, error) {
	if w, open, _ := n.opened(id.Assignment); open.window == id.Window && id.among(open.bySlot) != nil {
		return w.readChunk(id.among(open.bySlot))
	}
	w, s, err := n.sealed(ctx, id.Assignment, id.Window)
	if err != nil {
		return nil, err
	}
	c := id.among(s.chunks)
	if c == nil {
		return nil, errors.New("the tenure made no such chunk")
	}
	if err := w.awaitMade(ctx, c); err != nil {
		return nil, err
	}
	return w.readChunk(c)
}

// awaitMade returns once a chunk has its data.
func (w *worker) awaitMade(ctx context.Context, c *chunk) error {
	select {
	case <-c.made:
		return nil
	case <-w.ended:
		return errNotOwner
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *worker) readChunk(c *chunk) ([]byte, error) {
	data, err := c.data.Bytes()
	w.checkScratch(err)
	return data, err
}

func (n *Node) serveShare(ctx context.Context, ref Ref) (Share, error) {
	_, s, err := n.sealed(ctx, ref.Assignment, ref.Window)
	if err != nil {
		return Share{}, err
	}
	slog.Info("Sealed a shard", "window", time.Unix(0, ref.Window).UTC(), "tenure", ref.Assignment, "age", clock.Age(ref.Window))
	share := Share{Assignment: ref.Assignment, SealAt: n.cfg.Schedule.SealAt(ref.Window), Load: s.load}
	for _, chunks := range s.chunks {
		share.Chunks = append(share.Chunks, len(chunks))
	}
	return share, nil
}
