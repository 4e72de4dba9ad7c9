package merge

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tracefold/internal/base/memory"
	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

const (
	offerPath    = "/merge/offer"
	encodePath   = "/merge/encode"
	starvedPath  = "/merge/starved"
	holdingsPath = "/merge/holdings"
	mostFetches  = 4 // on one node; more would only lengthen the queue that acknowledgements wait in
	expansion    = 2 // the memory that a slot takes while it is merged, in units of its chunks
	// A region of over manyShards has about one large slot for each node.
	manyShards = 32
	// largePart is the fewest bytes of trees that are worth sending by themselves.
	largePart = 32 << 10
	// largeKeys is the fewest bytes of keys that are worth a file, with its syncs and its name in etcd.
	largeKeys = 256 << 10
)

// job is one slot's part of a manifest.
type job struct {
	slotID
	Sources []source     `json:"sources"`
	Coarser int          `json:"coarser,omitempty"` // see model.Config
	Target  spool.Target `json:"target"`
}

type slotID struct {
	Window int64 `json:"window"`
	Slot   int   `json:"slot"`
}

type source struct {
	Addr       string `json:"addr"` // "" for a checkpoint
	Assignment uint64 `json:"tenure"`
	Chunks     int    `json:"chunks"`
}

func jobOf(m shard.ChunkList, slot, coarser int, to spool.Target) job {
	j := job{slotID: slotID{m.Window, slot}, Coarser: coarser, Target: to}
	for _, s := range m.Shares {
		if slot < len(s.Chunks) {
			j.Sources = append(j.Sources, source{s.Addr, s.Assignment, s.Chunks[slot]})
		}
	}
	return j
}

// Node is the owner of whatever slots it is asked for.
type Node struct {
	// Own, if set, returns a chunk of this node's shards, which spares copying it.
	Own func(context.Context, shard.ChunkID) ([]byte, error)
	// View has the region's records, and Stored returns a chunk from a checkpoint that they name.
	View   *position.View
	Stored func(context.Context, shard.ChunkID) ([]byte, error)
	// Store, if set, takes the keys of large slots.
	Store *store.Store
	// Scratch, if set, holds the slots' bodies while this node leads, and what its own slots have no memory for.
	Scratch *scratch.Space
	// OnTrees, if set, is given the trees of each large slot as soon as it is merged. It must not change them.
	OnTrees func(context.Context, spool.Target, []byte)
	// Merged, if set, is called each time that a slot's chunks were merged, before the answer goes out.
	Merged func()

	cfg                  model.Config
	peer                 *peer.Node
	largePart, largeKeys int
	writing              *semaphore.Weighted // the bytes of keys that are on their way to the store
	// Fetching ahead has turns of its own, so that a shard that hangs then cannot hold up a merge.
	fetches, ahead *semaphore.Weighted

	budget *memory.Budget
	memory *memory.Account // of held, and of the slots at work
	// Slots are merged side by side only as far as the memory that the node is sure of.
	working      *semaphore.Weighted
	workingBytes int64
	spent        spent

	mu       sync.Mutex
	held     map[shard.ChunkID][]byte // from the time that they are made to the commit, while there is room
	merged   map[slotID]*merged
	keyFiles []*keyFile // those that a commit may yet name
}

// merged is one slot, between its offer and its encoding.
type merged struct {
	turn    chan struct{} // held while the rest is in use
	sources []source
	slot    *slot
	scratch *scratch.File // for its trees and keys, if memory is short
	encoded []source      // under Node.mu: those of its last body
	waiting atomic.Int64  // the memory that it holds for its plan
	starved atomic.Bool   // its last call waits for its chunks or for the disks, or has failed to get the chunks
}

// New returns a node that serves its peers, and holds as many of their chunks as its share of the budget allows.
func New(cfg model.Config, p *peer.Node, budget *memory.Budget) *Node {
	n := &Node{
		View: position.NewView(), cfg: cfg, peer: p, largePart: largePart, fetches: semaphore.NewWeighted(mostFetches), ahead: semaphore.NewWeighted(mostFetches / 2),
		held: map[shard.ChunkID][]byte{}, budget: budget, memory: budget.Open(memory.Merge), merged: map[slotID]*merged{},
	}
	n.workingBytes = n.memory.Sure()
	n.largeKeys = int(min(largeKeys, max(n.workingBytes/2048, 1))) // so that the leader gets little beside its memory
	n.working, n.writing = semaphore.NewWeighted(n.workingBytes), semaphore.NewWeighted(n.mostWriting())
	peer.HandleBytes(p, offerPath, func(ctx context.Context, j job) ([]byte, error) { return n.serve(ctx, j, nil) })
	peer.HandleData(p, encodePath, n.serve)
	peer.HandleJSON(p, starvedPath, n.serveStarved)
	peer.HandleJSON(p, holdingsPath, n.serveHoldings)
	return n
}

// Close gives back the node's scratch files and its memory account. The budget outlives a node that joins its group again.
func (n *Node) Close() {
	n.memory.Close()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.forgetSlots(math.MaxInt64)
}

// Run fetches ahead, and lets go of what no commit can use any more, until ctx ends.
func (n *Node) Run(ctx context.Context) {
	var followers sync.WaitGroup
	defer followers.Wait()
	var window int64
	stop := func() {}
	_, _ = n.View.Await(ctx, func(s *position.Snapshot) bool { // only ctx ends it
		if s.State == nil {
			return false
		}
		if s.State.Next != window {
			stop()
			following, cancel := context.WithCancel(ctx)
			window, stop = s.State.Next, cancel
			for ref, have := range n.expected(window) {
				followers.Go(func() { n.follow(following, ref, have) })
			}
		}
		if n.release(s.State); n.memory.Short() {
			n.unload()
		}
		n.settleKeys(ctx, s.State)
		return false
	})
	stop()
}

// expected returns what the node will probably be asked to merge in a window: the slots and assignments that it had in the last.
func (n *Node) expected(window int64) map[shard.Ref]shard.Counts {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := map[shard.Ref]shard.Counts{}
	for id, m := range n.merged {
		for _, s := range m.encoded {
			if ref := (shard.Ref{Addr: s.Addr, Assignment: s.Assignment, Window: window}); s.Addr != n.peer.Addr() && s.Addr != "" {
				if all[ref] == nil {
					all[ref] = shard.Counts{}
				}
				all[ref][id.Slot] = 0
			}
		}
	}
	return all
}

// follow fetches an assignment's chunks as they are made, so that few bytes are left for the seal. It ends at
// the first failure, or when memory is short, since a merge fetches whatever it lacks.
func (n *Node) follow(ctx context.Context, ref shard.Ref, have shard.Counts) {
	for {
		more, err := ref.AwaitMore(ctx, n.peer, have)
		if err != nil || len(more) == 0 {
			return
		}
		for slot, count := range more {
			for ; have[slot] < count; have[slot]++ {
				if !n.hasRoom() {
					return
				}
				if _, err := n.fetch(ctx, n.ahead, ref.Addr, shard.ChunkID{Assignment: ref.Assignment, Window: ref.Window, Slot: slot, Seq: have[slot]}); err != nil {
					return
				}
			}
		}
	}
}

// hasRoom reports whether to hold another chunk. Half of the memory is left for merging.
// A node of a large region that has no shard gets one of the largest slots, and may use for that the memory that shards are sure of.
func (n *Node) hasRoom() bool {
	if st, held := n.View.Current().State, n.budget.Held(); st != nil && len(st.Assignments) > manyShards && held[memory.Windows] == 0 {
		return held[memory.Merge] < 3*n.workingBytes
	}
	return n.memory.Room() > n.memory.Allowed()/2
}

func (n *Node) release(st *position.State) {
	n.spent.report(st.Next)
	live := map[uint64]bool{}
	for _, t := range st.Assignments {
		live[t.ID] = true
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.forgetSlots(st.Next)
	for id, data := range n.held {
		if id.Window < st.Next || !live[id.Assignment] {
			n.memory.Add(-int64(len(data)))
			delete(n.held, id)
		}
	}
}

// forgetSlots lets go of those of all windows before one. The caller holds n.mu.
func (n *Node) forgetSlots(before int64) {
	for id, m := range n.merged {
		if id.Window < before {
			m.scratch.Close()
			delete(n.merged, id)
		}
	}
}

// serve returns a slot's body under a plan, or its offer if there is none.
func (n *Node) serve(ctx context.Context, j job, plan []byte) ([]byte, error) {
	n.mu.Lock()
	m := n.merged[j.slotID]
	if m == nil {
		m = &merged{turn: make(chan struct{}, 1), scratch: n.Scratch.NewFile()}
		n.merged[j.slotID] = m
	}
	n.mu.Unlock()
	select {
	case m.turn <- struct{}{}:
		defer func() { <-m.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}

	began := time.Now()
	gathered := began
	defer func() { n.spent.add(j.Window, plan != nil, began, gathered) }()

	same := func(a, b source) bool { return a.Assignment == b.Assignment && a.Chunks == b.Chunks } // wherever they are by now
	if m.slot == nil || !slices.EqualFunc(m.sources, j.Sources, same) || m.slot.cfg.Coarser != j.Coarser {
		m.sources, m.slot = j.Sources, &slot{cfg: n.cfg, id: j.slotID}
		m.slot.cfg.Coarser = j.Coarser
	}
	s := m.slot
	if plan != nil {
		m.slot = nil // most windows need it no more
		m.waiting.Store(0)
		n.mu.Lock()
		m.encoded = j.Sources
		n.mu.Unlock()
	}
	out, err := n.merge(ctx, j, m, s, plan, &gathered)
	if err != nil {
		return nil, err
	}
	if trees := out.Parts[model.TreesPart]; plan == nil && len(trees) >= n.largePart && n.OnTrees != nil {
		go n.OnTrees(context.WithoutCancel(ctx), j.Target, trees) // which has its own time limit
	}
	m.starved.Store(true) // a slow disk is no reason to coarsen the slot
	defer m.starved.Store(false)
	keys := n.storeKeys(ctx, j, out.Parts)
	if plan == nil {
		return out.offer, nil
	}
	return packBody(out.Body, n.reportKeys(ctx, keys))
}

// merge returns the answer for a slot. If it needs the slot's chunks, it notes when it had them.
func (n *Node) merge(ctx context.Context, j job, m *merged, s *slot, plan []byte, gathered *time.Time) (*answer, error) {
	if s.takeBack(); s.merger != nil {
		if out, err := compute(ctx, func() (*answer, error) { defer n.keep(m); return s.again(plan), nil }); out != nil || err != nil {
			return out, err
		}
	}
	n.unload()
	m.starved.Store(true)
	chunks, err := n.gather(ctx, j)
	m.starved.Store(err != nil)
	*gathered = time.Now()
	if errors.Is(err, shard.ErrCheckpoint) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoChunks, err)
	}
	var bytes int64
	for _, data := range slices.Concat(chunks...) {
		bytes += expansion * int64(len(data))
	}
	s.allCountsOnly = j.Coarser >= countsOnlyAt && bytes > expansion*smallSlot
	turn := min(bytes, n.workingBytes) // a larger slot is merged alone
	if err := n.working.Acquire(ctx, turn); err != nil {
		return nil, err
	}
	defer n.working.Release(turn)
	n.memory.Add(bytes)
	defer n.memory.Add(-bytes)
	if n.Merged != nil {
		defer n.Merged()
	}
	return compute(ctx, func() (*answer, error) {
		defer n.keep(m)
		return s.answer(plan, chunks)
	})
}
