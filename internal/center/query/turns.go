package query

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
)

// A query does not say beforehand what it will cost. So its work is split into short tasks, and a free core goes to the
// request that has had the least time so far. A light request then waits for no more than the end of one task, and heavy
// ones share what is left. See journal/running-sums.md.

const (
	// lightEffort is how long a request's tasks run at once, and at the usual priority. After that they take turns.
	lightEffort = 100 * time.Millisecond
	// While a model is being applied, they have half of the cores' turns, and a quarter from heavyEffort on, or if the node is behind.
	heavyEffort = 3 * time.Second
	// Before that, they keep the usual priority for as long as they have had at most a quarter of the cores, over about burstPeriod.
	// The views that a delivery has changed are then quick, and a client that asks in a loop cannot slow the light requests.
	burstPeriod = 20 * time.Second
)

type effortKey struct{}

// withEffort returns a context whose queries count as one request, unless those of ctx do already.
func withEffort(ctx context.Context) context.Context {
	if ctx.Value(effortKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, effortKey{}, new(atomic.Int64))
}

// turns lets one task run for each core.
type turns struct {
	cores    int
	applying func() bool
	behind   func() time.Duration // see ledger.Ledger.Behind

	mu      sync.Mutex
	running int
	waiting []*waiter // the least effort first
	paidAt  time.Time // when a quarter of the cores will have had as much time as the turns at the usual priority
}

// urgent reports whether a turn may run at the usual priority.
func (t *turns) urgent(effort time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return effort < heavyEffort && time.Until(t.paidAt) < burstPeriod
}

// charge counts such a turn.
func (t *turns) charge(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.paidAt = clock.Later(t.paidAt, time.Now()).Add(4 * took / time.Duration(t.cores))
}

type waiter struct {
	effort  time.Duration
	granted chan struct{}
}

// grant starts the tasks that may run. The caller holds mu.
func (t *turns) grant() {
	for len(t.waiting) > 0 && t.running < t.cores {
		next := t.waiting[0]
		share := t.cores / 2
		if next.effort >= heavyEffort || t.behind() > 0 {
			share = t.cores / 4
		}
		if t.running >= max(share, 1) && t.applying() {
			return
		}
		t.running, t.waiting = t.running+1, t.waiting[1:]
		close(next.granted)
	}
}

func (t *turns) take(ctx context.Context, effort time.Duration) error {
	w := &waiter{effort, make(chan struct{})}
	t.mu.Lock()
	t.waiting = slices.Insert(t.waiting, sort.Search(len(t.waiting), func(i int) bool { return t.waiting[i].effort > effort }), w)
	t.grant()
	t.mu.Unlock()
	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.Index(t.waiting, w); i >= 0 {
		t.waiting = slices.Delete(t.waiting, i, i+1)
		return ctx.Err()
	}
	return nil
}

func (t *turns) give() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.running--
	t.grant()
}

// Work runs a task of a request in its turn. A task only computes, and should take milliseconds: it must not wait for a file or for another task.
func (e *Engine) Work(ctx context.Context, task func() error) (err error) {
	effort, _ := withEffort(ctx).Value(effortKey{}).(*atomic.Int64)
	var took time.Duration
	timed := func() {
		began := time.Now()
		err = task()
		took = time.Since(began)
		effort.Add(int64(took))
	}
	if spent := time.Duration(effort.Load()); ctx.Err() != nil {
		return ctx.Err()
	} else if spent < lightEffort {
		timed()
	} else if err = e.turns.take(ctx, spent); err == nil {
		defer e.turns.give()
		switch {
		case e.turns.applying(): // the turns are few then, and at low priority they would get next to nothing
			timed()
		case e.turns.urgent(spent):
			timed()
			e.turns.charge(took)
		default:
			background.Last(timed)
		}
	}
	return err
}

// WorkOnEach runs n tasks of a request side by side.
func (e *Engine) WorkOnEach(ctx context.Context, n int, task func(i int) error) error {
	return sideBySide(n, background.Cores(), func(i int) error { return e.Work(ctx, func() error { return task(i) }) })
}

// sideBySide calls fn with each number under n, so many at once. It begins no more calls after an error.
func sideBySide(n, atOnce int, fn func(i int) error) error {
	if n == 1 {
		return fn(0)
	}
	var next atomic.Int64
	var all errgroup.Group
	for range min(n, atOnce) {
		all.Go(func() error {
			for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
				if err := fn(int(i)); err != nil {
					next.Store(int64(n))
					return err
				}
			}
			return nil
		})
	}
	return all.Wait()
}

// effortOf returns how long a request's tasks have run.
func effortOf(ctx context.Context) time.Duration {
	effort, _ := withEffort(ctx).Value(effortKey{}).(*atomic.Int64)
	return time.Duration(effort.Load())
}

// hasten puts the last tasks of a request that has ended at the front of the queue.
func hasten(ctx context.Context) {
	effort, _ := withEffort(ctx).Value(effortKey{}).(*atomic.Int64)
	effort.Store(0)
}
