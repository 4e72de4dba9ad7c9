package link

import (
	"context"
	"maps"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/peer"
)

// The link would be idle while a window is merged, though the trees of the first slots are final long before the last slot is.
// So an idle shipper uploads each slot's trees as soon as their owner has staged them. That is only ever a head start: the center
// does nothing with a part until a delivery names its hash, and drops the others with the upload. See journal/early-parts.md.

const (
	earlyPath = "/link/early"
	// mostEarly is how many parts may wait to be sent early. Any more go with their window.
	mostEarly = 512
	// earlyFor is how long a part may wait, and readEarly how long its holders may take.
	earlyFor, readEarly = time.Minute, 2 * time.Second
)

// earlyPart is a staged part of a model that is not committed yet.
type earlyPart struct {
	Of      spool.Target
	Content spool.Content
	heard   time.Time
}

// headStart is what a term has uploaded of the next window. It is safe for concurrent use.
type headStart struct {
	mu      sync.Mutex
	packed  time.Time // the latest window for which it is too late
	window  time.Time
	bytes   int64
	session *session        // the last to send any
	sent    map[uint64]bool // the chunks of that session, which may still be on their way
}

// add reports whether a chunk may be sent early, and then counts it. A plan can change any trees, so a window may send only so many bytes.
func (h *headStart) add(s *session, window time.Time, chunk frame, most int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !window.After(h.packed) || window.Before(h.window) || window.Equal(h.window) && h.bytes >= most {
		return false
	}
	if window.After(h.window) {
		h.window, h.bytes, h.session = window, 0, nil
	}
	if h.session != s {
		h.session, h.sent = s, map[uint64]bool{}
	}
	if h.sent[chunk.n] { // its slot was merged twice
		return false
	}
	h.sent[chunk.n], h.bytes = true, h.bytes+int64(len(chunk.body))
	return true
}

// end lets no more of a window be sent early. It reports whether any was.
func (h *headStart) end(window time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.packed = clock.Later(h.packed, window)
	return h.window.Equal(window)
}

// addSent adds to held the chunks of a window that a session has sent early.
func (h *headStart) addSent(s *session, window time.Time, held map[uint64]bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.session == s && h.window.Equal(window) {
		maps.Copy(held, h.sent)
	}
}

// SendEarly has the shipper hear from its peers of the parts that they stage. It returns what tells the region's shipper of one, which must hold no names.
func (s *Shipper) SendEarly(p *peer.Node) (tell func(context.Context, spool.Target, spool.Content)) {
	peer.HandleJSON(p, earlyPath, func(_ context.Context, part earlyPart) (bool, error) {
		part.heard = time.Now()
		select {
		case s.early <- part:
			return true, nil
		default:
			return false, nil
		}
	})
	return func(ctx context.Context, of spool.Target, part spool.Content) {
		ctx, cancel := context.WithTimeout(ctx, readEarly)
		defer cancel()
		if holder, ok := s.cluster.Holder(shipperRole); ok {
			_, _ = peer.CallJSON[earlyPart, bool](ctx, p, holder.Addr, earlyPath, earlyPart{Of: of, Content: part}) // or it goes with its window
		}
	}
}

// sendEarlyParts uploads parts whenever no committed window waits, until the session ends.
func (s *session) sendEarlyParts() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case part := <-s.early:
			fresh := func() bool { return time.Since(part.heard) < earlyFor && part.Of.Start.After(s.spool.Confirmed()) }
			for fresh() && len(s.spool.Oldest(1)) > 0 && s.ctx.Err() == nil {
				clock.Sleep(s.ctx, 50*time.Millisecond)
			}
			if fresh() && len(s.keysToDrop(part.Of.Dropped)) == 0 {
				s.sendEarly(part)
			}
		}
	}
}

func (s *session) sendEarly(part earlyPart) {
	ctx, cancel := context.WithTimeout(s.ctx, readEarly)
	defer cancel()
	r := s.spool.OpenStaged(ctx, part.Content)
	most := model.LinkBudget(s.cfg.BitsPerSecond, s.spool.Window()).Soft
	for i, p := range r.Parts {
		data, _ := r.Part(i) // one that cannot be read now goes with its window
		for _, chunk := range s.chunksOfPart(s.uploadName(part.Of.Start, false), firstChunk(p.Hash, len(data)), data) {
			if s.headStart.add(s, part.Of.Start, chunk, most) && s.sendChunk(new(sync.WaitGroup), routeDeliver, chunk) != nil {
				return // the session has ended
			}
		}
	}
}
