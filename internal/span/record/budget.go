package record

import (
	"slices"
	"unsafe"
)

// A span of two bytes takes over a hundred in a batch's tables, so a request's size does not bound them. A walk therefore
// pays for its tables as they grow, and a request for which there is no memory stops before it has taken any.

// unpaidBytes is how large a walk's tables may grow between payments. A usual request stays below it.
const unpaidBytes = 1 << 20

// budget is the memory that the walks over one request may use.
type budget struct {
	charge func(bytes int) error
	tables int // the bytes that were charged for those
}

// anyMemory is a charge that never fails.
func anyMemory(int) error { return nil }

// refund gives back what was charged for tables. The caller accounts for the finished batch by its Size.
func (b *budget) refund() {
	if b.tables > 0 {
		_ = b.charge(-b.tables) // to give back fails only if all has been given back already
	}
}

// pay charges for the walk's tables, and for more bytes that they are about to take. It reports whether the walk may go on.
func (w *walk) pay(more int) bool {
	due := sizeOf(w.spans) + sizeOf(w.names) + w.size() + more - w.paid
	if due >= unpaidBytes && w.err == nil {
		if w.err = w.budget.charge(due); w.err == nil {
			w.paid, w.budget.tables = w.paid+due, w.budget.tables+due
		}
	}
	return w.err == nil
}

// growSpans makes room for the present span, and for those of its scope that follow between pos and end. To count
// them first spares the copies that growing in steps would leave behind.
func (w *walk) growSpans(pos, end int) bool {
	more := 1
	for pos < end && w.err == nil {
		var num int
		if num, _, pos = w.next(msgScopeSpans, pos, end); num == 2 {
			more++
		}
	}
	more = min(max(more, len(w.spans)), MaxSpans-len(w.spans)) // it at least doubles, as there may be many small scopes
	if !w.pay(more * bytesPerSpan) {
		return false
	}
	w.spans, w.names = slices.Grow(w.spans, more), slices.Grow(w.names, more)
	return true
}

const bytesPerSpan = int(unsafe.Sizeof(parsedSpan{}) + unsafe.Sizeof(text{}))
