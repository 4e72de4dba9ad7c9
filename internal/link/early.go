package link

import (
	"context"
	"slices"
	"sync"
	"time"

	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/peer"
)

// The link would be idle while a window is merged, though the trees of the first slots are final long before the last slot is.
// So each merge worker hands its slots' trees to the shipper, which uploads them unless a committed window waits. That is only a head
// start: the center does nothing with a part until a delivery lists it, and drops the others with the upload. See journal/early-parts.md.

const (
	earlyPath = "/link/early"
	// handEarly is how long a merge worker tries to hand a part to the shipper. After that, the part goes with its window.
	handEarly = 2 * time.Second
)

// headStart is the parts that a session has been handed for a window that is not committed. It is safe for concurrent use.
type headStart struct {
	// A model of up to least bytes goes in one message, and could not use its parts. So none is sent until there are more than that.
	// A plan or another attempt can replace any part, so a window may send only most bytes early.
	least, most int64
	ready       chan struct{} // has a value if next may return a part

	mu      sync.Mutex
	target  spool.Target
	bytes   int64
	taken   map[uint64]bool // by firstChunk, since a slot may be merged twice
	waiting [][]byte
}

// add takes a part, unless it is of no use.
func (h *headStart) add(to spool.Target, part []byte) {
	id := firstChunk(part)
	h.mu.Lock()
	defer h.mu.Unlock()
	if to.Start.After(h.target.Start) {
		h.target, h.bytes, h.taken, h.waiting = to, 0, map[uint64]bool{}, nil
	}
	if !to.Start.Equal(h.target.Start) || !slices.Equal(to.Dropped, h.target.Dropped) || h.taken == nil || h.taken[id] || h.bytes+int64(len(part)) > h.most {
		return
	}
	h.taken[id], h.bytes, h.waiting = true, h.bytes+int64(len(part)), append(h.waiting, part)
	h.signal()
}

// signal needs h.mu.
func (h *headStart) signal() {
	if len(h.waiting) > 0 && h.bytes > h.least {
		select {
		case h.ready <- struct{}{}:
		default:
		}
	}
}

// next returns a part to send, or nil.
func (h *headStart) next() (to spool.Target, part []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.waiting) > 0 && h.bytes > h.least {
		part = h.waiting[0]
		h.waiting = slices.Delete(h.waiting, 0, 1)
		h.signal()
	}
	return h.target, part
}

// end takes no more parts for the windows up to one that has been committed.
func (h *headStart) end(window time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !window.Before(h.target.Start) {
		h.target, h.taken, h.waiting = spool.Target{Start: window}, nil, nil
	}
}

func (s *Shipper) newHeadStart() *headStart {
	return &headStart{least: s.batchBytes(), most: model.LinkBudget(s.cfg.BitsPerSecond, s.spool.Window()).Soft, ready: make(chan struct{}, 1)}
}

// TakeEarlyParts has the shipper take parts from its peers. It returns what hands a part to the region's shipper, whichever node that is.
// A part with names would cross in vain, as a delivery leaves those out.
func (s *Shipper) TakeEarlyParts(p *peer.Node) (hand func(context.Context, spool.Target, []byte)) {
	peer.HandleData(p, earlyPath, func(_ context.Context, to spool.Target, part []byte) ([]byte, error) {
		if h := s.headStart.Load(); h != nil && s.maySendEarly(to) {
			h.add(to, part)
		}
		return nil, nil
	})
	return func(ctx context.Context, to spool.Target, part []byte) {
		ctx, cancel := context.WithTimeout(ctx, handEarly)
		defer cancel()
		if holder, ok := s.cluster.Holder(shipperRole); ok {
			_, _ = peer.CallData(ctx, p, holder.Addr, earlyPath, to, part) // or it goes with its window
		}
	}
}

// maySendEarly reports whether no committed window needs the link, and intake has dropped every key that the region drops now. Trees can hold values.
func (s *Shipper) maySendEarly(to spool.Target) bool {
	return len(s.spool.Oldest(1)) == 0 && to.Start.After(s.spool.Confirmed()) && len(keysToDrop(RegionDrops(s.cluster, s.cfg.DropKeys), to.Dropped)) == 0
}

// sendEarly uploads the next part that waits, for as long as it may. Any error has ended the session.
func (s *session) sendEarly(h *headStart, sending *sync.WaitGroup) error {
	to, part := h.next()
	for _, chunk := range s.chunksOfPart(s.uploadName(to.Start), part) {
		if !s.maySendEarly(to) {
			break
		}
		s.sentEarly.Store(new(time.Now()))
		if err := s.sendChunk(sending, routeDeliver, chunk); err != nil {
			return err
		}
	}
	return nil
}
