// Package merge turns the shards' chunks of a window into the region's one model.
// The leader places the window's slots on owners. Each owner merges exactly the chunks
// that the manifest names, and offers their costs; one plan shares out the link's
// budget; then each owner encodes its slots.
//
// What an owner holds is only a cache. Any node can answer for any slot, so an
// owner that fails costs no more than its own slots.
package merge

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/peer"
)

// ErrBadWindow means that the chunks themselves make no model, so another attempt would fail too.
var ErrBadWindow = peer.Sentinel("merge/bad-window", "the shards' chunks make no sound model")

var errSilent = errors.New("no answer in time")

const (
	// firstPatience is how long all owners may finish no slot, before those at work
	// lose theirs. It doubles each time, so a merge of any length can end.
	firstPatience = 40 * time.Second
	watchEvery    = 250 * time.Millisecond
)

// Worker is a node that can merge slots.
type Worker struct {
	Addr    string
	Session string
	Cores   int
	Lag     time.Duration // how far its shards are behind the log, unless a replay is the cause
	// NoShards means that it has the most memory and time to spare.
	NoShards bool
	// Stopping means that it may not last through a merge, and that the others can do without it.
	Stopping bool
}

// Merges makes a region's models, one at a time. A slot stays with its last owner, so that
// a second attempt finds the first one's work, and the next window the chunks that were fetched ahead.
type Merges struct {
	node    *Node
	workers func() []Worker

	window    int64
	patience  time.Duration
	inherited int              // see Inherit
	bodies    *scratch.File    // of the last model's slots
	placed    map[int]process  // by slot: the last owner to be asked
	excused   map[process]bool // from this window; see laggards

	mu             sync.Mutex
	failedAttempts map[int]int // by slot, in this window
}

// Merges returns a maker of models. owners lists the nodes that are up at the time of each call.
func (n *Node) Merges(owners func() []Worker) *Merges {
	return &Merges{node: n, workers: owners, placed: map[int]process{}}
}

// Model merges the chunks that a manifest names. The span index can be read until the next call or Release.
func (m *Merges) Model(ctx context.Context, manifest shard.ChunkList, budget model.Budget, to spool.Target) (none Made, _ error) {
	m.Release()
	m.bodies = m.node.Scratch.NewFile()
	first := manifest.Window != m.window
	if m.turnTo(manifest.Window); m.excused == nil {
		m.excused = laggards(m.workers())
	}
	if len(m.placed) == 0 {
		m.findSlots(ctx)
	} else if first {
		m.placeLargest(manifest.Load())
	}
	cfg := m.node.cfg
	cfg.Coarser = coarser(m.inherited)
	budget.Paths = cfg.MaxPaths()
	a := &attempt{Merges: m, load: manifest.Load(), failed: map[process]bool{}}
	offers, bodies := make([][]byte, len(a.load)), newBodies(len(a.load))

	err := a.spread(ctx, true, func(ctx context.Context, addr string, slot int) (err error) {
		offers[slot], err = peer.CallBytes(ctx, m.node.peer, addr, offerPath, jobOf(manifest, slot, m.coarser(slot), to))
		return err
	})
	if err != nil {
		return none, err
	}
	plan, err := compute(ctx, func() ([]byte, error) { return model.Plan(offers, budget) })
	if err != nil {
		return none, err
	}
	err = a.spread(ctx, false, func(ctx context.Context, addr string, slot int) error {
		body, err := peer.CallData(ctx, m.node.peer, addr, encodePath, jobOf(manifest, slot, m.coarser(slot), to), plan)
		if err != nil {
			return err
		}
		return bodies.put(slot, body, m.bodies)
	})
	if err != nil {
		return none, err
	}
	made := new(Made) // which a call that outlives ctx may still write
	if _, err = compute(ctx, func() (_ []byte, err error) {
		*made, err = bodies.assemble(m.node.cfg, m.node.largePart)
		return nil, err
	}); err != nil {
		return none, err
	}
	return *made, nil
}

// Release gives up the last model's span index.
func (m *Merges) Release() {
	if m.bodies != nil {
		m.bodies.Close()
		m.bodies = nil
	}
}

// Check returns ErrBadWindow unless a file holds what the shards took.
func (m *Merges) Check(ctx context.Context, file []byte, taken model.Totals, depth model.Depth) error {
	_, err := compute(ctx, func() ([]byte, error) { return nil, model.Check(file, taken, depth) })
	return err
}

// compute runs model code in its turn. That reads no clock or network, and no disk but for scratch data, so any other failure is the window's.
func compute[T any](ctx context.Context, fn func() (T, error)) (none T, _ error) {
	var out T
	var failure error
	err := background.With(ctx, background.Merging, func() { failure = model.Guard(func() (err error) { out, err = fn(); return err }) })
	if errors.Is(failure, scratch.ErrLost) {
		return none, failure
	} else if failure != nil {
		return none, fmt.Errorf("%w: %s", ErrBadWindow, failure.Error())
	}
	return out, err
}
