package merge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tracefold/internal/base/memory"
	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/peer"
)

const (
	offerPath   = "/merge/offer"
	encodePath  = "/merge/encode"
	starvedPath = "/merge/starved"
	mostFetches = 4 // on one node; more would only lengthen the queue that acknowledgements wait in
	expansion   = 2 // the memory that a slot takes while it is merged, in units of its chunks
	// largePart is the fewest bytes of trees that are worth sending by themselves.
	largePart = 32 << 10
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
	// Stored returns a chunk from a checkpoint.
	Stored func(context.Context, shard.ChunkID) ([]byte, error)
	// Scratch, if set, holds the slots' bodies while this node leads.
	Scratch *scratch.Space
	// OnTrees, if set, is given the trees of each large slot as soon as it is merged. It must not change them.
	OnTrees func(context.Context, spool.Target, []byte)

	cfg       model.Config
	peer      *peer.Node
	largePart int
	// Fetching ahead has turns of its own, so that a shard that hangs then cannot hold up a merge.
	fetches, ahead *semaphore.Weighted

	memory *memory.Account // of held, and of the slots at work
	// Slots are merged side by side only as far as the memory that the node is sure of.
	working      *semaphore.Weighted
	workingBytes int64

	mu     sync.Mutex
	held   map[shard.ChunkID][]byte // from the time that they are made to the commit, while there is room
	merged map[slotID]*merged
}

// merged is one slot, between its offer and its encoding.
type merged struct {
	turn    chan struct{} // held while the rest is in use
	sources []source
	slot    *slot
	encoded []source     // under Node.mu: those of its last body
	waiting atomic.Int64 // the memory that it holds for its plan
	starved atomic.Bool  // its last call has not got its chunks
}

// New returns a node that serves its peers, and holds as many of their chunks as its share of the budget allows.
func New(cfg model.Config, p *peer.Node, budget *memory.Budget) *Node {
	n := &Node{
		cfg: cfg, peer: p, largePart: largePart, fetches: semaphore.NewWeighted(mostFetches), ahead: semaphore.NewWeighted(mostFetches / 2),
		held: map[shard.ChunkID][]byte{}, memory: budget.Open(memory.Merge), merged: map[slotID]*merged{},
	}
	n.workingBytes = n.memory.Sure()
	n.working = semaphore.NewWeighted(n.workingBytes)
	peer.HandleBytes(p, offerPath, func(ctx context.Context, j job) ([]byte, error) { return n.serve(ctx, j, nil) })
	peer.HandleData(p, encodePath, n.serve)
	peer.HandleJSON(p, starvedPath, n.serveStarved)
	return n
}

// Close gives back the node's memory account. The budget outlives a node that joins its group again.
func (n *Node) Close() { n.memory.Close() }

// Run fetches ahead, and lets go of what no commit can use any more, until ctx ends.
func (n *Node) Run(ctx context.Context, view *position.View) {
	var followers sync.WaitGroup
	defer followers.Wait()
	var window int64
	stop := func() {}
	_, _ = view.Await(ctx, func(s *position.Snapshot) bool { // only ctx ends it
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
		n.release(s.State)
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
func (n *Node) hasRoom() bool { return n.memory.Room() > n.memory.Allowed()/2 }

func (n *Node) release(st *position.State) {
	live := map[uint64]bool{}
	for _, t := range st.Assignments {
		live[t.ID] = true
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.merged, func(id slotID, _ *merged) bool { return id.Window < st.Next })
	for id, data := range n.held {
		if id.Window < st.Next || !live[id.Assignment] {
			n.memory.Add(-int64(len(data)))
			delete(n.held, id)
		}
	}
}

// serve returns a slot's body under a plan, or its offer if there is none.
func (n *Node) serve(ctx context.Context, j job, plan []byte) ([]byte, error) {
	n.mu.Lock()
	m := n.merged[j.slotID]
	if m == nil {
		m = &merged{turn: make(chan struct{}, 1)}
		n.merged[j.slotID] = m
	}
	n.mu.Unlock()
	select {
	case m.turn <- struct{}{}:
		defer func() { <-m.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}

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
	if s.merger != nil {
		if out, err := n.compute(ctx, func() ([]byte, error) { return s.again(plan), nil }); out != nil || err != nil {
			return out, err
		}
	}
	m.starved.Store(true)
	chunks, err := n.gather(ctx, j)
	m.starved.Store(err != nil)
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
	return n.compute(ctx, func() ([]byte, error) {
		out, err := s.answer(plan, chunks)
		if m.waiting.Store(0); plan == nil && s.merger != nil {
			m.waiting.Store(s.merger.Bytes())
			if trees := s.merger.OfferedTrees(); len(trees) >= n.largePart && n.OnTrees != nil {
				go n.OnTrees(context.WithoutCancel(ctx), j.Target, trees) // which has its own time limit
			}
		}
		if n.memory.Short() && n.waitingBytes() > n.memory.Sure()/2 {
			s.merger = nil
			m.waiting.Store(0)
			n.dropMergers()
		}
		return out, err
	})
}

// waitingBytes returns what the slots that wait for their plan hold.
func (n *Node) waitingBytes() (bytes int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, m := range n.merged {
		bytes += m.waiting.Load()
	}
	return bytes
}

// dropMergers lets go of those slots. They are then merged twice, which delays the commit that frees all other memory, so it pays only if they are large.
func (n *Node) dropMergers() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, m := range n.merged {
		select {
		case m.turn <- struct{}{}:
			if m.slot != nil {
				m.slot.merger = nil
				m.waiting.Store(0)
			}
			<-m.turn
		default: // it is at work
		}
	}
}

// gather returns the chunks that a job names, by source and in order. It fetches those that it lacks.
func (n *Node) gather(ctx context.Context, j job) ([][][]byte, error) {
	bySource := make([][][]byte, len(j.Sources))
	g, ctx := errgroup.WithContext(ctx)
	for i, s := range j.Sources {
		g.Go(func() error {
			for seq := range s.Chunks {
				data, err := n.chunk(ctx, s.Addr, shard.ChunkID{Assignment: s.Assignment, Window: j.Window, Slot: j.Slot, Seq: seq})
				if err != nil {
					return err
				}
				bySource[i] = append(bySource[i], data)
			}
			return nil
		})
	}
	return bySource, g.Wait()
}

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
