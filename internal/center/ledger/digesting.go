package ledger

import (
	"errors"
	"sync/atomic"
	"time"

	"tracefold/internal/center/sums"
)

// lateAfter is how long a node may work on one model before it counts as behind. A full model crosses a link in 17 s.
const lateAfter = 20 * time.Second

var errAppliedMeanwhile = errors.New("another delivery of the region has been applied meanwhile")

// digesting is the work on one model, which reads the model through it.
type digesting struct {
	ledger *Ledger
	after  *Region // as it was when the work began
	read   sums.ReadFunc
	began  time.Time

	reading   atomic.Int32 // how many reads are under way. Only one that waits for a link takes any time
	overtaken atomic.Bool
}

func (l *Ledger) newDigesting(r *Region, read sums.ReadFunc) *digesting {
	return &digesting{ledger: l, after: r, read: read, began: time.Now()}
}

// readAt fails once another delivery of the region has been applied, as the work is then of no use.
// That happens when a region loses touch with a node, and delivers to another while the first goes on.
func (d *digesting) readAt(offset, n int64) ([]byte, error) {
	if now := d.ledger.Cached().Region(d.after.Name); now != nil && now.headRev > d.after.headRev && now.Hash != d.after.Hash {
		d.overtaken.Store(true)
		return nil, errAppliedMeanwhile
	}
	d.reading.Add(1)
	defer d.reading.Add(-1)
	return d.read(offset, n)
}

// begin counts the work as under way, until done is called.
func (d *digesting) begin() (done func()) {
	d.ledger.digesting.Store(d, nil)
	return func() { d.ledger.digesting.Delete(d) }
}

// Behind returns by how much this node's work on some model has outlasted lateAfter, or 0. Work that is waiting for its link does not count.
func (l *Ledger) Behind() (by time.Duration) {
	for key := range l.digesting.Range {
		if d := key.(*digesting); d.reading.Load() == 0 {
			by = max(by, time.Since(d.began)-lateAfter)
		}
	}
	return by
}
