package edge

import (
	"context"
	"errors"
	"sync"
	"time"

	"tracefold/internal/edge/leader"
	"tracefold/internal/node/peer"
)

// Senders spread their requests, so the nodes of a region mostly have the same cells of backfill. A node that has used up its
// share therefore sends the leader a sample of its cells, and gets another share while such nodes have few enough between them.
const (
	backfillPath = "/edge/backfill"
	// A sample has one cell in sampleOneIn, chosen by a hash that all nodes agree on.
	sampleOneIn = 64
	// mostSampled stands for backfillCells, and six standard errors more.
	mostSampled = backfillCells / sampleOneIn * 11 / 10
	// askWithin is how long a node waits for the answer, and then before it asks again if there was none.
	askWithin = time.Second
)

var errNoLeader = errors.New("the region has no leader")

// cellSample is a sample of the cells that one node has for a window's model.
type cellSample struct {
	Window int64    `json:"window"`
	OfRows bool     `json:"of_rows"` // or else of operations
	Cells  []uint32 `json:"cells"`
}

// cellUnion is the leader's union of the nodes' samples. Each sample is whole, so a new leader needs nothing from the last.
type cellUnion struct {
	mu     sync.Mutex
	window int64
	cells  map[bool]map[uint32]bool // by OfRows
}

// hasRoom adds a sample, and reports whether its node may take another share.
func (u *cellUnion) hasRoom(_ context.Context, s cellSample) (bool, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if s.Window == u.window-1 { // the node's window is about to end too
		return false, nil
	}
	if s.Window != u.window {
		u.window, u.cells = s.Window, map[bool]map[uint32]bool{false: {}, true: {}}
	}
	for _, cell := range s.Cells {
		u.cells[s.OfRows][cell] = true
	}
	return len(u.cells[s.OfRows]) < mostSampled, nil
}

func (e *Edge) askForBackfill(ctx context.Context, s cellSample) (bool, error) {
	m, ok := e.env.Cluster.Holder(leader.Role)
	if !ok {
		return false, errNoLeader
	}
	return peer.CallJSON[cellSample, bool](ctx, e.env.Peer, m.Addr, backfillPath, s)
}
