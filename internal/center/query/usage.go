package query

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"tracefold/internal/base/background"
	"tracefold/internal/center/ledger"
)

// usage is what one try of a query has taken of the node.
type usage struct {
	engine *Engine
	bytes  atomic.Int64
	turn   chan struct{} // of which it holds a slot
	pace   pace
}

// admit waits for a turn to read models. So such queries
// take no more memory with more operators. Those about one service never wait for the others.
func (s *selection) admit(ctx context.Context) error {
	if s.Service != "" {
		return s.await(ctx, s.engine.narrow)
	}
	return s.await(ctx, s.engine.wide)
}

// await takes a slot of turn until the try ends, unless it has a turn already.
func (s *selection) await(ctx context.Context, turn chan struct{}) error {
	if s.turn != nil {
		return nil
	}
	select {
	case turn <- struct{}{}:
		s.turn = turn
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// compute runs long work at low priority, one piece for each core at a time. So however many
// such queries wait, a delivery gets its share of the CPU, and light queries come before both.
func (s *selection) compute(ctx context.Context, fn func() error) error {
	_, err := background.Compute(ctx, s.engine.heavy, func() (struct{}, error) { return struct{}{}, fn() })
	return err
}

// computeIfWide is compute for work that is only long if it covers every service.
func (s *selection) computeIfWide(ctx context.Context, fn func() error) error {
	if s.Service != "" {
		return fn()
	}
	return s.compute(ctx, fn)
}

// take counts memory against the query's limit, and against twice that for all queries together.
func (u *usage) take(bytes int64) error {
	limit := u.engine.limits.MemoryBytes
	own, all := u.bytes.Add(bytes), u.engine.taken.Add(bytes)
	switch {
	case own > limit:
		return fmt.Errorf("%w: it needs over %s of memory; ask for a shorter range, a longer step, or one service or region",
			ErrLimit, humanize.IBytes(uint64(limit)))
	case all > 2*limit && own > limit/64:
		return errCrowded
	}
	return nil
}

var errCrowded = fmt.Errorf("%w: other large queries are using its memory", ledger.ErrUnavailable)

type answeringKey struct{}

// Answering returns the context of a request. What it is to Show counts as memory until done is
// called, since writing traces takes ten times what they do.
func (e *Engine) Answering(ctx context.Context) (_ context.Context, done func()) {
	u := &usage{engine: e}
	return context.WithValue(ctx, answeringKey{}, u), u.release
}

// Show counts what a trace takes on its way out against the request that is to write it. If it fails, nothing is counted.
// ErrLimit then means that the answer has no room for the trace.
func Show(ctx context.Context, bytes int64) error {
	u, ok := ctx.Value(answeringKey{}).(*usage)
	if !ok {
		return nil
	}
	if bytes > Room(ctx) {
		return fmt.Errorf("%w: the answer is too large for this center's memory", ErrLimit)
	}
	err := u.take(bytes)
	if err != nil {
		Unshow(ctx, bytes)
	}
	return err
}

// Unshow takes back a Show.
func Unshow(ctx context.Context, bytes int64) {
	if u, ok := ctx.Value(answeringKey{}).(*usage); ok {
		u.bytes.Add(-bytes)
		u.engine.taken.Add(-bytes)
	}
}

// Encoded says that all which a request showed has become an answer of some bytes. Only those count while its client reads.
func Encoded(ctx context.Context, bytes int64) {
	if u, ok := ctx.Value(answeringKey{}).(*usage); ok && u.bytes.Load() > bytes {
		Unshow(ctx, u.bytes.Load()-bytes)
	}
}

// Room returns how much more a request's answer may take.
func Room(ctx context.Context) int64 {
	if u, ok := ctx.Value(answeringKey{}).(*usage); ok {
		return u.engine.limits.MemoryBytes - u.bytes.Load()
	}
	return math.MaxInt64
}

// Reservation is the memory of work that learns its size as it goes, such as putting a real trace together.
// It counts with all queries', for at most one query's limit. It is safe for concurrent use.
type Reservation struct {
	mu    sync.Mutex
	usage usage
	bytes int64
	err   error // once it is released
	sure  bool  // see HoldInTurn
}

// Hold returns a Reservation on the engine of a request, which it may outlast. Outside a request it counts nothing, like a nil one.
func Hold(ctx context.Context) *Reservation {
	if u, ok := ctx.Value(answeringKey{}).(*usage); ok {
		return &Reservation{usage: usage{engine: u.engine}}
	}
	return nil
}

// HoldInTurn is Hold for work of which a turn bounds how much runs at once. It leaves other queries less room, but its own Add does not fail.
func HoldInTurn(ctx context.Context) *Reservation {
	h := Hold(ctx)
	if h != nil {
		h.sure = true
	}
	return h
}

// Add counts bytes before they are taken. It fails if other queries leave no room. It then releases
// all at once, so that they can finish, and every later call fails too.
func (h *Reservation) Add(bytes int64) error { return h.change(bytes, true) }

// Count counts bytes that are taken already, or if negative, given back.
func (h *Reservation) Count(bytes int64) { _ = h.change(bytes, false) }

func (h *Reservation) change(bytes int64, mayFail bool) error {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		return h.err
	}
	h.bytes += bytes
	e := h.usage.engine
	more := min(h.bytes, e.limits.MemoryBytes) - h.usage.bytes.Load()
	err := h.usage.take(more)
	if e.taken.Load() > e.limits.MemoryBytes*5/2 { // take lets small work pass, but no turn bounds how much of this there is
		err = errCrowded
	}
	if err != nil && mayFail && !h.sure && more > 0 {
		h.err = err
		h.usage.release()
	}
	return h.err
}

// Limit returns the memory of one query, which is the most that it can Show.
func (h *Reservation) Limit() int64 {
	if h == nil {
		return math.MaxInt64
	}
	return h.usage.engine.limits.MemoryBytes
}

// Err returns why an Add failed, if one did.
func (h *Reservation) Err() error { return h.Add(0) }

// Release ends the count.
func (h *Reservation) Release() {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err == nil {
		h.err = context.Canceled
		h.usage.release()
	}
}

func (u *usage) release() {
	if bytes := u.bytes.Load(); bytes != 0 {
		u.engine.taken.Add(-bytes)
	}
	if u.turn != nil {
		<-u.turn
	}
}
