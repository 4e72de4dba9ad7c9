package query

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// How long a large total takes depends on the machine, on its other work, and on what is cached or kept. So no size tells
// beforehand whether it will end in time. But the indexes say how many bytes it has to read, and its first seconds say how quickly that goes.

// pace is how far a query with ReadsLeft has come.
type pace struct {
	mu         sync.Mutex
	began      time.Time // when it had added its first block. It may have waited for a turn before that
	done, left int64     // in stored bytes
}

const (
	// A query is not judged before it has read for this part of its limit, since its first rows cost the most.
	paceSample = 10
	// It is refused only if its request needs so many times the limit, since it may soon get more of the cores.
	paceMargin = 2
)

// expect adds what some changes will read to a query's pace. The caller must call done when it has stopped making them.
func (t *total) expect(ctx context.Context, q *SumsQuery, changes []change, u *usage) (done func(), _ error) {
	if q.ReadsLeft == 0 {
		return func() {}, nil
	}
	stretches, _, err := t.stretches(ctx, changes, t.batchBytes())
	t.pace = &ownPace{pace: &u.pace, reads: q.ReadsLeft}
	for _, s := range stretches {
		if s.rest == nil && !s.few {
			t.pace.own += s.bytes
		}
	}
	u.pace.mu.Lock()
	defer u.pace.mu.Unlock()
	u.pace.left += t.pace.own
	return func() {
		u.pace.mu.Lock()
		defer u.pace.mu.Unlock()
		u.pace.left, t.pace = u.pace.left-t.pace.own, nil
	}, err
}

// ownPace is one total's part in a pace.
type ownPace struct {
	*pace
	own   int64 // of the bytes that are left
	reads int   // see SumsQuery.ReadsLeft
}

// advance counts a block that has been added, and fails if the request would take far longer than the limit. A nil one does nothing.
func (p *ownPace) advance(bytes int, limit time.Duration) error {
	if p == nil || bytes == 0 {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now, n := time.Now(), min(int64(bytes), p.own)
	if p.began.IsZero() {
		p.began = now
	}
	p.done, p.left, p.own = p.done+int64(bytes), p.left-n, p.own-n
	spent := now.Sub(p.began)
	needed := spent.Seconds() * float64(p.done+p.left) / float64(p.done) * float64(p.reads)
	if spent < limit/paceSample || needed <= paceMargin*limit.Seconds() {
		return nil
	}
	return fmt.Errorf("%w: it would take about %.0f s, and the limit is %s; ask for one service, or a shorter range", ErrLimit, needed, limit)
}
