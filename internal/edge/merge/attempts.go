package merge

import (
	"context"
	"errors"
	"time"

	"tracefold/internal/node/peer"
)

// The model's code bounds a merge by its own estimates. In case those are wrong, a slot that keeps
// ending its owners, or outlasting them, is merged with ever less memory, and at last plain.

// errNoChunks means that a merge worker is well, but cannot get a slot's chunks.
var errNoChunks = peer.Sentinel("merge/no-chunks", "a shard's chunks cannot be fetched")

const (
	// If a call fails sooner than shortestAttempt, its worker was gone already, and the slot is not to blame.
	shortestAttempt = time.Second
	// After countsOnlyAt steps of coarsening, a slot keeps only counts. That does not apply to one with at most smallSlot
	// bytes of chunks, which cannot be what crashes a node.
	countsOnlyAt, smallSlot = 4, 1 << 20
)

// isFailedAttempt reports whether a slot may be what made a call fail after so long.
func isFailedAttempt(err error, took time.Duration) bool {
	return took >= shortestAttempt && !errors.Is(err, errNoChunks)
}

// starved reports whether a call that failed with err was silent only because its owner waited for a shard's chunks.
func (m *Merges) starved(ctx context.Context, err error, addr string, slot int) bool {
	if !errors.Is(err, errSilent) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, shortestAttempt)
	defer cancel()
	starved, _ := peer.CallJSON[slotID, bool](ctx, m.node.peer, addr, starvedPath, slotID{m.window, slot}) // no answer is no excuse
	return starved
}

func (n *Node) serveStarved(_ context.Context, id slotID) (bool, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.merged[id] != nil && n.merged[id].starved.Load(), nil
}

// coarser returns the model.Config.Coarser for so many strikes. One is an ordinary failure of a node.
func coarser(strikes int) int { return min(max(strikes-1, 0), countsOnlyAt) }

// Inherit says how many earlier leaders ended while they made a window's model. Each is a failed attempt against all its slots.
func (m *Merges) Inherit(window int64, leaders int) {
	m.turnTo(window)
	m.inherited = leaders
}

// turnTo forgets the failures of any other window.
func (m *Merges) turnTo(window int64) {
	if window != m.window || m.patience == 0 {
		m.window, m.patience, m.failedAttempts, m.inherited = window, firstPatience, map[int]int{}, 0
		m.excused = nil
	}
}

func (m *Merges) strike(slot int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failedAttempts[slot]++
}

func (m *Merges) coarser(slot int) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return coarser(m.inherited + m.failedAttempts[slot])
}
