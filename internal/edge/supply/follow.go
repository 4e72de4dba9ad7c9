package supply

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/span"
	"tracefold/internal/span/exact"
)

// laterBytes bounds the later spans that wait on one node.
const laterBytes = 4 << 20

// following is the exemplars whose later spans a node passes on. A trace has no
// end marker, so its work may go on after the rings were searched for it.
type following struct {
	adding sync.Mutex
	traces atomic.Pointer[map[span.TraceID]*followed] // replaced whole, as intake reads it for every trace
}

type followed struct {
	kinds exact.Kinds
	until time.Time
	bytes atomic.Int64 // passed on so far
}

// add follows more traces, each with its exact.Kinds, and forgets those whose time is up.
func (f *following) add(ids []span.TraceID, kinds []byte) {
	f.adding.Lock()
	defer f.adding.Unlock()
	next, now := map[span.TraceID]*followed{}, time.Now()
	if old := f.traces.Load(); old != nil {
		next = maps.Clone(*old)
	}
	maps.DeleteFunc(next, func(_ span.TraceID, t *followed) bool { return now.After(t.until) })
	for i, id := range ids {
		next[id] = &followed{kinds: exact.Kinds(kinds[i]), until: now.Add(exact.FollowFor)}
	}
	f.traces.Store(&next)
}

// get returns a trace whose spans are still wanted, or nil.
func (f *following) get(id span.TraceID) *followed {
	if traces := f.traces.Load(); traces != nil {
		if t := (*traces)[id]; t != nil && t.bytes.Load() <= traceBytes && time.Now().Before(t.until) {
			return t
		}
	}
	return nil
}

func (f *following) has(id span.TraceID) bool { return f.get(id) != nil }

// piece returns later spans of the trace as the center takes them.
func (t *followed) piece(p exact.Piece) exact.Piece {
	p.Kinds, p.Marks = t.kinds, p.Marks|exact.Follows
	if t.bytes.Add(int64(len(p.OTLP))) > traceBytes {
		p.OTLP, p.Marks = nil, p.Marks|exact.Cut
	}
	return p
}

// laterSpans holds spans of followed traces. Of those that do not fit it keeps one mark for each trace.
type laterSpans struct {
	pieces []exact.Piece
	bytes  int
	cut    map[span.TraceID]bool
}

func (l *laterSpans) add(limit int, pieces ...exact.Piece) {
	for i, p := range pieces {
		if l.cut[p.Trace] {
			continue
		}
		if size := exact.Size(pieces[i : i+1]); p.Marks&exact.Cut == 0 && l.bytes+size <= limit {
			l.bytes += size
		} else {
			if p.OTLP, p.Marks = nil, p.Marks|exact.Cut; l.cut == nil {
				l.cut = map[span.TraceID]bool{}
			}
			l.cut[p.Trace] = true
		}
		l.pieces = append(l.pieces, p)
	}
}

// packLater returns later spans, compressed to at most half of what the exemplars have saved up. The smallest go first.
func (c *courier) packLater(pieces []exact.Piece) []byte {
	slices.SortStableFunc(pieces, func(a, b exact.Piece) int { return len(a.OTLP) - len(b.OTLP) })
	for limit := exact.Size(pieces); ; limit /= 2 {
		var fitting laterSpans
		fitting.add(limit, pieces...)
		if packed := exact.Compress(fitting.pieces); limit == 0 || float64(len(packed)) <= c.exemplars.left/2 {
			c.exemplars.left -= float64(len(packed))
			return packed
		}
	}
}
