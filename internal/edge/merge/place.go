package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/shard"
	"tracefold/internal/model"
)

var errGone = errors.New("the node is gone")

// attempt is one try at one model. Its fields are under Merges.mu.
type attempt struct {
	*Merges
	load    []int           // by slot
	failed  map[string]bool // the merge workers that get no more slots
	failure error           // the first

	todo     []int // the largest first, as the shards seal them, so that no large slot is begun last
	running  map[int]context.CancelCauseFunc
	finished time.Time // the latest slot
}

// spread has some owner answer call for each slot. Owners take slots as they become free, so
// a slow one takes fewer. Each begins with those that it had. It takes others that have a
// live owner only in the first call for a slot, which is the costly one.
func (a *attempt) spread(ctx context.Context, first bool, call func(ctx context.Context, addr string, slot int) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop(nil)
	a.todo, a.running, a.finished = model.LargestFirst(a.load), map[int]context.CancelCauseFunc{}, time.Now()
	watching.Go(func() { a.watch(ctx) })

	// A round leaves only the slots of owners that failed in it.
	for len(a.todo) > 0 && ctx.Err() == nil {
		owners := slices.DeleteFunc(a.workers(), func(o Worker) bool { return a.failed[o.Addr] })
		if len(owners) == 0 {
			return fmt.Errorf("no node can merge: %w", a.failure)
		}
		addrs := threads(owners, len(a.load))
		var round sync.WaitGroup
		for _, addr := range addrs {
			// Here, and not in the goroutine, so that the largest slots go to different owners.
			slot, callCtx := a.take(ctx, addr, addrs, first)
			round.Go(func() {
				for ; callCtx != nil; slot, callCtx = a.take(ctx, addr, addrs, first) {
					began := time.Now()
					err := call(callCtx, addr, slot)
					if errors.Is(err, ErrBadWindow) || errors.Is(err, shard.ErrCheckpoint) { // no other owner would do better
						stop(err)
					} else if err != nil {
						err = cmp.Or(context.Cause(callCtx), err)
					}
					a.finish(slot, err, err != nil && ctx.Err() == nil && isFailedAttempt(err, time.Since(began)) && !a.starved(ctx, err, addr, slot))
				}
			})
		}
		round.Wait()
	}
	return context.Cause(ctx)
}

// take gives an owner its next slot, and a context for the call. That is nil if there is none.
func (a *attempt) take(ctx context.Context, addr string, live []string, steal bool) (int, context.Context) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.failed[addr] || ctx.Err() != nil {
		return 0, nil
	}
	i := slices.IndexFunc(a.todo, func(slot int) bool { return a.placed[slot] == addr })
	if i < 0 {
		i = slices.IndexFunc(a.todo, func(slot int) bool {
			owner := a.placed[slot]
			return a.failed[owner] || !slices.Contains(live, owner)
		})
	}
	if i < 0 && steal {
		i = len(a.todo) - 1 // the least to fetch again
	}
	if i < 0 {
		return 0, nil
	}
	slot := a.todo[i]
	a.todo, a.placed[slot] = slices.Delete(a.todo, i, i+1), addr
	ctx, a.running[slot] = context.WithCancelCause(ctx)
	return slot, ctx
}

func (a *attempt) finish(slot int, err error, strike bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if strike {
		a.failedAttempts[slot]++
	}
	a.running[slot](nil)
	delete(a.running, slot)
	if owner := a.placed[slot]; err != nil {
		a.failed[owner], a.todo = true, append(a.todo, slot)
		a.failure = cmp.Or(a.failure, fmt.Errorf("%s: %w", owner, err))
	} else {
		a.finished = time.Now()
	}
}

// watch ends the calls to owners that are gone, and all calls once patience is out.
func (a *attempt) watch(ctx context.Context) {
	for clock.Sleep(ctx, watchEvery) {
		owners := a.workers()
		a.mu.Lock()
		silent := time.Since(a.finished) > a.patience
		if silent {
			a.finished, a.patience = time.Now(), 2*a.patience
		}
		for slot, cancel := range a.running {
			if silent {
				cancel(errSilent)
			} else if !slices.ContainsFunc(owners, func(o Worker) bool { return o.Addr == a.placed[slot] }) {
				cancel(errGone)
			}
		}
		a.mu.Unlock()
	}
}
