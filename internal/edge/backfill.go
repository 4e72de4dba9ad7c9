package edge

import (
	"errors"
	"sync"
	"time"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// A model's cost, here and at the center, grows with its cells: the distinct pairs of a row and a window.
// Spans whose ends are scattered over a day could make 1,440 times the usual number, so each model takes only so many.
const (
	// backfillAge is how late a span must be to count as backfill.
	backfillAge = 15 * time.Minute
	// backfillCells is how many cells of backfill the whole region always takes for one model.
	backfillCells = 250_000
	// backfillWindows is how many windows of each row a node takes in any case, so that a queue that is sent in order drains.
	backfillWindows = 8
	// backfillOps is how many rows that holds for. Names with ids in them would have no end.
	backfillOps = 1 << 16
)

var errBackfill = errors.New("this window's model is full of spans that are over 15 minutes late; the next takes more")

// backfill paces very late spans on one node. It never refuses a request that has none.
type backfill struct {
	mu     sync.Mutex
	window int64 // for whose model the cells count
	cells  map[[2]uint64]bool
	rows   map[uint64]bool
}

// noteBackfill works out what admit needs of a batch, while that still has its request.
func noteBackfill(b *record.Batch, now time.Time) { b.HashRows(now.Add(-backfillAge)) }

// admit counts a batch's cells, unless it has new ones and the node's share is used up.
func (f *backfill) admit(b *record.Batch, now time.Time, window time.Duration, nodes int) error {
	var late [][2]uint64
	for row, end := range b.EndingBetween(now.Add(-span.MaxLate), now.Add(-backfillAge)) {
		late = append(late, [2]uint64{row, uint64(end / int64(window))})
	}
	if late == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if current := now.UnixNano() / int64(window); current != f.window {
		f.window, f.cells, f.rows = current, map[[2]uint64]bool{}, map[uint64]bool{}
	}
	share := backfillCells / max(nodes, 1)
	full := len(f.cells) >= max(share, backfillWindows*min(len(f.rows), backfillOps))
	for _, cell := range late {
		if full && !f.cells[cell] {
			return errBackfill
		}
		f.cells[cell], f.rows[cell[0]] = true, true
	}
	return nil
}
