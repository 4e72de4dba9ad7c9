package query

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"tracefold/internal/base/background"
	"tracefold/internal/center/ledger"
	"tracefold/internal/model/regen"
)

// usage is what one try of a query has taken of the node.
type usage struct {
	engine *Engine
	bytes  atomic.Int64
	turn   chan struct{} // of which it holds a slot
}

// admit waits for a turn to read models, or the sums of many services. So such queries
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
		return fmt.Errorf("%w: other large queries are using its memory", ledger.ErrUnavailable)
	}
	return nil
}

type answeringKey struct{}

// Answering returns the context of a request. The traces that its queries return count as memory until done is
// called, since writing them takes ten times what they do.
func (e *Engine) Answering(ctx context.Context) (_ context.Context, done func()) {
	u := &usage{engine: e}
	return context.WithValue(ctx, answeringKey{}, u), u.release
}

// show counts some traces against the request that is to write them.
func show(ctx context.Context, traces ...*regen.Trace) error {
	u, ok := ctx.Value(answeringKey{}).(*usage)
	for i := 0; ok && i < len(traces); i++ {
		if err := u.take(shownBytes(traces[i])); err != nil {
			return err
		}
	}
	return nil
}

// shownBytes returns what a trace takes on its way to a client. A model has each text once, and an answer has it for each span.
func shownBytes(t *regen.Trace) (bytes int64) {
	const usual, copies = 5000, 4
	for i := range t.Spans {
		sp := &t.Spans[i]
		text := len(sp.Op.Service) + len(sp.Op.Name)
		for _, a := range sp.Attrs {
			text += len(a.Key) + len(a.Value)
		}
		if sp.Resource != nil {
			for _, p := range sp.Resource.Attrs {
				text += len(p.Key) + len(p.Value)
			}
		}
		bytes += max(usual, copies*int64(text))
	}
	return bytes
}

func (u *usage) release() {
	u.engine.taken.Add(-u.bytes.Load())
	if u.turn != nil {
		<-u.turn
	}
}
