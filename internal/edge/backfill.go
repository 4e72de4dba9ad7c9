package edge

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// A model's cost, here and at the center, grows with its cells: the distinct pairs of a row and a window.
// Spans whose ends are scattered over a day could make 1,440 times the usual number, so each model takes only so many.
const (
	// backfillCells is how many cells of backfill one node takes for a model, and how many of operations all nodes share.
	backfillCells = 250_000
	// backfillRowCells is how many cells of rows all nodes share. It is more, as a cell counts at each node that gets spans of it.
	backfillRowCells = 3 * backfillCells
	// backfillWindows is how many windows of each row a node takes in any case, so that a queue that is sent in order drains.
	backfillWindows = 8
	// backfillOps is how many rows that holds for. Names with ids in them would have no end.
	backfillOps = 1 << 16
)

// backfillAge is how late a span must be to count as backfill.
func backfillAge(window time.Duration) time.Duration { return 15 * min(window, time.Minute) }

var errBackfill = errors.New("this window's model is full of spans that are over 15 minutes late, or 15 windows; the next takes more")

// backfill paces very late spans on one node. It never refuses a request that has none.
type backfill struct {
	hasRoom func(context.Context, cellSample) (bool, error) // asks the region's cellUnion; it may be nil

	mu        sync.Mutex
	window    int64 // for whose model the cells count
	ops, rows *cellSet
	unheard   time.Time // when hasRoom last failed
}

// cellSet is the cells of either operations or rows.
type cellSet struct {
	cells  map[[2]uint64]bool
	hashes map[uint64]bool
	sample cellSample

	granted int  // how many cells the region has allowed, if the node has asked
	denied  bool // it will allow no more
}

func newCellSet(window int64, ofRows bool) *cellSet {
	return &cellSet{cells: map[[2]uint64]bool{}, hashes: map[uint64]bool{}, sample: cellSample{Window: window, OfRows: ofRows}}
}

func (s *cellSet) has(hash, window uint64) bool { return s.cells[[2]uint64{hash, window}] }

func (s *cellSet) add(hash, window uint64) {
	if s.has(hash, window) {
		return
	}
	s.cells[[2]uint64{hash, window}], s.hashes[hash] = true, true
	if h := xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, hash), window); h%sampleOneIn == 0 {
		s.sample.Cells = append(s.sample.Cells, uint32(h>>32))
	}
}

// fills reports whether a set has used up the node's share, and all that the region allows besides.
func (f *backfill) fills(s *cellSet, share int) bool {
	if len(s.cells) < max(share, s.granted, backfillWindows*min(len(s.hashes), backfillOps)) {
		return false
	}
	if f.hasRoom == nil || s.denied || len(s.cells) >= backfillCells || time.Since(f.unheard) < askWithin {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), askWithin) // for all the requests that wait
	defer cancel()
	room, err := f.hasRoom(ctx, s.sample)
	if err != nil {
		f.unheard = time.Now()
		return true
	}
	if s.denied = !room; room {
		s.granted = min(len(s.cells)+share, backfillCells)
	}
	return s.denied
}

// noteBackfill works out what admit needs of a batch, while that still has its request.
func noteBackfill(b *record.Batch, now time.Time, window time.Duration) {
	b.HashRows(now.Add(-backfillAge(window)))
}

// admit counts a batch's cells, unless it has new ones and the node's share is used up.
func (f *backfill) admit(b *record.Batch, now time.Time, window time.Duration, nodes int) error {
	type cell struct{ op, row, window uint64 }
	var late []cell
	for hashes, end := range b.EndingBetween(now.Add(-span.MaxLate), now.Add(-backfillAge(window))) {
		late = append(late, cell{hashes[0], hashes[1], uint64(end / int64(window))})
	}
	if late == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if current := now.UnixNano() / int64(window); current != f.window {
		f.window, f.ops, f.rows = current, newCellSet(current, false), newCellSet(current, true)
	}
	nodes = max(nodes, 1)
	opsFull, rowsFull := f.fills(f.ops, backfillCells/nodes), f.fills(f.rows, min(backfillCells, backfillRowCells/nodes))
	for _, c := range late {
		if opsFull && !f.ops.has(c.op, c.window) || rowsFull && !f.rows.has(c.row, c.window) {
			return errBackfill
		}
		f.ops.add(c.op, c.window)
		f.rows.add(c.row, c.window)
	}
	return nil
}
